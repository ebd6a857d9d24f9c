package diskstore_test

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

// harness is a store under test, with a fast and a capacity volume unless configured otherwise.
type harness struct {
	*diskstore.DiskStore
	t       storetest.T
	options diskstore.Options
	memory  *vfs.MemFS // nil on the real file system
	// linkMutex keeps a clone from starting inside MemFS.Link or Lock, which take its read lock twice and would deadlock.
	linkMutex sync.Mutex
}

type linkLockingFileSystem struct {
	vfs.FS
	mutex *sync.Mutex
}

func (fileSystem linkLockingFileSystem) Link(oldName, newName string) error {
	fileSystem.mutex.Lock()
	defer fileSystem.mutex.Unlock()
	return fileSystem.FS.Link(oldName, newName)
}

func (fileSystem linkLockingFileSystem) Lock(name string) (io.Closer, error) {
	fileSystem.mutex.Lock()
	defer fileSystem.mutex.Unlock()
	return fileSystem.FS.Lock(name)
}

type cleanupT interface {
	storetest.T
	Cleanup(func())
}

func newOptions(fileSystem vfs.FS, root string) diskstore.Options {
	return diskstore.Options{
		FastDirectories: []string{root + "/fast"}, CapacityDirectories: []string{root + "/capacity"},
		ClusterID: "cluster", NodeName: "node", FileSystem: fileSystem,
	}
}

func newMemoryHarness(t cleanupT, configure ...func(*diskstore.Options)) *harness {
	harness := &harness{memory: vfs.NewCrashableMem()}
	harness.options = newOptions(linkLockingFileSystem{harness.memory, &harness.linkMutex}, "/data")
	return startHarness(t, harness, configure)
}

func newDiskHarness(t testing.TB, configure ...func(*diskstore.Options)) *harness {
	return startHarness(t, &harness{options: newOptions(vfs.Default, t.TempDir())}, configure)
}

func startHarness(t cleanupT, harness *harness, configure []func(*diskstore.Options)) *harness {
	harness.t = t
	for _, change := range configure {
		change(&harness.options)
	}
	_, err := diskstore.Format(harness.options)
	harness.expectSuccess(err)
	harness.openStore()
	t.Cleanup(func() { _ = harness.Close() })
	return harness
}

func (harness *harness) expectSuccess(err error) {
	harness.t.Helper()
	storetest.ExpectError(harness.t, err, nil)
}

func (harness *harness) openStore() {
	harness.t.Helper()
	store, err := diskstore.Open(harness.options)
	harness.expectSuccess(err)
	harness.DiskStore = store
}

// restartWith closes the store, runs change on its files, and opens it again.
func (harness *harness) restartWith(change func()) {
	harness.t.Helper()
	harness.expectSuccess(harness.Close())
	change()
	harness.openStore()
}

// restartFrom abandons the store and opens one on a crash image.
func (harness *harness) restartFrom(image *vfs.MemFS) {
	harness.t.Helper()
	_ = harness.Close() // It writes only to the old file system, and may have injected errors.
	harness.memory, harness.options.FileSystem = image, linkLockingFileSystem{image, &harness.linkMutex}
	harness.openStore()
}

func (harness *harness) cloneCrashImage(unsyncedPercent int, seed uint64) *vfs.MemFS {
	harness.linkMutex.Lock()
	defer harness.linkMutex.Unlock()
	return harness.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(seed, 0))})
}

func (harness *harness) crashAndRestart() {
	harness.t.Helper()
	harness.restartFrom(harness.cloneCrashImage(0, 0))
}

func (harness *harness) listDirectories() []string {
	return append(append([]string{}, harness.options.FastDirectories...), harness.options.CapacityDirectories...)
}

func (harness *harness) removeIndexes() {
	for _, directory := range harness.listDirectories() {
		harness.expectSuccess(harness.options.FileSystem.RemoveAll(directory + "/index"))
	}
}

func (harness *harness) listFiles(directory, suffix string) (paths []string) {
	names, err := harness.options.FileSystem.List(directory)
	harness.expectSuccess(err)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, directory+"/"+name)
		}
	}
	return paths
}

func (harness *harness) readFile(path string) []byte {
	file, err := harness.options.FileSystem.Open(path)
	harness.expectSuccess(err)
	content, err := io.ReadAll(file)
	harness.expectSuccess(errors.Join(err, file.Close()))
	return content
}

func (harness *harness) overwriteBytes(path string, offset int64, data []byte) {
	file, err := harness.options.FileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	harness.expectSuccess(err)
	_, err = file.WriteAt(data, offset)
	harness.expectSuccess(errors.Join(err, file.Sync(), file.Close()))
}

// flipByte corrupts a record at a distance from the start of its header.
func (harness *harness) flipByte(key blobstore.Key, distance int64) {
	path, offset := harness.LocateRecord(key)
	harness.overwriteBytes(path, offset+distance, []byte{^harness.readFile(path)[offset+distance]})
}

func (harness *harness) expectValue(expected string) {
	harness.t.Helper()
	if actual, err := harness.GetValue("name"); err != nil || string(actual) != expected {
		harness.t.Fatalf("actualValue=%q expectedValue=%q err=%v", actual, expected, err)
	}
}

func (harness *harness) expectMissing(records ...blobstore.Record) {
	harness.t.Helper()
	for _, record := range records {
		storetest.ExpectError(harness.t, harness.Verify(record.Key), blobstore.ErrNotFound)
	}
}

// content is everything that a store reveals about its records.
type content struct {
	Groups   []uint32
	Entries  []blobstore.Entry
	Replicas []blobstore.Entry
	Digests  [storetest.GroupCount][blobstore.KindCount][blobstore.BucketCount]blobstore.Digest
	Usage    blobstore.Usage
}

func describeContent(t storetest.T, store blobstore.Store) *content {
	t.Helper()
	replicas, isComplete, err := store.ListReplicas()
	storetest.ExpectError(t, err, nil)
	for index := 0; index < len(replicas) && !isComplete; index++ {
		entry, err := store.GetReplicaEntry(replicas[index].ID)
		storetest.ExpectError(t, err, nil)
		replicas[index].IsCommitted = replicas[index].IsCommitted || entry.IsCommitted
	}
	result := &content{Groups: append([]uint32(nil), store.ListGroups()...), Replicas: replicas, Usage: store.GetUsage()}
	result.Usage.Fast, result.Usage.Capacity = blobstore.ClassUsage{}, blobstore.ClassUsage{}
	for group := range uint32(storetest.GroupCount) {
		entries, err := store.ListEntries(group, videoid.ID{}, 1<<20)
		storetest.ExpectError(t, err, nil)
		result.Entries = append(result.Entries, entries...)
		for kind := range blobstore.Kind(blobstore.KindCount) {
			result.Digests[group][kind] = store.GetDigests(group, kind)
		}
		storetest.ExpectPrefixes(t, store, group, entries)
	}
	return result
}

func expectSameContent(t storetest.T, actualStore, expectedStore blobstore.Store) {
	t.Helper()
	if actual, expected := describeContent(t, actualStore), describeContent(t, expectedStore); !reflect.DeepEqual(actual, expected) {
		t.Fatalf("content differs: actualEntries=%+v expectedEntries=%+v actualUsage=%+v expectedUsage=%+v areDigestsEqual=%t",
			actual.Entries, expected.Entries, actual.Usage, expected.Usage, actual.Digests == expected.Digests)
	}
}

func TestConformance(t *testing.T) {
	for name, newHarness := range map[string]func(*testing.T, func(*diskstore.Options)) *harness{
		"Crash":   func(t *testing.T, configure func(*diskstore.Options)) *harness { return newMemoryHarness(t, configure) },
		"Restart": func(t *testing.T, configure func(*diskstore.Options)) *harness { return newDiskHarness(t, configure) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			storetest.RunSuite(t, func(t *testing.T, onLoss func([]blobstore.Key)) storetest.Subject {
				return newHarness(t, func(options *diskstore.Options) { options.OnLoss = onLoss }).newSubject()
			})
		})
	}
}

func (harness *harness) newSubject() storetest.Subject {
	return storetest.Subject{
		Store: harness.DiskStore,
		Corrupt: func(key blobstore.Key) {
			if key.Kind < blobstore.KindCommitMarker {
				harness.flipByte(key, diskstore.HeaderBytes)
			} else {
				harness.flipByte(key, diskstore.HeaderBytes-1)
			}
		},
		Restart: func() blobstore.Store {
			if harness.memory != nil {
				harness.crashAndRestart()
			} else {
				harness.restartWith(func() {})
			}
			return harness.DiskStore
		},
	}
}

// measureAllocatedBytes is du: the blocks of all files and directories under root.
func measureAllocatedBytes(t storetest.T, root string) (totalBytes int64) {
	storetest.ExpectError(t, filepath.Walk(root, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			totalBytes += info.Sys().(*syscall.Stat_t).Blocks * 512
		} else if !errors.Is(err, fs.ErrNotExist) { // Reclamation may be running.
			return err
		}
		return nil
	}), nil)
	return totalBytes
}

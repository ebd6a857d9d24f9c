package blobstore_test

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
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

// harness is a store under test, with a fast and a capacity volume unless configured otherwise.
type harness struct {
	*blobstore.DiskStore
	t       storetest.T
	options blobstore.Options
	memory  *vfs.MemFS // nil on the real file system
	// linkMutex keeps a clone from starting inside MemFS.Link, which takes its read lock twice and would deadlock.
	linkMutex     sync.Mutex
	dropStepCount int // of buildWorkload
}

type linkLockingFileSystem struct {
	vfs.FS
	mutex *sync.Mutex
}

func (f linkLockingFileSystem) Link(oldName, newName string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.FS.Link(oldName, newName)
}

type cleanupT interface {
	storetest.T
	Cleanup(func())
}

func newOptions(fileSystem vfs.FS, root string) blobstore.Options {
	return blobstore.Options{
		FastDirectories: []string{root + "/fast"}, CapacityDirectories: []string{root + "/capacity"},
		ClusterID: "cluster", NodeName: "node", FileSystem: fileSystem,
	}
}

func newMemoryHarness(t cleanupT, configure ...func(*blobstore.Options)) *harness {
	h := &harness{memory: vfs.NewCrashableMem()}
	h.options = newOptions(linkLockingFileSystem{h.memory, &h.linkMutex}, "/data")
	return startHarness(t, h, configure)
}

func newDiskHarness(t testing.TB, configure ...func(*blobstore.Options)) *harness {
	return startHarness(t, &harness{options: newOptions(vfs.Default, t.TempDir())}, configure)
}

func startHarness(t cleanupT, h *harness, configure []func(*blobstore.Options)) *harness {
	h.t = t
	for _, change := range configure {
		change(&h.options)
	}
	_, err := blobstore.Format(h.options)
	h.expectSuccess(err)
	h.openStore()
	t.Cleanup(func() { _ = h.Close() })
	return h
}

func (h *harness) expectSuccess(err error) {
	h.t.Helper()
	storetest.ExpectError(h.t, err, nil)
}

func (h *harness) openStore() {
	h.t.Helper()
	store, err := blobstore.Open(h.options)
	h.expectSuccess(err)
	h.DiskStore = store
}

// restartWith closes the store, runs change on its files, and opens it again.
func (h *harness) restartWith(change func()) {
	h.t.Helper()
	h.expectSuccess(h.Close())
	change()
	h.openStore()
}

// restartFrom abandons the store and opens one on a crash image.
func (h *harness) restartFrom(image *vfs.MemFS) {
	h.t.Helper()
	_ = h.Close() // It writes only to the old file system, and may have injected errors.
	h.memory, h.options.FileSystem = image, linkLockingFileSystem{image, &h.linkMutex}
	h.openStore()
}

func (h *harness) cloneCrashImage(unsyncedPercent int, seed uint64) *vfs.MemFS {
	h.linkMutex.Lock()
	defer h.linkMutex.Unlock()
	return h.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(seed, 0))})
}

func (h *harness) crashAndRestart() {
	h.t.Helper()
	h.restartFrom(h.cloneCrashImage(0, 0))
}

func (h *harness) listDirectories() []string {
	return append(append([]string{}, h.options.FastDirectories...), h.options.CapacityDirectories...)
}

func (h *harness) removeIndexes() {
	for _, directory := range h.listDirectories() {
		h.expectSuccess(h.options.FileSystem.RemoveAll(directory + "/index"))
	}
}

func (h *harness) listFiles(directory, suffix string) (paths []string) {
	names, err := h.options.FileSystem.List(directory)
	h.expectSuccess(err)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, directory+"/"+name)
		}
	}
	return paths
}

func (h *harness) readFile(path string) []byte {
	file, err := h.options.FileSystem.Open(path)
	h.expectSuccess(err)
	content, err := io.ReadAll(file)
	h.expectSuccess(errors.Join(err, file.Close()))
	return content
}

func (h *harness) overwriteBytes(path string, offset int64, data []byte) {
	file, err := h.options.FileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	h.expectSuccess(err)
	_, err = file.WriteAt(data, offset)
	h.expectSuccess(errors.Join(err, file.Sync(), file.Close()))
}

// flipByte corrupts a record at a distance from the start of its header.
func (h *harness) flipByte(key blobstore.Key, distance int64) {
	path, offset := h.LocateRecord(key)
	h.overwriteBytes(path, offset+distance, []byte{^h.readFile(path)[offset+distance]})
}

func (h *harness) expectValue(expected string) {
	h.t.Helper()
	if actual, err := h.GetValue("name"); err != nil || string(actual) != expected {
		h.t.Fatalf("actualValue=%q expectedValue=%q err=%v", actual, expected, err)
	}
}

func (h *harness) expectMissing(records ...blobstore.Record) {
	h.t.Helper()
	for _, record := range records {
		storetest.ExpectError(h.t, h.Verify(record.Key), blobstore.ErrNotFound)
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
	replicas, err := store.ListReplicas()
	storetest.ExpectError(t, err, nil)
	result := &content{Groups: append([]uint32(nil), store.ListGroups()...), Replicas: replicas, Usage: store.GetUsage()}
	result.Usage.Fast, result.Usage.Capacity = blobstore.ClassUsage{}, blobstore.ClassUsage{}
	for group := range uint32(storetest.GroupCount) {
		entries, err := store.ListEntries(group, videoid.ID{}, 1<<20)
		storetest.ExpectError(t, err, nil)
		result.Entries = append(result.Entries, entries...)
		for kind := range blobstore.Kind(blobstore.KindCount) {
			result.Digests[group][kind] = store.GetDigests(group, kind)
		}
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
	for name, newHarness := range map[string]func(*testing.T, func(*blobstore.Options)) *harness{
		"Crash":   func(t *testing.T, configure func(*blobstore.Options)) *harness { return newMemoryHarness(t, configure) },
		"Restart": func(t *testing.T, configure func(*blobstore.Options)) *harness { return newDiskHarness(t, configure) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			storetest.RunSuite(t, func(t *testing.T, onLoss func([]blobstore.Key)) storetest.Subject {
				return newHarness(t, func(options *blobstore.Options) { options.OnLoss = onLoss }).newSubject()
			})
		})
	}
}

func (h *harness) newSubject() storetest.Subject {
	return storetest.Subject{
		Store: h.DiskStore,
		Corrupt: func(key blobstore.Key) {
			if key.Kind < blobstore.KindMark {
				h.flipByte(key, blobstore.HeaderBytes)
			} else {
				h.flipByte(key, blobstore.HeaderBytes-1)
			}
		},
		Restart: func() blobstore.Store {
			if h.memory != nil {
				h.crashAndRestart()
			} else {
				h.restartWith(func() {})
			}
			return h.DiskStore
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

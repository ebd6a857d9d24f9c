package diskstore_test

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

const (
	limitedPageBytes     = 4096
	smallVideoBatchCount = 40
)

// limitedFileSystem applies a spaceLimit.
type limitedFileSystem struct {
	vfs.FS
	*spaceLimit
}

// spaceLimit gives a directory on the real file system totalBytes, in pages. Holes free space, and the extent trees of
// ext4 take some.
type spaceLimit struct {
	root       string
	mutex      sync.Mutex
	totalBytes int64
	usedBytes  int64 // at least the allocated bytes
}

func (limited *spaceLimit) measureLocked() {
	limited.usedBytes = 0
	_ = filepath.Walk(limited.root, func(_ string, info fs.FileInfo, err error) error { // A file may vanish meanwhile.
		if err == nil && !info.IsDir() {
			limited.usedBytes += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
}

// takeFreeSpace acts like another program that fills the disk.
func (limited *spaceLimit) takeFreeSpace() {
	limited.mutex.Lock()
	defer limited.mutex.Unlock()
	limited.measureLocked()
	limited.totalBytes = limited.usedBytes
}

func (limited limitedFileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	limited.mutex.Lock()
	defer limited.mutex.Unlock()
	limited.measureLocked()
	return vfs.DiskUsage{TotalBytes: uint64(limited.totalBytes), AvailBytes: uint64(max(0, limited.totalBytes-limited.usedBytes))}, nil
}

func (limited limitedFileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := limited.FS.Create(path, category)
	if err != nil || !strings.HasPrefix(path, limited.root) {
		return file, err
	}
	return &limitedFile{File: file, limited: limited.spaceLimit}, nil
}

type limitedFile struct {
	vfs.File
	limited            *spaceLimit
	writeOffset, pages int64
}

// extendFile runs write, which ends at end, unless its new pages exceed the free space.
func (file *limitedFile) extendFile(end int64, write func() (int, error)) (int, error) {
	limited, pages := file.limited, max(file.pages, (end+limitedPageBytes-1)/limitedPageBytes)
	limited.mutex.Lock()
	defer limited.mutex.Unlock()
	addedBytes := (pages - file.pages) * limitedPageBytes
	if limited.usedBytes+addedBytes > limited.totalBytes {
		if limited.measureLocked(); addedBytes > 0 && limited.usedBytes+addedBytes > limited.totalBytes {
			return 0, syscall.ENOSPC
		}
	}
	limited.usedBytes, file.pages = limited.usedBytes+addedBytes, pages
	return write()
}

func (file *limitedFile) Write(data []byte) (int, error) {
	byteCount, err := file.extendFile(file.writeOffset+int64(len(data)), func() (int, error) { return file.File.Write(data) })
	file.writeOffset += int64(byteCount)
	return byteCount, err
}

func (file *limitedFile) WriteAt(data []byte, offset int64) (int, error) {
	return file.extendFile(offset+int64(len(data)), func() (int, error) { return file.File.WriteAt(data, offset) })
}

func (file *limitedFile) Preallocate(offset, length int64) error {
	_, err := file.extendFile(offset+length, func() (int, error) { return 0, file.File.Preallocate(offset, length) })
	return err
}

// smallVideoScenario deletes, in random order, the videos with which a node has filled its only working volume.
type smallVideoScenario struct {
	fragmentBytes      int
	totalBytes         int64
	isReserveTaken     bool
	hasAbortedUploads  bool // Their markers take all space that they may.
	lacksCommitMarkers bool
}

func TestDeletesOfSmallVideosFreeAFullDisk(t *testing.T) {
	t.Parallel()
	scenarios := []smallVideoScenario{{3000, 4 << 20, true, false, false}, {700, 4 << 20, false, true, false}, {700, 4 << 20, true, false, false}}
	if isRaceBuild {
		scenarios = scenarios[:1]
	}
	for _, scenario := range scenarios {
		t.Run(fmt.Sprintf("%+v", scenario), func(t *testing.T) { synctest.Test(t, scenario.runScenario) })
	}
}

// fillVolume returns a store whose only working volume refuses further fragments, and those that it has.
func (scenario smallVideoScenario) fillVolume(t *testing.T) (*harness, limitedFileSystem, []blobstore.Record) {
	limited := limitedFileSystem{spaceLimit: &spaceLimit{totalBytes: scenario.totalBytes}}
	harness := newDiskHarness(t, func(options *diskstore.Options) {
		limited.root = options.CapacityDirectories[0]
		options.WrapFileSystem = func(base vfs.FS) vfs.FS { return limitedFileSystem{base, limited.spaceLimit} }
		options.OnLoss = func(keys []blobstore.Key) { t.Errorf("lostRecordCount=%d", len(keys)) }
	})
	harness.restartWith(func() { harness.expectSuccess(os.RemoveAll(harness.options.FastDirectories[0])) }) // It takes no overflow.
	var fragments []blobstore.Record
	for {
		batch := storetest.NewRecords(len(fragments), smallVideoBatchCount, blobstore.KindFragment, scenario.fragmentBytes)
		if errors.Join(harness.Put(batch)...) != nil {
			harness.expectSuccess(harness.Drop(storetest.ListKeys(batch)))
			break
		}
		if !scenario.lacksCommitMarkers {
			storetest.PutRecords(t, harness, storetest.NewRecords(len(fragments), smallVideoBatchCount, blobstore.KindCommitMarker, 0)...)
		}
		if fragments = append(fragments, batch...); len(fragments)%(25*smallVideoBatchCount) == 0 {
			time.Sleep(time.Minute + time.Millisecond)
		}
	}
	time.Sleep(time.Minute + time.Millisecond)
	return harness, limited, fragments
}

func createTombstones(fragments []blobstore.Record) []blobstore.Record {
	tombstones := make([]blobstore.Record, len(fragments))
	for index, fragment := range fragments {
		tombstones[index].Key = blobstore.Key{ID: fragment.ID, Kind: blobstore.KindTombstone}
	}
	return tombstones
}

func (scenario smallVideoScenario) checkFreedSpace(limited limitedFileSystem, deletedCount int) error {
	usage, _ := limited.GetDiskUsage("")
	if minFreedBytes := uint64(deletedCount * scenario.fragmentBytes * 3 / 4); usage.AvailBytes < minFreedBytes {
		return fmt.Errorf("availableBytes=%d minFreedBytes=%d", usage.AvailBytes, minFreedBytes)
	}
	return nil
}

func (scenario smallVideoScenario) runScenario(t *testing.T) {
	harness, limited, fragments := scenario.fillVolume(t)
	if scenario.isReserveTaken {
		limited.takeFreeSpace()
	}
	signer := videotest.NewSigner()
	for number := 0; scenario.hasAbortedUploads; number += smallVideoBatchCount {
		markers := storetest.NewRecords(2<<20+number, smallVideoBatchCount, blobstore.KindTombstone, 0)
		for index := range markers {
			markers[index].ID = signer.IssueAbortMarker(markers[index].ID)
		}
		if cmp.Or(harness.Put(markers)...) != nil {
			break
		}
	}
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(fragments), func(a, b int) { fragments[a], fragments[b] = fragments[b], fragments[a] })
	tombstones, deletedCount := createTombstones(fragments), 0
	for batch := range slices.Chunk(tombstones, smallVideoBatchCount) {
		if err := cmp.Or(harness.Put(batch)...); err != nil {
			t.Fatalf("deletedCount=%d videoCount=%d: %v", deletedCount, len(fragments), err)
		}
		if deletedCount += len(batch); deletedCount%(len(fragments)/4/smallVideoBatchCount*smallVideoBatchCount) == 0 {
			harness.restartWith(func() {}) // Without space for a checkpoint, it equals a crash.
			harness.expectRecordCount(int64(len(fragments) - deletedCount))
			storetest.ExpectRecords(t, harness, slices.Concat(tombstones[:deletedCount], fragments[deletedCount:])...)
		}
		time.Sleep(41 * time.Millisecond)
	}
	time.Sleep(5 * time.Minute)
	harness.expectSuccess(scenario.checkFreedSpace(limited, len(fragments)))
	harness.expectSuccess(errors.Join(harness.Put(storetest.NewRecords(1<<20, 1, blobstore.KindFragment, scenario.fragmentBytes))...))
	harness.restartWith(harness.removeIndexes)
	storetest.ExpectRecords(t, harness, tombstones...)
	harness.expectSuccess(harness.Close())
	time.Sleep(time.Minute)
}

package diskstore_test

import (
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

// captureStateCrashes opens a store on a clone of image and runs action. It returns a crash image for each write of a state file.
func (harness *harness) captureStateCrashes(image *vfs.MemFS, action func()) (images []*vfs.MemFS) {
	harness.expectSuccess(harness.Close())
	harness.memory = image.CrashClone(vfs.CrashCloneCfg{})
	harness.options.FileSystem = linkLockingFileSystem{harness.memory, &harness.linkMutex}
	withInjector(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename && strings.Contains(op.Path, "STATE") {
			images = append(images, harness.cloneCrashImage(0, 0))
		}
		return nil
	})(&harness.options)
	harness.openStore()
	action()
	harness.expectSuccess(harness.Close())
	return images
}

// Each start is crashed at each of its writes of a state file, and so is each start that follows, three levels deep.
func TestValuesSurviveConsecutiveCrashes(t *testing.T) {
	t.Parallel()
	for _, addsVolume := range []bool{false, true} {
		harness := newMemoryHarness(t, withSecondCapacityVolume)
		harness.expectSuccess(harness.SetValue("name", []byte("value")))
		if addsVolume { // The start then changes the token.
			harness.options.CapacityDirectories = append(harness.options.CapacityDirectories, "/data/capacity-3")
			harness.expectSuccess(harness.Close())
			_, err := diskstore.Format(harness.options)
			harness.expectSuccess(err)
		}
		images := []*vfs.MemFS{harness.cloneCrashImage(0, 0)}
		for crashCount := range 4 {
			var nextImages []*vfs.MemFS
			for _, image := range images {
				nextImages = append(nextImages, harness.captureStateCrashes(image, func() {
					harness.expectValue("value")
					if crashCount < 3 {
						harness.expectSuccess(harness.SetValue("counter", []byte(strconv.Itoa(crashCount))))
					}
				})...)
			}
			if images = nextImages; crashCount < 3 && len(images) < 3 {
				t.Fatalf("imageCount=%d, expected at least one per volume", len(images))
			}
		}
	}
}

// withFullDirectory refuses the state files under the directory that prefix points to.
func withFullDirectory(prefix *atomic.Pointer[string]) func(*diskstore.Options) {
	return withInjector(func(op errorfs.Op) error {
		if full := prefix.Load(); full != nil && op.Kind == errorfs.OpFileWrite && strings.HasPrefix(op.Path, *full) && strings.Contains(op.Path, "STATE") {
			return syscall.ENOSPC
		}
		return nil
	})
}

func TestValuesSurviveRestartsWithFullVolumes(t *testing.T) {
	var fullPrefix atomic.Pointer[string]
	harness := newMemoryHarness(t, withSecondCapacityVolume, withFullDirectory(&fullPrefix))
	for _, prefix := range []string{"/data/capacity", "/data/fast"} {
		fullPrefix.Store(&prefix)
		for restartCount := range 4 {
			harness.expectSuccess(harness.SetValue("name", []byte(strconv.Itoa(restartCount))))
			harness.restartWith(func() {})
			harness.expectValue(strconv.Itoa(restartCount))
		}
	}
	fullPrefix.Store(new("/data"))
	for range 4 {
		storetest.ExpectError(t, harness.SetValue("name", []byte("refused")), blobstore.ErrFull)
		harness.restartWith(func() {})
		harness.expectValue("3")
	}
	harness.expectSuccess(harness.ClearValues())
	harness.restartWith(func() {})
	harness.expectValue("")
}

func TestVolumeJoinsFullVolumesAndKeepsValues(t *testing.T) {
	var fullPrefix atomic.Pointer[string]
	harness := newMemoryHarness(t, withFullDirectory(&fullPrefix))
	harness.expectSuccess(harness.SetValue("name", []byte("value")))
	fullPrefix.Store(new("/data"))
	harness.restartWith(func() {
		harness.options.CapacityDirectories = append(harness.options.CapacityDirectories, "/added")
		_, err := diskstore.Format(harness.options)
		harness.expectSuccess(err)
	})
	storetest.PutRecords(t, harness, storetest.NewRecords(0, 20, blobstore.KindTombstone, 0)...)
	harness.restartWith(func() {})
	harness.expectValue("value")
	harness.restartWithRename("/added", "/unmounted")
	harness.expectValue("")
}

func (harness *harness) replaceFile(path string, content []byte) {
	harness.expectSuccess(harness.memory.Remove(path))
	harness.overwriteBytes(path, 0, content)
}

func TestOldCopyOfOneVolumeClearsValues(t *testing.T) {
	harness := newMemoryHarness(t)
	oldState := harness.readFile("/data/capacity/STATE")
	harness.expectSuccess(harness.SetValue("name", []byte("first")))
	harness.expectSuccess(harness.SetValue("name", []byte("second")))
	harness.restartWith(func() { harness.replaceFile("/data/capacity/STATE", oldState) })
	harness.expectValue("")
}

func TestStateOfEarlierReleaseOpens(t *testing.T) {
	for olderSequence, expected := range map[int]string{7: "value", 6: "value", 5: ""} {
		harness := newMemoryHarness(t)
		harness.restartWith(func() {
			for path, sequence := range map[string]int{"/data/fast/STATE": 7, "/data/capacity/STATE": olderSequence} {
				line := fmt.Appendf(nil, `{"token":"T","member_count":2,"sequence":%d,"values":{"name":"dmFsdWU="}}`, sequence)
				harness.replaceFile(path, fmt.Appendf(line, "\n%08x\n", crc32.Checksum(line, crc32.MakeTable(crc32.Castagnoli))))
			}
		})
		harness.expectValue(expected)
	}
}

func TestLateVolumeCompletesValuesAfterRestarts(t *testing.T) {
	t.Parallel()
	harness := newMemoryHarness(t, withSecondCapacityVolume)
	storetest.PutRecords(t, harness, storetest.NewRecords(0, 20, blobstore.KindFragment, 100)...)
	harness.expectSuccess(harness.SetValue("name", []byte("value")))
	harness.expectSuccess(harness.Close())
	for range 2 {
		harness.expectSuccess(harness.memory.RemoveAll(secondDirectory + "/index"))
		resume := make(chan struct{})
		harness.options.FileSystem, harness.options.MaxStartDelay = linkLockingFileSystem{harness.memory, &harness.linkMutex}, time.Millisecond
		withInjector(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, secondDirectory+"/0") {
				<-resume
			}
			return nil
		})(&harness.options)
		harness.openStore()
		harness.expectIncomplete(true)
		harness.memory = harness.cloneCrashImage(0, 0)
		close(resume)
		harness.expectSuccess(harness.Close())
	}
	harness.options.MaxStartDelay = 0
	harness.restartFrom(harness.memory)
	harness.expectValue("value")
	harness.expectIncomplete(false)
}

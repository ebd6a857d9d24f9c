package blobstore_test

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// ampleFileSystem reports enough free space for padding, whatever the disk has.
type ampleFileSystem struct{ vfs.FS }

func (ampleFileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40}, nil
}

func withAmpleSpace(options *blobstore.Options) {
	options.FileSystem = ampleFileSystem{options.FileSystem}
}

func TestPaddingIsSkippedAfterCrash(t *testing.T) {
	h, records := newMemoryHarness(t, withAmpleSpace), storetest.NewRecords(0, 100, blobstore.KindFragment, 550)
	h.expectSuccess(h.SetValue("name", []byte("value")))
	h.putSeparately(records[:90])
	path, offset := h.LocateRecord(records[89].Key)
	if sizeBytes := int64(len(h.readFile(path))); sizeBytes <= offset+blobstore.HeaderBytes+554 {
		t.Fatalf("sizeBytes=%d lastOffset=%d, expected padding", sizeBytes, offset)
	}
	h.crashAndRestart()
	h.putSeparately(records[90:])
	h.restartWith(h.removeIndexes)
	storetest.ExpectRecords(t, h, records...)
	h.expectValue("value") // The zeros do not count as lost records.
	h.expectSuccess(h.ReclaimSpace())
	if usage := h.GetUsage().Capacity; usage.AllocatedBytes != usage.LiveBytes {
		t.Errorf("usage=%+v, expected no garbage", usage)
	}
}

// A power loss during an overwrite can persist a commit's later pages without its earlier ones.
func TestTornCommitInPaddingLosesNoAcknowledgedRecord(t *testing.T) {
	const acknowledgedCount, imageCount = 60, 50
	records := storetest.NewRecords(0, acknowledgedCount+20, blobstore.KindFragment, 1500)
	var images []*vfs.MemFS
	var isCapturing atomic.Bool
	var h *harness
	h = newMemoryHarness(t, withAmpleSpace, withInjector(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".segment") && isCapturing.Swap(false) {
			for seed := range uint64(imageCount) {
				images = append(images, h.cloneCrashImage(50, seed))
			}
		}
		return nil
	}))
	h.expectSuccess(h.SetValue("name", []byte("value")))
	h.putSeparately(records[:acknowledgedCount])
	isCapturing.Store(true)
	storetest.PutRecords(t, h, records[acknowledgedCount:]...)
	var steps []workloadStep
	for _, count := range []int{acknowledgedCount, len(records)} {
		steps = append(steps, func(store blobstore.Store) error { return errors.Join(store.Put(records[:count])...) })
	}
	models, reorderedCount := buildModels(t, steps), 0
	for _, image := range images {
		h.restartFrom(image)
		expectOneOf(t, h, storetest.ListKeys(records), models[1], models[2])
		h.expectValue("value") // The gaps do not count as lost records.
		if h.Verify(records[acknowledgedCount].Key) != nil && h.Verify(records[len(records)-1].Key) == nil {
			reorderedCount++
		}
	}
	if reorderedCount == 0 {
		t.Errorf("imageCount=%d, and no image has the commit's last record without its first", len(images))
	}
}

func TestIdleVolumeRemovesPadding(t *testing.T) {
	t.Parallel()
	h, records := newDiskHarness(t, withAmpleSpace), storetest.NewRecords(0, 41, blobstore.KindFragment, 550)
	h.putSeparately(records[:40])
	path, _ := h.LocateRecord(records[0].Key)
	testsupport.WaitUntil(t, time.Minute, "the segment ends with its last record", func() bool {
		info, err := os.Stat(path)
		return err == nil && info.Size() == h.GetUsage().Capacity.LiveBytes
	})
	h.putSeparately(records[40:])
	h.restartWith(h.removeIndexes)
	storetest.ExpectRecords(t, h, records...)
}

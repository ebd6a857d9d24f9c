package diskstore_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

// A crash of release 0.1.0 leaves the zeros that it wrote ahead of the log.
func TestPaddingIsSkippedAfterCrash(t *testing.T) {
	harness, records := newMemoryHarness(t), storetest.NewRecords(0, 100, blobstore.KindFragment, 550)
	harness.expectSuccess(harness.SetValue("name", []byte("value")))
	harness.putSeparately(records[:90])
	path, _ := harness.LocateRecord(records[89].Key)
	image := harness.cloneCrashImage(0, 0)
	segment, err := image.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	harness.expectSuccess(err)
	_, err = segment.WriteAt(make([]byte, 64<<10), int64(len(harness.readFile(path))))
	harness.expectSuccess(errors.Join(err, segment.Sync(), segment.Close()))
	harness.restartFrom(image)
	harness.putSeparately(records[90:])
	harness.restartWith(harness.removeIndexes)
	storetest.ExpectRecords(t, harness, records...)
	harness.expectValue("value") // The zeros do not count as lost records.
	harness.expectSuccess(harness.ReclaimSpace())
	if usage := harness.GetUsage().Capacity; usage.AllocatedBytes != usage.LiveBytes {
		t.Errorf("usage=%+v, expected no garbage", usage)
	}
}

// A power loss can persist a commit's later pages without its earlier ones.
func TestTornCommitLosesNoAcknowledgedRecord(t *testing.T) {
	const acknowledgedCount, imageCount = 60, 50
	records := storetest.NewRecords(0, acknowledgedCount+20, blobstore.KindFragment, 1500)
	var images []*vfs.MemFS
	var isCapturing atomic.Bool
	var harness *harness
	harness = newMemoryHarness(t, withInjector(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".segment") && isCapturing.Swap(false) {
			for seed := range uint64(imageCount) {
				images = append(images, harness.cloneCrashImage(50, seed))
			}
		}
		return nil
	}))
	harness.expectSuccess(harness.SetValue("name", []byte("value")))
	harness.putSeparately(records[:acknowledgedCount])
	isCapturing.Store(true)
	storetest.PutRecords(t, harness, records[acknowledgedCount:]...)
	var steps []workloadStep
	for _, count := range []int{acknowledgedCount, len(records)} {
		steps = append(steps, func(store blobstore.Store) error { return errors.Join(store.Put(records[:count])...) })
	}
	models, reorderedCount := buildModels(t, steps), 0
	for _, image := range images {
		harness.restartFrom(image)
		expectOneOf(t, harness, storetest.ListKeys(records), models[1], models[2])
		harness.expectValue("value") // The gaps do not count as lost records.
		if harness.Verify(records[acknowledgedCount].Key) != nil && harness.Verify(records[len(records)-1].Key) == nil {
			reorderedCount++
		}
	}
	if reorderedCount == 0 {
		t.Errorf("imageCount=%d, and no image has the commit's last record without its first", len(images))
	}
}

package diskstore_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

// Without its values a node counts toward no quorum, so after late mounts on every node one dead machine would block all groups.
func TestValuesReturnWithIntactVolumeThatIsMountedLate(t *testing.T) {
	for _, directory := range []string{"/data/capacity", "/data/fast"} {
		for restartCount := range 3 {
			synctest.Test(t, func(t *testing.T) {
				harness := newMemoryHarness(t)
				storetest.PutRecords(t, harness, storetest.NewRecords(0, 20, blobstore.KindTombstone, 0)...)
				harness.setClaim("caught up")
				harness.restartWithRename(directory, "/unmounted")
				storetest.PutRecords(t, harness, storetest.NewRecords(20, 5, blobstore.KindTombstone, 0)...)
				for range restartCount {
					harness.restartWith(func() {})
				}
				harness.expectClaim("")
				harness.expectSuccess(harness.memory.Rename("/unmounted", directory))
				time.Sleep(time.Minute)
				harness.expectFailedVolumeCount(0)
				harness.expectClaim("caught up")
			})
		}
	}
}

// The two volumes have served without each other, so the one that is mounted late has tombstones that the values do not describe.
func TestValuesDoNotReturnWithVolumeThatHasServedAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		harness := newMemoryHarness(t)
		harness.setClaim("caught up")
		harness.restartWithRename("/data/fast", "/fast")
		storetest.PutRecords(t, harness, storetest.NewRecord(0, blobstore.KindTombstone, 0))
		harness.restartWith(func() {
			harness.expectSuccess(harness.memory.Rename("/fast", "/data/fast"))
			harness.expectSuccess(harness.memory.Rename("/data/capacity", "/capacity"))
		})
		harness.expectSuccess(harness.memory.Rename("/capacity", "/data/capacity"))
		time.Sleep(time.Minute)
		harness.expectFailedVolumeCount(0)
		harness.expectClaim("")
	})
}

func TestValuesDoNotReturnWithEmptyVolumeThatIsMountedLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		harness := newMemoryHarness(t)
		harness.restartWithRename("/data/capacity", "/first")
		harness.restartWith(func() {
			_, err := diskstore.Format(harness.options)
			harness.expectSuccess(err)
		})
		storetest.PutRecords(t, harness, storetest.NewRecord(0, blobstore.KindTombstone, 0))
		harness.setClaim("caught up")
		harness.restartWithRename("/data/capacity", "/second")
		harness.expectSuccess(harness.memory.Rename("/first", "/data/capacity"))
		time.Sleep(time.Minute)
		harness.expectFailedVolumeCount(0)
		harness.expectClaim("")
	})
}

package diskstore_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/diskmodel"
)

const secondDirectory = "/data/capacity-2"

func withSecondCapacityVolume(options *diskstore.Options) {
	options.CapacityDirectories = append(options.CapacityDirectories, secondDirectory)
}

func (harness *harness) restartWithRename(oldPath, newPath string) {
	harness.t.Helper()
	harness.restartWith(func() { harness.expectSuccess(harness.memory.Rename(oldPath, newPath)) })
}

// getClaim returns the value "name", or "" while IncompleteValueName suspends it.
func (harness *harness) getClaim() string {
	harness.t.Helper()
	value, err := harness.GetValue("name")
	incomplete, incompleteErr := harness.GetValue(blobstore.IncompleteValueName)
	if harness.expectSuccess(errors.Join(err, incompleteErr)); incomplete != nil {
		return ""
	}
	return string(value)
}

func (harness *harness) expectClaim(expected string) {
	harness.t.Helper()
	if actual := harness.getClaim(); actual != expected {
		harness.t.Fatalf("actualClaim=%q expectedClaim=%q", actual, expected)
	}
}

// setClaim acts as a node that has caught up without the volumes that it awaits.
func (harness *harness) setClaim(claim string) {
	harness.t.Helper()
	harness.expectSuccess(errors.Join(harness.SetValue("name", []byte(claim)), harness.SetValue(blobstore.IncompleteValueName, nil)))
}

func TestMissingVolumeClearsValuesOnlyOnce(t *testing.T) {
	harness := newMemoryHarness(t, withSecondCapacityVolume)
	harness.expectSuccess(harness.SetValue("name", []byte("whole")))
	harness.restartWithRename(secondDirectory, "/unmounted")
	harness.expectClaim("")
	harness.setClaim("caught up")
	harness.restartWith(func() {})
	harness.expectClaim("caught up")

	// The volume that returns does not stand in for the member that leaves.
	harness.restartWith(func() {
		harness.expectSuccess(harness.memory.Rename("/unmounted", secondDirectory))
		harness.expectSuccess(harness.memory.Rename("/data/capacity", "/unmounted"))
	})
	harness.expectClaim("")
}

func TestVolumesThatServedApartClearValues(t *testing.T) {
	harness := newMemoryHarness(t)
	harness.restartWithRename("/data/fast", "/fast")
	harness.expectSuccess(harness.SetValue("name", []byte("capacity")))
	harness.restartWith(func() {
		harness.expectSuccess(harness.memory.Rename("/fast", "/data/fast"))
		harness.expectSuccess(harness.memory.Rename("/data/capacity", "/capacity"))
	})
	harness.expectSuccess(harness.SetValue("name", []byte("fast")))
	harness.restartWithRename("/capacity", "/data/capacity")
	harness.expectValue("")
}

// The disk opens at each start, and then fails its first commit.
func TestRepairedVolumeThatFailsAgainLosesNothing(t *testing.T) {
	var isFailing atomic.Bool
	losses := make(chan []blobstore.Key, 4)
	harness := newMemoryHarness(t, withSecondCapacityVolume, withInjector(func(op errorfs.Op) error {
		if isFailing.Load() && op.Kind == errorfs.OpFileSyncData && strings.HasPrefix(op.Path, secondDirectory+"/0") {
			return syscall.EIO
		}
		return nil
	}), func(options *diskstore.Options) { options.OnLoss = func(keys []blobstore.Key) { losses <- keys } })
	records := append(storetest.NewRecords(0, 20, blobstore.KindFragment, 100), storetest.NewRecords(20, 20, blobstore.KindTombstone, 0)...)
	failVolume := func(firstVideo int) {
		isFailing.Store(true)
		storetest.PutRecords(t, harness, storetest.NewRecords(firstVideo, 20, blobstore.KindCommitMarker, 0)...)
		isFailing.Store(false)
		harness.expectFailedVolumeCount(1)
	}
	storetest.PutRecords(t, harness, records...)
	failVolume(100)
	<-losses
	storetest.PutRecords(t, harness, records...)
	harness.expectSuccess(harness.SetValue("name", []byte("caught up")))

	harness.restartWith(func() {})
	harness.expectFailedVolumeCount(0)
	if value, err := harness.GetValue(blobstore.ReturnedValueName); err != nil || value != nil {
		t.Errorf("value=%v err=%v, expected the volume to return without records", value, err)
	}
	failVolume(200)
	storetest.ExpectRecords(t, harness, records...)
	harness.restartWith(func() {})
	harness.expectValue("caught up")
	if len(losses) != 0 {
		t.Errorf("lossCount=%d after the repair, expected 0", len(losses))
	}
}

func TestFailedVolumeWithOnlyReplicasKeepsValues(t *testing.T) {
	disk, changes := diskmodel.New(), make(chan struct{}, 1)
	harness := newModelHarness(t, disk, func(options *diskstore.Options) { options.OnVolumeChange = func() { changes <- struct{}{} } })
	replica := storetest.NewRecord(0, blobstore.KindReplica, 100)
	storetest.PutRecords(t, harness, replica)
	harness.expectSuccess(harness.SetValue("name", []byte("value")))
	disk.SetDeadDirectory("/data/fast")
	storetest.ExpectError(t, harness.Verify(replica.Key), blobstore.ErrUnavailable)
	<-changes
	harness.restartWith(func() {})
	harness.expectFailedVolumeCount(1)
	harness.expectValue("value")
}

func TestNodeGivesUpSlotsThatNoLongerFit(t *testing.T) {
	harness := newMemoryHarness(t, withSecondCapacityVolume, func(options *diskstore.Options) { options.CapacityLimitBytes = 2 << 20 })
	expectCanStore := func(expected bool) {
		t.Helper()
		if harness.CanStoreFragments() != expected {
			t.Fatalf("usage=%+v, expected canStore=%t", harness.GetUsage().Capacity, expected)
		}
	}
	fragments := storetest.NewRecords(0, 300, blobstore.KindFragment, 10_000)
	harness.Put(fragments)
	expectCanStore(true)
	harness.expectSuccess(harness.Drop(storetest.ListKeys(fragments[100:])))
	harness.restartWithRename(secondDirectory, "/unmounted")
	harness.expectSuccess(harness.ReclaimSpace())
	expectCanStore(true)
	storetest.ExpectError(t, errors.Join(harness.Put(fragments)...), blobstore.ErrFull)
	expectCanStore(false)
	harness.expectSuccess(errors.Join(harness.Drop(storetest.ListKeys(fragments)), harness.ReclaimSpace()))
	expectCanStore(false)
}

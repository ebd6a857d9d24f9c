package localstore

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func requestTombstone(t *testing.T, local *Store, id videoid.ID) wire.Status {
	response, _ := local.handlePutTombstones(t.Context(), peer.Origin{Epoch: 1}, &wire.IDList{IDs: []videoid.ID{id}})
	return response.Statuses[0]
}

// runWithSaturatedStore runs check on a store with a replica of id, while maxTombstoneWriteCount requests for another
// video are blocked for blockedDuration on a disk that is not stalled. It returns once they have ended.
func runWithSaturatedStore(t *testing.T, blockedDuration time.Duration, check func(t *testing.T, local *Store, id videoid.ID)) {
	synctest.Test(t, func(t *testing.T) {
		var isSlow atomic.Bool
		unblockAt := time.Now().Add(blockedDuration)
		blobs := memorystore.New(memorystore.Options{OnWrite: func(memorystore.Write) error {
			if isSlow.Load() {
				time.Sleep(time.Until(unblockAt))
			}
			return nil
		}})
		replica := storetest.NewRecord(0, blobstore.KindReplica, 10)
		storetest.PutRecords(t, blobs, replica)
		local := openStore(t, blobs, placementtest.CreateMap(t, 3, 3))
		defer local.Network.Workers.Close()
		markAllReady(local)
		isSlow.Store(true)
		var requests sync.WaitGroup
		defer requests.Wait()
		otherID := storetest.NewRecord(1, blobstore.KindReplica, 10).ID
		for range maxTombstoneWriteCount {
			requests.Go(func() { requestTombstone(t, local, otherID) })
		}
		synctest.Wait()
		check(t, local, replica.ID)
	})
}

func TestTombstoneRequestBeyondLimitIsRefusedAndRemovesNothing(t *testing.T) {
	const blockedDuration = 3 * tombstoneQueueTimeout
	runWithSaturatedStore(t, blockedDuration, func(t *testing.T, local *Store, id videoid.ID) {
		startedAt := time.Now()
		status := requestTombstone(t, local, id)
		if duration := time.Since(startedAt); status != wire.StatusOverloaded || duration != tombstoneQueueTimeout {
			t.Errorf("status=%v duration=%v, expected StatusOverloaded after tombstoneQueueTimeout", status, duration)
		}
		time.Sleep(blockedDuration)
		local.RetryFailedUpdates()
		if entry, err := local.GetServingEntry(id); err != nil || !entry.HasReplica {
			t.Errorf("entry=%+v err=%v, expected the replica", entry, err)
		}
	})
}

func TestTombstoneRequestBeyondLimitSucceedsWithinQueueTimeout(t *testing.T) {
	runWithSaturatedStore(t, tombstoneQueueTimeout/2, func(t *testing.T, local *Store, id videoid.ID) {
		if status := requestTombstone(t, local, id); status != wire.StatusOK {
			t.Errorf("status=%v, expected StatusOK", status)
		}
	})
}

func TestAnnouncedTombstoneBeyondLimitHidesAndThenEvictsVideo(t *testing.T) {
	runWithSaturatedStore(t, 3*tombstoneQueueTimeout, func(t *testing.T, local *Store, id videoid.ID) {
		var isPurged atomic.Bool
		local.OnDeletion = func(ids []videoid.ID) { isPurged.CompareAndSwap(false, slices.Contains(ids, id)) }
		startedAt := time.Now()
		local.PutAnnouncedTombstones([]videoid.ID{id})
		if duration := time.Since(startedAt); duration != tombstoneQueueTimeout || !isPurged.Load() {
			t.Errorf("duration=%v isPurged=%t, expected a purge after tombstoneQueueTimeout", duration, isPurged.Load())
		}
		_, err := local.GetServingEntry(id)
		storetest.ExpectError(t, err, videoid.ErrDeleted)

		local.RetryFailedUpdates()
		if entry, err := local.Blobs.GetEntry(id); err != nil || HasLiveRecord(entry) || local.HasReplica(id) {
			t.Errorf("entry=%+v err=%v, expected no live record", entry, err)
		}
	})
}

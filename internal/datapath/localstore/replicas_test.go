package localstore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

func TestVolumeChangeMakesNoReplicaNew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		blobs := memorystore.New(memorystore.Options{})
		local, openedAt := openStore(t, blobs, placementtest.CreateMap(t, 3, 3)), time.Now()
		keptID, keptContent := videotest.GenerateVideo(1, 0, 100)
		lostID, lostContent := videotest.GenerateVideo(2, 0, 100)
		returnedID, returnedContent := videotest.GenerateVideo(3, 0, 100)
		time.Sleep(time.Hour)
		storedAt := time.Now()
		storetest.ExpectError(t, local.PutReplica(lostID, lostContent), nil)
		storetest.ExpectError(t, local.PutReplica(keptID, keptContent), nil)
		local.TakeNewReplicas()

		time.Sleep(time.Hour)
		storetest.ExpectError(t, blobs.Drop([]blobstore.Key{GetReplicaKey(lostID)}), nil)
		storetest.ExpectError(t, blobs.Put([]blobstore.Record{{Key: GetReplicaKey(returnedID), Payload: returnedContent}})[0], nil)
		local.HandleVolumeChange()

		if kept, exists := local.FindReplica(keptID); !exists || !kept.StoredAt.Equal(storedAt) {
			t.Errorf("unaffected replica: exists=%t StoredAt=%v, expected %v", exists, kept.StoredAt, storedAt)
		}
		if returned, exists := local.FindReplica(returnedID); !exists || returned.StoredAt.After(openedAt) {
			t.Errorf("returned replica: exists=%t StoredAt=%v, expected at most %v", exists, returned.StoredAt, openedAt)
		}
		if added := local.TakeNewReplicas(); local.HasReplica(lostID) || len(added) != 1 {
			t.Errorf("hasLostReplica=%t addedCount=%d, expected false and 1", local.HasReplica(lostID), len(added))
		}
	})
}

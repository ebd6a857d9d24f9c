package localstore

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func (source staticMapSource) WithMap(action func(*clustermap.Map) error) error {
	return action(source.current)
}

func TestNothingIsAcknowledgedOrDroppedUnderUnpersistedSlotList(t *testing.T) {
	blobs, _ := newFillableStore()
	replica, current := storetest.NewRecord(0, blobstore.KindReplica, 10), placementtest.CreateMap(t, 3, 3)
	storetest.PutRecords(t, blobs, replica)
	local := openStore(t, blobs, current)
	for index, expected := range []error{wire.ErrNotReady, nil} {
		local.GetDurableEpoch = func() clustermap.Epoch { return current.Epoch - 1 + clustermap.Epoch(index) }
		storetest.ExpectError(t, local.CheckVersion(replica.ID, current.Epoch), expected)
		storetest.ExpectError(t, local.DropHandedOff(local.IssueLease(), replica.ID.GetGroup(), []blobstore.Key{replica.Key}, current.Epoch), expected)
		if local.HasReplica(replica.ID) != (expected != nil) {
			t.Errorf("hasReplica=%t after a drop with err=%v", local.HasReplica(replica.ID), expected)
		}
	}
}

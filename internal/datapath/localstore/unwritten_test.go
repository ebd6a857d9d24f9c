package localstore

import (
	"encoding/binary"
	"sync/atomic"
	"testing"

	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// openFaultyStore returns a serving store with a replica and a fragment of one video. Its writes fail with writeErr.
func openFaultyStore(t *testing.T) (local *Store, id videoid.ID, writeErr *atomic.Pointer[error]) {
	writeErr = new(atomic.Pointer[error])
	writeErr.Store(new(error))
	blobs := memorystore.New(memorystore.Options{OnWrite: func(memorystore.Write) error { return *writeErr.Load() }})
	replica := storetest.NewRecord(0, blobstore.KindReplica, 10)
	storetest.PutRecords(t, blobs, replica, storetest.NewRecord(0, blobstore.KindFragment, 10))
	local = openStore(t, blobs, placementtest.CreateMap(t, 3, 3))
	markAllReady(local)
	return local, replica.ID, writeErr
}

func TestVideoWhoseTombstoneCannotBeWrittenIsNotServed(t *testing.T) {
	local, id, writeErr := openFaultyStore(t)
	writeErr.Store(&blobstore.ErrStalled)
	storetest.ExpectError(t, local.PutTombstones([]videoid.ID{id})[0], wire.ErrDiskStalled)
	_, err := local.GetServingEntry(id)
	storetest.ExpectError(t, err, videoid.ErrDeleted)
	response, _ := local.handleReadShards(t.Context(), peer.Origin{}, &wire.ReadShardsRequest{Ranges: []wire.ShardRange{{Range: wire.ChunkRange{ID: id, Count: 1}}}})
	if status := response.Results[0].Status; status != wire.StatusDeleted {
		t.Errorf("shardStatus=%d, expected StatusDeleted", status)
	}

	writeErr.Store(&blobstore.ErrFull)
	local.RetryFailedUpdates()
	if entry, err := local.Blobs.GetEntry(id); err != nil || HasLiveRecord(entry) || local.HasReplica(id) {
		t.Errorf("entry=%+v err=%v, expected no record on the full store", entry, err)
	}
}

func TestRefusedDeleteEvictsNothing(t *testing.T) {
	local, id, writeErr := openFaultyStore(t)
	writeErr.Store(&blobstore.ErrFull)
	response, _ := local.handlePutTombstones(t.Context(), peer.Origin{Epoch: 1}, &wire.IDList{IDs: []videoid.ID{id}})
	if entry, err := local.GetServingEntry(id); response.Statuses[0] != wire.StatusDiskFull || !entry.HasReplica {
		t.Errorf("status=%d entry=%+v err=%v, expected a refusal and the replica", response.Statuses[0], entry, err)
	}
}

func TestGroupIsWithdrawnOnceNoMoreVideosCanBeHidden(t *testing.T) {
	local, id, writeErr := openFaultyStore(t)
	for index := range uint32(maxHiddenCount) {
		var other videoid.ID
		binary.BigEndian.PutUint32(other[:], index)
		local.hidden.addID(other)
	}
	writeErr.Store(&blobstore.ErrStalled)
	storetest.ExpectError(t, local.ApplyPulledTombstones([]videoid.ID{id}), wire.ErrDiskStalled)
	_, err := local.GetServingEntry(id)
	storetest.ExpectError(t, err, wire.ErrNotReady)
}

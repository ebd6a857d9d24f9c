package localstore

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// PutReplica verifies and stores a video of one chunk.
func (local *Store) PutReplica(id videoid.ID, video []byte) error {
	if err := (Span{Chunks: [][]byte{video}}).Verify(wire.ChunkRange{ID: id, Count: 1}); err != nil {
		return err
	}
	if err := local.checkDropFence(id.GetGroup()); err != nil {
		return err
	}
	defer local.replicas.refreshVideo(id)
	return translateError(local.Blobs.Put([]blobstore.Record{{Key: GetReplicaKey(id), Payload: video}})[0])
}

// PutCommitMarkers stores commit markers. Only a stripe that has satisfied the durability rule gets one.
func (local *Store) PutCommitMarkers(ids []videoid.ID) []error {
	errs := local.putMarkers(ids, blobstore.KindCommitMarker)
	for _, id := range ids {
		local.DetectMisplacedRecords(blobstore.Entry{ID: id, IsCommitted: true})
	}
	return errs
}

// DetectMisplacedRecords has the handoff scan the group if entry has a commit marker or a fragment that does not
// belong in this node's slot. A delayed write can leave one after the scan that followed a move.
func (local *Store) DetectMisplacedRecords(entry blobstore.Entry) {
	view, group := local.Network.GetView(), entry.ID.GetGroup()
	slot, isHolder := view.FindSlot(group, view.Self)
	if isHolder && (clustermap.SlotSet(entry.Fragments).Without(slot) != 0 || entry.IsCommitted && !view.GetCandidateSlots(group).Has(slot)) {
		local.Groups.markUnclean(group)
	}
}

// writeTombstones stores tombstones, which delete the videos' other records.
func (local *Store) writeTombstones(ids []videoid.ID) []error {
	errs, _ := local.tryWriteTombstones(ids)
	return errs
}

// tryWriteTombstones is writeTombstones, and also returns the videos that had a live record and whose write failed.
func (local *Store) tryWriteTombstones(ids []videoid.ID) (errs []error, unannouncedIDs []videoid.ID) {
	wasLive := make([]bool, len(ids))
	for index, id := range ids {
		entry, err := local.Blobs.GetEntry(id)
		wasLive[index] = err != nil || HasLiveRecord(entry)
	}
	errs = local.putMarkers(ids, blobstore.KindTombstone)
	// affectedIDs omits the tombstones whose write failed. Announcing one would make other nodes answer 410 from
	// memory, and serve the video again after they restart.
	var affectedIDs []videoid.ID
	for index, id := range ids {
		if wasLive[index] && errs[index] == nil {
			affectedIDs = append(affectedIDs, id)
		} else if wasLive[index] {
			unannouncedIDs = append(unannouncedIDs, id)
		}
	}
	local.logDeletion("tombstone", affectedIDs)
	local.OnDeletion(affectedIDs)
	return errs, unannouncedIDs
}

// HasLiveRecord reports whether a tombstone would delete anything of an entry.
func HasLiveRecord(entry blobstore.Entry) bool {
	return entry.HasReplica || entry.IsCommitted || entry.Fragments != 0
}

// putMarkers returns even if a stalled disk blocks its write, which then ends in the background. So a node's
// single loop for tombstones goes on to store them on the other volumes.
func (local *Store) putMarkers(ids []videoid.ID, kind blobstore.Kind) []error {
	if len(ids) == 0 {
		return nil
	}
	var errs []error
	ownIDs := slices.Clone(ids)
	if err := local.RunUnlessStalled(func() error {
		errs = local.writeFlags(ownIDs, kind)
		for _, id := range ownIDs { // The replica of a late target would arrive after the deletion or demotion.
			if local.hasStagedChunks(id) {
				local.CancelUpload(id.GetKey())
			}
		}
		return nil
	}); err != nil {
		return slices.Repeat([]error{err}, len(ids))
	}
	return errs
}

func (local *Store) writeFlags(ids []videoid.ID, kind blobstore.Kind) []error {
	records, fenceErrs := make([]blobstore.Record, len(ids)), make([]error, len(ids))
	for index, id := range ids {
		records[index].Key, fenceErrs[index] = blobstore.Key{ID: id, Kind: kind}, local.checkDropFence(id.GetGroup())
	}
	errs := local.Blobs.Put(records)
	for index, id := range ids {
		errs[index] = cmp.Or(translateError(errs[index]), fenceErrs[index])
		if local.HasReplica(id) {
			local.replicas.refreshVideo(id)
		}
	}
	return errs
}

// AcknowledgeWrites turns the outcomes of writes into statuses for a caller whose map had epoch.
func (local *Store) AcknowledgeWrites(ids []videoid.ID, errs []error, epoch clustermap.Epoch) *wire.StatusList {
	statuses := make([]wire.Status, len(ids))
	for index, err := range errs {
		if err == nil {
			err = local.CheckVersion(ids[index], epoch)
		}
		statuses[index] = wire.GetStatus(err)
	}
	return &wire.StatusList{Statuses: statuses}
}

func (local *Store) handlePutCommitMarkers(_ context.Context, origin peer.Origin, request *wire.IDList) (*wire.StatusList, error) {
	return local.AcknowledgeWrites(request.IDs, local.PutCommitMarkers(request.IDs), origin.Epoch), nil
}

func (local *Store) handlePutTombstones(_ context.Context, origin peer.Origin, request *wire.IDList) (*wire.StatusList, error) {
	var errs []error
	// If no node can write it, the delete is refused and must remove nothing.
	if err := local.runTombstoneWrite(func() { errs = local.writeTombstones(request.IDs) }); err != nil {
		errs = slices.Repeat([]error{err}, len(request.IDs))
	}
	return local.AcknowledgeWrites(request.IDs, errs, origin.Epoch), nil
}

// handlePurgeVideos counts only once this node has caught up, which gives the other candidates its map. Until then, a restore
// under an older map could get its votes from the previous holder and others without the tombstone.
func (local *Store) handlePurgeVideos(ctx context.Context, origin peer.Origin, request *wire.IDList) (*wire.StatusList, error) {
	response, err := local.handlePutTombstones(ctx, origin, request)
	for index, id := range request.IDs {
		if err == nil && response.Statuses[index] == wire.StatusOK && !local.Groups.IsSynced(id.GetGroup()) { // Guard: PurgeCountsOnlySynced.
			response.Statuses[index] = wire.StatusNotReady
		}
	}
	return response, err
}

func (local *Store) handlePutFragments(_ context.Context, origin peer.Origin, request *wire.PutFragmentsRequest) (*wire.StatusList, error) {
	defer request.Release()
	if len(request.Fragments) == 0 {
		return &wire.StatusList{}, nil
	}
	firstCodec := local.Network.GetCodec(request.Fragments[0].ID.GetGroup())
	if expectedProfile := uint32(firstCodec.GetProfile()); request.Profile != expectedProfile {
		return nil, fmt.Errorf("put fragments: profile=%08x expectedProfile=%08x", request.Profile, expectedProfile)
	}
	ids, errs := make([]videoid.ID, len(request.Fragments)), make([]error, len(request.Fragments))
	for index, fragment := range request.Fragments {
		ids[index], errs[index] = fragment.ID, local.checkFragment(fragment, origin.Epoch)
	}
	local.putFragments(request.Fragments, errs)
	return local.AcknowledgeWrites(ids, errs, origin.Epoch), nil
}

// putFragments stores each of fragments whose element of errs is nil, and sets that element to the outcome.
func (local *Store) putFragments(fragments []wire.Fragment, errs []error) {
	records, recordIndexes := make([]blobstore.Record, 0, len(fragments)), make([]int, 0, len(fragments))
	for index, fragment := range fragments {
		if errs[index] == nil {
			local.fragmentIndexes.addIndexes(fragment.ID.GetGroup(), 1<<uint8(fragment.Index), nil)
			codec := local.Network.GetCodec(fragment.ID.GetGroup())
			records = append(records, blobstore.Record{
				Key: GetFragmentKey(fragment.ID, fragment.Index), Profile: uint32(codec.GetProfile()),
				Payload: fragment.Payload, Trailer: local.getHeadTrailer(&fragment),
			})
			recordIndexes = append(recordIndexes, index)
		}
	}
	for position, err := range local.Blobs.Put(records) {
		record := &records[position]
		errs[recordIndexes[position]] = translateError(err)
		local.DetectMisplacedRecords(blobstore.Entry{ID: record.ID, Fragments: 1 << record.Fragment})
		if head.IsHeadSlot(record.ID, local.Network.GetView().GetWidth(record.ID.GetGroup()), int(record.Fragment)) {
			local.DetectOutdatedTrailer(record.ID, int(record.Fragment))
		}
	}
}

func (local *Store) checkFragment(fragment wire.Fragment, epoch clustermap.Epoch) error {
	if int64(len(fragment.Payload)) != local.Network.GetCodec(fragment.ID.GetGroup()).GetFragmentBytes(fragment.ID) ||
		erasure.ComputeChecksum(fragment.Payload) != fragment.Checksum {
		return videoid.ErrDigestMismatch
	}
	return cmp.Or(local.CheckSlotList(fragment.ID, epoch), local.checkDropFence(fragment.ID.GetGroup()))
}

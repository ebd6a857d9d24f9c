package localstore

import (
	"context"
	"errors"

	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/diskqueue"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// GetHeadLayout returns the layout of the heads that this node writes and reads.
func (local *Store) GetHeadLayout() head.Layout { return *local.headLayout.Load() }

// SetHeadLayout replaces the result of GetHeadLayout. The backfill then adjusts the stored heads.
func (local *Store) SetHeadLayout(layout head.Layout) { local.headLayout.Store(&layout) }

// ReadHead returns the payload of the head that is stored with one of this node's fragments, or nil.
func (local *Store) ReadHead(id videoid.ID, fragment int) []byte {
	if !head.IsHeadSlot(id, local.Network.GetView().GetWidth(id.GetGroup()), fragment) {
		return nil
	}
	payload, _, _ := local.readTrailer(id, fragment, erasure.TrailerHead, -1, singleShardAccess)
	return payload
}

// getHeadTrailer returns the trailer for the head of fragment, or nil unless that head is correct and belongs there.
func (local *Store) getHeadTrailer(fragment *wire.Fragment) [][]byte {
	if len(fragment.Head) == 0 {
		return nil
	}
	if local.hasWritableStartShard(fragment) {
		return erasure.TrailerStartShard.GetParts(fragment.Head)
	}
	width := local.Network.GetView().GetWidth(fragment.ID.GetGroup())
	if !head.IsHeadSlot(fragment.ID, width, fragment.Index) || head.VerifyPayload(fragment.ID, fragment.Head) != nil {
		return nil
	}
	return erasure.TrailerHead.GetParts(fragment.Head)
}

// serveHead returns the chunks of part and the manifest, from one disk read. Their receiver verifies them.
func (local *Store) serveHead(part *wire.ShardRange, class diskqueue.Class) (chunks, manifest wire.ShardResult) {
	id := part.Range.ID
	if err := local.checkHeadServable(&part.Range); err != nil {
		return wire.ShardResult{Status: wire.GetStatus(err)}, manifest
	}
	freshness := local.getFreshness(id)
	access := DiskAccess{Class: class, SkipsReadAhead: true}
	payload, owner, err := local.readTrailer(id, part.Fragment, erasure.TrailerHead, head.GetPayloadBytes(id, part.Range.GetEnd()), access)
	if errors.Is(err, errNoSuchTrailer) {
		err = wire.ErrNoHead
	}
	if err != nil {
		return wire.ShardResult{Status: wire.GetStatus(err)}, manifest
	}
	chunks = wire.ShardResult{
		Status: wire.StatusOK, Shards: payload[head.GetPayloadBytes(id, part.Range.First):], Freshness: freshness, Owner: owner,
	}
	return chunks, wire.ShardResult{Status: wire.StatusOK, Shards: payload[:id.GetManifestBytes()], Freshness: freshness, Owner: owner.Retain()}
}

func (local *Store) checkHeadServable(chunkRange *wire.ChunkRange) error {
	switch {
	case !local.Groups.IsServing(chunkRange.ID.GetGroup()):
		return wire.ErrNotReady
	case local.hidden.hasID(chunkRange.ID):
		return videoid.ErrDeleted
	case chunkRange.Count == 0 || !head.HasHeads(chunkRange.ID):
		return wire.ErrNoHead
	}
	return chunkRange.Validate()
}

// handleBadHeadReport removes a head only if its own read confirms the report, because the head may have been damaged on
// its way to the reporter. The fragment stays, and the backfill adds a correct head.
func (local *Store) handleBadHeadReport(_ context.Context, _ peer.Origin, report *wire.BadShardReport) (*wire.Empty, error) {
	if payload := local.ReadHead(report.ID, report.Fragment); payload == nil || head.VerifyPayload(report.ID, payload) == nil {
		return &wire.Empty{}, nil
	}
	local.Logger.Warn("head differs from its video", "video", report.ID.GetLabel(), "fragment", report.Fragment)
	return &wire.Empty{}, local.ReplaceTrailers([]videoid.ID{report.ID}, report.Fragment, [][]byte{nil})[0]
}

// handleFindHeads answers from the index, with wire.StatusOK for each video whose head is stored with this node's fragment.
func (local *Store) handleFindHeads(_ context.Context, _ peer.Origin, request *wire.IDList) (*wire.StatusList, error) {
	view := local.Network.GetView()
	statuses := make([]wire.Status, len(request.IDs))
	for index, id := range request.IDs {
		statuses[index] = wire.StatusNoHead
		slot, isHolder := view.FindSlot(id.GetGroup(), view.Self)
		if isHolder && local.checkRecordLength(id, slot, view.GetCodec(id.GetGroup()).GetRecordBytes(id, 1)) == nil {
			statuses[index] = wire.StatusOK
		}
	}
	return &wire.StatusList{Statuses: statuses}, nil
}

package localstore

import (
	"cmp"
	"context"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// handleReadTombstones is a candidate's part in a lookup. It reads no disk, and needs no ready group.
func (local *Store) handleReadTombstones(
	_ context.Context, origin peer.Origin, request *wire.IDList,
) (*wire.TombstoneAnswers, error) {
	// A reset clears IsSynced before it raises DiskSequence, so they are read in the other order.
	response := &wire.TombstoneAnswers{DiskSequence: local.Sequences.GetOwn(), CallerSequence: local.getCallerSequence(origin)}
	response.Answers = make([]wire.TombstoneAnswer, len(request.IDs))
	hadFailedVolume := local.HasFailedVolume()
	for index, id := range request.IDs {
		wasSynced := local.Groups.IsSynced(id.GetGroup())
		record := local.getVisibility(id) // The check of the slot list must follow, as for the tombstone.
		status := wire.GetStatus(local.checkNoTombstone(id, origin.Epoch))
		response.Answers[index] = wire.TombstoneAnswer{Status: status, IsSynced: wasSynced && local.Groups.IsSynced(id.GetGroup())}
		response.Answers[index].Visibility = record.GetAccepted()
	}
	hasFailedVolume := hadFailedVolume || local.HasFailedVolume()
	for index, id := range request.IDs {
		response.Answers[index].HasAllVolumes = !hasFailedVolume || local.Groups.areFailedVolumesRebuilt(id.GetGroup())
	}
	return response, nil
}

// checkNoTombstone returns nil if this node lacks the video's tombstone under the slot list of epoch.
func (local *Store) checkNoTombstone(id videoid.ID, epoch clustermap.Epoch) error {
	fenceErr := local.checkDropFence(id.GetGroup())
	if local.hidden.hasID(id) {
		return videoid.ErrDeleted
	}
	_, entryErr := local.getReplicaEntry(id)
	// Under a newer slot list, this node may have handed the tombstone off.
	return cmp.Or(entryErr, local.checkGroupVersion(id.GetGroup(), epoch), fenceErr)
}

// IsOutdated reports whether the disks of node are known to have had a higher sequence number. Unlike ObserveSequence it
// records nothing, because a later number would discount the answer that a running tombstone round has from node.
func (table *SequenceTable) IsOutdated(node clustermap.NodeIndex, sequence uint64) bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return sequence < table.highest[node]
}

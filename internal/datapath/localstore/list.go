package localstore

import (
	"context"
	"fmt"

	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func (local *Store) handleListVideos(_ context.Context, origin peer.Origin, request *wire.ListVideosRequest) (*wire.ListVideosResponse, error) {
	if err := local.checkDropFence(request.Group); err != nil {
		return nil, err
	}
	wasSynced, wasIntact := local.describeCoverage(request.Group)
	entries, err := local.Blobs.ListEntries(request.Group, request.After, request.Limit)
	if err != nil {
		return nil, fmt.Errorf("list videos: group=%d: %w", request.Group, err)
	}
	// Under a newer slot list, the records may have gone to a node that the caller does not ask.
	if !local.Network.GetView().IsUnchangedSince(request.Group, origin.Epoch) {
		return nil, wire.ErrStale
	}
	isSynced, isIntact := local.describeCoverage(request.Group) // A volume may have failed meanwhile.
	response := &wire.ListVideosResponse{
		IsSynced: wasSynced && isSynced, IsIntact: wasIntact && isIntact, Videos: make([]wire.ListedVideo, len(entries)), IsVerified: true,
	}
	for index, entry := range entries {
		response.Videos[index] = wire.ListedVideo{ID: entry.ID, IsDeleted: entry.IsDeleted}
	}
	return response, nil
}

// describeCoverage returns the flags of wire.ListVideosResponse. Until the node serves the group, its table may come from an
// old copy of the disks. Until a move ends, some of the slot's videos may be on its previous holder only.
func (local *Store) describeCoverage(group uint32) (isSynced, isIntact bool) {
	table := local.Groups
	if table.GetState(group).MoveVersion != 0 {
		return false, table.IsIntact(group)
	}
	isComplete := table.IsServing(group) && table.isComplete(group)
	return isComplete, isComplete
}

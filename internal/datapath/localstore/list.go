package localstore

import (
	"context"
	"fmt"
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func (local *Store) handleListVideos(_ context.Context, origin peer.Origin, request *wire.ListVideosRequest) (*wire.ListVideosResponse, error) {
	if err := local.checkDropFence(request.Group); err != nil {
		return nil, err
	}
	wasSynced, wasIntact := local.describeCoverage(request.Group)
	videos, records, err := local.listVideos(request)
	if err != nil {
		return nil, fmt.Errorf("list videos: group=%d: %w", request.Group, err)
	}
	// Under a newer slot list, the records may have gone to a node that the caller does not ask.
	if !local.Network.GetView().IsUnchangedSince(request.Group, origin.Epoch) {
		return nil, wire.ErrStale
	}
	isSynced, isIntact := local.describeCoverage(request.Group) // A volume may have failed meanwhile.
	return &wire.ListVideosResponse{
		IsSynced: wasSynced && isSynced, IsIntact: wasIntact && isIntact, Videos: videos, Records: records, IsVerified: true,
	}, nil
}

// listVideos reads the records first, because a tombstone precedes the removal of its video's record.
func (local *Store) listVideos(request *wire.ListVideosRequest) (videos []wire.ListedVideo, records []visibility.Record, err error) {
	if local.ListVisibility != nil {
		records = local.ListVisibility(request.Group, request.After, request.Limit)
	}
	if request.NeedsRecord {
		for _, record := range records {
			videos = append(videos, wire.ListedVideo{ID: record.ID, IsDeleted: local.HasTombstone(record.ID)})
		}
		return videos, records, nil
	}
	entries, err := local.Blobs.ListEntries(request.Group, request.After, request.Limit)
	videos = make([]wire.ListedVideo, len(entries))
	for index, entry := range entries {
		videos[index] = wire.ListedVideo{ID: entry.ID, IsDeleted: entry.IsDeleted}
	}
	if len(entries) > 0 && len(entries) == request.Limit {
		lastID := entries[len(entries)-1].ID
		records = slices.DeleteFunc(records, func(record visibility.Record) bool { return videoid.Compare(record.ID, lastID) > 0 })
	}
	return videos, records, err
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

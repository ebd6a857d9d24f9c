package index

import (
	"context"
	"errors"
	"slices"

	"github.com/coralreel/coralreel/client"
)

// Collection makes a database from `rebuild --until` outdated, because that may need the collected videos. A batch does
// so, but a full store accepts none. Each owner marker therefore has an endless sequence of derived IDs, the collection
// markers, which need no upload. Such a database names the first that is not deleted, and collection deletes that one.

// findCollectionMarkers returns that marker for each of ownerMarkerIDs, and whether any has a predecessor.
func (s *storage) findCollectionMarkers(ctx context.Context, ownerMarkerIDs []string) (markerIDs []string, hasDeletions bool, err error) {
	for _, ownerMarkerID := range ownerMarkerIDs {
		markerID, deletedCount, err := s.findCollectionMarker(ctx, ownerMarkerID)
		if err != nil {
			return nil, false, err
		}
		markerIDs, hasDeletions = append(markerIDs, markerID), hasDeletions || deletedCount > 0
	}
	return markerIDs, hasDeletions, nil
}

// findCollectionMarker derives each page of markers from the first ID of the previous page. The first page has none,
// because its IDs can be tiebreakers.
func (s *storage) findCollectionMarker(ctx context.Context, ownerMarkerID string) (markerID string, deletedCount int, err error) {
	page, err := s.deriveIDs(ctx, ownerMarkerID)
	for err == nil {
		if page, err = s.deriveIDs(ctx, page[0]); err != nil {
			break
		}
		for pageIndex, err := range checkVideos(ctx, page, s.store.ConfirmNotDeleted) {
			if !errors.Is(err, client.ErrDeleted) {
				return page[pageIndex], deletedCount, err
			}
			deletedCount++
		}
	}
	return "", 0, err
}

// fenceWithoutBatch deletes the collection markers, and then confirms the owner markers, as a takeover does in reverse.
func (x *Index) fenceWithoutBatch(ctx context.Context, database verifiedDatabase) error {
	current, err := readHead(ctx, database)
	if err != nil {
		return err
	}
	markerIDs, _, err := x.findCollectionMarkers(ctx, current.OwnerMarkerIDs)
	if err == nil {
		_, err = x.deleteVideos(ctx, markerIDs)
	}
	if err != nil {
		return err
	}
	return x.checkMarkers(ctx, current.listConfirmedIDs(), x.store.ConfirmNotDeleted)
}

// planRebuild adds the collection markers to the plan of a rebuild with a limit. If one is deleted, collection may have
// overtaken the listing, so the plan is made again after the search.
func (s *storage) planRebuild(ctx context.Context, options RebuildOptions) (*rebuildPlan, error) {
	var ownerMarkerIDs, markerIDs []string
	for {
		p, err := s.planRebuildOnce(ctx, options)
		if err != nil || !options.hasLimit() {
			return p, err
		}
		hasDeletions := false
		if !slices.Equal(ownerMarkerIDs, p.state.OwnerMarkerIDs) {
			ownerMarkerIDs = p.state.OwnerMarkerIDs
			if markerIDs, hasDeletions, err = s.findCollectionMarkers(ctx, ownerMarkerIDs); err != nil {
				return nil, err
			}
		}
		if !hasDeletions {
			p.state.RetainedMarkerIDs = slices.Concat(p.state.RetainedMarkerIDs, markerIDs)
			return p, nil
		}
	}
}

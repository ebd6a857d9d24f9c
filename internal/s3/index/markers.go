package index

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/s3/journal"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// ReplaceMarkers replaces the database's markers that the store can neither read nor report as deleted, and
// returns their number. Such a marker blocks all writes, because the database may be an outdated copy. A listing
// of the store shows that instead: the journal then has a batch that the database lacks.
func ReplaceMarkers(ctx context.Context, options Options) (replacedCount int, err error) {
	s, err := openStorage(options, sqldb.Open)
	if err != nil {
		return 0, err
	}
	defer s.database.Close()
	start, err := readVerifiedHead(ctx, s.database, s.key)
	if err != nil {
		return 0, err
	}
	var unreadableIDs []string
	for _, markerID := range start.listMarkerIDs() {
		err := s.verifyMarkers(ctx, []string{markerID})
		if errors.Is(err, errUnreadableMarker) {
			unreadableIDs = append(unreadableIDs, markerID)
		} else if err != nil {
			return 0, err
		}
	}
	if len(unreadableIDs) == 0 {
		return 0, nil
	}
	inventory, err := s.readInventory(ctx, func(client.Video) error { return nil })
	if err != nil {
		return 0, err
	}
	if inventory.hasBatchAfter(start.headState) {
		return 0, fmt.Errorf("%w with --replace", ErrStaleDatabase)
	}
	return len(unreadableIDs), s.replaceMarkers(ctx, start, unreadableIDs)
}

// hasBatchAfter reports whether a segment follows the last batch of state. It disregards state.Epoch, which
// every election raises, also in an outdated database.
func (inventory journalInventory) hasBatchAfter(state headState) bool {
	last := state.buildHeader(journal.KindSegment, state.Applied)
	if state.hasPendingBatch() {
		last = state.buildHeader(journal.KindSegment, state.Pending)
	}
	return slices.ContainsFunc(inventory.videos, func(video journal.Video) bool {
		return video.Kind == journal.KindSegment && journal.CompareBatches(video.Header, last) > 0
	})
}

func (s *storage) replaceMarkers(ctx context.Context, start head, unreadableIDs []string) error {
	replacementIDs := map[string]string{}
	for _, markerID := range unreadableIDs {
		marker, err := s.uploadJournalVideo(ctx, buildCheckpointHeader(journal.KindMarker, start), nil)
		if err != nil {
			return err
		}
		replacementIDs[markerID] = marker.ID
	}
	return s.database.RunTransaction(ctx, func(q sqldb.Querier) error {
		// This locks the head, and fences the writer, whose memory has the old markers.
		if _, err := q.Execute(ctx, "UPDATE s3_head SET writer_id = 0"); err != nil {
			return err
		}
		current, err := readSameHead(ctx, q, start)
		if err != nil {
			return err
		}
		if !slices.Equal(current.listMarkerIDs(), start.listMarkerIDs()) {
			return errors.New("the markers have changed during the listing, so writes are no longer blocked")
		}
		for _, markerIDs := range [][]string{current.MarkerIDs, current.SpareMarkerIDs} {
			for markerIndex, markerID := range markerIDs {
				if replacementID, isReplaced := replacementIDs[markerID]; isReplaced {
					markerIDs[markerIndex] = replacementID
				}
			}
		}
		// Collection deletes the old markers, so no other copy of the database is valid if they become readable.
		if err := applyChanges(ctx, q, changeSet{UnusedVideoIDs: unreadableIDs}, map[string]row{}); err != nil {
			return err
		}
		return writeHeadState(ctx, q, current.headState)
	})
}

package index

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// ReplaceMarkers makes the next writer replace the database's markers that the store can neither read nor report as
// deleted, and returns their number. Such a marker blocks all writes, because the database may be an outdated copy.
// A listing of the store shows that instead: the journal then has a batch that the database lacks.
func ReplaceMarkers(ctx context.Context, options Options) (replacedCount int, err error) {
	s, err := openStorage(options, sqldb.Open)
	if err != nil {
		return 0, err
	}
	defer s.database.Close()
	return s.replaceMarkers(ctx)
}

func (s *storage) replaceMarkers(ctx context.Context) (replacedCount int, err error) {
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
	if err := s.requireAllBatches(ctx, start); err != nil {
		return 0, err
	}
	database := verifiedDatabase{s.database, start.getVersion()}
	return len(unreadableIDs), database.RunTransaction(ctx, func(q sqldb.Querier) error {
		// This locks the head, and fences the writer, whose memory has the old markers.
		if _, err := q.Execute(ctx, "UPDATE s3_head SET writer_id = 0"); err != nil {
			return err
		}
		current, err := readHead(ctx, q)
		if err != nil {
			return err
		}
		if !slices.Equal(current.listMarkerIDs(), start.listMarkerIDs()) {
			return errors.New("the markers have changed during the listing, so writes are no longer blocked")
		}
		return writeHeadState(ctx, q, current.abandonMarkers(unreadableIDs))
	})
}

// requireAllBatches returns ErrStaleDatabase if a listing has a change that current does not cover.
func (s *storage) requireAllBatches(ctx context.Context, current head) error {
	inventory, err := s.readInventory(ctx, nil)
	if err != nil {
		return err
	}
	// A video that the database names is no batch that it lacks.
	database := verifiedDatabase{s.database, current.getVersion()}
	for _, tableName := range []string{"s3_journal", "s3_videos"} {
		unreadableIDs := slices.Sorted(maps.Keys(inventory.unreadableErrors))
		knownIDs, err := queryVideoIDs(ctx, database, "SELECT video_id FROM "+tableName+" WHERE video_id %s", unreadableIDs)
		if err != nil {
			return err
		}
		maps.DeleteFunc(inventory.unreadableErrors, func(videoID string, _ error) bool { return knownIDs[videoID] })
	}
	if err := inventory.requireReadable(RebuildOptions{}); err != nil {
		return err
	}
	ends, err := s.readBranchEnds(ctx, inventory.videos, RebuildOptions{})
	if err != nil {
		return err
	}
	others, err := ends.readForeignChanges(ctx, database)
	if len(others) > 0 {
		return fmt.Errorf("%w with --replace", ErrStaleDatabase)
	}
	return err
}

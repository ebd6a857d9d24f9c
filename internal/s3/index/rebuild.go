package index

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/s3/journal"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

const (
	// A rebuild downloads journal videos up to either limit, and applies them in one transaction.
	replayGroupBytes      = 4 << 20
	replayGroupVideoCount = 1024
)

// RebuildOptions are the optional parameters of Rebuild.
type RebuildOptions struct {
	// ShouldReplace allows a rebuild over an index that is not known to be stale.
	ShouldReplace bool
	// SkipsUnreadableMarkers allows a rebuild although the store has lost a marker. No name depends on one.
	SkipsUnreadableMarkers bool
	// Until, if set, discards the batches after that time. The journal in an export needs it, because it
	// has only some of the segments that were written during the export.
	Until time.Time
}

// RebuildReport describes a rebuilt index.
type RebuildReport struct {
	Sequence     int64
	LastBatchAt  time.Time
	PageCount    int
	SegmentCount int
	ObjectCount  int64
	// ForeignCount counts the journal videos that names.key does not authenticate.
	ForeignCount int
}

// Rebuild fills an empty or stale database from the journal. It only reads the store. The first batch of
// the new database deletes the markers of every other copy, and the first batch of another copy one of its own.
func Rebuild(ctx context.Context, options Options, rebuildOptions RebuildOptions) (RebuildReport, error) {
	opened, err := openStorage(options, sqldb.OpenOrCreate)
	if err != nil {
		return RebuildReport{}, err
	}
	defer opened.database.Close()
	return opened.rebuildDatabase(ctx, rebuildOptions)
}

func (s *storage) rebuildDatabase(ctx context.Context, options RebuildOptions) (RebuildReport, error) {
	if !options.ShouldReplace {
		if err := s.requireReplaceable(ctx); err != nil {
			return RebuildReport{}, err
		}
	}
	inventory, err := s.readInventory(ctx, func(client.Video) error { return nil })
	if err != nil {
		return RebuildReport{}, err
	}
	if inventory.markerErr != nil && !options.SkipsUnreadableMarkers {
		return RebuildReport{}, fmt.Errorf("%w: if the cluster has lost it, pass --skip-unreadable-markers", inventory.markerErr)
	}
	if len(inventory.videos) == 0 && inventory.foreignCount > 0 {
		return RebuildReport{}, ErrWrongKey
	}
	replay, err := journal.PlanReplay(selectVideosUntil(inventory.videos, options.Until))
	if err != nil {
		return RebuildReport{}, err
	}
	err = s.database.RunTransaction(ctx, func(q sqldb.Querier) error {
		return replaceSchema(ctx, q, s.key)
	})
	if err != nil {
		return RebuildReport{}, err
	}
	lastChanges, err := s.replayVideos(ctx, replay)
	if err != nil {
		return RebuildReport{}, err
	}
	state := buildRebuiltState(inventory.videos, replay)
	report := RebuildReport{
		Sequence:     state.Applied.Sequence,
		LastBatchAt:  time.UnixMilli(state.Applied.UnixMillis).UTC(),
		PageCount:    len(replay.Checkpoint.PageIDs),
		SegmentCount: len(replay.Segments),
		ForeignCount: inventory.foreignCount,
	}
	const countObjects = "SELECT coalesce(sum(object_count), 0) FROM s3_usage"
	if _, err := sqldb.QueryRow(ctx, s.database, countObjects, nil, &report.ObjectCount); err != nil {
		return RebuildReport{}, err
	}
	pending := batch{Changes: lastChanges, Outcome: outcome{Position: state.Pending}}
	return report, s.finishRebuild(ctx, inventory.videos, state, pending)
}

func (s *storage) requireReplaceable(ctx context.Context) error {
	current, err := readVerifiedHead(ctx, s.database, s.key)
	if err == nil && !current.isStale {
		err = s.verifyMarkers(ctx, current.listMarkerIDs())
		if err == nil {
			return fmt.Errorf("%w, which is not stale: stop its gateways and pass --replace", ErrInitialized)
		}
	}
	if errors.Is(err, ErrNotInitialized) || errors.Is(err, ErrStaleDatabase) {
		return nil
	}
	return err
}

func selectVideosUntil(videos []journal.Video, until time.Time) []journal.Video {
	if until.IsZero() {
		return videos
	}
	isLater := func(video journal.Video) bool { return video.UnixMillis > until.UnixMilli() }
	return slices.DeleteFunc(slices.Clone(videos), isLater)
}

// buildRebuiltState returns the head of a rebuilt database.
//
// The last batch is both applied and pending. Its segment may come from an upload that was never
// acknowledged, so the first writer uploads it again before a later batch depends on it.
func buildRebuiltState(videos []journal.Video, replay journal.Replay) headState {
	last := replay.Segments[len(replay.Segments)-1]
	state := headState{IndexID: last.IndexID, Applied: getPosition(last.Header), Pending: getPosition(last.Header)}
	state.OrphanCutoffMillis = last.UnixMillis // The journal lacks the cutoff, which precedes its batch.
	for _, video := range videos {
		state.Epoch = max(state.Epoch, video.Epoch+1)
		// An older marker is in no current copy of the database, and its deletion may still take effect.
		switch oldestSequence := last.Sequence - (markerCount - 1); {
		case video.Kind != journal.KindMarker:
		case video.Sequence == oldestSequence:
			state.MarkerIDs = append(state.MarkerIDs, video.ID)
		case video.Sequence > oldestSequence:
			state.SpareMarkerIDs = append(state.SpareMarkerIDs, video.ID)
		}
	}
	return state
}

// replayVideos applies the pages and segments of replay, and returns the changes of the last segment.
func (s *storage) replayVideos(ctx context.Context, replay journal.Replay) (lastChanges changeSet, err error) {
	videoIDs := slices.Clone(replay.Checkpoint.PageIDs)
	for _, segment := range replay.Segments {
		videoIDs = append(videoIDs, segment.ID)
	}
	for remainingPageCount := len(replay.Checkpoint.PageIDs); len(videoIDs) > 0; {
		group, err := s.downloadGroup(ctx, videoIDs)
		if err != nil {
			return changeSet{}, err
		}
		videoIDs = videoIDs[len(group):]
		lastChanges = group[len(group)-1]
		err = sqldb.RunLongTransaction(ctx, s.database, func(q sqldb.Querier) error {
			for videoIndex, changes := range group {
				previousRows := map[string]row{}
				if videoIndex < remainingPageCount {
					previousRows = listAbsentRows(changes)
				}
				if err := applyChanges(ctx, q, changes, previousRows); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return changeSet{}, err
		}
		remainingPageCount -= len(group)
	}
	return lastChanges, nil
}

// listAbsentRows returns the previous state of a page's rows. Pages are disjoint, and are applied to empty tables.
func listAbsentRows(page changeSet) map[string]row {
	rows := make(map[string]row, len(page.Rows))
	for _, pageRow := range page.Rows {
		rows[pageRow.Key] = row{Key: pageRow.Key}
	}
	return rows
}

// downloadGroup returns the payloads of a prefix of videoIDs.
func (s *storage) downloadGroup(ctx context.Context, videoIDs []string) ([]changeSet, error) {
	videoCount := 0
	for sizeBytes := int64(0); videoCount < min(len(videoIDs), replayGroupVideoCount) && sizeBytes < replayGroupBytes; {
		sizeBytes += parseVideoID(videoIDs[videoCount]).GetSizeBytes()
		videoCount++
	}
	group := make([]changeSet, videoCount)
	downloads, ctx := errgroup.WithContext(ctx)
	downloads.SetLimit(storeConcurrency)
	for videoIndex := range group {
		downloads.Go(func() error { return s.downloadPayload(ctx, videoIDs[videoIndex], &group[videoIndex]) })
	}
	return group, downloads.Wait()
}

// finishRebuild inserts the head last, so that no gateway accepts the tables of an interrupted rebuild.
func (s *storage) finishRebuild(ctx context.Context, videos []journal.Video, state headState, pending batch) error {
	isMarker := func(video journal.Video) bool { return video.Kind == journal.KindMarker }
	if err := registerJournalVideos(ctx, s.database, slices.DeleteFunc(videos, isMarker)...); err != nil {
		return err
	}
	return s.database.RunTransaction(ctx, func(q sqldb.Querier) error {
		if err := insertPendingBatch(ctx, q, pending); err != nil {
			return err
		}
		return insertHead(ctx, q, state)
	})
}

package index

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/s3/journal"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// takeoverDelay outlasts a read lease and the validity of its last poll, with the margin of invalidationDelay.
const takeoverDelay = readLeaseDuration*11/10 + invalidationDelay

// takeOverIndex precedes the first batch on a server. It fences every other copy of the database, without
// reaching it: it deletes the spare markers, and then confirms the oldest. A batch does the opposite. So of a
// takeover and a concurrent batch of the former server, at least one finds a deleted marker, and fails.
//
// The next writer repeats an interrupted takeover from its start.
func (w *writer) takeOverIndex(ctx context.Context) error {
	// An outdated copy must not delete the markers of the current database.
	if err := w.confirmMarkers(ctx); err != nil {
		return err
	}
	// While the store refuses deletions, the repetitions thus upload nothing.
	if _, err := w.deleteVideos(ctx, w.state.ReplacedMarkerIDs); err != nil {
		return err
	}
	newMarkerIDs, err := w.uploadMarkers(ctx, w.state.countTakeoverMarkers())
	if err != nil {
		return err
	}
	if err := w.commitState(ctx, w.state.beginTakeover(newMarkerIDs)); err != nil {
		return err
	}
	if _, err := w.deleteVideos(ctx, w.state.ReplacedMarkerIDs); err != nil {
		return err
	}
	isNewIndex := len(w.state.ReplacedMarkerIDs) == 0
	if !isNewIndex && !wait.Sleep(ctx, takeoverDelay) {
		return ctx.Err()
	}
	if err := w.confirmMarkers(ctx); err != nil {
		return err
	}
	return w.commitState(ctx, w.state.finishTakeover(w.serverID, time.Now()))
}

func (w *writer) confirmMarkers(ctx context.Context) error {
	return w.checkMarkers(ctx, w.state.listMarkerIDs(), w.store.ConfirmNotDeleted)
}

func (w *writer) commitState(ctx context.Context, nextState headState) error {
	return w.changeState(ctx, func(sqldb.Querier) (headState, error) { return nextState, nil })
}

// uploadMarkers gives the markers the sequences of the last applied batches, by which a rebuild orders them.
func (w *writer) uploadMarkers(ctx context.Context, count int) ([]string, error) {
	markerIDs := make([]string, count)
	uploads, ctx := errgroup.WithContext(ctx)
	for markerIndex := range markerIDs {
		header := buildCheckpointHeader(journal.KindMarker, head{headState: w.state})
		header.Sequence -= int64(count - 1 - markerIndex)
		uploads.Go(func() error {
			marker, err := w.uploadJournalVideo(ctx, header, nil)
			markerIDs[markerIndex] = marker.ID
			return err
		})
	}
	return markerIDs, uploads.Wait()
}

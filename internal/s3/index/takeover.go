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
// reaching it:
//
//  1. It deletes the spare markers, and then confirms the oldest. A batch does the opposite. So of a takeover and
//     a concurrent batch of the former server, at least one finds a deleted marker, and fails.
//  2. It deletes the oldest marker, which fences a server whose own takeover was interrupted in step 1.
//  3. It waits until the read leases of the other servers have ended.
//
// The next writer repeats an interrupted takeover from its start.
func (w *writer) takeOverIndex(ctx context.Context) error {
	// An outdated copy must not delete the markers of the current database.
	if err := w.confirmMarkers(ctx); err != nil {
		return err
	}
	if _, err := w.deleteVideos(ctx, w.state.ReplacedMarkerIDs); err != nil {
		return err
	}
	newMarkerIDs, err := w.uploadMarkers(ctx)
	if err != nil {
		return err
	}
	if err := w.commitReplacement(ctx, w.state.replaceSpareMarkers(newMarkerIDs[1:])); err != nil {
		return err
	}
	if err := w.commitReplacement(ctx, w.state.replaceOldestMarker(newMarkerIDs[0])); err != nil {
		return err
	}
	isNewIndex := w.state.getLastSequence() == 0
	if !isNewIndex && !wait.Sleep(ctx, takeoverDelay) {
		return ctx.Err()
	}
	return w.commitState(ctx, w.state.finishTakeover(w.serverID, time.Now()))
}

// commitReplacement deletes the markers that nextState has replaced, and then confirms those that it names.
func (w *writer) commitReplacement(ctx context.Context, nextState headState) error {
	if err := w.commitState(ctx, nextState); err != nil {
		return err
	}
	if _, err := w.deleteVideos(ctx, nextState.ReplacedMarkerIDs); err != nil {
		return err
	}
	return w.confirmMarkers(ctx)
}

func (w *writer) confirmMarkers(ctx context.Context) error {
	return w.checkMarkers(ctx, w.state.listMarkerIDs(), w.store.ConfirmNotDeleted)
}

func (w *writer) commitState(ctx context.Context, nextState headState) error {
	return w.changeState(ctx, func(sqldb.Querier) (headState, error) { return nextState, nil })
}

// uploadMarkers returns a replacement for each marker. Each gets the sequence of the batch that uploaded the
// original, by which a rebuild orders them.
func (w *writer) uploadMarkers(ctx context.Context) ([]string, error) {
	oldestSequence := w.state.getLastSequence() - (markerCount - 1)
	markerIDs := make([]string, w.state.Applied.Sequence-oldestSequence+1)
	uploads, ctx := errgroup.WithContext(ctx)
	for markerIndex := range markerIDs {
		header := buildCheckpointHeader(journal.KindMarker, head{headState: w.state})
		header.Sequence = oldestSequence + int64(markerIndex)
		uploads.Go(func() error {
			marker, err := w.uploadJournalVideo(ctx, header, nil)
			markerIDs[markerIndex] = marker.ID
			return err
		})
	}
	return markerIDs, uploads.Wait()
}

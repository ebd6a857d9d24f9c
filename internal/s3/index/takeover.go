package index

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/journal"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// takeoverDelay outlasts a read lease and the validity of its last poll, with the margin of invalidationDelay.
const takeoverDelay = readLeaseDuration*11/10 + invalidationDelay

// markerUploadAttemptCount keeps one failure among a takeover's many uploads from repeating all of them.
const markerUploadAttemptCount = 3

// takeOverIndex precedes the first batch on a server, and in a copied or rebuilt database. It fences every other
// copy of the database, without reaching it. Each contender first deletes markers that the others confirm, and
// then confirms those that the others delete, so at most one succeeds:
//
//  1. It deletes the owner marker, and then confirms the marker that the next batch would delete. A batch does
//     the opposite. It also deletes a random half of the tiebreakers, and then confirms the other half, of which
//     a concurrent takeover deletes at least one.
//  2. It deletes the markers that it has confirmed, which fences a server whose own takeover was interrupted.
//  3. It waits until the read leases of the other servers have ended.
//
// The next writer completes the deletions of an interrupted takeover, and then repeats it from its start with the
// new tiebreakers. So two copies of the interrupted state do not share its random choice.
func (w *writer) takeOverIndex(ctx context.Context) error {
	if len(w.state.ReplacedMarkerIDs) > 0 {
		if err := w.commitReplacement(ctx, w.state); err != nil {
			return err
		}
	}
	newMarkerCount := markerCount
	if w.state.hasPendingBatch() {
		newMarkerCount-- // That batch appends one.
	}
	header := w.state.buildHeader(journal.KindMarker, format.Position{Epoch: w.state.Epoch, Sequence: w.state.getLastSequence()})
	next, err := w.uploadMarkerSet(ctx, header, newMarkerCount)
	if err != nil {
		return err
	}
	if err := w.commitReplacement(ctx, w.state.announceTakeover(next)); err != nil {
		return err
	}
	if err := w.commitReplacement(ctx, w.state.replaceRemainingMarkers(next)); err != nil {
		return err
	}
	isNewIndex := w.state.getLastSequence() == 0
	if !isNewIndex && !wait.Sleep(ctx, takeoverDelay) {
		return ctx.Err()
	}
	return w.changeState(ctx, func(q sqldb.Querier) (headState, error) {
		nextState := w.state.finishTakeover(w.serverID, time.Now())
		if w.state.Lineage.Term != 0 {
			return nextState, nil
		}
		return adoptSchema1State(ctx, q, nextState)
	})
}

// adoptSchema1State moves to state what schema 1 kept outside the journal: the pause, and the segments that a
// `rebuild --until` registered although it discarded them.
func adoptSchema1State(ctx context.Context, q sqldb.Querier, state headState) (headState, error) {
	current, err := readHead(ctx, q)
	if err != nil {
		return headState{}, err
	}
	state.CollectionPausedUntilMillis = current.getPauseEnd().UnixMilli()
	registeredSequence, err := readLastRegisteredSequence(ctx, q)
	if err != nil {
		return headState{}, err
	}
	state.Lineage = state.Lineage.Supersede(state.listSchema1Discards(registeredSequence)...)
	_, err = q.Execute(ctx, "DELETE FROM s3_journal WHERE sequence > ?", state.getLastSequence())
	return state, err
}

func readLastRegisteredSequence(ctx context.Context, q sqldb.Querier) (sequence int64, err error) {
	_, err = sqldb.QueryRow(ctx, q, "SELECT coalesce(max(sequence), 0) FROM s3_journal", nil, &sequence)
	return sequence, err
}

// listSchema1Discards returns the batches that schema 1 has discarded, if it has registered any beyond its last one.
func (s headState) listSchema1Discards(registeredSequence int64) journal.Positions {
	if registeredSequence <= s.getLastSequence() {
		return nil
	}
	return journal.Positions{{Term: s.IndexID, Sequence: registeredSequence}}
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
	return w.checkMarkers(ctx, w.state.listConfirmedIDs(), w.store.ConfirmNotDeleted)
}

func (w *writer) commitState(ctx context.Context, nextState headState) error {
	return w.changeState(ctx, func(sqldb.Querier) (headState, error) { return nextState, nil })
}

// uploadMarkerSet uploads rotatingCount markers for batches, an owner marker and the tiebreakers.
func (s *storage) uploadMarkerSet(ctx context.Context, header journal.Header, rotatingCount int) (markerSet, error) {
	header.UnixMillis = time.Now().UnixMilli()
	var uploads errgroup.Group
	startUploads := func(kind journal.Kind, count int) []string {
		header := header
		header.Kind = kind
		videoIDs := make([]string, count)
		for videoIndex := range videoIDs {
			uploads.Go(func() (err error) {
				for attemptCount := 0; videoIDs[videoIndex] == "" && attemptCount < markerUploadAttemptCount; attemptCount++ {
					var video journal.Video
					video, err = s.uploadJournalVideo(ctx, header, nil)
					videoIDs[videoIndex] = video.ID
				}
				return err
			})
		}
		return videoIDs
	}
	uploaded := markerSet{
		markerIDs:      startUploads(journal.KindMarker, rotatingCount),
		ownerMarkerIDs: startUploads(journal.KindOwnerMarker, 1),
		tiebreakerIDs:  startUploads(journal.KindTiebreaker, tiebreakerCount),
	}
	err := uploads.Wait()
	if err != nil {
		videoIDs := slices.Concat(uploaded.markerIDs, uploaded.ownerMarkerIDs, uploaded.tiebreakerIDs)
		// fsck finds those whose deletion fails.
		_, _ = s.deleteVideos(ctx, slices.DeleteFunc(videoIDs, func(videoID string) bool { return videoID == "" }))
	}
	return uploaded, err
}

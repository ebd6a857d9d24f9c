package index

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/s3/journal"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// This file performs the I/O of the three steps in protocol.go.

const (
	// minBatchPeriod limits the rate of journal videos where the store answers faster than across regions.
	minBatchPeriod = 10 * time.Millisecond
	// retainedOutcomeCount covers submitTimeout at minBatchPeriod.
	retainedOutcomeCount = 2048
)

var errNoLongerPending = errors.New("the batch is no longer pending")

// commitNextBatch commits the queued requests, or waits briefly if there are none.
func (w *writer) commitNextBatch(ctx context.Context) error {
	startedAt := time.Now()
	w.writerTrigger.Clear()
	if err := w.queue.receiveSubmissions(ctx, w.database); err != nil {
		return err
	}
	if w.queue.getLength() == 0 {
		w.writerTrigger.Wait(ctx, requestPollPeriod)
		return nil
	}
	if w.state.OwnerID != w.serverID {
		return w.takeOverIndex(ctx)
	}
	// A copy of a SQLite file writes without a takeover. Once this batch has deleted a marker, an earlier
	// deletion by such a copy cannot be detected.
	if err := w.checkMarkers(ctx, w.state.MarkerIDs, w.store.Stat); err != nil {
		return err
	}
	pending, previousRows, err := w.prepareBatch(ctx)
	if err != nil {
		return err
	}
	if err := w.completeBatch(ctx, pending, previousRows); err != nil {
		return err
	}
	w.metrics.batchDurations.Observe(time.Since(startedAt).Seconds())
	wait.Sleep(ctx, minBatchPeriod-time.Since(startedAt))
	return nil
}

// recoverPendingBatch starts a term. A segment of this epoch would supersede all earlier ones, so the
// markers must show first that the database has every acknowledged batch.
func (w *writer) recoverPendingBatch(ctx context.Context) error {
	if err := w.confirmMarkers(ctx); err != nil {
		return err
	}
	// A rebuilt database takes over only with its first request, so that a rehearsal fences nothing.
	if (head{headState: w.state, serverID: w.serverID}).awaitsTakeover() {
		if err := w.takeOverIndex(ctx); err != nil {
			return err
		}
	}
	if !w.state.hasPendingBatch() {
		return nil
	}
	pending, err := readPendingBatch(ctx, w.database, w.state.Pending)
	if err != nil {
		return err
	}
	// While the store refuses deletions, each term would otherwise upload another copy of the segment.
	if _, err := w.deleteVideos(ctx, pending.RetiredMarkerIDs); err != nil {
		return err
	}
	return w.completeBatch(ctx, pending, map[string]row{})
}

func readPendingBatch(ctx context.Context, q sqldb.Querier, expected position) (pending batch, err error) {
	var encoded []byte
	isFound, err := sqldb.QueryRow(ctx, q, "SELECT batch FROM s3_pending", nil, &encoded)
	if isFound && err == nil {
		err = decodeValue(encoded, &pending)
	}
	if err == nil && pending.Outcome.Position != expected {
		return batch{}, fmt.Errorf("%w: sequence=%d", errNoLongerPending, expected.Sequence)
	}
	return pending, err
}

// changeState runs body in a transaction that fails unless this process is still the writer, and the
// database still has w.state. body returns the next state.
func (w *writer) changeState(ctx context.Context, body func(sqldb.Querier) (headState, error)) error {
	var nextState headState
	err := w.database.RunTransaction(ctx, func(q sqldb.Querier) error {
		stored, err := w.renewLease(ctx, q)
		if err != nil {
			return err
		}
		if stored.Applied != w.state.Applied || stored.Pending != w.state.Pending {
			return errFenced
		}
		nextState, err = body(q)
		if err != nil {
			return err
		}
		return writeHeadState(ctx, q, nextState)
	})
	if err == nil {
		w.setState(nextState)
	}
	return err
}

// prepareBatch is step 1. It also returns the rows that it read.
func (w *writer) prepareBatch(ctx context.Context) (pending batch, previousRows map[string]row, err error) {
	var encodedSubmissions [][]byte
	err = w.changeState(ctx, func(q sqldb.Querier) (headState, error) {
		encodedSubmissions = w.queue.popBatch()
		submissions := make([]submission, len(encodedSubmissions))
		for submissionIndex, encoded := range encodedSubmissions {
			if err := decodeValue(encoded, &submissions[submissionIndex]); err != nil {
				return headState{}, err
			}
		}
		stored, err := loadSnapshot(ctx, q, submissions)
		if err != nil {
			return headState{}, err
		}
		previousRows = stored.rows
		var batchID journal.BatchID
		rand.Read(batchID[:])
		nextState := w.state.beginBatch(batchID, submissions, time.Now())
		pending, err = evaluateBatch(stored, submissions, nextState)
		if err != nil {
			return headState{}, err
		}
		pending.RetiredMarkerIDs = w.state.MarkerIDs
		return nextState, insertPendingBatch(ctx, q, pending)
	})
	if err == nil {
		w.queue.pushFront(encodedSubmissions[len(pending.Outcome.Responses):]...)
	}
	return pending, previousRows, err
}

func insertPendingBatch(ctx context.Context, q sqldb.Querier, pending batch) error {
	_, err := q.Execute(ctx, "INSERT INTO s3_pending VALUES (?)", encodeValue(&pending))
	return err
}

// completeBatch performs steps 2 and 3.
func (w *writer) completeBatch(ctx context.Context, pending batch, previousRows map[string]row) error {
	segment, newMarkerID, err := w.storeBatch(ctx, pending)
	if err != nil {
		return err
	}
	defer w.pollTrigger.Fire()
	return w.changeState(ctx, func(q sqldb.Querier) (headState, error) {
		if err := applyChanges(ctx, q, pending.Changes, previousRows); err != nil {
			return headState{}, err
		}
		if err := registerJournalVideos(ctx, q, segment); err != nil {
			return headState{}, err
		}
		return w.state.finishBatch(newMarkerID), publishOutcome(ctx, q, pending.Outcome)
	})
}

// storeBatch is step 2.
func (w *writer) storeBatch(ctx context.Context, pending batch) (segment journal.Video, newMarkerID string, err error) {
	requests, ctx := errgroup.WithContext(ctx)
	requests.Go(func() (err error) {
		header := w.state.buildHeader(journal.KindSegment, w.state.Pending)
		segment, err = w.uploadJournalVideo(ctx, header, encodeValue(&pending.Changes))
		if err != nil {
			return err
		}
		w.metrics.journalBytes.Add(float64(segment.SizeBytes))
		// A database that was rebuilt during a slow upload lacks this segment, and may have taken over.
		return w.checkMarkers(ctx, w.state.MarkerIDs, w.store.Stat)
	})
	requests.Go(func() error {
		marker, err := w.uploadJournalVideo(ctx, w.state.buildHeader(journal.KindMarker, w.state.Pending), nil)
		newMarkerID = marker.ID
		return err
	})
	requests.Go(func() error {
		if _, err := w.deleteVideos(ctx, pending.RetiredMarkerIDs); err != nil {
			return fmt.Errorf("delete the retired marker: %w", err)
		}
		return w.confirmMarkers(ctx)
	})
	err = requests.Wait()
	return segment, newMarkerID, err
}

func publishOutcome(ctx context.Context, q sqldb.Querier, published outcome) error {
	sequence := published.Position.Sequence
	if _, err := q.Execute(ctx, "INSERT INTO s3_outcomes VALUES (?, ?)", sequence, encodeValue(&published)); err != nil {
		return err
	}
	if _, err := q.Execute(ctx, "DELETE FROM s3_outcomes WHERE sequence = ?", sequence-retainedOutcomeCount); err != nil {
		return err
	}
	_, err := q.Execute(ctx, "DELETE FROM s3_pending")
	return err
}

package index

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/s3/index/evaluator"
	"github.com/coralreel/coralreel/internal/s3/index/format"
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
	// No batch begins while the cluster has lost a marker, because it may have lost a deletion with it.
	if err := w.checkMarkers(ctx, w.state.listMarkerIDs(), w.store.Stat); err != nil {
		return err
	}
	pending, previousRows, err := w.prepareBatch(ctx, &w.queue)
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

// recoverPendingBatch follows an election. The markers must show first that the database has every acknowledged batch.
func (w *writer) recoverPendingBatch(ctx context.Context) error {
	if err := w.confirmMarkers(ctx); err != nil {
		return err
	}
	if !w.state.isOwnedBy(w.serverID) {
		if err := w.takeOverIndex(ctx); err != nil {
			return err
		}
	}
	if w.state.hasPendingBatch() {
		pending, err := readPendingBatch(ctx, w.database, w.state.Pending)
		if err != nil {
			return err
		}
		if err := w.completeBatch(ctx, pending, map[string]format.Row{}); err != nil {
			return err
		}
	}
	if w.state.hasJournaledTerm() {
		return nil
	}
	// The first batch of a term is empty. A copy that takes over before it ends knows nothing of this term,
	// and so does not supersede its segment.
	pending, previousRows, err := w.prepareBatch(ctx, &requestQueue{})
	if err != nil {
		return err
	}
	return w.completeBatch(ctx, pending, previousRows)
}

func readPendingBatch(ctx context.Context, q sqldb.Querier, expected format.Position) (pending format.Batch, err error) {
	var encoded []byte
	isFound, err := sqldb.QueryRow(ctx, q, "SELECT batch FROM s3_pending", nil, &encoded)
	if isFound && err == nil {
		err = format.DecodeStoredValue("s3_pending", encoded, &pending)
	}
	if err == nil && pending.Outcome.Position != expected {
		return format.Batch{}, fmt.Errorf("%w: sequence=%d", errNoLongerPending, expected.Sequence)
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
func (w *writer) prepareBatch(ctx context.Context, queue *requestQueue) (pending format.Batch, previousRows map[string]format.Row, err error) {
	var encodedSubmissions [][]byte
	err = w.changeState(ctx, func(q sqldb.Querier) (headState, error) {
		encodedSubmissions = queue.popBatch()
		submissions := make([]format.Submission, len(encodedSubmissions))
		for submissionIndex, encoded := range encodedSubmissions {
			if err := format.DecodeValue(encoded, &submissions[submissionIndex]); err != nil {
				return headState{}, err
			}
		}
		submissions, err := limitSubmissions(ctx, q, submissions, w.validation.Load().findBucketID)
		if err != nil {
			return headState{}, err
		}
		stored, err := loadSnapshot(ctx, q, submissions)
		if err != nil {
			return headState{}, err
		}
		stored.UsedOrphanIDs, err = findUsedOrphans(ctx, q, w.state, submissions)
		if err != nil {
			return headState{}, err
		}
		previousRows = stored.Rows
		var batchID journal.BatchID
		rand.Read(batchID[:])
		nextState := w.state.beginBatch(batchID, submissions, time.Now())
		pending, err = evaluator.EvaluateBatch(stored, submissions, nextState.getEvaluationParameters())
		if err != nil {
			return headState{}, err
		}
		nextState = nextState.recordEvaluation(pending, submissions)
		pending.Changes.State = nextState.buildSegmentState()
		pending.RetiredMarkerIDs = w.state.MarkerIDs[:1]
		return nextState, insertPendingBatch(ctx, q, pending)
	})
	if err == nil {
		queue.pushFront(encodedSubmissions[len(pending.Outcome.Responses):]...)
	}
	return pending, previousRows, err
}

func insertPendingBatch(ctx context.Context, q sqldb.Querier, pending format.Batch) error {
	_, err := q.Execute(ctx, "INSERT INTO s3_pending VALUES (1, ?)", format.EncodeStoredValue(&pending))
	return err
}

// completeBatch performs steps 2 and 3.
func (w *writer) completeBatch(ctx context.Context, pending format.Batch, previousRows map[string]format.Row) error {
	if err := w.storeBatch(ctx, pending); err != nil {
		return err
	}
	defer w.pollTrigger.Fire()
	return w.changeState(ctx, func(q sqldb.Querier) (headState, error) {
		if err := applyChanges(ctx, q, pending.Changes, previousRows); err != nil {
			return headState{}, err
		}
		if err := registerJournalVideos(ctx, q, w.uploads.segment); err != nil {
			return headState{}, err
		}
		return w.state.finishBatch(w.uploads.marker.ID), publishOutcome(ctx, q, pending.Outcome)
	})
}

// batchUploads are the videos of a pending batch. While the store refuses deletions, each election would
// otherwise upload more copies of them.
type batchUploads struct {
	term            int64
	position        format.Position
	segment, marker journal.Video
}

// storeBatch is step 2. It sets w.uploads.
func (w *writer) storeBatch(ctx context.Context, pending format.Batch) error {
	if w.uploads.term != w.state.Lineage.Term || w.uploads.position != w.state.Pending {
		w.uploads = batchUploads{term: w.state.Lineage.Term, position: w.state.Pending}
	}
	var uploads errgroup.Group
	startUpload := func(video *journal.Video, kind journal.Kind, payload []byte) {
		uploads.Go(func() (err error) {
			if video.ID == "" {
				*video, err = w.uploadJournalVideo(ctx, w.state.buildHeader(kind, w.state.Pending), payload)
			}
			return err
		})
	}
	startUpload(&w.uploads.segment, journal.KindSegment, format.EncodeValue(&pending.Changes))
	startUpload(&w.uploads.marker, journal.KindMarker, nil)
	if err := uploads.Wait(); err != nil {
		return err
	}
	if _, err := w.deleteVideos(ctx, pending.RetiredMarkerIDs); err != nil {
		return fmt.Errorf("delete the retired marker: %w", err)
	}
	w.metrics.journalBytes.Add(float64(w.uploads.segment.SizeBytes))
	return w.confirmMarkers(ctx)
}

func publishOutcome(ctx context.Context, q sqldb.Querier, published format.Outcome) error {
	sequence := published.Position.Sequence
	if _, err := q.Execute(ctx, "INSERT INTO s3_outcomes VALUES (?, ?)", sequence, format.EncodeStoredValue(&published)); err != nil {
		return err
	}
	if _, err := q.Execute(ctx, "DELETE FROM s3_outcomes WHERE sequence = ?", sequence-retainedOutcomeCount); err != nil {
		return err
	}
	_, err := q.Execute(ctx, "DELETE FROM s3_pending")
	return err
}

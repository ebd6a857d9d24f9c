package index

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/s3/index/election"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

const (
	// requestPollPeriod is how often an idle writer looks for the requests of other processes.
	requestPollPeriod = 25 * time.Millisecond
	// batchTimeout limits the three steps of a batch together.
	batchTimeout = 30 * time.Second
	// handoverTimeout is how long Close waits for the current batch and the forwarding of the queue.
	handoverTimeout = 3 * time.Second
	// reelectionDelay follows a term. It exceeds idlePollPeriod, so that another gateway can take over.
	reelectionDelay = 500 * time.Millisecond
)

var errFenced = errors.New("another process is the writer, or the database has lost a commit")

// writer is the goroutine that commits batches while its process holds the lease, and otherwise
// forwards the process's requests.
type writer struct {
	*Index
	processID int64
	// serverID is that of the server on which the term began.
	serverID int64
	// state equals that of the head during a term. A term ends at any error that leaves this in doubt.
	state headState
	// appliedSequence is state.Applied.Sequence, for the goroutine that renews the lease.
	appliedSequence atomic.Int64
	termEndedAt     time.Time
	uploads         batchUploads
}

func newWriter(x *Index) *writer {
	return &writer{Index: x, processID: x.getElection().ProcessID}
}

func (w *writer) setState(state headState) {
	w.state = state
	w.appliedSequence.Store(state.Applied.Sequence)
}

func (w *writer) runLoop(ctx context.Context) {
	defer close(w.writerStopped)
	reportFailure := w.newFailureReporter(ctx, "write")
	for ctx.Err() == nil {
		switch observed := w.getElection(); {
		case w.shouldClaim(observed):
			reportFailure(w.runTerm(ctx, observed.ObservedLease))
			w.termEndedAt = time.Now()
		case w.queue.getLength() > 0:
			reportFailure(w.forwardRequests(ctx))
		case w.isClosing.Load():
			return
		default:
			w.writerTrigger.Wait(ctx, requestPollPeriod)
		}
	}
}

// isCandidate holds for a gateway, and for another process while one of its requests is unanswered.
func (w *writer) isCandidate() bool { return w.options.IsGateway || w.hasWaiters() }

func (w *writer) shouldClaim(observed *election.State) bool {
	if w.isClosing.Load() || !w.isCandidate() || time.Since(w.termEndedAt) < reelectionDelay {
		return false
	}
	// The holder of gatewayLock knows that no other gateway is alive.
	return w.gatewayLock != nil || observed.ShouldClaim(time.Now())
}

func (w *writer) forwardRequests(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	defer w.pollTrigger.Fire() // Ends a wait of idlePollPeriod.
	return w.queue.forwardSubmissions(ctx, w.database)
}

// runTerm replaces previousLease, commits batches until an error or a reason to resign, and resigns.
func (w *writer) runTerm(ctx context.Context, previousLease election.Lease) error {
	isElected, err := w.claimLease(ctx, previousLease)
	w.pollTrigger.Fire()
	if err != nil || !isElected {
		return err
	}
	w.metrics.isWriter.Set(1)
	defer w.metrics.isWriter.Set(0)

	termContext, endTerm := context.WithCancelCause(ctx)
	var monitors sync.WaitGroup
	monitors.Go(func() { endTerm(w.renewLeaseRepeatedly(termContext)) })
	monitors.Go(func() { endTerm(w.awaitPrimaryLoss(termContext)) })
	endTerm(w.commitBatches(termContext))
	monitors.Wait()

	err = w.resignLease(ctx)
	if cause := context.Cause(termContext); !errors.Is(cause, context.Canceled) {
		return cause
	}
	return err
}

// awaitPrimaryLoss ends a term whose statements wait for a silent primary. They have batchTimeout, and until it
// passed, this process's requests would not reach a promoted standby.
func (w *writer) awaitPrimaryLoss(ctx context.Context) error {
	w.primaryLosses.Clear()
	select {
	case <-w.primaryLosses:
		return errors.New("the primary database is silent, or was replaced")
	case <-ctx.Done():
		return nil
	}
}

func (w *writer) claimLease(ctx context.Context, previousLease election.Lease) (isElected bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	defer w.watchCommit(ctx)()
	err = w.database.RunTransaction(ctx, func(q sqldb.Querier) error {
		const statement = `UPDATE s3_head SET writer_id = ?, renewal_count = renewal_count + 1
			WHERE writer_id = ? AND renewal_count = ? AND NOT is_stale RETURNING state, ` + sqldb.ServerID
		claimed, err := updateLease(ctx, q, statement, w.processID, previousLease.WriterID, previousLease.RenewalCount)
		if err != nil {
			return err
		}
		w.serverID = claimed.serverID
		w.setState(claimed.startEpoch(time.Now()))
		return writeHeadState(ctx, q, w.state)
	})
	if errors.Is(err, errFenced) {
		return false, nil
	}
	return err == nil, err
}

// resignLease lets another process take over at once. It also runs after ctx has ended.
func (w *writer) resignLease(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	_, err := w.database.Execute(ctx, "UPDATE s3_head SET writer_id = 0 WHERE writer_id = ?", w.processID)
	return err
}

// renewLease also locks the head until the end of the transaction, if q is one.
func (w *writer) renewLease(ctx context.Context, q sqldb.Querier) (headState, error) {
	const statement = `UPDATE s3_head SET renewal_count = renewal_count + 1
		WHERE writer_id = ? AND NOT is_stale RETURNING state, ` + sqldb.ServerID
	renewed, err := updateLease(ctx, q, statement, w.processID)
	if err == nil && renewed.serverID != w.serverID {
		err = errFenced
	}
	return renewed.headState, err
}

// updateLease returns a head that has only its state and its server.
func updateLease(ctx context.Context, q sqldb.Querier, statement string, arguments ...any) (updated head, err error) {
	var encoded []byte
	isUpdated, err := sqldb.QueryRow(ctx, q, statement, arguments, &encoded, &updated.serverID)
	if err != nil {
		return head{}, err
	}
	if !isUpdated {
		return head{}, errFenced
	}
	err = format.DecodeStoredValue("s3_head", encoded, &updated.headState)
	return updated, err
}

// renewLeaseRepeatedly also ends the term if the database loses a commit. The gateways then submit no
// request, so an idle writer would never notice, and never repeat the commit.
func (w *writer) renewLeaseRepeatedly(ctx context.Context) error {
	for wait.Sleep(ctx, election.LeaseRenewalPeriod) {
		minSequence := w.appliedSequence.Load()
		// A renewal may have to wait for the lock of this writer's own transaction.
		renewalContext, cancel := context.WithTimeout(ctx, batchTimeout)
		stopWatching := w.watchCommit(renewalContext)
		stored, err := w.renewLease(renewalContext, w.database)
		stopWatching()
		cancel()
		if err != nil {
			return err
		}
		if stored.Applied.Sequence < minSequence {
			return errFenced
		}
	}
	return nil
}

// commitBatches returns nil if the writer should resign.
func (w *writer) commitBatches(ctx context.Context) error {
	if err := runWithTimeout(ctx, batchTimeout, w.recoverPendingBatch); err != nil {
		return err
	}
	electedAt := time.Now()
	for !w.isClosing.Load() && !w.shouldResign(time.Since(electedAt)) {
		if err := runWithTimeout(ctx, batchTimeout, w.commitNextBatch); err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) shouldResign(termDuration time.Duration) bool {
	if !w.isCandidate() {
		return termDuration >= election.LeaseDuration
	}
	return w.longTaskCount.Load() == 0 && w.gatewayLock == nil && w.getElection().ShouldResign(termDuration)
}

func runWithTimeout(ctx context.Context, timeout time.Duration, action func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return action(ctx)
}

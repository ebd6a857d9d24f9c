package index

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/coralreel/coralreel/internal/platform/clock"
	"github.com/coralreel/coralreel/internal/s3/index/election"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

const (
	idlePollPeriod = 250 * time.Millisecond
	// busyPollPeriod applies while a request waits for the writer of another process.
	busyPollPeriod = 25 * time.Millisecond
	// readTimeout limits a poll, and the statements of one read.
	readTimeout = 5 * time.Second
	// A process whose last poll is older than maxCatchUpDuration empties its cache instead of catching up.
	maxCatchUpDuration = 2 * submitTimeout
)

// validation is the result of the last successful poll. It is immutable.
type validation struct {
	*configuration
	version rowVersion
	// startedAt is the start of the poll. The cache and the configuration reflect every batch before it.
	startedAt clock.Instant
	// maxAge is how long reads need no other poll.
	maxAge time.Duration
	// inheritedKeys are the rows that version may show in a stale state.
	inheritedKeys []string
}

func (v *validation) getAge() time.Duration { return clock.Clock{}.GetElapsed(v.startedAt) }

// newFailureReporter returns a function that counts the errors of a background task, and logs some of them.
func (x *Index) newFailureReporter(ctx context.Context, task string) func(error) {
	failures := x.metrics.failures.WithLabelValues(task)
	logLimiter := rate.Sometimes{Interval: 10 * time.Second}
	return func(err error) {
		if err != nil && ctx.Err() == nil {
			failures.Inc()
			logLimiter.Do(func() { x.options.Logger.Warn("index task failed", "task", task, "error", err) })
		}
	}
}

func (x *Index) runPollLoop(ctx context.Context) {
	reportFailure := x.newFailureReporter(ctx, "poll")
	for x.pollTrigger.Wait(ctx, x.getPollPeriod()) {
		reportFailure(x.joinPoll(ctx))
	}
}

func (x *Index) getPollPeriod() time.Duration {
	if x.hasWaiters() {
		return busyPollPeriod
	}
	return idlePollPeriod
}

func (x *Index) hasWaiters() bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return len(x.waiters) > 0
}

// joinPoll waits for the running poll, or starts one.
func (x *Index) joinPoll(ctx context.Context) error {
	results := x.polls.DoChan("", func() (any, error) {
		pollContext, cancel := context.WithTimeout(context.Background(), readTimeout)
		defer cancel()
		err := x.pollHead(pollContext)
		if errors.Is(err, ErrStaleDatabase) {
			x.metrics.isOutdated.Set(1)
			sqldb.SwitchHost(x.database) // This server may be a former primary.
		}
		if pollContext.Err() != nil {
			x.primaryLosses.Fire()
		}
		return nil, err
	})
	select {
	case result := <-results:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// CheckHealth returns nil once the memory of this process reflects every write that was acknowledged before the
// call, other than those of an inherited batch. Each read starts with it.
func (x *Index) CheckHealth(ctx context.Context) error {
	// The first poll may have started before this call, but the second cannot have.
	const sufficientPollCount = 2
	for range sufficientPollCount {
		if current := x.validation.Load(); current.getAge() < current.maxAge {
			return nil
		}
		if err := x.joinPoll(ctx); err != nil {
			return wrapUnavailable(err)
		}
	}
	return nil
}

// validateRows returns a poll whose configuration and version reflect, for the rows of keys, every write that
// was acknowledged before the call.
func (x *Index) validateRows(ctx context.Context, keys rowkey.Range) (*validation, error) {
	if err := x.CheckHealth(ctx); err != nil {
		return nil, err
	}
	return x.awaitInheritedRows(ctx, keys)
}

// pollHead reads the new outcomes, invalidates the cache and answers the waiting requests.
// Only one call runs at a time.
func (x *Index) pollHead(ctx context.Context) error {
	startedAt := clock.Clock{}.GetInstant()
	current, err := readHead(ctx, x.database)
	if err != nil {
		return err
	}
	roundTrip := clock.Clock{}.GetElapsed(startedAt)
	if x.polledServerID != 0 && x.polledServerID != current.serverID {
		x.primaryLosses.Fire()
	}
	x.polledServerID = current.serverID
	previous := x.getHead()
	if err := x.detectLostBatch(ctx, previous, current); err != nil {
		return err
	}
	x.mutex.Lock()
	x.election.ObserveLease(current.lease, roundTrip, time.Now())
	x.mutex.Unlock()

	if err := x.requireReadLease(ctx, current, startedAt); err != nil {
		return err
	}
	result := &validation{version: current.getVersion(), startedAt: startedAt}
	if x.options.IsGateway && !current.awaitsTakeover() {
		result.maxAge = cacheValidity
	}
	result.inheritedKeys, err = x.readInheritedKeys(ctx, previous, current)
	if errors.Is(err, errNoLongerPending) {
		return x.pollHead(ctx)
	}
	if err != nil {
		return err
	}
	outcomes, err := x.readOutcomes(ctx, previous, current)
	if err != nil {
		return err
	}
	result.configuration, err = x.refreshConfiguration(ctx, current, outcomes)
	if err != nil {
		return err
	}

	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.cache.advanceToHead(current, outcomes, time.Now())
	x.head = current
	x.validation.Store(result)
	x.metrics.isOutdated.Set(0)
	x.metrics.sequence.Set(float64(current.Applied.Sequence))
	x.answerWaiters(outcomes, current.serverID != previous.serverID)
	return nil
}

// answerWaiters needs x.mutex. A new server evaluates no request that was meant for the former one, so such a
// request fails at once: if it takes effect, it precedes every later request.
func (x *Index) answerWaiters(outcomes []format.Outcome, isNewServer bool) {
	for _, next := range outcomes {
		for _, answer := range next.Responses {
			if waiter := x.waiters[answer.SubmissionID]; waiter != nil {
				waiter <- answer
				delete(x.waiters, answer.SubmissionID)
			}
		}
	}
	if isNewServer {
		for _, waiter := range x.waiters {
			waiter <- format.Response{Refusal: model.ErrServerChanged}
		}
		clear(x.waiters)
	}
}

func (x *Index) getHead() head {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.head
}

func (x *Index) getElection() *election.State {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return new(x.election)
}

// detectLostBatch returns ErrStaleDatabase if current lacks a batch that this or another process has seen.
func (x *Index) detectLostBatch(ctx context.Context, previous, current head) error {
	if current.isStale {
		return ErrStaleDatabase
	}
	lacksBatch := func(h head) bool {
		return h.databaseID == previous.databaseID && h.getLastSequence() < previous.Applied.Sequence
	}
	if lacksBatch(current) {
		return x.markStaleIf(ctx, lacksBatch)
	}
	return nil
}

// readOutcomes returns the retained outcomes of the batches between two heads.
func (x *Index) readOutcomes(ctx context.Context, previous, current head) (outcomes []format.Outcome, err error) {
	if current.databaseID != previous.databaseID || current.Applied == previous.Applied {
		return nil, nil
	}
	if current.Applied.Sequence < previous.Applied.Sequence {
		return nil, fmt.Errorf("the database has lost a commit, which the writer has to repeat: sequence=%d",
			previous.Applied.Sequence)
	}
	// After a long interruption no request waits for an outcome, and reading them all could exceed readTimeout.
	if x.validation.Load().getAge() > maxCatchUpDuration {
		return nil, nil
	}
	const statement = "SELECT outcome FROM s3_outcomes WHERE sequence > ? AND sequence <= ? ORDER BY sequence"
	arguments := []any{previous.Applied.Sequence, current.Applied.Sequence}
	err = x.database.Query(ctx, statement, arguments, func(scan sqldb.ScanFunc) error {
		var encoded []byte
		if err := scan(&encoded); err != nil {
			return err
		}
		outcomes = append(outcomes, format.Outcome{})
		return format.DecodeStoredValue("s3_outcomes", encoded, &outcomes[len(outcomes)-1])
	})
	return outcomes, err
}

// refreshConfiguration returns a configuration that reflects at least current. If this process has missed
// a batch, the database may be another one, so it first verifies the markers.
func (x *Index) refreshConfiguration(ctx context.Context, current head, outcomes []format.Outcome) (*configuration, error) {
	x.mutex.Lock()
	isContinued := x.cache.isContinuedBy(current, outcomes)
	x.mutex.Unlock()
	if !isContinued {
		if err := x.verifyMarkers(ctx, current.listMarkerIDs()); err != nil {
			return nil, err
		}
	}
	changesConfiguration := func(next format.Outcome) bool {
		return slices.ContainsFunc(next.InvalidatedKeys, rowkey.ConfigurationRows.Contains)
	}
	if isContinued && !slices.ContainsFunc(outcomes, changesConfiguration) {
		return x.validation.Load().configuration, nil
	}
	return x.loadConfiguration(ctx, current.getVersion())
}

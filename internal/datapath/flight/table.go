// Package flight coalesces concurrent fetches. A flight is one fetch of a chunk range, which every request for a chunk
// in it shares. It runs on the loop that started it, until its answer or until its last waiter leaves.
//
// A node has one Table as a gateway and one as a resolver. A gateway's flight can wait for a resolver's, and never the
// reverse.
package flight

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/readtrace"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/fetch"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/workclass"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Fetcher is implemented by fetch.Fetcher.
type Fetcher interface {
	StartFetch(loop *eventloop.Loop, goal *fetch.Goal, receiver fetch.Receiver) fetch.Handle
}

// Options are the dependencies of a Table.
type Options struct {
	Loops   *eventloop.Group
	Fetcher Fetcher
	// RetentionBudgetBytes bounds the finished flights that can still be joined. The chunks that nobody has read
	// move to the cache when their retention ends.
	RetentionBudgetBytes int64
	// AcceptAnswer runs on the loop for each shared flight that succeeds. If it returns true, the chunks are cached
	// before the waiters get them.
	AcceptAnswer func(chunkRange wire.ChunkRange, answer *fetch.Answer) (shouldCache bool)
	// AddToCache runs off the loop for a large range.
	AddToCache      func(chunkRange wire.ChunkRange, span localstore.Span)
	RemoveFromCache func(id videoid.ID)
}

// Table has the flights of a node. The ranges of one video's flights never overlap. It is safe for concurrent use.
type Table struct {
	options Options
	ctx     context.Context

	mutex         sync.Mutex
	flights       map[videoid.ID]*flight // Each is the head of a list.
	retained      list.List              // Finished flights, least recently used first.
	retainedBytes int64
}

// NewTable returns a Table that works until ctx ends.
func NewTable(ctx context.Context, options Options) *Table {
	return &Table{options: options, ctx: ctx, flights: map[videoid.ID]*flight{}}
}

// Waiter is a request for the chunks of a flight. Its owner embeds it, and may reuse it once it has its answer.
type Waiter struct {
	// Task runs on Loop once the waiter has its answer.
	Loop *eventloop.Loop
	Task eventloop.Task
	// End is the end of the chunks that the owner needs.
	End  int
	Mode Mode

	// Answer has the chunks from the goal's first one up to End, as far as the flight has them. They are appended to
	// those of an earlier answer. The owner releases it.
	fetch.Answer
	// HasStarted says that the waiter's own goal is that of the flight.
	HasStarted bool

	first  int
	flight *flight       // Guarded by the table's mutex. It is nil unless the waiter is waiting.
	done   chan struct{} // Replaces Task for a goroutine.
}

// Mode says which flights a Waiter may use.
type Mode uint8

const (
	// ModeShared joins the flight that has the goal's first chunk, or else starts one.
	ModeShared Mode = iota
	// ModeJoin fails with wire.ErrMissing instead of starting a flight.
	ModeJoin
	// ModePrivate starts a flight that is not joined, retained or cached. A range without chunks needs it.
	ModePrivate
)

// JoinFlight runs on waiter.Loop. If it returns true, the waiter has its answer, and its Task does not run.
//
// A new flight covers as much of the goal's range as no other flight does.
func (table *Table) JoinFlight(goal *fetch.Goal, waiter *Waiter) (hasAnswer bool) {
	request := &goal.Request
	waiter.first = request.Range.First
	table.mutex.Lock()
	var joined *flight
	if waiter.Mode != ModePrivate {
		joined = table.findFlightLocked(request.Range.ID, request.Range.First)
	}
	waiter.HasStarted = joined == nil
	switch {
	case joined == nil && waiter.Mode == ModeJoin:
		table.mutex.Unlock()
		waiter.Err = wire.ErrMissing
		return true
	case joined == nil:
		joined = table.addFlightLocked(waiter.Loop, goal, waiter.Mode)
	case joined.isFinished:
		table.renewRetentionLocked(joined)
		joined.answerWaiterLocked(waiter)
		table.mutex.Unlock()
		return true
	}
	waiter.flight = joined
	joined.waiters = append(joined.waiters, waiter)
	table.mutex.Unlock()
	if waiter.HasStarted {
		joined.runTask(waiter.Loop, (*startTask)(joined))
	} else if !request.IsBatch { // A batch read raises nothing, and repeats a fetch that is refused.
		joined.raiseGoal(waiter.Loop, request.Priority, request.IsHot)
	}
	return false
}

// LeaveFlight ends a wait, on waiter.Loop. If it returns false, the waiter has its answer, and its Task will run.
func (table *Table) LeaveFlight(waiter *Waiter) (hasLeft bool) {
	table.mutex.Lock()
	left := waiter.flight
	if left == nil {
		table.mutex.Unlock()
		return false
	}
	waiter.flight = nil
	index := slices.Index(left.waiters, waiter)
	left.waiters = slices.Delete(left.waiters, index, index+1)
	isUnused := len(left.waiters) == 0 && !left.isReadAhead
	if isUnused {
		table.removeFlightLocked(left)
	}
	table.mutex.Unlock()
	if isUnused {
		left.runTask(waiter.Loop, (*cancelTask)(left))
	}
	return true
}

// AwaitFlight is JoinFlight for a goroutine. It returns waiter.Err, or the cause of ctx.
// The wait is added to the trace of ctx, which also says whether it is a batch read.
func (table *Table) AwaitFlight(ctx context.Context, goal *fetch.Goal, waiter *Waiter) error {
	goal.Request.IsBatch = workclass.HasClass(ctx, workclass.Batch)
	trace := readtrace.GetTrace(ctx)
	if trace == nil {
		return table.waitForAnswer(ctx, goal, waiter)
	}
	goal.Request.WantsTrace = true
	waiter.Trace = readtrace.Trace{}
	startedAt := time.Now()
	err := table.waitForAnswer(ctx, goal, waiter)
	trace.AddDuration(readtrace.PhasePeer, time.Since(startedAt))
	trace.AddNested(&waiter.Trace)
	return err
}

func (table *Table) waitForAnswer(ctx context.Context, goal *fetch.Goal, waiter *Waiter) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	waiter.Loop = nil
	if waiter.done == nil {
		waiter.done = make(chan struct{}, 1)
	}
	if hasAnswer := table.JoinFlight(goal, waiter); hasAnswer {
		return waiter.Err
	}
	var expiry <-chan time.Time // A fetch enforces the timeout of its own goal.
	if !waiter.HasStarted && goal.Request.Priority == wire.PriorityNew && goal.Timeout > 0 {
		expiry = time.After(goal.Timeout)
	}
	var err error
	select {
	case <-waiter.done:
		return waiter.Err
	case <-expiry:
		err = fetch.ErrStartTimeout
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-table.ctx.Done():
		err = table.ctx.Err()
	}
	if hasLeft := table.LeaveFlight(waiter); hasLeft {
		return err
	}
	<-waiter.done
	return waiter.Err
}

// FetchPrivately is AwaitFlight with ModePrivate. The caller releases the span.
func (table *Table) FetchPrivately(ctx context.Context, goal fetch.Goal) (localstore.Span, fetch.Route, error) {
	waiter := Waiter{End: goal.Request.Range.GetEnd(), Mode: ModePrivate}
	err := table.AwaitFlight(ctx, &goal, &waiter)
	waiter.Reservation.Release()
	return waiter.Span, waiter.Route, err
}

// StartReadAhead starts a flight that needs no waiter, unless one has the goal's first chunk. It runs on loop.
func (table *Table) StartReadAhead(loop *eventloop.Loop, goal *fetch.Goal) {
	table.mutex.Lock()
	if table.findFlightLocked(goal.Request.Range.ID, goal.Request.Range.First) != nil {
		table.mutex.Unlock()
		return
	}
	started := table.addFlightLocked(loop, goal, ModeShared)
	started.isReadAhead = true
	table.mutex.Unlock()
	started.runTask(loop, (*startTask)(started))
}

// CancelReadAhead ends a video's running flights that have no waiter and no chunk from first up to end. It runs on loop.
func (table *Table) CancelReadAhead(loop *eventloop.Loop, id videoid.ID, first, end int) {
	var canceled []*flight
	table.mutex.Lock()
	for other := table.flights[id]; other != nil; other = other.next {
		chunkRange := other.getRange()
		if !other.isFinished && len(other.waiters) == 0 && (chunkRange.GetEnd() <= first || chunkRange.First >= end) {
			canceled = append(canceled, other)
		}
	}
	for _, other := range canceled {
		table.removeFlightLocked(other)
	}
	table.mutex.Unlock()
	for _, other := range canceled {
		other.runTask(loop, (*cancelTask)(other))
	}
}

// HasChunk reports whether a flight covers a chunk, without counting as its use.
func (table *Table) HasChunk(id videoid.ID, index int) bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return table.findFlightLocked(id, index) != nil
}

// RemoveVideo removes the flights of a video. A running one still answers its waiters, but is neither retained
// nor cached.
func (table *Table) RemoveVideo(id videoid.ID) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.removeVideoLocked(id)
}

// RemoveAllVideos is RemoveVideo for every video.
func (table *Table) RemoveAllVideos() {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for id := range table.flights {
		table.removeVideoLocked(id)
	}
}

func (table *Table) removeVideoLocked(id videoid.ID) {
	for removed := table.flights[id]; removed != nil; removed = table.flights[id] {
		if removed.retention != nil {
			table.endRetentionLocked(removed)
			removed.answer.Release()
		}
		removed.isPurged = true
		table.removeFlightLocked(removed)
	}
}

func (table *Table) findFlightLocked(id videoid.ID, index int) *flight {
	for other := table.flights[id]; other != nil; other = other.next {
		if chunkRange := other.getRange(); chunkRange.First <= index && index < chunkRange.GetEnd() {
			return other
		}
	}
	return nil
}

// addFlightLocked returns a flight that has yet to start on loop, or on any loop if that is nil.
func (table *Table) addFlightLocked(loop *eventloop.Loop, goal *fetch.Goal, mode Mode) *flight {
	if loop == nil {
		loop = table.options.Loops.SelectLoop()
	}
	added := newFlight(table, loop, goal)
	if mode == ModePrivate {
		return added
	}
	chunkRange := added.getRange()
	added.isShared = true
	added.isInTable = true
	added.next = table.flights[chunkRange.ID]
	table.flights[chunkRange.ID] = added
	for other := added.next; other != nil; other = other.next {
		if otherFirst := other.getRange().First; otherFirst > chunkRange.First {
			chunkRange.Count = min(chunkRange.Count, otherFirst-chunkRange.First)
		}
	}
	return added
}

func (table *Table) removeFlightLocked(removed *flight) {
	if !removed.isInTable {
		return
	}
	removed.isInTable = false
	id := removed.getRange().ID
	switch previous := table.flights[id]; {
	case previous != removed:
		for previous.next != removed {
			previous = previous.next
		}
		previous.next = removed.next
	case removed.next != nil:
		table.flights[id] = removed.next
	default:
		delete(table.flights, id)
	}
	removed.next = nil
}

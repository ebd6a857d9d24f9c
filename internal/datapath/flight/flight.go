package flight

import (
	"container/list"
	"fmt"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/fetch"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// flight is one fetch and its waiters. Tasks of other loops can refer to it after its end, so it is not pooled.
type flight struct {
	table    *Table
	loop     *eventloop.Loop
	goal     fetch.Goal
	isShared bool
	running  fetch.Handle // Belongs to loop. It is nil before the start and after the answer.
	// answer belongs to loop until isFinished. Its references then end with the retention.
	answer fetch.Answer

	// Guarded by the table's mutex.
	next                               *flight // Of the same video.
	waiters                            []*Waiter
	isInTable, isReadAhead, isFinished bool
	isPurged                           bool
	readEnd                            int // No chunk from this index on has been read.
	retention                          *list.Element
	usedAt                             time.Time

	// Most flights have one waiter and one chunk, and so are one allocation.
	firstWaiter [1]*Waiter
	firstChunk  [1][]byte
	firstOwner  [1]*buffer.Buffer
}

// A flight is several tasks, each of which needs a type of its own.
type (
	startTask  flight
	cancelTask flight
	cacheJob   flight
)

func newFlight(table *Table, loop *eventloop.Loop, goal *fetch.Goal) *flight {
	created := &flight{table: table, loop: loop, goal: *goal, readEnd: goal.Request.Range.First}
	created.waiters = created.firstWaiter[:0]
	created.answer.Span.Chunks = created.firstChunk[:0]
	created.answer.Span.Owners = created.firstOwner[:0]
	return created
}

func (flight *flight) getRange() *wire.ChunkRange { return &flight.goal.Request.Range }

// runTask runs task on the flight's loop. current is the caller's loop, or nil.
func (flight *flight) runTask(current *eventloop.Loop, task eventloop.Task) {
	if current == flight.loop {
		task.RunOnLoop(current)
	} else {
		flight.loop.Post(task)
	}
}

// RunOnLoop implements eventloop.Task. A fetch answers its own panics, but only once StartFetch has created it.
func (task *startTask) RunOnLoop(loop *eventloop.Loop) {
	defer func() {
		if cause := recover(); cause != nil {
			answer := &fetch.Answer{Err: fmt.Errorf("%w: cause=%v", fetch.ErrPanicked, cause)}
			loop.Post(eventloop.TaskFunc(func(loop *eventloop.Loop) { (*flight)(task).HandleAnswer(loop, answer) }))
		}
	}()
	task.running = task.table.options.Fetcher.StartFetch(loop, &task.goal, (*flight)(task))
}

// RunOnLoop implements eventloop.Task.
func (task *cancelTask) RunOnLoop(*eventloop.Loop) {
	if task.running != nil {
		task.running.CancelFetch()
	}
}

func (flight *flight) raiseGoal(current *eventloop.Loop, priority wire.Priority, isHot bool) {
	flight.runTask(current, eventloop.TaskFunc(func(*eventloop.Loop) {
		if flight.running != nil {
			flight.running.AddWaiter(priority, isHot)
		}
	}))
}

// HandleAnswer implements fetch.Receiver.
func (flight *flight) HandleAnswer(loop *eventloop.Loop, answer *fetch.Answer) {
	flight.running = nil
	answer.MoveTo(&flight.answer)
	chunkRange := flight.getRange()
	if flight.isShared && answer.Err == nil && flight.table.options.AcceptAnswer(*chunkRange, &flight.answer) {
		loop.RunSized((*cacheJob)(flight), int(chunkRange.GetSizeBytes()), answer.Class)
		return
	}
	flight.finishFlight()
}

// RunOffLoop implements eventloop.Job.
func (job *cacheJob) RunOffLoop() {
	(*flight)(job).addToCache(job.goal.Request.Range, job.answer.Span)
}

// addToCache leaves nothing in the cache if the flight's video is purged.
func (flight *flight) addToCache(chunkRange wire.ChunkRange, span localstore.Span) {
	table := flight.table
	table.mutex.Lock()
	isInTable := flight.isInTable
	table.mutex.Unlock()
	if !isInTable {
		return
	}
	table.options.AddToCache(chunkRange, span)
	table.mutex.Lock()
	isPurged := flight.isPurged
	table.mutex.Unlock()
	// A purge removes the flights and then the cached chunks, so it may have missed those that were added above.
	if isPurged {
		table.options.RemoveFromCache(chunkRange.ID)
	}
}

// RunOnLoop implements eventloop.Job.
func (job *cacheJob) RunOnLoop(*eventloop.Loop) { (*flight)(job).finishFlight() }

func (flight *flight) finishFlight() {
	table := flight.table
	table.mutex.Lock()
	waiters := flight.waiters
	for _, waiter := range waiters {
		flight.answerWaiterLocked(waiter)
	}
	flight.isFinished = true
	flight.answer.Reservation.Release()
	if flight.answer.Err == nil && flight.isInTable && table.options.RetentionBudgetBytes > 0 {
		table.retainFlightLocked(flight)
	} else {
		table.removeFlightLocked(flight)
		flight.answer.Release()
	}
	table.mutex.Unlock()
	for _, waiter := range waiters {
		switch waiter.Loop {
		case nil:
			waiter.done <- struct{}{}
		case flight.loop:
			waiter.Task.RunOnLoop(flight.loop)
		default:
			waiter.Loop.Post(waiter.Task)
		}
	}
	clear(waiters)
}

// answerWaiterLocked gives waiter references of its own. The first waiter also gets the reservation.
func (flight *flight) answerWaiterLocked(waiter *Waiter) {
	answer := &flight.answer
	waiter.flight = nil
	waiter.Err = answer.Err
	waiter.Route = answer.Route
	waiter.Class = answer.Class
	waiter.Reservation = answer.Reservation
	answer.Reservation = fetch.Reservation{}
	if flight.isFinished {
		waiter.Trace.RecordSource(answer.Trace.Source)
	} else {
		waiter.Trace = answer.Trace
	}
	if answer.Err != nil {
		return
	}
	span := &waiter.Span
	span.Manifest = answer.Span.Manifest
	if len(span.Chunks) == 0 || answer.Span.Generation < span.Generation {
		span.Generation = answer.Span.Generation
	}
	chunkRange := flight.getRange()
	end := min(waiter.End, chunkRange.GetEnd())
	for position := waiter.first - chunkRange.First; position < end-chunkRange.First; position++ {
		var owner *buffer.Buffer
		if len(answer.Span.Owners) > 0 {
			owner = answer.Span.Owners[position].Retain()
		}
		span.Chunks = append(span.Chunks, answer.Span.Chunks[position])
		span.Owners = append(span.Owners, owner)
	}
	flight.readEnd = max(flight.readEnd, end)
}

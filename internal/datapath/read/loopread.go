package read

import (
	"context"
	"time"

	"github.com/coralreel/coralreel/internal/core/readtrace"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/fetch"
	"github.com/coralreel/coralreel/internal/datapath/flight"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// ChunkReceiver takes the outcome of StartRead.
type ChunkReceiver interface {
	// HandleChunk takes over chunk. trace is valid until it returns.
	HandleChunk(loop *eventloop.Loop, chunk cache.Chunk, trace *readtrace.Trace, err error)
}

// loopRead is a stream for chunk 0 that waits for its flight on a loop. If it then has to wait again, for a lookup or
// for another flight, a job continues the same stream.
type loopRead struct {
	stream   stream
	receiver ChunkReceiver
	timer    eventloop.Timer
	trace    readtrace.Trace
	chunk    cache.Chunk
	err      error
}

// A loopRead is several tasks, each of which needs a type of its own.
type (
	startTask       loopRead
	deadlineTask    loopRead
	continuationJob loopRead
)

// StartRead is OpenStream and ReadChunk for a new request that needs only chunk 0, and whose GetCachedChunk has missed.
// It runs on loop, and so does receiver: once, after StartRead has returned, and within fetch.StartTimeout.
func (reader *Reader) StartRead(loop *eventloop.Loop, id videoid.ID, receiver ChunkReceiver) {
	read := reader.loopReads.Get().(*loopRead)
	waiter := flight.Waiter{Loop: loop, Task: read}
	waiter.Span = read.stream.waiter.Span // It is empty, and keeps its capacity.
	*read = loopRead{receiver: receiver}
	stream := &read.stream
	stream.reader = reader
	stream.id = id
	stream.deadline = time.Now().Add(fetch.StartTimeout)
	stream.priority = wire.PriorityNew
	stream.waiter = waiter
	// The caller may recover from a panic, which would leave a flight that never ends.
	loop.Post((*startTask)(read))
}

// RunOnLoop implements eventloop.Task.
func (task *startTask) RunOnLoop(loop *eventloop.Loop) {
	read := (*loopRead)(task)
	stream := &read.stream
	reader := stream.reader
	// A cached chunk has missed because it needs a lookup.
	if reader.CheckServable(stream.id) != nil || reader.Freshness.IsHidden(stream.id) || reader.Cache.Contains(stream.id, 0) {
		loop.StartJob((*continuationJob)(read), eventloop.JobLong)
		return
	}
	goal := stream.prepareFlight(0)
	goal.Request.WantsTrace = true
	read.trace.EnterPhase(readtrace.PhasePeer, loop.GetTime())
	if hasAnswer := reader.flights.JoinFlight(&goal, &stream.waiter); hasAnswer {
		read.RunOnLoop(loop)
	} else if !stream.waiter.HasStarted { // A fetch enforces the timeout of its own goal.
		read.timer.Task = (*deadlineTask)(read)
		loop.SetTimer(&read.timer, loop.GetTime()+goal.Timeout)
	}
}

// RunOnLoop takes the answer of the flight.
func (read *loopRead) RunOnLoop(loop *eventloop.Loop) {
	stream := &read.stream
	waiter := &stream.waiter
	loop.StopTimer(&read.timer)
	read.trace.EndPhase(loop.GetTime())
	read.trace.AddNested(&waiter.Trace)
	read.err = stream.reader.checkAfterWait(stream.id, waiter.Err)
	needsLookup := read.err == nil && stream.needsLookup(waiter.Span.Generation)
	if needsLookup || read.err != nil && stream.mustRetry(read.err) {
		loop.StartJob((*continuationJob)(read), eventloop.JobLong)
		return
	}
	if read.err == nil {
		read.chunk = stream.retainChunk(0)
	}
	read.finishRead(loop)
}

func (read *loopRead) finishRead(loop *eventloop.Loop) {
	read.receiver.HandleChunk(loop, read.chunk, &read.trace, read.err)
	read.stream.Close()
	read.stream.reader.loopReads.Put(read)
}

// RunOnLoop implements eventloop.Task.
func (task *deadlineTask) RunOnLoop(loop *eventloop.Loop) {
	if hasLeft := task.stream.reader.flights.LeaveFlight(&task.stream.waiter); hasLeft {
		task.stream.waiter.Err = fetch.ErrStartTimeout
		(*loopRead)(task).RunOnLoop(loop)
	}
}

// RunOffLoop implements eventloop.Job.
func (job *continuationJob) RunOffLoop() {
	ctx := context.WithValue(job.stream.reader.ctx, readtrace.ContextKey{}, &job.trace)
	job.chunk, job.err = job.stream.ReadChunk(ctx, 0)
}

// RunOnLoop implements eventloop.Job.
func (job *continuationJob) RunOnLoop(loop *eventloop.Loop) { (*loopRead)(job).finishRead(loop) }

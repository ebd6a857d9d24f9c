// Package eventloop runs sockets, timers and short tasks on a few goroutines. journal/event-loop.md has the design.
//
// Rules:
//  1. An object belongs to one loop, and other goroutines reach it only through Post.
//  2. Code on a loop never blocks. It waits for no disk or log handler, and takes no lock that is held across I/O.
//  3. One step on a loop processes at most MaxInlineBytes. Larger ones run as jobs.
//  4. A completion runs once, on the loop that started the operation, and never inside the call that started it.
//  5. A panic that leaves a task ends the process, because the objects of a loop share their state.
package eventloop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MaxInlineBytes takes about 50 µs to encrypt and decrypt.
	MaxInlineBytes        = 64 << 10
	eventsPerClockReading = 16
	// maxPostedRoundCount lets a miss end in one turn, although each of its steps posts the next.
	maxPostedRoundCount = 5
)

// Instant is the monotonic time since the start of a Group.
type Instant = time.Duration

// Task is implemented by a long-lived pointer, so scheduling it allocates nothing.
type Task interface{ RunOnLoop(loop *Loop) }

// TaskFunc is for paths that may allocate.
type TaskFunc func(loop *Loop)

// RunOnLoop implements Task.
func (run TaskFunc) RunOnLoop(loop *Loop) { run(loop) }

// Loop is one goroutine. Other goroutines may call only Post, GetIndex and IsInTurn.
type Loop struct {
	group  *Group
	index  int
	poller *poller // nil without Options.HasSockets
	parker parker

	now        Instant
	polledAt   Instant // the start of the current turn
	readySince Instant // when the current event could have been handled
	timers     timerHeap
	deferred   []Task
	spareTasks []Task // the storage of the next posted
	jobs       jobList
	sampler    sampler
	yieldedAt  Instant

	// yieldDeadline is when YieldToStarvedLoops may end the current yieldProcessor, and 0 outside one.
	yieldDeadline atomic.Int64

	state    atomic.Uint32 // also the futex of sleepUntil
	mutex    sync.Mutex
	posted   []Task
	isClosed bool
}

// GetIndex returns a number below Group.GetMaxLoopCount.
func (loop *Loop) GetIndex() int { return loop.index }

// GetTime returns the clock as of the latest phase of the turn, or of the latest few events.
func (loop *Loop) GetTime() Instant { return loop.now }

// GetQueueTime returns how long the current event has waited for the loop, apart from the wait between polls.
func (loop *Loop) GetQueueTime() time.Duration { return max(loop.now-loop.readySince, 0) }

// IsInTurn reports whether a Post would need no wake-up. It is only a hint.
func (loop *Loop) IsInTurn() bool { return loop.state.Load() == stateRunning }

// Post runs task on the loop, after those that were posted earlier. After Group.Close it does nothing.
func (loop *Loop) Post(task Task) {
	loop.mutex.Lock()
	if !loop.isClosed {
		loop.posted = append(loop.posted, task)
	}
	loop.mutex.Unlock()
	loop.wakeUp()
}

// Defer runs task in the write phase of this turn.
func (loop *Loop) Defer(task Task) { loop.deferred = append(loop.deferred, task) }

func (loop *Loop) readClock() { loop.now = time.Since(loop.group.origin) }

func (loop *Loop) getQueueState() (hasPostedTasks, isClosed bool) {
	loop.mutex.Lock()
	defer loop.mutex.Unlock()
	return len(loop.posted) > 0, loop.isClosed
}

func (loop *Loop) runTurns() {
	for isClosed := false; !isClosed; {
		loop.waitForTurn()
		_, isClosed = loop.getQueueState()
		loop.runTurn()
	}
}

func (loop *Loop) runTurn() {
	queueTime := loop.GetQueueTime()
	if loop.poller != nil {
		loop.handlePeers()
	}
	loop.runPostedTasks()
	if loop.hasReadyClients() {
		queueTime = loop.now - loop.poller.clients.getFirst().readySince
		loop.handleClients()
	}
	loop.finishTurn()
	loop.recordTurn(queueTime)
}

func (loop *Loop) runTask(task Task) {
	task.RunOnLoop(loop)
	loop.sampler.eventCount++
	if loop.sampler.eventCount%eventsPerClockReading == 0 {
		loop.readClock()
	}
}

func (loop *Loop) handlePeers() {
	for !loop.poller.peers.isEmpty() {
		loop.runTask((*socketEvent)(loop.poller.peers.popFirst()))
	}
}

func (loop *Loop) runPostedTasks() (hasRunTasks bool) {
	loop.mutex.Lock()
	tasks := loop.posted
	loop.posted = loop.spareTasks
	loop.mutex.Unlock()
	for _, task := range tasks {
		loop.runTask(task)
	}
	clear(tasks)
	loop.spareTasks = tasks[:0]
	return len(tasks) > 0
}

// finishTurn runs the timers, takes the results of short jobs, and writes.
func (loop *Loop) finishTurn() {
	loop.readClock()
	loop.runDueTimers()
	if loop.jobs.hasNewShortJob {
		loop.jobs.hasNewShortJob = false
		runtime.Gosched()
		loop.readClock()
	}
	for range maxPostedRoundCount {
		if hasRunTasks := loop.runPostedTasks(); !hasRunTasks {
			break
		}
		loop.runDueTimers()
	}
	for index := 0; index < len(loop.deferred); index++ { // A task may defer another.
		loop.deferred[index].RunOnLoop(loop)
	}
	clear(loop.deferred)
	loop.deferred = loop.deferred[:0]
	loop.readClock()
}

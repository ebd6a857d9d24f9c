package runtime

import (
	"internal/runtime/atomic"
	_ "unsafe" // For go:linkname.
)

// replayScheduler runs the goroutines of one synctest bubble one at a time, in an order that only
// its seed determines.
//
// At most one goroutine of a bubble is active, which means that Go's scheduler knows about it. The
// other runnable ones wait in queue. The active goroutine stays active until it blocks on something
// of its own bubble, or exits. So preemption, system calls, the garbage collector and other
// bubbles can delay it, but cannot let another goroutine of the bubble overtake it.
type replayScheduler struct {
	lock         mutex
	queue        gQueue
	isIdle       bool // No goroutine is active. Initially, the bubble's root is.
	randomState  uint64
	crashMessage string
}

// replayGoroutine is the state of one goroutine.
type replayGoroutine struct {
	isInactive bool    // It must pass through the queue before it runs again.
	lockUser   *uint32 // The mark of the mutex that it last tried to acquire.
}

// replaySharedLock is the mark of a mutex that is used outside of a single bubble.
const replaySharedLock = ^uint32(0)

// peekRandom is the output function of SplitMix64. It does not advance the generator.
//
// The runtime's own random numbers, such as the seeds of maps, come from it. How many of those a
// run needs depends on other runs, which fill sync.Pool and lazily initialized caches.
//
//go:nosplit
func (scheduler *replayScheduler) peekRandom() uint64 {
	value := scheduler.randomState
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

//go:nosplit
func (scheduler *replayScheduler) drawRandom() uint64 {
	scheduler.randomState += 0x9e3779b97f4a7c15
	return scheduler.peekRandom()
}

// replayEnqueue reports whether it has queued the runnable gp. Otherwise gp has become active.
func replayEnqueue(gp *g) bool {
	if gp.bubble == nil {
		return false
	}
	scheduler := &gp.bubble.replay
	lock(&scheduler.lock)
	gp.replay.isInactive = false
	isQueued := !scheduler.isIdle
	switch {
	case scheduler.isIdle:
		scheduler.isIdle = false
	case gp == gp.bubble.root || scheduler.drawRandom()&1 == 0:
		// The root draws nothing, because the layout of the timer heap decides how often it wakes.
		scheduler.queue.pushBack(gp)
	default:
		scheduler.queue.push(gp)
	}
	unlock(&scheduler.lock)
	return isQueued
}

// replayDeactivate reports whether gp, which is about to park, waits for its own bubble.
func replayDeactivate(gp *g) bool {
	reason := gp.waitreason
	switch {
	case gp.bubble == nil:
		return false
	case reason.isMutexWait():
		gp.replay.isInactive = atomic.Load(gp.replay.lockUser) != replaySharedLock
	default:
		gp.replay.isInactive = reason.isIdleInSynctest() || reason.isChanWait() || reason.isSyncWait()
	}
	return gp.replay.isInactive
}

// activateNext is called after the active goroutine has parked or exited.
func (scheduler *replayScheduler) activateNext() {
	lock(&scheduler.lock)
	next := scheduler.queue.pop()
	scheduler.isIdle = next == nil
	unlock(&scheduler.lock)
	if next != nil {
		runqput(getg().m.p.ptr(), next, true)
	}
}

// replayMarkLock records in user which bubble uses a mutex. It precedes each acquisition, so a
// goroutine that has to wait sees the mark of the holder.
//
//go:linkname replayMarkLock internal/sync.runtime_markLock
func replayMarkLock(user *uint32) {
	gp := getg()
	mark := replaySharedLock
	if gp.bubble != nil {
		mark = uint32(gp.bubble.id)
		gp.replay.lockUser = user
	}
	previous := atomic.Load(user)
	if previous != mark && previous != replaySharedLock && !atomic.Cas(user, 0, mark) {
		atomic.Store(user, replaySharedLock)
	}
}

// replayDrawRandom is the source of math/rand, and of the order of select cases and equal timers.
//
//go:linkname replayDrawRandom
func replayDrawRandom() uint64 {
	if bubble := getg().bubble; bubble != nil {
		return bubble.replay.drawRandom()
	}
	return rand()
}

//go:linkname replayFillRandom crypto/internal/sysrand.runtime_fillRandom
func replayFillRandom(buffer []byte) bool {
	bubble := getg().bubble
	if bubble == nil {
		return false
	}
	for index := range buffer {
		buffer[index] = byte(bubble.replay.drawRandom())
	}
	return true
}

// SetBubbleSeed implements replay.SetSeed.
func SetBubbleSeed(seed uint64, crashMessage string) {
	scheduler := &getg().bubble.replay
	scheduler.crashMessage = crashMessage
	scheduler.randomState = seed
	scheduler.randomState = scheduler.drawRandom()
}

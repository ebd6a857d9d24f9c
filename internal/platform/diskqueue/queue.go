// Package diskqueue orders the requests to one disk in the process, and keeps only a few in the device, which knows
// nothing of their urgency.
//
// queue makes the decisions. It does no I/O, and takes the time as an argument. Scheduler adds the lock, the clock and
// the waiting. No setting describes the disk: estimator measures it.
//
// Invariant: every accepted request is dispatched, even if other classes saturate the disk or a request never ends.
package diskqueue

import (
	"slices"
	"time"
)

// Class is the urgency of a request.
type Class uint8

// The classes, in order of priority.
const (
	ClassStart      Class = iota // A client waits for its first bytes.
	ClassView                    // The rest of a view, or a write that a client waits for.
	ClassBackground              // Work at a limited rate: writes of stripes, verifications and compaction.
	ClassRepair                  // The reads of repair, which use whatever time is left.
	ClassCount
)

// String returns the class's label in metrics.
func (class Class) String() string {
	return [ClassCount]string{"start", "view", "background", "repair"}[class]
}

// classLimits bounds the wait of each class. After deadline, a request precedes the rest of its class whatever its
// position, and follows at most maxSkipCount further requests of higher classes.
var classLimits = [ClassCount]struct {
	deadline     time.Duration
	maxSkipCount int
}{
	ClassStart:      {deadline: 25 * time.Millisecond},
	ClassView:       {deadline: 400 * time.Millisecond, maxSkipCount: 3},
	ClassBackground: {deadline: 100 * time.Millisecond, maxSkipCount: 8},
	ClassRepair:     {deadline: 250 * time.Millisecond, maxSkipCount: 12},
}

const (
	// MaxWaitingCount is the number of waiting requests in a class from which Scheduler.IsFull holds.
	MaxWaitingCount = 512
	// activityPeriod is the time after a request for which further ones of its class are expected.
	activityPeriod = time.Second
	// repairActivityPeriod replaces it for the starts that repair yields to, because repair keeps the device full.
	repairActivityPeriod = time.Minute
	// minSlotTimeout is the least time after which a request in the device stops counting toward the depth. So a write
	// to a frozen file system, or the retries of a bad sector, block no other request.
	minSlotTimeout = 200 * time.Millisecond
)

// Request is one access to a contiguous range, or one commit.
type Request struct {
	Class Class
	// Position orders the requests approximately as the disk has their bytes.
	Position uint64
	// IsWrite excludes the request from the estimates, because a commit is several accesses.
	IsWrite bool

	arrivedAt, dispatchedAt time.Duration
	wasDeviceIdle           bool          // at dispatchedAt
	dispatched              chan struct{} // closed by Scheduler; nil unless the request had to wait
}

type classQueue struct {
	waiting     []*Request // in order of arrival
	skipCount   int        // dispatches of higher classes while waiting was not empty, since its own last one
	activeUntil time.Duration
}

// queue is the state machine of one disk. The zero value is ready.
type queue struct {
	estimator
	classes  [ClassCount]classQueue
	active   []*Request // in order of dispatch
	position uint64     // of the latest dispatch
	// progressAt is when a request last ended, or the device left the idle state.
	progressAt time.Duration
	// busyTimes has the time for which the device was not idle, by the class of the request that ended it.
	busyTimes [ClassCount]time.Duration
}

// addRequest queues request. dispatchNext follows it.
func (queue *queue) addRequest(now time.Duration, request *Request) {
	class := &queue.classes[request.Class]
	request.arrivedAt = now
	class.waiting = append(class.waiting, request)
	class.activeUntil = now + activityPeriod
}

// endRequest takes the end of a dispatched request. dispatchNext follows it.
func (queue *queue) endRequest(now time.Duration, request *Request) {
	if index := slices.Index(queue.active, request); index >= 0 {
		queue.active = slices.Delete(queue.active, index, index+1)
	}
	serviceTime := now - queue.progressAt
	queue.progressAt = now
	queue.busyTimes[request.Class] += serviceTime
	if !request.IsWrite {
		queue.addRead(now-request.dispatchedAt, serviceTime, request.wasDeviceIdle)
	}
}

// dispatchNext returns a request that may enter the device now, or nil. After nil it must run again at getTimeout.
func (queue *queue) dispatchNext(now time.Duration) *Request {
	for len(queue.active) > 0 && now >= queue.getSlotExpiry() {
		queue.active = slices.Delete(queue.active, 0, 1)
	}
	class, exists := queue.selectClass(now)
	if !exists {
		return nil
	}
	request := queue.takeRequest(now, class)
	request.dispatchedAt = now
	request.wasDeviceIdle = len(queue.active) == 0
	if request.wasDeviceIdle {
		queue.progressAt = now
	}
	queue.active = append(queue.active, request)
	queue.position = request.Position
	return request
}

func (queue *queue) getSlotExpiry() time.Duration {
	return queue.active[0].dispatchedAt + max(minSlotTimeout, maxSampleFactor*queue.idleLatency)
}

// getTimeout returns when a waiting request can be dispatched although no other has ended.
func (queue *queue) getTimeout() (expiresAt time.Duration, exists bool) {
	isWaiting := func(class classQueue) bool { return len(class.waiting) > 0 }
	if !slices.ContainsFunc(queue.classes[:], isWaiting) {
		return 0, false
	}
	return queue.getSlotExpiry(), true
}

// selectClass returns a starved class, and otherwise the highest that waits. While views start, the device's last
// slot is reserved for them and for starved classes.
func (queue *queue) selectClass(now time.Duration) (_ Class, exists bool) {
	freeCount := queue.getDepth() - len(queue.active)
	if freeCount <= 0 || len(queue.active) > 0 && queue.needsIdleDevice() {
		return 0, false
	}
	for class := ClassCount - 1; class > ClassStart; class-- {
		if queue.isOverdue(now, class) && queue.classes[class].skipCount >= classLimits[class].maxSkipCount {
			return class, true
		}
	}
	for class := range ClassCount {
		if len(queue.classes[class].waiting) > 0 {
			return class, class == ClassStart || freeCount > 1 || !queue.expectsStart(now, class)
		}
	}
	return 0, false
}

// expectsStart reports whether class leaves the device's last slot to the starts of views.
func (queue *queue) expectsStart(now time.Duration, class Class) bool {
	if activeUntil := queue.classes[ClassStart].activeUntil; class == ClassRepair && activeUntil > 0 {
		return now < activeUntil-activityPeriod+repairActivityPeriod
	}
	return queue.isClassActive(now, ClassStart)
}

func (queue *queue) isClassActive(now time.Duration, class Class) bool {
	return now < queue.classes[class].activeUntil
}

func (queue *queue) isOverdue(now time.Duration, class Class) bool {
	waiting := queue.classes[class].waiting
	return len(waiting) > 0 && now-waiting[0].arrivedAt >= classLimits[class].deadline
}

// takeRequest removes the oldest request of class if that is overdue, and otherwise the next in a circular scan.
func (queue *queue) takeRequest(now time.Duration, class Class) *Request {
	selected := &queue.classes[class]
	nextIndex := 0
	if !queue.isOverdue(now, class) {
		for index, request := range selected.waiting {
			// The differences wrap, so lower positions follow all higher ones.
			if request.Position-queue.position < selected.waiting[nextIndex].Position-queue.position {
				nextIndex = index
			}
		}
	}
	request := selected.waiting[nextIndex]
	selected.waiting = slices.Delete(selected.waiting, nextIndex, nextIndex+1)
	selected.skipCount = 0
	for lower := class + 1; lower < ClassCount; lower++ {
		if len(queue.classes[lower].waiting) > 0 {
			queue.classes[lower].skipCount++
		}
	}
	return request
}

// getBacklog returns the disk time of the clients' waiting requests.
func (queue *queue) getBacklog(now time.Duration) time.Duration {
	waitingCount := len(queue.classes[ClassStart].waiting) + len(queue.classes[ClassView].waiting)
	wasDeviceIdle := len(queue.active) > 0 && queue.active[0].wasDeviceIdle
	return time.Duration(waitingCount) * queue.predictServiceTime(now-queue.progressAt, wasDeviceIdle)
}

package diskqueue

import (
	"sync"
	"sync/atomic"
	"time"
)

// Scheduler makes the callers of one disk wait for their queue. It is safe for concurrent use. An idle one runs no timer.
type Scheduler struct {
	origin time.Time
	// These copy the state of queue, for readers that take no lock.
	hasSeekLatency atomic.Bool
	backlog        atomic.Int64 // a time.Duration

	mutex        sync.Mutex
	queue        queue
	isTimerArmed bool // true whenever a request waits
}

// NewScheduler returns a Scheduler that knows nothing of its disk yet.
func NewScheduler() *Scheduler { return &Scheduler{origin: time.Now()} }

// BeginRequest returns when request may enter the device. EndRequest must follow.
func (scheduler *Scheduler) BeginRequest(request *Request) {
	scheduler.mutex.Lock()
	now := time.Since(scheduler.origin)
	request.dispatched = nil
	scheduler.queue.addRequest(now, request)
	if isDispatched := scheduler.dispatchLocked(now); !isDispatched {
		request.dispatched = make(chan struct{})
	}
	scheduler.mutex.Unlock()
	if request.dispatched != nil {
		<-request.dispatched
	}
}

// EndRequest reports that request has left the device.
func (scheduler *Scheduler) EndRequest(request *Request) {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	now := time.Since(scheduler.origin)
	scheduler.queue.endRequest(now, request)
	scheduler.hasSeekLatency.Store(scheduler.queue.hasSeekLatency())
	scheduler.dispatchLocked(now)
}

// dispatchLocked wakes the requests that may proceed. It reports whether one of them has not begun to wait.
func (scheduler *Scheduler) dispatchLocked(now time.Duration) (hasNewRequest bool) {
	queue := &scheduler.queue
	for request := queue.dispatchNext(now); request != nil; request = queue.dispatchNext(now) {
		if request.dispatched == nil {
			hasNewRequest = true
		} else {
			close(request.dispatched)
		}
	}
	scheduler.backlog.Store(int64(queue.getBacklog(now)))
	if expiresAt, exists := queue.getTimeout(); exists && !scheduler.isTimerArmed {
		scheduler.isTimerArmed = true
		time.AfterFunc(expiresAt-now, scheduler.handleTimeout)
	}
	return hasNewRequest
}

func (scheduler *Scheduler) handleTimeout() {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	scheduler.isTimerArmed = false
	scheduler.dispatchLocked(time.Since(scheduler.origin))
}

// HasSeekLatency reports whether the disk's reads take as long as those of a hard disk. It takes no lock.
func (scheduler *Scheduler) HasSeekLatency() bool { return scheduler.hasSeekLatency.Load() }

// GetBacklog returns the disk time of the clients' waiting requests. It takes no lock.
func (scheduler *Scheduler) GetBacklog() time.Duration {
	return time.Duration(scheduler.backlog.Load())
}

// IsFull reports whether MaxWaitingCount requests of class wait. A caller without a bound of its own then fails.
func (scheduler *Scheduler) IsFull(class Class) bool {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	return len(scheduler.queue.classes[class].waiting) >= MaxWaitingCount
}

// IsServingViews reports whether a view has recently started on the disk.
func (scheduler *Scheduler) IsServingViews() bool {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	return scheduler.queue.isClassActive(time.Since(scheduler.origin), ClassStart)
}

// ExpectsViews reports whether a view has started on the disk within repairActivityPeriod.
func (scheduler *Scheduler) ExpectsViews() bool {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	return scheduler.queue.expectsStart(time.Since(scheduler.origin), ClassRepair)
}

// GetBusyTimes returns the disk time that each class has used.
func (scheduler *Scheduler) GetBusyTimes() [ClassCount]time.Duration {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	return scheduler.queue.busyTimes
}

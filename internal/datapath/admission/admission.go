// Package admission limits work that waits for other regions, so that overload queues it or refuses
// it before it has cost anything, instead of slowing hot reads and timing out half done.
package admission

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	minConcurrency     = 2
	initialConcurrency = 64
	maxConcurrency     = 1024
	// maxActiveBytes bounds the memory of the operations in progress.
	maxActiveBytes         = 64 << 20
	transferBytesPerSecond = 16 << 20
	backoffFactor          = 0.8
	// There is congestion while more than maxSlowShare of about the last slowShareWindow operations were
	// slow. A busy cluster always has some, and shedding for those would only turn them into failures.
	maxSlowShare    = 0.25
	slowShareWindow = 32
	// A burst waits in the queue. A sustained flood fills it, and is then refused at once.
	maxQueueLength = 512
	minQueueLength = 16
)

// Options describe one kind of operation.
type Options struct {
	// CongestionDelay is the latency, beyond the round trip and the transfer, that signals congestion.
	CongestionDelay time.Duration
	MaxQueueDelay   time.Duration
	// ShedsUnderCongestion shortens the queue to the limit once that has halved. Waiting requests hold
	// their clients' connections, and a flood of those costs CPU by itself.
	ShedsUnderCongestion bool
}

// concurrencyLimit adapts to congestion by additive increase and multiplicative decrease.
type concurrencyLimit struct {
	value       float64
	slowShare   float64
	decreasedAt time.Time
}

func (limit *concurrencyLimit) observeLatency(latency, maxLatency time.Duration, now time.Time) {
	limit.slowShare -= limit.slowShare / slowShareWindow
	if latency < maxLatency {
		limit.value = min(limit.value+2/limit.value, maxConcurrency)
		return
	}
	if limit.slowShare += 1.0 / slowShareWindow; limit.slowShare > maxSlowShare && now.Sub(limit.decreasedAt) > latency {
		// Only an operation that started under the present limit says anything about it.
		limit.value, limit.decreasedAt = max(limit.value*backoffFactor, minConcurrency), now
	}
}

// Controller admits operations up to an adaptive concurrency limit. It is safe for concurrent use.
type Controller struct {
	options Options

	mutex       sync.Mutex
	limit       concurrencyLimit
	activeCount int
	activeBytes int64
	queue       list.List
}

type waiter struct {
	sizeBytes int64
	admitted  chan struct{}
}

// NewController returns a Controller with no active operation.
func NewController(options Options) *Controller {
	return &Controller{options: options, limit: concurrencyLimit{value: initialConcurrency}}
}

// Acquire waits for the right to an operation on sizeBytes, or returns wire.ErrOverloaded.
func (controller *Controller) Acquire(ctx context.Context, sizeBytes int64) error {
	controller.mutex.Lock()
	if controller.queue.Len() == 0 && controller.tryAdmit(sizeBytes) {
		controller.mutex.Unlock()
		return nil
	}
	if controller.queue.Len() >= controller.getMaxQueueLength() {
		controller.mutex.Unlock()
		return wire.ErrOverloaded
	}
	queued := waiter{sizeBytes: sizeBytes, admitted: make(chan struct{})}
	element := controller.queue.PushBack(queued)
	controller.mutex.Unlock()

	ctx, cancel := context.WithTimeout(ctx, controller.options.MaxQueueDelay)
	defer cancel()
	select {
	case <-queued.admitted:
		return nil
	case <-ctx.Done():
	}
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	select {
	case <-queued.admitted:
		return nil
	default:
		controller.queue.Remove(element)
		return wire.ErrOverloaded
	}
}

func (controller *Controller) tryAdmit(sizeBytes int64) bool {
	if controller.activeCount >= int(controller.limit.value) || controller.activeBytes+sizeBytes > maxActiveBytes {
		return false
	}
	controller.activeCount++
	controller.activeBytes += sizeBytes
	return true
}

// Release ends an operation that took latency, on a network whose cross-region round trip is roundTrip.
func (controller *Controller) Release(sizeBytes int64, latency, roundTrip time.Duration) {
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	transferTime := time.Duration(sizeBytes) * time.Second / transferBytesPerSecond
	controller.limit.observeLatency(latency, roundTrip+transferTime+controller.options.CongestionDelay, time.Now())
	// An unused limit proves nothing, and would admit the whole start of a flood.
	controller.limit.value = min(controller.limit.value, max(initialConcurrency, 2*float64(controller.activeCount)))
	controller.activeCount--
	controller.activeBytes -= sizeBytes
	for front := controller.queue.Front(); front != nil && controller.tryAdmit(front.Value.(waiter).sizeBytes); front = controller.queue.Front() {
		close(controller.queue.Remove(front).(waiter).admitted)
	}
}

func (controller *Controller) getMaxQueueLength() int {
	if controller.options.ShedsUnderCongestion && controller.limit.value < initialConcurrency/2 {
		return max(int(controller.limit.value), minQueueLength)
	}
	return maxQueueLength
}

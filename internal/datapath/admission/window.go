// Package admission limits the work that waits for other regions, so that overload queues it or refuses
// it before it has cost anything, instead of slowing hot reads and timing out half done.
package admission

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// messageCostBytes is what the messages of a rebuild cost, in video bytes that take as much CPU time.
	messageCostBytes = videoid.SmallBytes / 2
	// maxQueueDelay leaves a new read half of its time for the rebuild itself.
	maxQueueDelay = 2 * time.Second
	// The queue of new reads holds twice the limit, and at least minQueueLength. Waiting requests hold
	// connections that their clients need for hot reads, so a flood is refused at once.
	minQueueLength = 32
	// A burst may fill burstQueueBytes, about 200 small videos, until the front has waited for maxBurstDelay.
	burstQueueBytes = 8 << 20
	maxBurstDelay   = 500 * time.Millisecond
	// maxQueueLength bounds the other queues, which the budgets of their callers normally keep far shorter.
	maxQueueLength = 8192
	// Fewer operations than minOperationCount are no overload. After a fault the limit can be below one of them, which
	// would otherwise shed every new read while it waits for a lost holder.
	minOperationCount = 6
	// idleTimeout is the time without a client's operation after which a decreased limit is out of date.
	idleTimeout = 5 * time.Second
)

// getWeight returns a priority's share of a full window. New reads get less than streams in progress,
// so that the admitted streams finish faster than new ones are added.
func getWeight(priority wire.Priority) int64 {
	return [wire.PriorityCount]int64{wire.PriorityStarted: 12, wire.PriorityNew: 3, wire.PriorityBackground: 1}[priority]
}

// Operation is one exchange with other nodes.
type Operation struct {
	Priority  wire.Priority
	SizeBytes int64
	// FollowingBytes is what admitting the operation commits to besides: the rest of a new stream.
	FollowingBytes int64
	// TargetLatency is the latency above which the operation has met a queue.
	TargetLatency time.Duration
	// IsLocal says that the operation itself is expected to need no link between regions.
	IsLocal bool
}

func (operation Operation) getCost() int64 { return operation.SizeBytes + messageCostBytes }

// Window is the flow control of one kind of operation. It limits the bytes in progress to what the links,
// disks and cores deliver without long queues, and shares them among the priorities by weighted fair
// queueing. Only a new read is ever refused for waiting. It is safe for concurrent use.
type Window struct {
	mutex sync.Mutex
	// Each limit follows the latency of its own operations, so slow background work never sheds a client's read.
	limit, backgroundLimit byteLimit
	classes                [wire.PriorityCount]priorityClass
	virtualTime            int64     // The start time of the latest operation that left a queue.
	usedAt                 time.Time // The end of the latest operation of a client.
}

type priorityClass struct {
	activeBytes, queuedBytes int64
	activeCount              int
	queue                    list.List
	// virtualTime is the start time of the front of queue. An operation takes its bytes over the weight.
	virtualTime int64
}

func (class *priorityClass) addActive(operation Operation, count int) {
	class.activeCount += count
	class.activeBytes += int64(count) * operation.getCost()
}

// getWaitTime returns for how long the front of the queue has waited.
func (class *priorityClass) getWaitTime() time.Duration {
	if class.queue.Len() == 0 {
		return 0
	}
	return time.Since(class.queue.Front().Value.(waiter).queuedAt)
}

type waiter struct {
	operation Operation
	queuedAt  time.Time
	admitted  chan struct{}
}

// NewWindow returns a Window with no active operation.
func NewWindow() *Window {
	return &Window{limit: byteLimit{bytes: initialLimitBytes}, backgroundLimit: byteLimit{bytes: initialLimitBytes}}
}

// Run calls fetch once operation is admitted, or returns wire.ErrOverloaded or the error of ctx.
func (window *Window) Run(ctx context.Context, operation Operation, fetch func() error) (err error) {
	if err := window.acquire(ctx, operation); err != nil {
		return err
	}
	startedAt := time.Now()
	defer func() { window.releaseOperation(operation, startedAt, err) }()
	return fetch()
}

func (window *Window) releaseOperation(operation Operation, startedAt time.Time, err error) {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	now, limit := time.Now(), &window.backgroundLimit
	if operation.Priority != wire.PriorityBackground {
		window.usedAt, limit = now, &window.limit
	}
	// A quick failure says nothing about the capacity, and neither does a quick local operation.
	if latency := now.Sub(startedAt); err == nil && !operation.IsLocal || latency > operation.TargetLatency {
		limit.addSample(operation, latency, window.getClientBytesLocked()+window.classes[wire.PriorityBackground].activeBytes, now)
	}
	window.classes[operation.Priority].addActive(operation, -1)
	window.dispatchLocked()
}

// HasRoom reports whether a client's operation would be admitted at once, after others of precedingBytes.
func (window *Window) HasRoom(precedingBytes int64) bool {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	return window.getClientBytesLocked()+precedingBytes < window.limit.bytes
}

// IsCongested reports whether the window is full, or many of its recent operations were slow.
func (window *Window) IsCongested() bool {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	return window.getClientBytesLocked() >= window.limit.bytes || window.limit.slowShare >= maxSlowShare && time.Since(window.usedAt) <= idleTimeout
}

func (window *Window) acquire(ctx context.Context, operation Operation) error {
	class := &window.classes[operation.Priority]
	window.mutex.Lock()
	if window.getClientBytesLocked() == 0 && time.Since(window.usedAt) > idleTimeout {
		window.limit = byteLimit{bytes: initialLimitBytes}
	}
	// A view in slices queues only one at a time, so the wait shows its backlog long before the bytes do.
	isBacklogged := operation.FollowingBytes > 0 && window.classes[wire.PriorityStarted].getWaitTime() > maxQueueDelay
	hasRoom := window.hasRoomLocked(operation.Priority) || operation.IsLocal && window.isUncongestedLocked()
	if hasRoom && !isBacklogged || operation.Priority == wire.PriorityNew && window.countClientOperationsLocked() < minOperationCount {
		class.addActive(operation, 1)
		window.mutex.Unlock()
		return nil
	}
	if isBacklogged || class.queue.Len() >= maxQueueLength || operation.Priority == wire.PriorityNew && window.isNewQueueFullLocked() {
		window.mutex.Unlock()
		return wire.ErrOverloaded
	}
	queued := waiter{operation: operation, queuedAt: time.Now(), admitted: make(chan struct{})}
	element := class.queue.PushBack(queued)
	class.queuedBytes += operation.getCost()
	class.virtualTime = max(class.virtualTime, window.virtualTime) // An idle class saves no credit.
	window.mutex.Unlock()

	if operation.Priority == wire.PriorityNew {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, maxQueueDelay, wire.ErrOverloaded)
		defer cancel()
	}
	select {
	case <-queued.admitted:
		return nil
	case <-ctx.Done():
	}
	window.mutex.Lock()
	defer window.mutex.Unlock()
	select {
	case <-queued.admitted:
		return nil
	default:
		class.queue.Remove(element)
		class.queuedBytes -= operation.getCost()
		return context.Cause(ctx)
	}
}

func (window *Window) isNewQueueFullLocked() bool {
	class := &window.classes[wire.PriorityNew]
	if class.queue.Len() < minQueueLength || class.queuedBytes < 2*window.limit.bytes {
		return false
	}
	return class.queuedBytes >= burstQueueBytes || class.getWaitTime() > maxBurstDelay
}

func (window *Window) getClientBytesLocked() int64 {
	return window.classes[wire.PriorityStarted].activeBytes + window.classes[wire.PriorityNew].activeBytes
}

func (window *Window) countClientOperationsLocked() int {
	started, fresh := &window.classes[wire.PriorityStarted], &window.classes[wire.PriorityNew]
	return started.activeCount + started.queue.Len() + fresh.activeCount + fresh.queue.Len()
}

// hasRoomLocked admits one operation under any limit. Background work never holds up a client, because
// it may wait far longer for a stalled peer.
func (window *Window) hasRoomLocked(priority wire.Priority) bool {
	return window.getClientBytesLocked() < window.limit.bytes &&
		(priority != wire.PriorityBackground || window.classes[priority].activeBytes < window.backgroundLimit.bytes)
}

// isUncongestedLocked reports whether the window only paces read-ahead, of which one fast stream can have
// initialLimitBytes outstanding. A local operation then has no reason to wait for a round trip of theirs.
func (window *Window) isUncongestedLocked() bool {
	backlogBytes := window.getClientBytesLocked() + window.classes[wire.PriorityStarted].queuedBytes
	return window.classes[wire.PriorityNew].queue.Len() == 0 && backlogBytes < initialLimitBytes+3*window.limit.bytes
}

// dispatchLocked admits the queued operations that fit, earliest virtual time first.
func (window *Window) dispatchLocked() {
	for {
		var next *priorityClass
		for index := range window.classes {
			class := &window.classes[index]
			if class.queue.Len() > 0 && window.hasRoomLocked(wire.Priority(index)) &&
				(next == nil || class.virtualTime < next.virtualTime) {
				next = class
			}
		}
		if next == nil {
			return
		}
		admitted := next.queue.Remove(next.queue.Front()).(waiter)
		operation := admitted.operation
		window.virtualTime = max(window.virtualTime, next.virtualTime)
		next.virtualTime += (operation.getCost() + operation.FollowingBytes) / getWeight(operation.Priority)
		next.queuedBytes -= operation.getCost()
		next.addActive(operation, 1)
		close(admitted.admitted)
	}
}

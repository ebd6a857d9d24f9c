package admission

import (
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// maxQueueDelay leaves a new read half of its time for the rebuild itself.
	maxQueueDelay = 2 * time.Second
	// In an overload, a new read is refused behind views in progress that have waited for maxStandingDelay.
	maxStandingDelay = 100 * time.Millisecond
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
	// minBatchLimitBytes is what batch reads keep beside any load, so that one in progress ends.
	minBatchLimitBytes = 1 << 20
	// idleTimeout is the time without a client's operation after which a decreased limit is out of date.
	idleTimeout = 5 * time.Second
)

// getWeight returns a priority's share of a full window. New reads get less than streams in progress,
// so that the admitted streams finish faster than new ones are added.
func getWeight(priority wire.Priority) int64 {
	return [wire.PriorityCount]int64{wire.PriorityStarted: 12, wire.PriorityNew: 3, wire.PriorityBackground: 1}[priority]
}

// window is the flow control of one kind of operation. It limits the bytes in progress to what the links and
// disks deliver without long queues, and shares them among the priorities by weighted fair queueing. Only a new
// read is ever refused for waiting.
type window struct {
	// Each limit follows the latency of its own operations, so slow background work never sheds a client's read.
	limit, backgroundLimit byteLimit
	classes                [wire.PriorityCount]priorityClass
	virtualTime            int64     // The start time of the latest operation that left a queue.
	usedAt                 time.Time // The end of the latest operation of a client.
	// precedingWindow is nil, except in the window of batch reads.
	precedingWindow *window
}

type priorityClass struct {
	activeBytes int64
	activeCount int
	queue       ticketQueue
	// virtualTime is the start time of the front of queue. An operation takes its bytes over the weight.
	virtualTime int64
}

func newWindow() window {
	return window{limit: byteLimit{bytes: initialLimitBytes}, backgroundLimit: byteLimit{bytes: initialLimitBytes}}
}

// setState moves ticket between the window's queue, its active operations, and neither.
func (window *window) setState(ticket *Ticket, state ticketState) {
	class := &window.classes[ticket.Operation.Priority]
	switch ticket.state {
	case ticketQueued:
		class.queue.removeTicket(ticket)
	case ticketGranted:
		class.activeCount--
		class.activeBytes -= ticket.Operation.getCost()
	}
	ticket.state, ticket.window = state, window
	switch state {
	case ticketQueued:
		class.queue.pushTicket(ticket)
	case ticketGranted:
		class.activeCount++
		class.activeBytes += ticket.Operation.getCost()
	}
}

// addTicket grants or queues an idle ticket. A ticket that stays idle is refused. isOverloaded lets no new read wait.
func (window *window) addTicket(ticket *Ticket, now time.Time, isOverloaded bool) {
	operation := ticket.Operation
	class := &window.classes[operation.Priority]
	if window.getClientBytes() == 0 && now.Sub(window.usedAt) > idleTimeout {
		window.limit = byteLimit{bytes: initialLimitBytes}
	}
	// A view in slices queues only one at a time, so the wait shows its backlog long before the bytes do.
	startedWaitTime := window.classes[wire.PriorityStarted].queue.getWaitTime(now)
	isBacklogged := operation.FollowingBytes > 0 && (startedWaitTime > maxQueueDelay || isOverloaded && startedWaitTime > maxStandingDelay)
	hasRoom := window.hasRoom(operation.Priority) || operation.IsLocal && window.isOnlyPacing()
	isNew := operation.Priority == wire.PriorityNew
	switch {
	case hasRoom && !isBacklogged, isNew && window.countClientOperations() < minOperationCount:
		window.setState(ticket, ticketGranted)
	case isBacklogged, isOverloaded, class.queue.length >= maxQueueLength, isNew && window.isNewQueueFull(now):
	default:
		ticket.queuedAt = now
		window.setState(ticket, ticketQueued)
		class.virtualTime = max(class.virtualTime, window.virtualTime) // An idle class saves no credit.
	}
}

// recordLatency takes the outcome of a granted operation, before its ticket leaves the window.
func (window *window) recordLatency(operation Operation, latency time.Duration, err error, now time.Time) {
	limit := &window.backgroundLimit
	if operation.Priority != wire.PriorityBackground {
		window.usedAt = now
		limit = &window.limit
	}
	// A quick failure says nothing about the capacity, and neither does a quick local operation.
	if err == nil && !operation.IsLocal || latency > operation.TargetLatency {
		limit.addSample(operation, latency, window.getClientBytes()+window.classes[wire.PriorityBackground].activeBytes, now)
	}
}

// isCongested reports whether the window is full, or many of its recent operations were slow.
func (window *window) isCongested(now time.Time) bool {
	isSlow := window.limit.slowShare >= maxSlowShare && now.Sub(window.usedAt) <= idleTimeout
	return isSlow || window.getClientBytes() >= window.limit.bytes
}

func (window *window) isNewQueueFull(now time.Time) bool {
	queue := &window.classes[wire.PriorityNew].queue
	if queue.length < minQueueLength || queue.costBytes < 2*window.limit.bytes {
		return false
	}
	return queue.costBytes >= burstQueueBytes || queue.getWaitTime(now) > maxBurstDelay
}

// getLimitBytes leaves batch reads only their minimum while the viewers' window is full.
func (window *window) getLimitBytes() int64 {
	switch preceding := window.precedingWindow; {
	case preceding == nil:
		return window.limit.bytes
	case preceding.getClientBytes() >= preceding.limit.bytes:
		return minBatchLimitBytes
	}
	return max(window.limit.bytes, minBatchLimitBytes)
}

func (window *window) getClientBytes() int64 {
	return window.classes[wire.PriorityStarted].activeBytes + window.classes[wire.PriorityNew].activeBytes
}

func (window *window) countClientOperations() int {
	started, fresh := &window.classes[wire.PriorityStarted], &window.classes[wire.PriorityNew]
	return started.activeCount + started.queue.length + fresh.activeCount + fresh.queue.length
}

// hasRoom admits one operation under any limit. Background work never holds up a client, because
// it may wait far longer for a stalled peer.
func (window *window) hasRoom(priority wire.Priority) bool {
	return window.getClientBytes() < window.getLimitBytes() &&
		(priority != wire.PriorityBackground || window.classes[priority].activeBytes < window.backgroundLimit.bytes)
}

// isOnlyPacing reports whether the window only paces read-ahead, of which one fast stream can have
// initialLimitBytes outstanding. A local operation then has no reason to wait for a round trip of theirs.
func (window *window) isOnlyPacing() bool {
	backlogBytes := window.getClientBytes() + window.classes[wire.PriorityStarted].queue.costBytes
	return window.classes[wire.PriorityNew].queue.length == 0 && backlogBytes < initialLimitBytes+3*window.limit.bytes
}

// getExpiry returns when the oldest queued new read is refused, if there is one.
func (window *window) getExpiry() (expiresAt time.Time, exists bool) {
	oldest := window.classes[wire.PriorityNew].queue.front
	if oldest == nil {
		return time.Time{}, false
	}
	return oldest.queuedAt.Add(maxQueueDelay), true
}

// decideNextTicket ends the wait of one queued ticket, or returns nil. It grants the one with the earliest virtual
// time that fits, and otherwise refuses a new read that has waited for maxQueueDelay.
func (window *window) decideNextTicket(now time.Time) *Ticket {
	var next *priorityClass
	for index := range window.classes {
		class := &window.classes[index]
		if class.queue.length > 0 && window.hasRoom(wire.Priority(index)) && (next == nil || class.virtualTime < next.virtualTime) {
			next = class
		}
	}
	if next != nil {
		granted := next.queue.front
		operation := granted.Operation
		window.virtualTime = max(window.virtualTime, next.virtualTime)
		next.virtualTime += (operation.getCost() + operation.FollowingBytes) / getWeight(operation.Priority)
		window.setState(granted, ticketGranted)
		return granted
	}
	if expiresAt, exists := window.getExpiry(); !exists || now.Before(expiresAt) {
		return nil
	}
	refused := window.classes[wire.PriorityNew].queue.front
	window.setState(refused, ticketIdle)
	return refused
}

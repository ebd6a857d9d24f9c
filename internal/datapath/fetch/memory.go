package fetch

import (
	"container/list"
	"sync"

	"github.com/coralreel/coralreel/internal/platform/eventloop"
)

// queueCapacityBytes is the memory of each memoryQueue.
const queueCapacityBytes = 64 << 20

// memoryQueue names the source of a gateway's fetch. Each has its own memory, so a hot read never waits for a cold one.
type memoryQueue uint8

const (
	queueReplica memoryQueue = iota
	queueHotResolver
	queueColdResolver
	queueBatchResolver
	queueCount
)

// memoryBudget bounds the first chunks of the ranges that a gateway fetches or sends. It grants them in order of arrival,
// never blocks, and is safe for concurrent use.
type memoryBudget struct {
	mutex     sync.Mutex
	usedBytes int64
	waits     list.List // Of *memoryWait.
}

// Reservation is memory of a gateway. The zero value has none.
type Reservation struct {
	budget    *memoryBudget
	sizeBytes int64
}

// memoryWait is a request for memory that could not be granted at once.
type memoryWait struct {
	loop        *eventloop.Loop
	fetch       *Fetch // nil once the wait is canceled.
	reservation Reservation
	element     *list.Element
}

// GetSizeBytes returns the size of the reservation.
func (reservation *Reservation) GetSizeBytes() int64 { return reservation.sizeBytes }

// Release frees the memory, and empties the reservation. Any goroutine may call it.
func (reservation *Reservation) Release() {
	budget := reservation.budget
	if budget == nil {
		return
	}
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	budget.usedBytes -= reservation.sizeBytes
	*reservation = Reservation{}
	for budget.waits.Len() > 0 {
		wait := budget.waits.Front().Value.(*memoryWait)
		if budget.usedBytes+wait.reservation.sizeBytes > queueCapacityBytes {
			return
		}
		budget.usedBytes += wait.reservation.sizeBytes
		budget.waits.Remove(wait.element)
		wait.loop.Post(wait)
	}
}

// reserveMemory returns a reservation, or else the wait that will pass one to fetch.
func (budget *memoryBudget) reserveMemory(fetch *Fetch, sizeBytes int64) (Reservation, *memoryWait) {
	reservation := Reservation{budget: budget, sizeBytes: sizeBytes}
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	if budget.waits.Len() == 0 && budget.usedBytes+sizeBytes <= queueCapacityBytes {
		budget.usedBytes += sizeBytes
		return reservation, nil
	}
	wait := &memoryWait{loop: fetch.loop, fetch: fetch, reservation: reservation}
	wait.element = budget.waits.PushBack(wait)
	return Reservation{}, wait
}

// cancelWait runs on the wait's loop. A grant that is already posted is released when it arrives.
func (wait *memoryWait) cancelWait() {
	wait.fetch = nil
	budget := wait.reservation.budget
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	budget.waits.Remove(wait.element)
}

// RunOnLoop implements eventloop.Task.
func (wait *memoryWait) RunOnLoop(*eventloop.Loop) {
	if wait.fetch == nil {
		wait.reservation.Release()
		return
	}
	wait.fetch.handleMemoryGrant(wait.reservation)
}

package eventloop

import (
	"container/heap"
	"math"
)

// never is far enough from the limit of an Instant to be added to a time.Time.
const never Instant = math.MaxInt64 / 2

// Timer is embedded in its owner, and must not be copied while it is set. A loop has one runtime timer for all of them.
type Timer struct {
	Task     Task
	dueAt    Instant
	position int // 1 plus the index in the heap, or 0 unless the timer is set
}

// SetTimer runs timer.Task once at dueAt, instead of at any earlier setting.
func (loop *Loop) SetTimer(timer *Timer, dueAt Instant) {
	timer.dueAt = dueAt
	if timer.position == 0 {
		heap.Push(&loop.timers, timer)
	} else {
		loop.timers[timer.position-1].dueAt = dueAt
		heap.Fix(&loop.timers, timer.position-1)
	}
}

// StopTimer does nothing unless timer is set.
func (loop *Loop) StopTimer(timer *Timer) {
	if timer.position != 0 {
		heap.Remove(&loop.timers, timer.position-1)
	}
}

// runDueTimers runs those that were due at the poll, so a process that was paused blames no peer whose answer is in a
// socket. The count bounds a task that sets its timer to the past.
func (loop *Loop) runDueTimers() {
	for count := len(loop.timers); count > 0 && loop.timers.getNextDueTime() <= loop.polledAt; count-- {
		loop.runTask(heap.Pop(&loop.timers).(*Timer).Task)
	}
}

// timerHeap implements heap.Interface.
type timerHeap []timerEntry

// timerEntry repeats Timer.dueAt, so that a comparison causes no cache miss in the timer's owner.
type timerEntry struct {
	dueAt Instant
	timer *Timer
}

func (timers timerHeap) getNextDueTime() Instant {
	if len(timers) == 0 {
		return never
	}
	return min(timers[0].dueAt, never)
}

func (timers timerHeap) Len() int { return len(timers) }

func (timers timerHeap) Less(left, right int) bool { return timers[left].dueAt < timers[right].dueAt }

func (timers timerHeap) Swap(left, right int) {
	timers[left], timers[right] = timers[right], timers[left]
	timers[left].timer.position = left + 1
	timers[right].timer.position = right + 1
}

func (timers *timerHeap) Push(element any) {
	timer := element.(*Timer)
	*timers = append(*timers, timerEntry{timer.dueAt, timer})
	timer.position = len(*timers)
}

func (timers *timerHeap) Pop() any {
	lastIndex := len(*timers) - 1
	timer := (*timers)[lastIndex].timer
	(*timers)[lastIndex] = timerEntry{}
	*timers = (*timers)[:lastIndex]
	timer.position = 0
	return timer
}

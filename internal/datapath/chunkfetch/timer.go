package chunkfetch

import (
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

// timerResolution is the shortest time between two scans of a Timer's alarms.
const timerResolution = 2 * time.Millisecond

// Timer wakes all of a node's exchanges with one timer of the runtime. Nearly every exchange ends before
// its alarm, and so never touches that timer, whose reset can cost a system call and a thread's wake-up.
// The zero value is ready, and is safe for concurrent use.
type Timer struct {
	mutex   sync.Mutex
	alarms  []*alarm
	timer   *time.Timer
	firesAt time.Time // Zero unless timer is running.
}

// alarm is one exchange's entry in a Timer, whose mutex guards dueAt and index.
type alarm struct {
	trigger wait.Trigger
	dueAt   time.Time
	index   int
}

func (timer *Timer) addAlarm(added *alarm, dueAt time.Time) {
	timer.mutex.Lock()
	defer timer.mutex.Unlock()
	added.dueAt, added.index, timer.alarms = dueAt, len(timer.alarms), append(timer.alarms, added)
	timer.scheduleLocked(dueAt)
}

func (timer *Timer) removeAlarm(removed *alarm) {
	timer.mutex.Lock()
	defer timer.mutex.Unlock()
	lastIndex := len(timer.alarms) - 1
	last := timer.alarms[lastIndex]
	timer.alarms[removed.index], last.index = last, removed.index
	timer.alarms[lastIndex], timer.alarms = nil, timer.alarms[:lastIndex]
}

func (timer *Timer) scheduleLocked(dueAt time.Time) {
	if !timer.firesAt.IsZero() && timer.firesAt.Sub(dueAt) <= timerResolution {
		return
	}
	timer.firesAt = dueAt
	if delay := max(time.Until(dueAt), timerResolution); timer.timer == nil {
		timer.timer = time.AfterFunc(delay, timer.fireDueAlarms)
	} else {
		timer.timer.Reset(delay)
	}
}

func (timer *Timer) fireDueAlarms() {
	timer.mutex.Lock()
	defer timer.mutex.Unlock()
	now := time.Now()
	timer.firesAt = time.Time{}
	for _, current := range timer.alarms {
		if current.dueAt.After(now) {
			timer.scheduleLocked(current.dueAt)
		} else {
			current.trigger.Fire()
		}
	}
}

package upload

import (
	"context"
	"sync"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// callSet tracks the outstanding calls of an upload. A call keeps its payload in a send queue, so it is canceled once
// none of its slots needs it. The zero value is ready, and is safe for concurrent use.
type callSet struct {
	mutex         sync.Mutex
	canceledSlots clustermap.SlotSet
	calls         map[*trackedCall]struct{}
}

type trackedCall struct {
	slots    clustermap.SlotSet
	cancel   func()
	hasEnded bool
}

// trackCall runs start, which must call onEnd when its call ends. It reports false instead if all of slots are canceled.
func (set *callSet) trackCall(slots clustermap.SlotSet, start func(onEnd func()) context.CancelFunc) bool {
	set.mutex.Lock()
	isNeeded := slots&^set.canceledSlots != 0
	set.mutex.Unlock()
	if !isNeeded {
		return false
	}
	call := &trackedCall{slots: slots}
	call.cancel = start(func() {
		set.mutex.Lock()
		defer set.mutex.Unlock()
		call.hasEnded = true
		delete(set.calls, call)
	})
	set.mutex.Lock()
	if isNeeded = slots&^set.canceledSlots != 0; isNeeded && !call.hasEnded {
		if set.calls == nil {
			set.calls = map[*trackedCall]struct{}{}
		}
		set.calls[call] = struct{}{}
	}
	set.mutex.Unlock()
	if !isNeeded {
		call.cancel()
	}
	return true
}

// cancelSlots cancels the calls that only slots, and those canceled earlier, need. Their callbacks run before it returns.
func (set *callSet) cancelSlots(slots clustermap.SlotSet) {
	var canceled []*trackedCall
	set.mutex.Lock()
	if slots&^set.canceledSlots != 0 {
		set.canceledSlots |= slots
		for call := range set.calls {
			if call.slots&^set.canceledSlots == 0 {
				canceled = append(canceled, call)
			}
		}
	}
	set.mutex.Unlock()
	for _, call := range canceled {
		call.cancel()
	}
}

package freshness

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/cache"
)

// clockedState is a State with the clock that drives it.
type clockedState struct {
	*State
	now time.Time
}

func newClockedState() *clockedState {
	now := time.Unix(1_000_000, 0)
	return &clockedState{NewState(now), now}
}

func (state *clockedState) runConnected(secondCount int) {
	for range secondCount {
		state.now = state.now.Add(time.Second)
		state.Advance(state.now, 0)
	}
}

func (state *clockedState) runIsolated(secondCount int) {
	for index := range secondCount {
		state.now = state.now.Add(time.Second)
		state.Advance(state.now, time.Duration(index+1)*time.Second)
	}
}

func (state *clockedState) recordLookup(id videoid.ID, scope Scope) {
	state.RecordLookup(id, Evidence{Generation: state.GetGeneration(), SentAt: state.now, Scope: scope})
}

func TestEventsDecideWhetherOldDataIsServed(t *testing.T) {
	var id videoid.ID
	askRegion := func(state *clockedState) {
		state.runIsolated(2)
		state.recordLookup(id, ScopeRegion)
	}
	becomeLate := func(state *clockedState) {
		state.runIsolated(4)
		state.runConnected(3)
	}
	for name, testCase := range map[string]struct {
		runEvents             func(*clockedState)
		isBehind, permitsRead bool
	}{
		"start":                    {func(state *clockedState) { state.runConnected(100) }, false, true},
		"short isolation":          {func(state *clockedState) { state.runIsolated(3); state.runConnected(10) }, false, true},
		"long isolation":           {func(state *clockedState) { state.runIsolated(100) }, true, true},
		"instant after a pause":    {func(state *clockedState) { state.now = state.now.Add(4 * time.Second) }, true, true},
		"backlog within LateDelay": {func(state *clockedState) { state.runIsolated(4); state.runConnected(2) }, true, true},
		"late":                     {becomeLate, true, false},
		"late, then isolated":      {func(state *clockedState) { becomeLate(state); askRegion(state) }, true, true},
		"late after a second cut":  {func(state *clockedState) { becomeLate(state); state.runIsolated(9); state.runConnected(1) }, true, false},
		"caught up":                {func(state *clockedState) { becomeLate(state); state.RecordCatchUp(state.now, state.now) }, false, true},
		"slow confirmation": {func(state *clockedState) {
			becomeLate(state)
			state.runConnected(4)
			state.RecordCatchUp(state.now, state.now.Add(-4*time.Second))
		}, true, false},
		"confirmation from before a backlog": {func(state *clockedState) {
			state.RecordBacklog(state.now)
			state.RecordCatchUp(state.now, state.now.Add(-time.Second))
		}, true, true},
		"gap":              {func(state *clockedState) { state.RecordGap() }, false, false},
		"gap in isolation": {func(state *clockedState) { state.RecordGap(); state.runIsolated(2) }, false, false},
		"regional lookup":  {func(state *clockedState) { state.RecordGap(); askRegion(state) }, false, true},
		"regional lookup of an earlier cut": {func(state *clockedState) {
			state.RecordGap()
			askRegion(state)
			state.runConnected(1)
			state.runIsolated(2)
		}, false, false},
		"gap and lookup": {func(state *clockedState) {
			state.RecordGap()
			state.recordLookup(id, ScopeQuorum)
			state.runConnected(30)
		}, false, true},
		"recent exception": {func(state *clockedState) {
			state.RecordGap()
			state.recordLookup(id, ScopeReachable)
			state.runConnected(4)
		}, false, true},
		"old exception": {func(state *clockedState) {
			state.RecordGap()
			state.recordLookup(id, ScopeReachable)
			state.runConnected(5)
		}, false, false},
		"lookup, deletion": {func(state *clockedState) {
			state.RecordGap()
			state.recordLookup(id, ScopeQuorum)
			state.RecordDeletion(id)
		}, false, false},
	} {
		state := newClockedState()
		testCase.runEvents(state)
		isBehind, permitsRead := state.IsBehind(state.now), state.PermitsRead(id, FirstGeneration, state.now)
		if isBehind != testCase.isBehind || permitsRead != testCase.permitsRead {
			t.Errorf("%s: isBehind=%t permitsRead=%t, expected %t and %t", name, isBehind, permitsRead, testCase.isBehind, testCase.permitsRead)
		}
	}
}

func TestEvidenceIsBoundedInSizeAndAge(t *testing.T) {
	state := newClockedState()
	countEntries := func() int { return len(state.evidence.newerEntries) + len(state.evidence.olderEntries) }
	var id videoid.ID
	for number := range uint32(5 * rotationCount) {
		binary.BigEndian.PutUint32(id[:], number)
		state.recordLookup(id, ScopeQuorum)
	}
	if countEntries() != 2*rotationCount || !state.PermitsRead(id, cache.StaleGeneration, state.now) {
		t.Errorf("entryCount=%d, expected the latest %d", countEntries(), 2*rotationCount)
	}
	state.runConnected(2 * int(rotationInterval/time.Second))
	if countEntries() != 0 {
		t.Errorf("entryCount=%d after two rotations", countEntries())
	}
}

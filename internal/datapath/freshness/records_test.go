package freshness

import (
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/storage/cache"
)

func TestRecordsDecideWhetherAVideoIsServedOrRefused(t *testing.T) {
	var id videoid.ID
	type event func(*clockedState)
	mergeRecord := func(ballot visibility.Ballot, value visibility.Value) event {
		return func(state *clockedState) { state.MergeRecord(visibility.NewProposal(id, ballot, value)) }
	}
	runSeconds := func(secondCount int) event { return func(state *clockedState) { state.runConnected(secondCount) } }
	block, unblock := mergeRecord(1, visibility.Value{IsBlocked: true}), mergeRecord(2, visibility.Value{})
	deleteBlocked := mergeRecord(3, visibility.Value{IsBlocked: true, RetainedUntilUnixMillis: 1})
	lookUp := func(state *clockedState) { state.recordLookup(id, ScopeQuorum) }
	pin := func(state *clockedState) { state.PinRecord(id) }
	unpin := func(state *clockedState) { state.UnpinRecord(id) }
	causeGap := func(state *clockedState) { state.RecordGap() }
	expire := runSeconds(3 * int(rotationInterval/time.Second))
	for name, testCase := range map[string]struct {
		events                     []event
		isHidden, permitsStaleData bool
		refusalErr                 error
	}{
		"no refusal without a lookup":        {[]event{block}, true, false, nil},
		"recent lookup":                      {[]event{block, lookUp, runSeconds(4)}, true, false, videoid.ErrBlocked},
		"old lookup":                         {[]event{block, lookUp, runSeconds(5)}, true, false, nil},
		"repeated announcement":              {[]event{block, lookUp, block}, true, false, videoid.ErrBlocked},
		"retention outranks a block":         {[]event{deleteBlocked, lookUp}, true, false, videoid.ErrRetained},
		"unblock":                            {[]event{block, lookUp, unblock, lookUp}, false, true, nil},
		"late announcement":                  {[]event{unblock, lookUp, block}, false, true, nil},
		"evidence from before a block":       {[]event{lookUp, block, unblock}, false, false, nil},
		"lookup that misses a block":         {[]event{block, lookUp, unblock}, false, false, nil},
		"gap":                                {[]event{block, causeGap}, true, false, nil},
		"unpinned record":                    {[]event{block, expire}, false, false, nil},
		"record that is pinned afterwards":   {[]event{block, pin, expire}, true, false, nil},
		"record that arrives after two pins": {[]event{pin, pin, block, unpin, expire}, true, false, nil},
		"refusal after its lookup's pin":     {[]event{pin, block, lookUp, unpin}, true, false, videoid.ErrBlocked},
		"record after its last pin":          {[]event{pin, block, unpin, expire}, false, false, nil},
	} {
		state := newClockedState()
		for _, runEvent := range testCase.events {
			runEvent(state)
		}
		permitsStaleData, refusalErr := state.PermitsRead(id, cache.StaleGeneration, state.now), state.CheckRefusal(id, state.now)
		permitsCurrentData := state.PermitsRead(id, state.GetGeneration(), state.now)
		if state.IsHidden(id) != testCase.isHidden || permitsCurrentData == testCase.isHidden ||
			permitsStaleData != testCase.permitsStaleData || !errors.Is(refusalErr, testCase.refusalErr) {
			t.Errorf("%s: isHidden=%t permitsCurrentData=%t permitsStaleData=%t refusalErr=%v",
				name, state.IsHidden(id), permitsCurrentData, permitsStaleData, refusalErr)
		}
	}
}

func TestUnpinnedRecordsAreBounded(t *testing.T) {
	state := newClockedState()
	var id videoid.ID
	for number := range uint32(6 * rotationCount) {
		binary.BigEndian.PutUint32(id[:], number)
		state.PinRecord(id)
		if number%2 == 0 {
			state.MergeRecord(visibility.NewProposal(id, 1, visibility.Value{IsBlocked: true}))
		}
		state.UnpinRecord(id)
	}
	unpinned := state.records.unpinned
	if entryCount := len(unpinned.newerEntries) + len(unpinned.olderEntries); entryCount != 2*rotationCount || len(state.records.pinned) != 0 {
		t.Errorf("entryCount=%d expectedCount=%d pinnedCount=%d", entryCount, 2*rotationCount, len(state.records.pinned))
	}
}

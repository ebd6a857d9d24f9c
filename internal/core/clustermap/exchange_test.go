package clustermap_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
)

// buildExchangeHistory returns a map for each phase of an exchange from cell 0 to cell 1, and one after its cancellation.
// Another exchange is queued, from cell 2.
func buildExchangeHistory(t testing.TB) []*clustermap.Map {
	t.Helper()
	queued := createMap(t, 3, 40).Clone()
	queued.Groups = queued.Groups[:6] // They alternate between the cells.
	queued.Exchanges = []clustermap.Exchange{
		{Donor: 0, Receiver: 1, Groups: []uint32{0}, SizeBytes: 1 << 50},
		{Donor: 2, Receiver: 1, Groups: []uint32{2, 5}},
	}
	history := []*clustermap.Map{queued}
	observations := placement.Change{PersistedEpochs: map[clustermap.NodeIndex]clustermap.Epoch{}}
	for node := range clustermap.NodeIndex(len(queued.Nodes)) {
		observations.PersistedEpochs[node] = queued.Epoch + 1
	}
	for index := range 2 {
		next, waitReason := placement.AdvanceExchange(history[index], observations)
		if next == nil {
			t.Fatal(waitReason)
		}
		history = append(history, next)
	}
	cancelled, err := placement.CancelRebalance(planChange(t, history[2], placement.Change{}))
	if err != nil {
		t.Fatal(err)
	}
	return append(history, cancelled)
}

func TestSidesFollowThePhase(t *testing.T) {
	history := buildExchangeHistory(t)
	for index, expected := range []struct{ cell, side, crossingCount int }{{0, 0, 0}, {1, 0, 0}, {1, 1, 9}, {1, 0, 3}} {
		m := history[index]
		if cell, side, crossingCount := m.Groups[0].Cell, m.GetGroupSide(0), m.CountCrossingSlots(0); cell != expected.cell ||
			side != expected.side || crossingCount != expected.crossingCount {
			t.Errorf("index=%d: cell=%d side=%d crossingCount=%d expected=%+v", index, cell, side, crossingCount, expected)
		}
		for node, before := range history[0].Nodes {
			if side := m.GetNodeSide(clustermap.NodeIndex(node)); side != before.Cell {
				t.Fatalf("index=%d: node=%s has side=%d, expected %d", index, before.Name, side, before.Cell)
			}
		}
	}
}

func TestGroupIsMarkedAsExchangedFromItsFirstMoveOn(t *testing.T) {
	history := buildExchangeHistory(t)
	for index, isExpected := range []bool{false, true, true} {
		applied, err := history[index].ApplyDelta(clustermap.EncodeDelta(history[index], history[index+1]))
		if err != nil {
			t.Fatal(err)
		}
		for group := range applied.Groups {
			if wasExchanged := applied.Groups[group].WasExchanged; wasExchanged != (isExpected && group == 0) {
				t.Errorf("index=%d: group=%d has wasExchanged=%t", index+1, group, wasExchanged)
			}
		}
	}
}

func TestInvalidExchangesAreRejected(t *testing.T) {
	merged := buildExchangeHistory(t)[1]
	for expectedMessage, damage := range map[string]func(m *clustermap.Map, active *clustermap.Exchange){
		"need formatVersion=4":     func(m *clustermap.Map, _ *clustermap.Exchange) { m.FormatVersion = clustermap.FormatVersion3 },
		"must be distinct cells":   func(m *clustermap.Map, _ *clustermap.Exchange) { m.Exchanges[1].Receiver = 3 },
		"follows another exchange": func(m *clustermap.Map, _ *clustermap.Exchange) { m.Exchanges[1].Phase = clustermap.ExchangeMerged },
		"isCancelled is set":       func(_ *clustermap.Map, active *clustermap.Exchange) { active.IsCancelled = true },
		"exceeds the epoch":        func(_ *clustermap.Map, active *clustermap.Exchange) { active.MergedAt++ },
		"sides before its merge":   func(m *clustermap.Map, _ *clustermap.Exchange) { m.Exchanges[1].DonorGroups = []uint32{2} },
		"is negative":              func(_ *clustermap.Map, active *clustermap.Exchange) { active.SizeBytes = -1 },
		"must ascend":              func(_ *clustermap.Map, active *clustermap.Exchange) { active.Groups = []uint32{0, 6} },
		"a side without nodes":     func(_ *clustermap.Map, active *clustermap.Exchange) { active.DonorNodes = nil },
		"expected mergedCell=2":    func(m *clustermap.Map, _ *clustermap.Exchange) { m.Exchanges[0].Receiver = 2 },
		"group 2 has cell=2":       func(_ *clustermap.Map, active *clustermap.Exchange) { active.DonorGroups = []uint32{0, 2, 3} },
		"on the other side":        func(_ *clustermap.Map, active *clustermap.Exchange) { active.DonorGroups = []uint32{0} },
		"group 1 has side=1":       func(_ *clustermap.Map, active *clustermap.Exchange) { active.Groups = []uint32{1} },
		"exchange 1: group 0": func(m *clustermap.Map, _ *clustermap.Exchange) {
			m.Exchanges[1] = clustermap.Exchange{Receiver: 2, Groups: []uint32{0}}
		},
	} {
		damaged := merged.Clone()
		damage(damaged, &damaged.Exchanges[0])
		if err := damaged.Validate(); err == nil || !strings.Contains(err.Error(), expectedMessage) {
			t.Errorf("err=%v, expected %q", err, expectedMessage)
		}
		if _, err := clustermap.Decode(damaged.Encode()); !errors.Is(err, clustermap.ErrCorrupt) {
			t.Errorf("%s: decoding has err=%v", expectedMessage, err)
		}
	}
}

package fetch

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/health"
)

// peersWithoutRetries has an exhausted retry budget.
type peersWithoutRetries struct{ fakePeers }

func (peersWithoutRetries) TrySpendRetry() bool { return false }

// newMovingPlan has two sources for each of slotCount slots: the current holder, and then the previous one.
func newMovingPlan(slotCount, requiredCount int) *plan {
	moving := newTestPlan(requiredCount)
	moving.sources = moving.sources[:2*slotCount]
	for index := range moving.sources {
		holder := &moving.sources[index]
		holder.parts, holder.region, holder.joinsPrevious = 1<<(index/2), uint8(index/2*clustermap.RegionCount/slotCount), index%2 == 1
	}
	return moving
}

func TestPlanAsksPreviousHolderAfterItsHedgeWasRefused(t *testing.T) {
	moving, peers := newMovingPlan(1, 1), peersWithoutRetries{fakePeers{slow: []int{0}}}
	if asked, _ := moving.selectSources(0, peers, nil); !slices.Equal(asked, []int{0}) {
		t.Fatalf("asked=%v, expected only the current holder", asked)
	}
	moving.receiveParts(0, 0, 0)
	if asked, _ := moving.selectSources(0, peers, nil); !slices.Equal(asked, []int{1}) {
		t.Errorf("asked=%v, expected the previous holder", asked)
	}
}

func TestPlanWithoutRetriesCompletesDuringMoves(t *testing.T) {
	const slotCount = 12
	rapid.Check(t, func(t *rapid.T) {
		moving, indexes := newMovingPlan(slotCount, rapid.IntRange(1, slotCount).Draw(t, "requiredCount")), rapid.SliceOf(rapid.IntRange(0, 2*slotCount-1))
		failing, down := indexes.Draw(t, "failing"), indexes.Draw(t, "down")
		peers := peersWithoutRetries{fakePeers{health: newPeers(health.Down, down...).health, slow: indexes.Draw(t, "slow")}}
		getDeliveredParts := func(index int) clustermap.SlotSet {
			if slices.Contains(failing, index) || slices.Contains(down, index) {
				return 0
			}
			return moving.sources[index].parts
		}
		pending, _ := moving.selectSources(0, peers, nil)
		for len(pending) > 0 && !moving.isComplete() {
			position := rapid.IntRange(0, len(pending)-1).Draw(t, "position")
			needsDecision := moving.receiveParts(0, pending[position], getDeliveredParts(pending[position]))
			if pending = slices.Delete(pending, position, position+1); needsDecision {
				pending, _ = moving.selectSources(0, peers, pending)
			}
		}
		var available clustermap.SlotSet
		for index := range moving.sources {
			available |= getDeliveredParts(index)
		}
		if moving.isComplete() != (available.Count() >= moving.requiredCount) {
			t.Fatalf("isComplete=%t availableCount=%d requiredCount=%d", moving.isComplete(), available.Count(), moving.requiredCount)
		}
	})
}

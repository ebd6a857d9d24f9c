package placement

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

func TestFullDrainingNodeHoldsSlotOnlyWhileReceiverIsDown(t *testing.T) {
	drain := applyChange(t, fleet{9, 12, 1, false}.createMap(t), Change{Drain: []string{"east-0"}})
	freeBytes := map[clustermap.NodeIndex]int64{}
	for index := range drain.Map.Nodes {
		freeBytes[clustermap.NodeIndex(index)] = 1 << 40
	}
	for _, move := range drain.Moves {
		if drain.Map.Nodes[move.From].State != clustermap.StateDraining {
			continue // The plan also rebalances active nodes.
		}
		freeBytes[move.From] = 0
		plan, err := PlanChange(drain.Map, Change{MarkDown: []string{drain.Map.Nodes[move.To].Name}, FreeBytes: freeBytes})
		if err != nil {
			t.Fatal(err)
		}
		slot := plan.Map.Groups[move.Group].Slots[move.Slot]
		if !plan.Map.GetCandidateSlots(0).Has(move.Slot) {
			if slot.Node == move.To || slot.Previous != move.From {
				t.Fatalf("move=%+v became slot=%+v, expected a third node as its receiver", move, slot)
			}
			continue
		}
		if slot != (clustermap.Slot{Node: move.From, Previous: move.To}) {
			t.Fatalf("move=%+v became slot=%+v, expected its reversal", move, slot)
		}
		plan, err = PlanChange(plan.Map, Change{MarkUp: []string{drain.Map.Nodes[move.To].Name}, FreeBytes: freeBytes})
		if err != nil {
			t.Fatal(err)
		}
		if slot = plan.Map.Groups[move.Group].Slots[move.Slot]; slot != (clustermap.Slot{Node: move.To, Previous: move.From}) {
			t.Fatalf("move=%+v became slot=%+v, expected it to resume after its receiver was marked up", move, slot)
		}
	}
}

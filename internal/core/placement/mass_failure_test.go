package placement

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

func TestMassFailureStartsOnlyRepairsOfOtherRegions(t *testing.T) {
	current := fleet{9, 12, 1, false}.createMap(t).Clone()
	slots := current.Groups[0].Slots
	downNode := slots[0].Node
	current.Nodes[downNode].State = clustermap.StateDown
	current.Nodes[slots[1].Node].State = clustermap.StateDraining
	current.Nodes[slots[current.UploadWidth].Node].State = clustermap.StateDown
	plan, err := PlanChange(current, Change{MassFailureRegions: []string{current.Regions[1]}})
	if err != nil {
		t.Fatal(err)
	}
	if expectedCount := len(current.GetNodeGroups(downNode)); len(plan.Moves) != expectedCount {
		t.Fatalf("moveCount=%d, expected %d", len(plan.Moves), expectedCount)
	}
	for _, move := range plan.Moves {
		if move.From != downNode {
			t.Fatalf("move=%+v, expected only moves from node=%d", move, downNode)
		}
	}
}

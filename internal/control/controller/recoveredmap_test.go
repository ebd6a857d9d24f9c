package controller

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
)

// An unreachable successor of the base map may have registered the node, and moved the slot.
func TestRecoveredMapProvesNoFirstStartAndNoFirstHolder(t *testing.T) {
	base := placementtest.CreateMap(t, 3, 3).Clone()
	base.Nodes[0].IsJoining, base.Groups[0].UnmovedSlots = true, 1
	if recovered := createRecoveredMap(base, 1); recovered.Nodes[0].IsJoining || recovered.Groups[0].GetUnmovedSlots() != 0 {
		t.Errorf("node=%+v group=%+v", recovered.Nodes[0], recovered.Groups[0])
	}
}

func TestRecoveredMapKeepsAnUnstartedNodeJoining(t *testing.T) {
	added, err := placement.PlanChange(placementtest.CreateMap(t, 3, 3), placement.Change{Add: []placement.NodeSpec{{Name: "added", Region: "east"}}, Grow: true})
	if err != nil {
		t.Fatal(err)
	}
	if node := createRecoveredMap(added.Map, 1).Nodes[len(added.Map.Nodes)-1]; !node.IsJoining || !node.GrowsOnJoin {
		t.Errorf("node=%+v", node)
	}
}

package placement_test

import (
	"fmt"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

const fullNode clustermap.NodeIndex = 1

// planWithFullNode returns the number of slots that are moving to fullNode after change, and to any node.
func planWithFullNode(t *testing.T, current *clustermap.Map, change placement.Change) (fullCount, totalCount int) {
	t.Helper()
	change.FreeBytes = map[clustermap.NodeIndex]int64{}
	for index := range current.Nodes {
		change.FreeBytes[clustermap.NodeIndex(index)] = 1 << 40
	}
	change.FreeBytes[fullNode] = 1 << 20
	plan, err := placement.PlanChange(current, change)
	testsupport.RequireSuccess(t, err)
	for _, group := range plan.Map.Groups {
		for _, slot := range group.Slots {
			if slot.Previous != clustermap.NoNode {
				if totalCount++; slot.Node == fullNode {
					fullCount++
				}
			}
		}
	}
	return fullCount, totalCount
}

func TestFullNodeReceivesOnlySlotsThatNoOtherCan(t *testing.T) {
	for nodeCount, needsFullNode := range map[int]bool{6: false, 4: true} {
		current := placementtest.CreateMap(t, 3, nodeCount)
		names := []string{current.Nodes[0].Name}
		for _, change := range []placement.Change{{Drain: names}, {MarkDown: names}} {
			if fullCount, totalCount := planWithFullNode(t, current, change); fullCount > 0 != needsFullNode || totalCount == 0 {
				t.Errorf("nodeCount=%d change=%+v: fullCount=%d totalCount=%d", nodeCount, change, fullCount, totalCount)
			}
		}
	}
}

func TestMoveLeavesReceiverThatHasBecomeFull(t *testing.T) {
	current := placementtest.CreateMap(t, 3, 6)
	plan, err := placement.PlanChange(current, placement.Change{Drain: []string{current.Nodes[0].Name}})
	testsupport.RequireSuccess(t, err)
	if fullCount, _ := planWithFullNode(t, plan.Map, placement.Change{}); fullCount > 0 {
		t.Errorf("fullCount=%d slots are still moving to the full node", fullCount)
	}
}

// Other files take whatever the receiver frees, and the slot cannot return to its source, which is down.
func TestRepairLeavesReceiverWhoseDiskStaysFull(t *testing.T) {
	current := placementtest.CreateMap(t, 3, 6)
	plan, err := placement.PlanChange(current, placement.Change{MarkDown: []string{current.Nodes[0].Name}})
	testsupport.RequireSuccess(t, err)
	var violation error
	if fullCount, _ := planWithFullNode(t, plan.Map, placement.Change{}); fullCount > 0 {
		violation = fmt.Errorf("fullCount=%d slots are still moving to the full node", fullCount)
	}
	knownbug.ExpectFailure(t, violation)
}

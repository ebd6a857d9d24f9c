package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

func TestGrowthOfSmallClusterFormsCell(t *testing.T) {
	f := fleet{3, 4, 1, false}
	added := f.buildAllRegions(4, 12)
	for index := range added {
		added[index].Weight *= 3
	}
	plan := applyChange(t, f.createMap(t), Change{Add: added, Grow: true})
	if plan.AddedCellCount != 1 || plan.AddedGroupCount == 0 || len(plan.Moves)+plan.DeferredMoveCount > 0 {
		t.Errorf("addedCellCount=%d addedGroupCount=%d moveCount=%d", plan.AddedCellCount, plan.AddedGroupCount, len(plan.Moves))
	}
}

func TestImportAddsGroupsWhileNodesAreDown(t *testing.T) {
	for nodeCount, downNames := range map[int][]string{3: {"west-2"}, 4: {"west-2", "west-3", "east-0"}} {
		before, _ := completeChange(t, fleet{3, nodeCount, 1, false}.createMap(t), Change{MarkDown: downNames})
		plan, err := PlanChange(before.Map, Change{MinGroupCount: 200})
		if err != nil {
			t.Fatal(err)
		}
		after := plan.Map
		for _, group := range after.Groups[len(before.Map.Groups):200] {
			downCount := 0
			for _, slot := range group.Slots {
				if after.Nodes[slot.Node].State == clustermap.StateDown {
					downCount++
				}
			}
			if downCount != 1 || hasMove(group.Slots) {
				t.Fatalf("nodeCount=%d: downCount=%d in group=%+v, expected 1 and no move", nodeCount, downCount, group)
			}
		}
	}
}

func TestSmallGrowthSharesExistingVideos(t *testing.T) {
	for _, addedCount := range []int{3, 5, 8} {
		f := fleet{9, 10, 1, false}
		before := f.createMap(t)
		final, _ := completeChange(t, before, Change{Add: f.buildAllRegions(f.nodeCount, addedCount), Grow: true})
		final.Map.Groups = final.Map.Groups[:len(before.Groups)]
		meanCount := float64(len(before.Groups)*before.UploadWidth) / float64(f.nodeCount+addedCount)
		if maxCount := slices.Max(countNodeSlots(final.Map, before.UploadWidth)); maxCount > 1.08*meanCount {
			t.Errorf("addedCount=%d: a node has maxCount=%v slots of the existing groups, and meanCount=%.1f", addedCount, maxCount, meanCount)
		}
	}
}

// checkImportBalance fails if one cell has far more than its share of the first groupCount groups.
func checkImportBalance(m *clustermap.Map, groupCount int) error {
	groupCounts := make([]int, m.GetCellCount())
	for _, group := range m.Groups[:groupCount] {
		groupCounts[group.Cell]++
	}
	if float64(slices.Max(groupCounts)) > 1.1*float64(groupCount)/float64(len(groupCounts)) {
		return fmt.Errorf("the cells have groupCounts=%v of the first groupCount=%d", groupCounts, groupCount)
	}
	return nil
}

func TestImportFromSmallerClusterUsesEveryCell(t *testing.T) {
	for _, nodeCount := range []int{25, 80} {
		if err := checkImportBalance(fleet{9, nodeCount, 1, false}.createMap(t), 9*groupsPerNode); err != nil {
			t.Errorf("nodeCount=%d: %v", nodeCount, err)
		}
	}
}

// See journal/bugs/export/import-filled-one-cell.md.
func TestImportIntoGrownClusterUsesEveryCell(t *testing.T) {
	f := fleet{9, 16, 1, false}
	grown := applyChange(t, f.createMap(t), Change{Add: f.buildAllRegions(16, 16), Grow: true}).Map
	cluster := newStoredCluster(t, grown)
	for group := range 9 * groupsPerNode {
		cluster.slotBytes[group] = testCapacityBytes / 64
	}
	cluster.startRebalance(DefaultDonorCount)
	cluster.completeRebalance()
	if err := checkImportBalance(cluster.m, 9*groupsPerNode); err != nil {
		t.Error(err)
	}
}

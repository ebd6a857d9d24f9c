package placement_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
)

func listUploadWeights(m *clustermap.Map) (weights []uint32) {
	for _, group := range m.Groups {
		if group.UploadWeight > 0 {
			weights = append(weights, group.UploadWeight)
		}
	}
	return weights
}

// A cluster of 2,400 nodes has 9,600 groups.
func TestImportedGroupsAreBalancedAndChangeNothingElse(t *testing.T) {
	for _, testCase := range []struct{ width, nodesPerRegion int }{{3, 3}, {9, 10}, {3, 50}} {
		current := placementtest.CreateMap(t, testCase.width, testCase.nodesPerRegion)
		plan, err := placement.PlanChange(current, placement.Change{MinGroupCount: 9600})
		if err != nil || len(plan.Map.Groups) != 9600 || len(plan.Moves) > 0 || !slices.Equal(listUploadWeights(plan.Map), listUploadWeights(current)) {
			t.Fatalf("testCase=%+v moveCount=%d addedGroupCount=%d err=%v", testCase, len(plan.Moves), plan.AddedGroupCount, err)
		}
		meanCount := 9600 * testCase.width / testCase.nodesPerRegion
		for node := range plan.Map.Nodes {
			if count := len(plan.Map.GetNodeGroups(clustermap.NodeIndex(node))); count < meanCount*98/100 || count > meanCount*102/100 {
				t.Errorf("testCase=%+v node=%d groupCount=%d meanCount=%d", testCase, node, count, meanCount)
			}
		}
		if repeated, err := placement.PlanChange(plan.Map, placement.Change{MinGroupCount: 9000}); err != nil || !repeated.IsEmpty() {
			t.Errorf("testCase=%+v: a lower count changed the map: err=%v", testCase, err)
		}
	}
}

func TestImportedGroupsDoNotAffectGrowth(t *testing.T) {
	growth := placement.Change{Grow: true}
	for _, region := range []string{"east", "central", "west"} {
		growth.Add = append(growth.Add, placement.NodeSpec{Name: region + "-new", Region: region})
	}
	var weights [2][]uint32
	for index, minGroupCount := range []int{0, 500} {
		plan, err := placement.PlanChange(placementtest.CreateMap(t, 3, 4), placement.Change{MinGroupCount: minGroupCount})
		if err == nil {
			plan, err = placement.PlanChange(plan.Map, growth)
		}
		if err == nil {
			plan, err = placement.PlanJoin(plan.Map, placement.Change{})
		}
		if err != nil {
			t.Fatal(err)
		}
		weights[index] = listUploadWeights(plan.Map)
	}
	if len(weights[0]) != 60 || !slices.Equal(weights[0], weights[1]) {
		t.Errorf("upload weights without and with imported groups: %v", weights)
	}
}

func TestMinGroupCountIsBounded(t *testing.T) {
	for _, count := range []int{-1, placement.MaxImportedGroupCount + 1} {
		if _, err := placement.PlanChange(placementtest.CreateMap(t, 3, 3), placement.Change{MinGroupCount: count}); err == nil || !strings.Contains(err.Error(), fmt.Sprint(count)) {
			t.Errorf("count=%d err=%v", count, err)
		}
	}
}

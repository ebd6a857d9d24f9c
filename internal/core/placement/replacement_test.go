package placement

import (
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

func sumCellWeights(m *clustermap.Map, region int) []uint32 {
	weights := make([]uint32, countCells(m))
	for _, node := range m.Nodes {
		if node.Region == region && isStaying(node) {
			weights[node.Cell] += node.Weight
		}
	}
	return weights
}

func scaleWeights(specs []NodeSpec, factor uint32) []NodeSpec {
	for index := range specs {
		specs[index].Weight *= factor
	}
	return specs
}

func TestRebuiltRegionKeepsCapacityOfEachCell(t *testing.T) {
	for name, scenario := range map[string]struct {
		fleet
		importedGroupCount, addedCount int
		addedWeightFactor              uint32
	}{
		"imported groups":   {fleet{3, 4, 1, false}, 192, 12, 1},
		"heavier cell":      {fleet{9, 16, 1, false}, 0, 16, 4},
		"nodes per machine": {fleet{3, 16, 2, false}, 0, 16, 4},
	} {
		t.Run(name, func(t *testing.T) {
			m := applyChange(t, scenario.createMap(t), Change{MinGroupCount: scenario.importedGroupCount}).Map
			m = applyChange(t, m, Change{Add: scaleWeights(scenario.buildAllRegions(100, scenario.addedCount), scenario.addedWeightFactor), Grow: true}).Map
			region := m.Regions[0]
			added := append(scenario.buildNodes(region, 200, scenario.nodeCount), scaleWeights(scenario.buildNodes(region, 300, scenario.addedCount), scenario.addedWeightFactor)...)
			actual := sumCellWeights(applyChange(t, m, Change{RebuildRegion: region, Add: added}).Map, 0)
			if expected := sumCellWeights(m, 0); len(expected) != 2 || !slices.Equal(actual, expected) {
				t.Errorf("cell weights: actual=%v expected=%v", actual, expected)
			}
		})
	}
}

func TestAddedNodesJoinCellThatLacksCapacityOfOtherRegions(t *testing.T) {
	f := fleet{3, 8, 1, false}
	grown := applyChange(t, f.createMap(t), Change{MinGroupCount: 1000}).Map
	grown = applyChange(t, grown, Change{Add: f.buildAllRegions(100, 24), Grow: true}).Map
	region := grown.Regions[0]
	reduced, _ := completeChange(t, grown, Change{Drain: []string{region + "-100", region + "-101"}})
	for name, plan := range map[string]Plan{
		"fewer, heavier nodes": applyChange(t, grown, Change{RebuildRegion: region, Add: scaleWeights(f.buildNodes(region, 200, 16), 2)}),
		"drained nodes":        applyChange(t, reduced.Map, Change{Add: f.buildNodes(region, 200, 2)}),
	} {
		if actual, expected := sumCellWeights(plan.Map, 0), sumCellWeights(grown, 0); !slices.Equal(actual, expected) {
			t.Errorf("%s: cell weights: actual=%v expected=%v", name, actual, expected)
		}
	}
}

package placement

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// The cells have 4 and 12 nodes per region. The new site has the capacity of the old one, on at least 3 machines for each cell.
func TestRegionMovesToFewerMachines(t *testing.T) {
	f := fleet{3, 4, 1, false}
	grown, _ := completeChange(t, f.createMap(t), Change{Add: f.buildAllRegions(4, 12), Grow: true})
	var oldNames []string
	var oldWeight uint32
	for _, node := range grown.Map.Nodes {
		if node.Region == 0 {
			oldNames, oldWeight = append(oldNames, node.Name), oldWeight+node.Weight
		}
	}
	for _, machineCount := range []int{6, 8, 12} {
		added := f.buildNodes(testRegions[0], 100, machineCount)
		for index := range added {
			added[index].Weight = oldWeight / uint32(machineCount)
		}
		joined := applyChange(t, grown.Map, Change{Add: added})
		drained, _ := completeChange(t, joined.Map, Change{Drain: oldNames})
		for index, node := range drained.Map.Nodes {
			if groupCount := len(drained.Map.GetNodeGroups(clustermap.NodeIndex(index))); node.State == clustermap.StateDraining && groupCount > 0 {
				t.Errorf("machineCount=%d: node=%s keeps groupCount=%d", machineCount, node.Name, groupCount)
			}
		}
	}
}

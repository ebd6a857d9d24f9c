package summary

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
)

// The map can gain nodes during a round, as when a region is rebuilt.
func TestRoundUnderAnOlderMapCallsOnlyItsNodes(t *testing.T) {
	const lostRegion = 2
	olderMap := placementtest.CreateMap(t, 3, 3)
	for index := range olderMap.Nodes {
		if node := &olderMap.Nodes[index]; node.Region == lostRegion {
			node.State = clustermap.StateRemoved
		}
	}
	runCluster(t, placementtest.CreateMap(t, 3, 12), func(t *testing.T, cluster *testCluster) {
		service, state := cluster.nodes[0].Service, &rootState{}
		view := service.Network.GetView()
		view.Map = olderMap
		state.exchangeSummaries(service, view, new(service.getSummary(view.Region)))
		for region, expectedCount := range []int32{0, 1, 0} {
			if count := state.links[region].unansweredCount.Load(); count != expectedCount {
				t.Errorf("region=%d unansweredCount=%d expectedCount=%d", region, count, expectedCount)
			}
		}
	})
}

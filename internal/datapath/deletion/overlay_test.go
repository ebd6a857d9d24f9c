package deletion

import (
	"math/rand/v2"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
)

func TestOverlayReachesEveryLiveNodeWithBoundedDegree(t *testing.T) {
	const maxDegree, maxHopCount = 14, 16
	random := rand.New(rand.NewPCG(1, 1))
	for _, nodesPerRegion := range []int{3, 10, 100, 800} {
		clusterMap := placementtest.CreateMap(t, 3, nodesPerRegion)
		neighbors := make([][]clustermap.NodeIndex, len(clusterMap.Nodes))
		for node := range neighbors {
			if neighbors[node] = listNeighbors(clusterMap, clustermap.NodeIndex(node)); len(neighbors[node]) > maxDegree {
				t.Fatalf("nodesPerRegion=%d node=%d degree=%d", nodesPerRegion, node, len(neighbors[node]))
			}
		}
		for range 50 {
			// The budget of the promise: one region and two more machines.
			lostRegion, firstLost, secondLost := random.IntN(3), random.IntN(len(neighbors)), random.IntN(len(neighbors))
			unreached := map[clustermap.NodeIndex]bool{}
			var frontier []clustermap.NodeIndex
			for index, node := range clusterMap.Nodes {
				if node.Region != lostRegion && index != firstLost && index != secondLost {
					unreached[clustermap.NodeIndex(index)], frontier = true, []clustermap.NodeIndex{clustermap.NodeIndex(index)}
				}
			}
			delete(unreached, frontier[0])
			for range maxHopCount {
				var next []clustermap.NodeIndex
				for _, node := range frontier {
					for _, target := range neighbors[node] {
						if unreached[target] {
							delete(unreached, target)
							next = append(next, target)
						}
					}
				}
				frontier = next
			}
			if len(unreached) > 0 {
				t.Fatalf("nodesPerRegion=%d lostRegion=%d lostNodes=%d,%d unreachedCount=%d", nodesPerRegion, lostRegion, firstLost, secondLost, len(unreached))
			}
		}
	}
}

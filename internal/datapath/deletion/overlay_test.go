package deletion

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/durability"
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

// If all senders of a node were within the fault budget, it would not notice the loss of all their logs.
func TestSendersExceedTheFaultBudget(t *testing.T) {
	for _, nodesPerRegion := range []int{3, 4, 10, 100} {
		clusterMap := placementtest.CreateMap(t, 3, nodesPerRegion)
		for index, receiver := range clusterMap.Nodes {
			var remoteSenders []durability.Holder
			for _, sender := range listSenders(clusterMap, clustermap.NodeIndex(index)) {
				if !slices.Contains(listNeighbors(clusterMap, sender), clustermap.NodeIndex(index)) {
					t.Fatalf("nodesPerRegion=%d: sender=%d does not have node=%d as a neighbor", nodesPerRegion, sender, index)
				}
				if member := clusterMap.Nodes[sender]; member.Region != receiver.Region {
					remoteSenders = append(remoteSenders, durability.Holder{Region: member.Region, Machine: member.Machine})
				}
			}
			if durability.IsWithinFaultBudget(remoteSenders) {
				t.Fatalf("nodesPerRegion=%d node=%d remoteSenders=%v", nodesPerRegion, index, remoteSenders)
			}
		}
	}
}

func TestEveryNodeHasThreeSendersInEachOtherRegionOfAnySize(t *testing.T) {
	for _, sizes := range [][clustermap.RegionCount]int{{6, 3, 3}, {5, 3, 3}, {12, 9, 9}, {13, 10, 10}, {3, 20, 100}} {
		clusterMap := &clustermap.Map{}
		for region, size := range sizes {
			clusterMap.Nodes = append(clusterMap.Nodes, slices.Repeat([]clustermap.Node{{Region: region}}, size)...)
		}
		senderCounts := make([][clustermap.RegionCount]int, len(clusterMap.Nodes))
		for index, sender := range clusterMap.Nodes {
			for _, receiver := range listNeighbors(clusterMap, clustermap.NodeIndex(index)) {
				senderCounts[receiver][sender.Region]++
			}
		}
		for index, counts := range senderCounts {
			for region, count := range counts {
				if region != clusterMap.Nodes[index].Region && count != 3 {
					t.Fatalf("sizes=%v: node=%d has senderCount=%d in region=%d, expected 3", sizes, index, count, region)
				}
			}
		}
	}
}

package summary

import (
	"fmt"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/core/routing"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// avoidanceTime is the time within which every node of a region knows of a failure in it, and remoteTime the same for other regions.
const (
	avoidanceTime = 2 * time.Second
	remoteTime    = 3 * time.Second
)

type fault struct {
	condition routing.Condition
	set       func(node *testNode, isFaulty bool)
}

func listFaults() map[string]fault {
	setCondition := func(condition routing.Condition) fault {
		return fault{condition, func(node *testNode, isFaulty bool) {
			node.condition.Store(int32(map[bool]routing.Condition{true: condition}[isFaulty]))
		}}
	}
	return map[string]fault{
		"killed":   {routing.Unreachable, func(node *testNode, isFaulty bool) { node.isKilled.Store(isFaulty) }},
		"silent":   {routing.Unreachable, func(node *testNode, isFaulty bool) { node.isSilent.Store(isFaulty) }},
		"draining": setCondition(routing.Draining),
		"refusing": setCondition(routing.Slow),
		"late": {routing.Slow, func(node *testNode, isFaulty bool) {
			node.extraDelay.Store(int64(map[bool]time.Duration{true: 60 * time.Millisecond}[isFaulty]))
		}},
	}
}

func (cluster *testCluster) expectAvoidance(t *testing.T, expected map[clustermap.NodeIndex]routing.Condition) {
	t.Helper()
	time.Sleep(avoidanceTime)
	for node, condition := range expected {
		for index, observer := range cluster.nodes {
			isHealthy := expected[clustermap.NodeIndex(index)] == routing.Healthy
			if actual := observer.GetCondition(node); isHealthy && observer.region == cluster.nodes[node].region && actual != condition {
				t.Fatalf("observer=%d node=%d actual=%v expected=%v", index, node, actual, condition)
			}
		}
	}
	time.Sleep(remoteTime - avoidanceTime)
	cluster.expectConditions(t, expected)
}

func TestEveryNodeLearnsOfAFaultAndOfItsEnd(t *testing.T) {
	for _, regionNodeCount := range []int{3, 10, 64} {
		clusterMap := placementtest.CreateMap(t, 3, regionNodeCount)
		for name, fault := range listFaults() {
			for _, isRoot := range []bool{false, true} {
				t.Run(fmt.Sprintf("nodeCount=%d/%s/isRoot=%t", regionNodeCount, name, isRoot), func(t *testing.T) {
					runCluster(t, clusterMap, func(t *testing.T, cluster *testCluster) {
						cluster.expectConditions(t, nil)
						node := cluster.getRoot(1)
						if !isRoot {
							node += 2
						}
						fault.set(cluster.nodes[node], true)
						cluster.expectAvoidance(t, map[clustermap.NodeIndex]routing.Condition{node: fault.condition})
						fault.set(cluster.nodes[node], false)
						time.Sleep(10 * time.Second)
						cluster.expectConditions(t, nil)
					})
				})
			}
		}
	}
}

func TestLossOfAWholeCellOrRegionIsKnown(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 3, 64)
	for name, isLost := range map[string]func(node *clustermap.Node) bool{
		"cell":   func(node *clustermap.Node) bool { return node.Region == 0 && node.Cell == 1 },
		"region": func(node *clustermap.Node) bool { return node.Region == 0 },
	} {
		for _, faultName := range []string{"killed", "silent"} {
			t.Run(name+"/"+faultName, func(t *testing.T) {
				runCluster(t, clusterMap, func(t *testing.T, cluster *testCluster) {
					expected := map[clustermap.NodeIndex]routing.Condition{}
					for index := range clusterMap.Nodes {
						if isLost(&clusterMap.Nodes[index]) {
							listFaults()[faultName].set(cluster.nodes[index], true)
							expected[clustermap.NodeIndex(index)] = routing.Unreachable
						}
					}
					if len(expected) < 10 {
						t.Fatalf("lostCount=%d", len(expected))
					}
					cluster.expectAvoidance(t, expected)
				})
			})
		}
	}
}

func TestRootWithASlowNetworkResignsAndIsAvoided(t *testing.T) {
	runCluster(t, placementtest.CreateMap(t, 3, 10), func(t *testing.T, cluster *testCluster) {
		root := cluster.getRoot(0)
		cluster.nodes[root].extraDelay.Store(int64(450 * time.Millisecond))
		time.Sleep(8 * time.Second)
		cluster.expectConditions(t, map[clustermap.NodeIndex]routing.Condition{root: routing.Slow})
	})
}

func TestGeneralSlownessAvoidsNoNode(t *testing.T) {
	for _, name := range []string{"late", "refusing"} {
		runCluster(t, placementtest.CreateMap(t, 3, 10), func(t *testing.T, cluster *testCluster) {
			for _, node := range cluster.nodes {
				listFaults()[name].set(node, true)
			}
			for range 40 {
				time.Sleep(roundInterval / 2)
				cluster.expectConditions(t, nil)
			}
		})
	}
}

func TestSlownessNeedsTwoLateAnswersAndAvoidsAThirdOfTheNodesAtMost(t *testing.T) {
	var tracker delayTracker
	var previous wire.RegionSummary
	for round, step := range []struct{ lateCount, expectedCount int }{{0, 0}, {1, 0}, {1, 1}, {0, 1}, {7, 1}, {7, 3}} {
		reports := make([]wire.NodeReport, 9)
		for index := range reports {
			reports[index] = wire.NodeReport{Node: clustermap.NodeIndex(index), IsTimed: true}
			if index < step.lateCount {
				reports[index].Delay = time.Second
			}
		}
		previous.Nodes = tracker.listAvoidedNodes(reports, &previous, time.Duration(round+1)*roundInterval)
		if len(previous.Nodes) != step.expectedCount {
			t.Errorf("round=%d avoided=%v expectedCount=%d", round, previous.Nodes, step.expectedCount)
		}
	}
}

func TestNoCallPrecedesTheEndOfAnUpgrade(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 3, 10)
	clusterMap.FormatVersion = clustermap.FormatVersion3
	runCluster(t, clusterMap, func(t *testing.T, cluster *testCluster) {
		cluster.nodes[1].condition.Store(int32(routing.Draining))
		if callCount, condition := cluster.callCount.Load(), cluster.nodes[1].GetCondition(1); callCount != 0 || condition != routing.Draining {
			t.Errorf("callCount=%d ownCondition=%v", callCount, condition)
		}
		cluster.clusterMap.Store(clusterMap.RaiseFormatVersion(clustermap.FormatVersion4))
		time.Sleep(2 * remoteTime)
		cluster.expectConditions(t, map[clustermap.NodeIndex]routing.Condition{1: routing.Draining})
	})
}

func TestEachNodeAnswersOneCallPerRound(t *testing.T) {
	const duration = 20 * time.Second
	for _, regionNodeCount := range []int{10, 160} {
		runCluster(t, placementtest.CreateMap(t, 3, regionNodeCount), func(t *testing.T, cluster *testCluster) {
			cluster.callCount.Store(0)
			time.Sleep(duration)
			// Each root also calls two other regions.
			maxCount := clustermap.RegionCount * int64(regionNodeCount+2) * int64(1+duration/(roundInterval-roundJitter))
			if callCount := cluster.callCount.Load(); callCount > maxCount || callCount < maxCount/2 {
				t.Errorf("regionNodeCount=%d callCount=%d maxCount=%d", regionNodeCount, callCount, maxCount)
			}
		})
	}
}

func issueID(seed, group int, sizeBytes int64) videoid.ID {
	id, _ := videotest.GenerateVideo(uint64(seed), 0, 1)
	return videotest.NewSigner().Issue(videoid.Fields{Group: uint32(group), Key: id.GetKey(), SizeBytes: sizeBytes})
}

func TestViralVideoIsSpreadWhileItLasts(t *testing.T) {
	runCluster(t, placementtest.CreateMap(t, 3, 10), func(t *testing.T, cluster *testCluster) {
		viral, single := issueID(1, 0, 8<<20), issueID(2, 0, 60<<20)
		expectSpread := func(region int, id videoid.ID, expected routing.Spread) {
			t.Helper()
			for index, node := range cluster.nodes {
				if actual := node.GetSpread(region, id); actual != expected {
					t.Fatalf("node=%d region=%d actual=%+v expected=%+v", index, region, actual, expected)
				}
			}
		}
		cluster.nodes[1].RecordRead(single, 0, single.GetSizeBytes())
		for range 200 {
			cluster.nodes[0].RecordRead(viral, 0, viral.GetSizeBytes())
			time.Sleep(remoteTime / 200)
			expectSpread(0, single, routing.Spread{})
		}
		expectSpread(0, viral, routing.Spread{NodeCount: 10, IsShared: true})
		expectSpread(1, viral, routing.Spread{})
		time.Sleep(time.Minute)
		expectSpread(0, viral, routing.Spread{})
	})
}

package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// simulateTwoCells runs scenario with one hot video in each of two cells, and a gateway outside the cell of group 0.
func simulateTwoCells(t *testing.T, scenario func(cluster *cluster, gateway *node, isInOtherCell func(*node) bool)) {
	t.Helper()
	t.Parallel()
	settings := getScenarioSettings()
	settings.machinesPerRegion, settings.groupCount = 26, 2
	runSimulation(t, settings, func(cluster *cluster) {
		clusterMap := cluster.getMap()
		isInOtherCell := func(member *node) bool { return clusterMap.Nodes[member.index].Cell == clusterMap.Groups[0].Cell }
		gateway := slices.DeleteFunc(cluster.listRegionNodes(0), isInOtherCell)[0]
		var hasVideo [2]bool
		for seed := uint64(1); hasVideo != [2]bool{true, true}; seed++ {
			subject, err := cluster.uploadVideo([]*node{gateway, cluster.getHolder(0)}[seed%2], seed, 100)
			cluster.requireSuccess(err)
			if hasVideo[subject.id.GetGroup()] {
				cluster.requireSuccess(cluster.deleteVideo(gateway, subject))
			}
			hasVideo[subject.id.GetGroup()] = true
		}
		time.Sleep(5 * time.Second)
		scenario(cluster, gateway, isInOtherCell)
	})
}

func TestStatusAsksOneNodeOfAnotherCell(t *testing.T) {
	simulateTwoCells(t, func(cluster *cluster, gateway *node, isInOtherCell func(*node) bool) {
		cluster.crashNodes(cluster.getHolders(3, 4)...)
		reports := cluster.recordSteps(func(current step) bool { return isResponse(current, wire.DescribeNode, gateway) }, func() {
			actual := cluster.collectStatus(gateway)
			reachableCount := 0
			for _, region := range actual.Regions {
				reachableCount += region.ReachableNodes
			}
			if actual.Videos != 2 || actual.AtRiskVideos != 1 || reachableCount != len(cluster.listNodes())-2 {
				t.Errorf("videos=%d atRiskVideos=%d reachableCount=%d", actual.Videos, actual.AtRiskVideos, reachableCount)
			}
		})
		// The gateway's own report is no message.
		if expectedCount := len(slices.DeleteFunc(cluster.listNodes(), isInOtherCell)) - 1; len(reports) != expectedCount {
			t.Errorf("reportCount=%d expectedCount=%d", len(reports), expectedCount)
		}
	})
}

func TestStatusSurveysCellOfFailedDelegate(t *testing.T) {
	simulateTwoCells(t, func(cluster *cluster, gateway *node, isInOtherCell func(*node) bool) {
		cluster.crashNodes(cluster.getHolder(3))
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.SurveyCell) })
		cluster.requireCounts(gateway, 1, 0)
		// The delegate hears from no other node.
		cluster.failSteps(func(current step) bool {
			return isInOtherCell(current.process.node) && isResponse(current, wire.DescribeNode, current.process.node)
		})
		cluster.requireCounts(gateway, 1, 0)
	})
}

func TestUnassessedGroupMakesOnlyItsCellUnsafeToStop(t *testing.T) {
	simulateTwoCells(t, func(cluster *cluster, gateway *node, _ func(*node) bool) {
		cluster.crashNodes(cluster.getHolders(listSlotRange(0, clustermap.RegionCount*cluster.width)...)...)
		actual, clusterMap := cluster.collectStatus(gateway), cluster.getMap()
		if actual.UnassessedGroups != 1 {
			t.Fatalf("unassessedGroups=%d, expected 1", actual.UnassessedGroups)
		}
		for _, reported := range actual.Nodes {
			if reported.IsSafeToStop != (reported.Cell != clusterMap.Groups[0].Cell) {
				t.Errorf("node=%s cell=%d isSafeToStop=%t", reported.Name, reported.Cell, reported.IsSafeToStop)
			}
		}
	})
}

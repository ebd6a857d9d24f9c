package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/placement"
)

// simulateCellDeparture runs scenario on two cells of 13 machines per region. It departs the cell of group 0.
func simulateCellDeparture(t *testing.T, scenario func(cluster *cluster, departing, staying []*node)) {
	t.Helper()
	t.Parallel()
	settings := getScenarioSettings()
	settings.machinesPerRegion, settings.groupCount = 26, 2
	runSimulation(t, settings, func(cluster *cluster) {
		var departing, staying []*node
		for _, member := range cluster.listNodes() {
			if clusterMap := cluster.getMap(); clusterMap.Nodes[member.index].Cell == clusterMap.Groups[0].Cell {
				departing = append(departing, member)
			} else {
				staying = append(staying, member)
			}
		}
		scenario(cluster, departing, staying)
		cluster.waitForConvergence(2 * time.Second)
		cluster.checkReads(staying[0])
		cluster.checkStatus(staying[0])
		_, err := cluster.listVideos(staying[0], 100)
		cluster.requireSuccess(err)
	})
}

func TestDrainedCellKeepsItsVideosAndDeletions(t *testing.T) {
	simulateCellDeparture(t, func(cluster *cluster, departing, staying []*node) {
		var videos []*video
		for seed := range uint64(4) {
			subject, err := cluster.uploadVideo(departing[0], seed+1, 100)
			cluster.requireSuccess(err)
			videos = append(videos, subject)
		}
		cluster.requireSuccess(cluster.demoteVideo(departing[0], videos[0]))
		cluster.requireSuccess(cluster.demoteVideo(departing[0], videos[1]))
		cluster.checkReads(staying[0])
		// This candidate returns with the map from before the merge.
		absent := cluster.getHolder(1)
		cluster.crashNodes(absent)
		cluster.drainNodes(departing...)
		cluster.requireSuccess(cluster.deleteVideo(staying[1], videos[1]))
		cluster.requireSuccess(cluster.deleteVideo(staying[1], videos[2]))
		cluster.startNodes(absent)
		cluster.waitForConvergence(2 * time.Second)
		cluster.checkReads(absent)
		cluster.requireSuccess(cluster.changeMap(placement.Change{Remove: listNames(departing...)}))
		cluster.crashNodes(departing...)
	})
}

func TestGroupsOfRemovedEmptyCellTakeUploads(t *testing.T) {
	simulateCellDeparture(t, func(cluster *cluster, departing, staying []*node) {
		cluster.crashNodes(departing...)
		cluster.requireSuccess(cluster.changeMap(placement.Change{MarkDown: listNames(departing...)}))
		cluster.requireSuccess(cluster.changeMap(placement.Change{Remove: listNames(departing...)}))
		cluster.waitForConvergence(2 * time.Second)
		var groups []uint32
		for seed := range uint64(20) {
			subject, err := cluster.uploadVideo(staying[0], seed+1, 100)
			cluster.requireSuccess(err)
			groups = append(groups, subject.id.GetGroup())
		}
		if !slices.Contains(groups, 0) {
			t.Errorf("groups=%v lacks the group of the removed cell", groups)
		}
	})
}

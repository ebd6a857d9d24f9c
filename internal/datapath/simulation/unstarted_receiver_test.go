package simulation

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/placement"
)

// unstartedScenario returns the errors of its requests for videos, which has one video of each group.
type unstartedScenario func(cluster *cluster, gateway *node, videos []*video) error

// simulateUnstartedNodes runs scenario after the addition of a node to each of regions, and returns its result. Those nodes do not run.
func simulateUnstartedNodes(t *testing.T, regions []string, scenario unstartedScenario) (violation error) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.machinesPerRegion, settings.groupCount = 3, 4
	runSimulation(t, settings, func(cluster *cluster) {
		gateway, videosByGroup := cluster.listRegionNodes(1)[0], map[uint32]*video{}
		for seed := uint64(1); len(videosByGroup) < settings.groupCount; seed++ {
			subject, err := cluster.uploadVideo(gateway, seed, smallVideoBytes)
			cluster.requireSuccess(err)
			videosByGroup[subject.id.GetGroup()] = subject
		}
		var addition placement.Change
		for _, region := range regions {
			addition.Add = append(addition.Add, describeNode(region, 3, 3))
		}
		var err error
		cluster.withLock(func() { err = cluster.changeMapLocked(addition) })
		cluster.requireSuccess(err)
		var videos []*video
		for _, group := range slices.Sorted(maps.Keys(videosByGroup)) {
			videos = append(videos, videosByGroup[group])
		}
		violation = scenario(cluster, gateway, videos)
	})
	return violation
}

func deleteWithRegionDown(cluster *cluster, gateway *node, videos []*video) (err error) {
	cluster.crashNodes(cluster.listRegionNodes(2)...)
	time.Sleep(5 * time.Second)
	for _, subject := range videos {
		err = errors.Join(err, cluster.deleteVideo(gateway, subject))
	}
	return err
}

// readAfterLossAndRestart stops a region and two machines, and restarts the other nodes.
func readAfterLossAndRestart(cluster *cluster, gateway *node, videos []*video) error {
	cluster.crashNodes(cluster.listRegionNodes(2)...)
	time.Sleep(5 * time.Second)
	cluster.crashNodes(slices.DeleteFunc(cluster.listRegionNodes(1), func(member *node) bool { return member == gateway })...)
	survivors := cluster.listRunningNodes()
	cluster.crashNodes(survivors...)
	cluster.startNodes(survivors...)
	time.Sleep(20 * time.Second)
	_, err := cluster.listVideos(gateway, 100)
	for _, subject := range videos {
		err = errors.Join(err, cluster.readFirstChunk(gateway, subject))
	}
	return err
}

func TestDeleteSucceedsWithRegionDownBeforeAnAddedNodeStarts(t *testing.T) {
	if err := simulateUnstartedNodes(t, []string{"east"}, deleteWithRegionDown); err != nil {
		t.Error(err)
	}
}

func TestRestartedNodesServeWithinFaultBudgetBeforeAnAddedNodeStarts(t *testing.T) {
	if err := simulateUnstartedNodes(t, []string{"east"}, readAfterLossAndRestart); err != nil {
		t.Error(err)
	}
}

func TestDemotionSucceedsBeforeAddedNodesStart(t *testing.T) {
	regions := []string{"east", "central", "west"}
	err := simulateUnstartedNodes(t, regions, func(cluster *cluster, gateway *node, videos []*video) (err error) {
		time.Sleep(5 * time.Second)
		for _, subject := range videos {
			err = errors.Join(err, cluster.demoteVideo(gateway, subject))
		}
		if cluster.collectStatus(gateway).MovingSlots == 0 {
			cluster.fail(nil, "the status has movingSlots=0 before the growth has moved a slot")
		}
		added := cluster.selectNodes(func(member *node) bool { return member.process == nil })
		cluster.startNodes(added...)
		cluster.finishScenario()
		for _, member := range added {
			if len(cluster.getMap().GetNodeGroups(member.index)) == 0 {
				cluster.fail(nil, "node=%s has no slot after its start", member.name)
			}
		}
		return err
	})
	if err != nil {
		t.Error(err)
	}
}

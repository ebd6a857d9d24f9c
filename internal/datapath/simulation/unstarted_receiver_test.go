package simulation

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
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

// simulateUnstartedGrowth runs scenario after the addition of a node to each region with new groups. Those nodes do not run.
func simulateUnstartedGrowth(t *testing.T, scenario func(cluster *cluster, gateway *node)) {
	t.Parallel()
	settings := getUnfinalizedSettings()
	settings.machinesPerRegion, settings.groupCount = 3, 4
	runSimulation(t, settings, func(cluster *cluster) {
		cluster.addNodesWithGroups(1, true)
		time.Sleep(5 * time.Second)
		scenario(cluster, cluster.listRegionNodes(1)[0])
	})
}

func (cluster *cluster) hasUnregisteredHolder(group clustermap.Group) bool {
	return slices.ContainsFunc(group.Slots, func(slot clustermap.Slot) bool { return cluster.getMap().Nodes[slot.Node].IsUnregistered })
}

func TestUploadsUseGroupsOfUnstartedNodesOnlyIfTheyMust(t *testing.T) {
	simulateUnstartedGrowth(t, func(cluster *cluster, gateway *node) {
		for seed := range uint64(30) {
			subject, err := cluster.uploadVideo(gateway, seed+1, smallVideoBytes)
			cluster.requireSuccess(err)
			if group := subject.id.GetGroup(); cluster.hasUnregisteredHolder(cluster.getMap().Groups[group]) {
				cluster.fail(nil, "an upload has entered group=%d, which has an unregistered holder", group)
			}
		}
		next := cluster.getMap().Clone()
		next.Epoch++
		for index, group := range next.Groups {
			if !cluster.hasUnregisteredHolder(group) {
				next.Groups[index].UploadWeight = 0
			}
		}
		cluster.withLock(func() { cluster.publishMapLocked(next) })
		time.Sleep(5 * time.Second)
		_, err := cluster.uploadVideo(gateway, 100, smallVideoBytes)
		cluster.requireSuccess(err)
	})
}

// A listing cannot know that the holders of a new group are still unregistered, so it needs a quorum of that group.
func TestListingSucceedsWithinFaultBudgetBeforeNodesOfNewGroupsStart(t *testing.T) {
	var violation error
	simulateUnstartedGrowth(t, func(cluster *cluster, gateway *node) {
		cluster.crashNodes(cluster.selectNodes(func(member *node) bool { return member.region != 0 && member != gateway })...)
		time.Sleep(5 * time.Second)
		_, violation = cluster.listVideos(gateway, 100)
	})
	knownbug.ExpectFailure(t, violation)
}

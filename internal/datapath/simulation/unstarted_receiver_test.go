package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// simulateUnstartedReceiver runs scenario while region 2 is down, with a video of a group that moves a slot to an unstarted node.
func simulateUnstartedReceiver(t *testing.T, scenario func(cluster *cluster, gateway *node, subject *video)) {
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
		var err error
		cluster.withLock(func() {
			err = cluster.changeMapLocked(placement.Change{Add: []placement.NodeSpec{describeNode("east", 3, 3)}})
		})
		cluster.requireSuccess(err)
		cluster.crashNodes(cluster.listRegionNodes(2)...)
		time.Sleep(5 * time.Second)
		isMoving := func(slot clustermap.Slot) bool { return slot.Previous != clustermap.NoNode }
		group := max(0, slices.IndexFunc(cluster.getMap().Groups, func(group clustermap.Group) bool { return slices.ContainsFunc(group.Slots, isMoving) }))
		scenario(cluster, gateway, videosByGroup[uint32(group)])
	})
}

// See journal/bugs/membership/unstarted-node-takes-candidate-slots.md.
func TestDeleteSucceedsWithRegionDownBeforeAnAddedNodeStarts(t *testing.T) {
	simulateUnstartedReceiver(t, func(cluster *cluster, gateway *node, subject *video) {
		knownbug.ExpectFailure(t, cluster.deleteVideo(gateway, subject))
	})
}

// A read quorum needs the answer of a moving slot's receiver, so each unstarted one uses a machine of the fault budget.
func TestRestartedNodesServeWithinFaultBudgetBeforeAnAddedNodeStarts(t *testing.T) {
	simulateUnstartedReceiver(t, func(cluster *cluster, gateway *node, subject *video) {
		cluster.crashNodes(slices.DeleteFunc(cluster.listRegionNodes(1), func(member *node) bool { return member == gateway })...)
		survivors := cluster.listRunningNodes()
		cluster.crashNodes(survivors...)
		cluster.startNodes(survivors...)
		time.Sleep(20 * time.Second)
		knownbug.ExpectFailure(t, cluster.readFirstChunk(gateway, subject))
	})
}

package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// unmountVolumes restarts target without the given volumes. The result restarts it with their records.
func (cluster *cluster) unmountVolumes(target *node, volumeIndexes ...int) (mountVolumes func()) {
	cluster.crashNodes(target)
	mountedDisk, videos, acknowledged := cluster.getDisk(target), cluster.videos, cluster.acknowledged
	cluster.withLock(func() { // The oracle would take the unmounted records for lost.
		cluster.videos, cluster.acknowledged, target.disk = newHistory().videos, nil, mountedDisk.Clone(memorystore.Options{})
		for _, volumeIndex := range volumeIndexes {
			target.disk.FailVolume(volumeIndex)
		}
	})
	cluster.startNodes(target)
	return func() {
		cluster.crashNodes(target)
		cluster.withLock(func() { cluster.videos, cluster.acknowledged, target.disk = videos, acknowledged, mountedDisk })
		cluster.startNodes(target)
	}
}

func TestMoveKeepsLastHolderWithUnmountedVolumeInGroup(t *testing.T) {
	for name, startMove := range map[string]func(*cluster, *node){
		"drain": func(cluster *cluster, target *node) { cluster.drainNodes(target) },
		"repair delay": func(cluster *cluster, target *node) {
			cluster.requireSuccess(cluster.changeMap(placement.Change{MarkDown: listNames(target)}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				subject := cluster.createHotVideo()
				time.Sleep(time.Minute)
				lastHolder, replaced, gateway := cluster.getHolder(0), cluster.getHolders(1, 3, 4, 6, 7), cluster.getSpareNode(1)
				cluster.failSteps(func(current step) bool { return isRequest(current, wire.ReadChunks) })
				cluster.wipeNodes(replaced...)
				cluster.startNodes(replaced...)
				time.Sleep(time.Minute)
				mountVolumes := cluster.unmountVolumes(lastHolder, 0)
				cluster.setInterceptor(nil)
				startMove(cluster, lastHolder)
				time.Sleep(5 * time.Minute)
				if actual := cluster.collectStatus(gateway); actual.UnassessedGroups != 1 {
					t.Errorf("unassessedGroups=%d videos=%d, although the last replica is unmounted", actual.UnassessedGroups, actual.Videos)
				}
				cluster.expectListedOrRefused(gateway, subject)
				if cluster.checkRemoval(gateway, lastHolder) == nil {
					t.Errorf("the removal of node=%s, which has the last replica, was accepted", lastHolder.name)
				}

				mountVolumes()
				time.Sleep(10 * time.Minute)
				cluster.requireCounts(gateway, 0, 0)
				cluster.expectListed(gateway, subject)
				if movingSlots := cluster.listMovingSlots(); len(movingSlots) > 0 {
					t.Errorf("movingSlots=%v after the return of the volume", movingSlots)
				}
			})
		})
	}
}

func TestDrainOfNodeWithFailedVolumeEndsWithinFaultBudget(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.createHotVideo()
		time.Sleep(time.Minute)
		drained := cluster.getHolder(0)
		cluster.crashNodes(cluster.getHolder(3))
		cluster.getDisk(drained).FailVolume(0)
		cluster.drainNodes(drained)
		time.Sleep(5 * time.Minute)
		if movingSlots := cluster.listMovingSlots(); len(movingSlots) > 0 {
			t.Errorf("movingSlots=%v, expected none", movingSlots)
		}
		cluster.requireSuccess(cluster.checkRemoval(cluster.getSpareNode(1), drained))
	})
}

func TestRemovalOfDrainedNodeWithUnmountedFragmentIsRefused(t *testing.T) {
	simulateDefaultWidth(t, func(cluster *cluster) {
		subject := cluster.createColdVideo()
		time.Sleep(time.Minute)
		drained, replaced, gateway := cluster.getHolder(26), cluster.getHolders(3, 4, 5, 6, 12, 13, 14, 15, 21, 22, 23, 24), cluster.getSpareNode(1)
		mountVolumes := cluster.unmountVolumes(drained, 1, 2)
		cluster.wipeNodes(replaced...)
		cluster.startNodes(replaced...)
		cluster.drainNodes(drained)
		time.Sleep(5 * time.Minute)
		if cluster.checkRemoval(gateway, drained) == nil {
			t.Errorf("the removal of node=%s, whose fragment a read needs, was accepted", drained.name)
		}
		cluster.crashNodes(drained)
		if cluster.checkRemoval(gateway, drained) == nil {
			t.Errorf("the removal of node=%s was accepted after its stop", drained.name)
		}
		cluster.startNodes(drained)
		mountVolumes()
		time.Sleep(10 * time.Minute)
		cluster.requireSuccess(cluster.readVideo(gateway, subject))
		cluster.requireSuccess(cluster.checkRemoval(gateway, drained))
	})
}

package simulation

import (
	"testing"

	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestFragmentOnStalledDiskIsNotMissing(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, holder, gateway := cluster.createColdVideo(), cluster.getHolder(2), cluster.getProcess(cluster.getSpareNode(0))
		for volumeIndex := range memorystore.VolumeCount {
			cluster.getDisk(holder).StallVolume(volumeIndex)
		}
		actual, err := status.FindPlacement(gateway.ctx, gateway.dataPath.Network.GetView(), subject.id)
		if err != nil || len(actual.MissingFragments) != 0 || len(actual.UnreachableFragments) != 1 {
			t.Errorf("missingFragments=%v unreachableFragments=%v err=%v, expected none and one", actual.MissingFragments, actual.UnreachableFragments, err)
		}
	})
}

func TestExplanationCoversRegionWhoseOwnerFails(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, owner, gateway := cluster.createHotVideo(), cluster.getHolder(3), cluster.getProcess(cluster.getSpareNode(0))
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.Explain, owner) })
		if regionCount := len(gateway.dataPath.Heat.Explain(gateway.ctx, subject.id)); regionCount != clustermap.RegionCount {
			t.Errorf("regionCount=%d, expected %d", regionCount, clustermap.RegionCount)
		}
	})
}

func TestPlacementIsIsolatedOnlyIfNoOtherRegionAnswers(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, gateway := cluster.createColdVideo(), cluster.getProcess(cluster.getSpareNode(0))
		requireIsolation := func(isExpected bool) {
			actual, err := status.FindPlacement(gateway.ctx, gateway.dataPath.Network.GetView(), subject.id)
			if err != nil || actual.UnreadableReason == "" || actual.IsIsolated != isExpected {
				t.Errorf("isIsolated=%t isExpected=%t unreadableReason=%q err=%v", actual.IsIsolated, isExpected, actual.UnreadableReason, err)
			}
		}
		cluster.crashNodes(cluster.getHolders(listSlotRange(1, clustermap.RegionCount*cluster.width)...)...)
		requireIsolation(false)
		for _, member := range cluster.listRunningSpareNodes() {
			if member.region != 0 {
				cluster.crashNodes(member)
			}
		}
		requireIsolation(true)
	})
}

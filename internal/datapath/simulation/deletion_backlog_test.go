package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

// isDeletionTransfer reports whether a step carries logged deletions to one of receivers.
func isDeletionTransfer(current step, receivers []*node) bool {
	return slices.ContainsFunc(receivers, func(receiver *node) bool {
		return isRequest(current, wire.Announce, receiver) || isResponse(current, wire.PullDeletions, receiver)
	})
}

// isTombstoneTransfer reports whether a step carries tombstones to one of receivers.
func isTombstoneTransfer(current step, receivers []*node) bool {
	return slices.ContainsFunc(receivers, func(receiver *node) bool {
		return isRequest(current, wire.PutTombstones, receiver) || isResponse(current, wire.ListRecords, receiver)
	})
}

// deleteWithoutTransfers deletes subject, and keeps the deletion and its tombstone from region 0.
func (cluster *cluster) deleteWithoutTransfers(subject *video) {
	receivers := cluster.listRegionNodes(0)
	cluster.failSteps(func(current step) bool {
		return isDeletionTransfer(current, receivers) || isTombstoneTransfer(current, receivers)
	})
	cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
	time.Sleep(deletionDelay)
}

func TestRegionWithBacklogServesCachesAndLastReplicas(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, kept *video) {
		cluster.deleteWithoutTransfers(cluster.createHotVideo())
		if !cluster.isCached(gateway, kept) {
			cluster.t.Errorf("the cache of gateway=%s misses during the backlog", gateway.name)
		}
		remoteHolders := cluster.selectNodes(func(member *node) bool {
			return member.region == 1 && member.process.dataPath.Local.HasReplica(kept.id)
		})
		cluster.crashNodes(slices.Concat(cluster.listRegionNodes(2), remoteHolders)...)
		time.Sleep(deletionDelay)
		for _, member := range cluster.listRegionNodes(0) {
			cluster.requireSuccess(cluster.readVideo(member, kept))
		}
	})
}

func TestRegionWithBacklogServesReplicasOnceIsolated(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, deleted *video) {
		kept := cluster.createHotVideo()
		cluster.deleteWithoutTransfers(deleted)
		cluster.isolateRegion(0)
		time.Sleep(deletionDelay)
		cluster.requireSuccess(cluster.readVideo(gateway, kept))
	})
}

func TestLateConfirmationWithoutDeletionKeepsCache(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.PullDeletions) })
		if time.Sleep(3 * deletionDelay); !cluster.isCached(gateway, subject) {
			cluster.fail(subject, "gateway=%s suspended its cache without a deletion", gateway.name)
		}
	})
}

// No log has the deletion after the cut, and the holders of region 0 take long to pull its tombstone.
func TestHolderServesNoDeletedVideoAfterGap(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, deleted *video) {
		kept, receivers := cluster.createHotVideo(), cluster.listRegionNodes(0)
		heal := cluster.isolateRegion(0)
		time.Sleep(2 * downTimeout)
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), deleted))
		time.Sleep(deletionDelay)
		cluster.writeCheckpoints()
		cluster.crashNodes(slices.Concat(cluster.listRegionNodes(1), cluster.listRegionNodes(2))...)
		cluster.startNodes(cluster.listNodes()...)
		time.Sleep(deletionDelay)
		cluster.delaySteps(3*deletionDelay, func(current step) bool { return isTombstoneTransfer(current, receivers) })
		heal()
		for healedAt := time.Now(); time.Since(healedAt) < deletionDelay; time.Sleep(50 * time.Millisecond) {
			_ = cluster.readVideo(gateway, deleted) // It may refill the cache before deletionDelay.
		}
		for _, member := range receivers {
			expectNoBytes(cluster, member, deleted)
			cluster.requireSuccess(cluster.readVideo(member, kept))
		}
		cluster.isolateRegion(0)
		time.Sleep(deletionDelay)
		cluster.getProcess(gateway).dataPath.Cache.Clear()
		cluster.requireSuccess(cluster.readVideo(gateway, kept))
	})
}

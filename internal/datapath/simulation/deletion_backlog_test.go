package simulation

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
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
		cluster.requireLastReplicasReadable(kept)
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

// deleteDuringGap ends a cut after which no log has the deletions of videos. The holders of region 0 take long to pull their tombstones.
func (cluster *cluster) deleteDuringGap(videos ...*video) {
	receivers, heal := cluster.listRegionNodes(0), cluster.isolateRegion(0)
	time.Sleep(2 * downTimeout)
	for _, subject := range videos {
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
	}
	time.Sleep(deletionDelay)
	cluster.writeCheckpoints()
	cluster.crashNodes(slices.Concat(cluster.listRegionNodes(1), cluster.listRegionNodes(2))...)
	cluster.startNodes(cluster.listNodes()...)
	time.Sleep(deletionDelay)
	cluster.delaySteps(3*deletionDelay, func(current step) bool { return isTombstoneTransfer(current, receivers) })
	heal()
}

// requireLastReplicasReadable crashes region 2 and the replica holders of region 1, and reads subject through region 0.
func (cluster *cluster) requireLastReplicasReadable(subject *video) {
	remoteHolders := cluster.selectNodes(func(member *node) bool {
		return member.region == 1 && member.process.dataPath.Local.HasReplica(subject.id)
	})
	cluster.crashNodes(slices.Concat(cluster.listRegionNodes(2), remoteHolders)...)
	time.Sleep(deletionDelay)
	for _, member := range cluster.listRegionNodes(0) {
		cluster.requireSuccess(cluster.readVideo(member, subject))
	}
}

func TestRegionWithGapServesLastReplicas(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, _ *node, deleted *video) {
		kept := cluster.createHotVideo()
		cluster.deleteDuringGap(deleted)
		time.Sleep(3 * time.Second)
		cluster.requireLastReplicasReadable(kept)
	})
}

// See journal/bugs/deletion/holders-served-deletions-of-gap.md.
func TestHolderServesNoDeletedVideoAfterGap(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, deleted *video) {
		kept := cluster.createHotVideo()
		cluster.deleteDuringGap(deleted)
		for healedAt := time.Now(); time.Since(healedAt) < deletionDelay; time.Sleep(50 * time.Millisecond) {
			_ = cluster.readVideo(gateway, deleted) // It may refill the cache before deletionDelay.
		}
		var violation error
		for _, member := range cluster.listRegionNodes(0) {
			violation = errors.Join(violation, cluster.checkNotServed(member, deleted))
			cluster.requireSuccess(cluster.readVideo(member, kept))
		}
		cluster.setInterceptor(nil)
		time.Sleep(time.Minute)
		for _, member := range cluster.listRegionNodes(0) {
			expectNoBytes(cluster, member, deleted)
		}
		cluster.requireSuccess(violation)
	})
}

// checkNotServed returns an error if gateway can serve subject. readVideo would fail the test instead.
func (cluster *cluster) checkNotServed(gateway *node, subject *video) error {
	if running := cluster.getProcess(gateway); running.dataPath.CheckVideo(running.ctx, subject.id) == nil {
		return fmt.Errorf("node=%s serves the deleted video", gateway.name)
	}
	return nil
}

// Each node of region 0 has six senders in the other regions, and as many neighbors there.
func TestBacklogIsPulledAndNotAnnouncedAcrossRegions(t *testing.T) {
	const deletionCount = 4000
	simulateCachedVideo(t, func(cluster *cluster, _ *node, subject *video) {
		heal := cluster.isolateRegion(0)
		cluster.crashNodes(cluster.getHolders(0, 1, 2)...) // They would announce the deletion once they pull it.
		time.Sleep(2 * downTimeout)
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
		cluster.announceOtherDeletions(cluster.getSpareNode(1), deletionCount)
		time.Sleep(deletionDelay)
		var announcedBytes atomic.Int64
		cluster.setInterceptor(func(current step) error {
			if isRequest(current, wire.Announce) {
				announcedBytes.Add(int64(current.requestBytes))
			}
			return nil
		})
		heal()
		time.Sleep(deletionDelay)
		for _, member := range cluster.listRunningNodes() {
			if cluster.getProcess(member).dataPath.CheckNotDeleted(subject.id) == nil {
				cluster.fail(subject, "node=%s lacks the oldest deletion of the backlog", member.name)
			}
		}
		if copyCount := announcedBytes.Load() / int64(deletionCount*len(subject.id)); copyCount > 4 {
			t.Errorf("the announcements had copyCount=%d of the backlog for two nodes", copyCount)
		}
	})
}

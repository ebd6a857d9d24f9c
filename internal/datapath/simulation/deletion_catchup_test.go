package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The gateway's region keeps every log. Its only source with a long log was paused, and that source's senders restart.
func TestSourceWithRestartedRegionConfirmsNothing(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		source := cluster.listRegionNodes(1)[slices.Index(cluster.listRegionNodes(0), gateway)]
		others := cluster.selectNodes(func(member *node) bool { return member.region == 1 && member != source })
		cluster.crashNodes(cluster.listRegionNodes(2)...)
		heal := cluster.isolateRegion(0)
		resume := cluster.pauseNode(source)
		time.Sleep(5 * time.Second)
		cluster.crashNodes(others[:3]...)
		cluster.startNodes(others[:3]...)
		resume()
		time.Sleep(5 * time.Second)
		heal()
		time.Sleep(deletionDelay)
		cluster.requireLookupBeforeRead(subject, gateway) // A region and three machines have lost their logs.
	})
}

// The holder gets the deletion only from repair, as after a gap.
func TestFullHolderPurgesCachesOfPulledTombstone(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		holder := cluster.getHolder(0)
		cluster.cacheFirstChunk(holder, subject)
		cluster.setInterceptor(func(current step) error {
			if isWrite(current, holder) && current.write.Operation == memorystore.OperationPut {
				return blobstore.ErrFull
			}
			if isRequest(current, wire.Announce, holder) || isResponse(current, wire.PullDeletions, holder) {
				return errInjected
			}
			return nil
		})
		cluster.requireSuccess(cluster.deleteVideo(gateway, subject))
		if !cluster.isCached(holder, subject) {
			cluster.fail(subject, "holder=%s lost the cached video before it pulled the tombstone", holder.name)
		}
		cluster.getProcess(holder).dataPath.HandleRecovery(gateway.name)
		time.Sleep(deletionDelay)
		cluster.requireNoNodeServes(subject)
	})
}

// The backlog must arrive in the end. Until then the lookups wait behind it: see journal/bugs/deletion/pulled-deletions.md.
func TestBacklogOnSlowLinkMeetsDeletionDeadline(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		heal := cluster.isolateRegion(0)
		cluster.crashNodes(cluster.getHolders(0, 1, 2)...) // They would announce the deletion once they pull it.
		time.Sleep(2 * downTimeout)
		cluster.announceOtherDeletions(cluster.getSpareNode(1), 4000)
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
		cluster.limitLinks(20 << 10)
		heal()
		time.Sleep(deletionDelay)
		cluster.requireNoNodeServes(subject)
		if time.Sleep(5 * time.Minute); cluster.getProcess(gateway).dataPath.CheckNotDeleted(subject.id) == nil {
			cluster.fail(subject, "gateway=%s never got the backlog", gateway.name)
		}
	})
}

func TestNodeThatStartsInIsolationInheritsGapOfItsRegion(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		others := slices.Concat(cluster.listRegionNodes(1), cluster.listRegionNodes(2))
		heal := cluster.isolateRegion(0)
		time.Sleep(2 * downTimeout)
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
		time.Sleep(deletionDelay)
		cluster.writeCheckpoints()
		for _, restarted := range [][]*node{others, {gateway}} {
			cluster.crashNodes(restarted...)
			cluster.startNodes(restarted...)
			time.Sleep(2 * downTimeout)
		}
		cluster.requireSuccess(cluster.readVideo(gateway, subject))
		cluster.crashNodes(cluster.selectNodes(func(member *node) bool { return member.region == 0 && member != gateway })...)
		heal()
		time.Sleep(deletionDelay)
		expectNoBytes(cluster, gateway, subject)
	})
}

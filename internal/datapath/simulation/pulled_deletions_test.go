package simulation

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// announceOtherDeletions floods the deletions of count videos that no node stores.
func (cluster *cluster) announceOtherDeletions(source *node, count int) {
	ids := make([]videoid.ID, count)
	for index := range ids {
		ids[index], _ = videotest.GenerateVideo(uint64(index), uint32(cluster.groupCount), 1)
	}
	running := cluster.getProcess(source)
	view := running.dataPath.Network.GetView()
	for batch := range slices.Chunk(ids, 4000) {
		_, err := peer.Call(running.ctx, view, view.Self, wire.Announce, &wire.Announcement{IDs: batch}, peer.Options{})
		cluster.requireSuccess(err)
		time.Sleep(time.Second)
	}
}

// writeCheckpoints keeps restarted nodes from announcing their tombstones again.
func (cluster *cluster) writeCheckpoints() {
	for _, member := range cluster.listNodes() {
		cluster.getDisk(member).WriteCheckpoint()
	}
}

func TestNodeThatNobodyCallsLearnsOfDeletion(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		cluster.failSteps(func(current step) bool { return current.process.node == gateway && !current.isResponse })
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
		time.Sleep(deletionDelay)
		expectNoBytes(cluster, gateway, subject)
	})
}

// Most of the single remaining nodes are no senders of the gateway.
func TestNodeLearnsOfDeletionFromAnyOnePeer(t *testing.T) {
	for sourceIndex := range 14 {
		t.Run(fmt.Sprint(sourceIndex), func(t *testing.T) {
			simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
				source := cluster.selectNodes(func(member *node) bool { return member != gateway })[sourceIndex]
				cluster.failSteps(func(current step) bool {
					return isRequest(current, wire.Announce, gateway) || isRequest(current, wire.PullDeletions) && current.process.node != source
				})
				cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
				time.Sleep(deletionDelay)
				expectNoBytes(cluster, gateway, subject)
			})
		})
	}
}

// One sender keeps its log, but was paused together with the gateway.
func TestPausedSenderConfirmsNothing(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		sender := cluster.listRegionNodes(1)[slices.Index(cluster.listRegionNodes(0), gateway)]
		others := cluster.selectNodes(func(member *node) bool { return member != gateway && member != sender })
		cluster.addMessageFaults(1, 0, 0) // The sender pulls and stores no tombstone, because it would announce it.
		cluster.failSteps(func(current step) bool {
			return isRequest(current, wire.Announce, gateway, sender) || isResponse(current, wire.Summarize, sender) ||
				current.write != nil && current.process.node == sender || isRequest(current, wire.DescribeLog)
		})
		resumeGateway, resumeSender := cluster.pauseNode(gateway), cluster.pauseNode(sender)
		time.Sleep(time.Second)
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(2), subject))
		time.Sleep(5 * time.Second)
		cluster.writeCheckpoints()
		cluster.crashNodes(others...)
		cluster.startNodes(others...)
		time.Sleep(5 * time.Second)
		resumeSender()
		resumeGateway()
		time.Sleep(deletionDelay)
		expectNoBytes(cluster, gateway, subject)
	})
}

// The owner's announcement, once it learns of the deletion, stops at the nodes that have logged it.
func TestRestartedGatewayGetsEveryLoggedDeletion(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		owner := cluster.getHolder(0)
		cluster.addMessageFaults(1, 0, 0) // The owner is not connected.
		cluster.failSteps(func(current step) bool {
			return current.process.node == owner && !isRequest(current, wire.ReadChunks)
		})
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
		cluster.announceOtherDeletions(cluster.getSpareNode(1), 2000)
		time.Sleep(20 * time.Second)
		cluster.crashNodes(gateway)
		cluster.startNodes(gateway)
		_ = cluster.readVideo(gateway, subject)
		time.Sleep(time.Second)
		cluster.crashNodes(owner)
		time.Sleep(deletionDelay)
		expectNoBytes(cluster, gateway, subject)
	})
}

func TestCacheSurvivesOneRestartWhileAllRegionsAreApart(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		sender := cluster.listRegionNodes(1)[slices.Index(cluster.listRegionNodes(0), gateway)]
		cluster.crashNodes(cluster.listRegionNodes(2)...)
		heal := cluster.isolateRegion(0)
		time.Sleep(5 * time.Second)
		if !cluster.isCached(gateway, subject) {
			cluster.fail(subject, "the cut alone emptied the cache of gateway=%s", gateway.name)
		}
		cluster.crashNodes(sender)
		cluster.startNodes(sender)
		time.Sleep(time.Second)
		heal()
		time.Sleep(3 * deletionDelay)
		if !cluster.isCached(gateway, subject) {
			cluster.fail(subject, "the restart of node=%s emptied the cache of gateway=%s", sender.name, gateway.name)
		}
	})
}

// The video is not deleted, so only the gap itself can make it stale.
func TestCacheIsStaleAfterMoreDeletionsThanLogsKeep(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		cluster.failSteps(func(current step) bool {
			return isRequest(current, wire.Announce, gateway) || isResponse(current, wire.PullDeletions, gateway)
		})
		cluster.announceOtherDeletions(cluster.getSpareNode(1), 33000)
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1900 * time.Millisecond))) // Between two rounds of pulls.
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.Announce, gateway) })
		time.Sleep(deletionDelay)
		cluster.requireLookupBeforeRead(subject, gateway)
	})
}

func TestDeletionOutlivesItsGatewayAndEveryHolder(t *testing.T) {
	simulateLargeCache(t, func(cluster *cluster, subject *video) {
		holders := cluster.getHolders(0, 1, 2, 3, 4, 5, 6, 7, 8)
		var hasCrashed atomic.Bool
		cluster.setInterceptor(func(current step) error {
			if isRequest(current, wire.Announce) || isRequest(current, wire.PullDeletions) { // They take longer than the tombstones.
				if time.Sleep(100 * time.Millisecond); hasCrashed.Load() {
					return errInjected
				}
			}
			return nil
		})
		cluster.requireSuccess(cluster.deleteVideo(holders[0], subject))
		cluster.powerOffNodes(holders...)
		hasCrashed.Store(true)
		time.Sleep(time.Second)
		cluster.setInterceptor(nil)
		time.Sleep(deletionDelay)
		cluster.requireNoNodeServes(subject)
	})
}

// No running node has heard of the deletion, so only the stored tombstones have it.
func TestDeletionOutlivesEveryNodeThatLoggedIt(t *testing.T) {
	simulateLargeCache(t, func(cluster *cluster, subject *video) {
		cluster.startNodes(cluster.deleteAndCrashHolders(subject)...)
		cluster.blockAudits()
		time.Sleep(2 * deletionDelay)
		cluster.requireNoNodeServes(subject)
	})
}

// simulateLargeCache runs scenario with a video in every cache of a cluster in which most nodes have no slot.
func simulateLargeCache(t *testing.T, scenario func(cluster *cluster, subject *video)) {
	t.Helper()
	t.Parallel()
	settings := getScenarioSettings()
	settings.cacheBytes, settings.machinesPerRegion = 2<<20, 8
	runSimulation(t, settings, func(cluster *cluster) {
		subject := cluster.createHotVideo()
		time.Sleep(5 * time.Second)
		for _, member := range cluster.listNodes() {
			cluster.requireSuccess(cluster.readVideo(member, subject))
		}
		cluster.requireCachedOnSpareNodes(subject)
		scenario(cluster, subject)
	})
}

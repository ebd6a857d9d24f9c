package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The local candidates have the tombstone, and are silent only during the isolated gateway's first lookup.
func TestUnansweredRegionalLookupExpiresDuringIsolation(t *testing.T) {
	for name, silenceCandidates := range map[string]func(*cluster) (restore func()){
		"slow": func(cluster *cluster) func() {
			cluster.delaySteps(time.Second, func(current step) bool { return isRequest(current, wire.ReadTombstones) })
			return func() { cluster.setInterceptor(nil) }
		},
		"paused": func(cluster *cluster) func() {
			var resumeFunctions []func()
			for _, holder := range cluster.getHolders(0, 1, 2) {
				resumeFunctions = append(resumeFunctions, cluster.pauseNode(holder))
			}
			time.Sleep(2 * time.Second)
			return func() {
				for _, resume := range resumeFunctions {
					resume()
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
				cluster.failSteps(func(current step) bool { return isDeletionTransfer(current, []*node{gateway}) })
				cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
				time.Sleep(time.Second)
				cluster.writeCheckpoints()
				others := cluster.selectNodes(func(member *node) bool { return member != gateway })
				cluster.crashNodes(others...)
				cluster.startNodes(others...)
				time.Sleep(time.Second)
				cluster.setInterceptor(nil)
				time.Sleep(time.Minute)
				heal := cluster.isolateRegion(0)
				defer heal()
				time.Sleep(2 * deletionDelay)
				if !cluster.hasChunkInMemory(gateway, subject) {
					cluster.t.Fatalf("gateway=%s did not miss the deletion", gateway.name)
				}
				restore := silenceCandidates(cluster)
				cluster.requireSuccess(cluster.readFirstChunk(gateway, subject)) // It cannot tell the video from a live one.
				restore()
				time.Sleep(deletionDelay)
				cluster.requireNoNodeServes(subject)
			})
		})
	}
}

// The link returns too briefly for the region to catch up, so its holders still mark their responses stale.
func TestReadsDoNotWaitForIsolationDelayOnFlappingLink(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.cacheBytes = 0
	runSimulation(t, settings, func(cluster *cluster) {
		const maxLatency = 750 * time.Millisecond
		subject := cluster.createHotVideo()
		time.Sleep(deletionDelay)
		heal := cluster.isolateRegion(0)
		time.Sleep(deletionDelay)
		cluster.delaySteps(2*time.Second, func(current step) bool { return isRequest(current, wire.PullDeletions) })
		heal()
		tracker := cluster.getProcess(cluster.getSpareNode(0)).dataPath.Freshness
		for tracker.IsIsolated() {
			time.Sleep(10 * time.Millisecond)
		}
		defer cluster.isolateRegion(0)()
		for range 20 {
			startedAt := time.Now()
			err := cluster.readFirstChunk(cluster.getSpareNode(0), subject)
			if latency := time.Since(startedAt); err != nil || latency > maxLatency {
				t.Errorf("latency=%v maxLatency=%v err=%v", latency, maxLatency, err)
			}
			time.Sleep(200 * time.Millisecond)
		}
	})
}

package simulation

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// See journal/holders-served-deletions-of-gap.md.

// lookupDuration is the constant of package deletion.
const lookupDuration = 2 * time.Minute

// delayLookups keeps tombstones from region 0, and delays each answer to its lookups by delay.
func (cluster *cluster) delayLookups(delay time.Duration) {
	receivers := cluster.listRegionNodes(0)
	cluster.setInterceptor(func(current step) error {
		if isTombstoneTransfer(current, receivers) {
			return errInjected
		}
		if current.isResponse && current.method == uint8(wire.Inspect) && current.process.region == 0 {
			time.Sleep(delay)
		}
		return nil
	})
}

// The backlog takes 15 s, during which small calls pass.
func TestRegionWithBacklogServesNoDeletedVideo(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, deleted *video) {
		kept, receivers := cluster.createHotVideo(), cluster.listRegionNodes(0)
		cluster.requireSuccess(cluster.readVideo(gateway, kept))
		heal := cluster.isolateRegion(0)
		time.Sleep(2 * downTimeout)
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), deleted))
		cluster.delaySteps(3*deletionDelay, func(current step) bool {
			return isDeletionTransfer(current, receivers) || isTombstoneTransfer(current, receivers)
		})
		heal()
		if time.Sleep(deletionDelay); !cluster.isCached(gateway, deleted) || !cluster.isCached(gateway, kept) {
			cluster.t.Fatalf("gateway=%s lost a cached video before the backlog arrived", gateway.name)
		}
		for _, member := range receivers {
			expectNoBytes(cluster, member, deleted)
		}
		cluster.requireLastReplicasReadable(kept)
	})
}

func TestCutWithoutBacklogCausesNoLookup(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		heal := cluster.isolateRegion(0)
		time.Sleep(time.Minute)
		heal()
		time.Sleep(2 * deletionDelay)
		chunk, isCached := cluster.getProcess(gateway).dataPath.GetCachedChunk(subject.id, 0)
		if chunk.Release(); !isCached {
			cluster.fail(subject, "the cache of gateway=%s misses after the cut", gateway.name)
		}
	})
}

func TestLateLookupDelaysOneReadAndPurgesVideo(t *testing.T) {
	const lookupDelay = 6 * time.Second
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, deleted *video) {
		kept := cluster.createHotVideo()
		cluster.deleteDuringGap(deleted)
		cluster.delayLookups(lookupDelay)
		time.Sleep(deletionDelay)
		running := cluster.getProcess(gateway)
		for _, maxLatency := range []time.Duration{1200 * time.Millisecond, 50 * time.Millisecond} {
			running.dataPath.Cache.Remove(kept.id)
			startedAt := time.Now()
			cluster.requireSuccess(cluster.readVideo(gateway, kept))
			if latency := time.Since(startedAt); latency > maxLatency {
				cluster.fail(kept, "latency=%v exceeds maxLatency=%v", latency, maxLatency)
			}
		}
		_, err := cluster.readChunks(gateway, deleted, 1) // Its lookup is late too, so it refills the cache.
		cluster.requireSuccess(err)
		time.Sleep(lookupDelay)
		expectNoBytes(cluster, gateway, deleted)
	})
}

func TestRunningLookupsAreBounded(t *testing.T) {
	const maxRunningLookupCount = 64
	simulateCachedVideo(t, func(cluster *cluster, _ *node, deleted *video) {
		videos := make([]*video, maxRunningLookupCount+16)
		for index := range videos {
			videos[index] = cluster.createHotVideo()
		}
		cluster.deleteDuringGap(deleted)
		cluster.delayLookups(6 * time.Second)
		time.Sleep(deletionDelay)
		var reads sync.WaitGroup
		var delayedCount atomic.Int32
		for _, subject := range videos {
			reads.Go(func() {
				startedAt := time.Now()
				if err := cluster.readVideo(cluster.getHolder(0), subject); err != nil {
					t.Error(err)
				}
				if time.Since(startedAt) >= time.Second {
					delayedCount.Add(1)
				}
			})
		}
		reads.Wait()
		if actual := delayedCount.Load(); actual == 0 || actual > maxRunningLookupCount {
			t.Errorf("delayedCount=%d, expected 1 to %d", actual, maxRunningLookupCount)
		}
	})
}

func TestUnansweredLookupIsRepeated(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, deleted *video) {
		cluster.deleteDuringGap(deleted)
		receivers, healedAt := cluster.listRegionNodes(0), time.Now()
		cluster.failSteps(func(current step) bool {
			return isTombstoneTransfer(current, receivers) || isResponse(current, wire.Inspect, gateway) && time.Since(healedAt) < 3*time.Second
		})
		for ; time.Since(healedAt) < deletionDelay; time.Sleep(50 * time.Millisecond) {
			_ = cluster.readVideo(gateway, deleted) // It refills the cache while the lookup fails.
		}
		expectNoBytes(cluster, gateway, deleted)
	})
}

func TestLookupCrossesRegionsOnlyInsideCell(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.machinesPerRegion, settings.groupCount = 26, 2
	runSimulation(t, settings, func(cluster *cluster) {
		if cellCount := cluster.getMap().GetCellCount(); cellCount != 2 {
			cluster.t.Fatalf("cellCount=%d", cellCount)
		}
		deleted, err := cluster.uploadVideo(cluster.getSpareNode(0), 1, 2*videoid.ChunkBytes)
		cluster.requireSuccess(err)
		time.Sleep(deletionDelay)
		cluster.deleteDuringGap(deleted)
		receivers, clusterMap := cluster.listRegionNodes(0), cluster.getMap()
		videoCell := clusterMap.Nodes[clusterMap.Groups[deleted.id.GetGroup()].Slots[0].Node].Cell
		cluster.failSteps(func(current step) bool {
			if caller := current.process.node; isResponse(current, wire.Inspect, caller) && clusterMap.Nodes[caller.index].Cell != videoCell {
				cluster.t.Errorf("node=%s inspected a video of another cell", caller.name)
			}
			return isTombstoneTransfer(current, receivers)
		})
		time.Sleep(deletionDelay)
		for _, gateway := range receivers {
			running := cluster.getProcess(gateway)
			if _, err := running.dataPath.GetManifest(running.ctx, deleted.id); !errors.Is(err, videoid.ErrDeleted) {
				cluster.fail(deleted, "gateway=%s answered err=%v for the manifest of a deleted video", gateway.name, err)
			}
		}
	})
}

func TestHolderServesNoDeletedVideoIfRepairOutlastsLookups(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, deleted *video) {
		cluster.deleteDuringGap(deleted)
		cluster.delayLookups(0)
		time.Sleep(lookupDuration + 2*deletionDelay)
		violation := cluster.checkNotServed(gateway, deleted)
		cluster.setInterceptor(nil)
		time.Sleep(2 * time.Minute)
		expectNoBytes(cluster, gateway, deleted)
		knownbug.ExpectFailure(cluster.t, violation)
	})
}

package simulation

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/deletion"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// See journal/fail-closed-lookups.md.

// delayLookups keeps tombstones from region 0, and delays each answer to its lookups by delay.
func (cluster *cluster) delayLookups(delay time.Duration) {
	receivers := cluster.listRegionNodes(0)
	cluster.setInterceptor(func(current step) error {
		if isTombstoneTransfer(current, receivers) {
			return errInjected
		}
		if current.isResponse && current.method == uint8(wire.ReadTombstones) && current.process.region == 0 {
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
		if time.Sleep(deletionDelay); !cluster.hasChunkInMemory(gateway, deleted) || !cluster.hasChunkInMemory(gateway, kept) {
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

func TestLateLookupFailsOneReadAndDecidesTheNext(t *testing.T) {
	const lookupDelay = 6 * time.Second
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, deleted *video) {
		kept := cluster.createHotVideo()
		cluster.deleteDuringGap(deleted)
		cluster.delayLookups(lookupDelay)
		time.Sleep(deletionDelay)
		for _, subject := range []*video{kept, deleted} {
			startedAt := time.Now()
			if err := cluster.readFirstChunk(gateway, subject); !errors.Is(err, deletion.ErrNoEvidence) || time.Since(startedAt) >= 5*time.Second {
				cluster.fail(subject, "the read ended after latency=%v with err=%v, expected ErrNoEvidence within 5 s", time.Since(startedAt), err)
			}
		}
		time.Sleep(lookupDelay)
		cluster.getProcess(gateway).dataPath.Cache.Remove(kept.id)
		startedAt := time.Now()
		cluster.requireSuccess(cluster.readVideo(gateway, kept))
		if err := cluster.readVideo(gateway, deleted); !errors.Is(err, videoid.ErrDeleted) {
			cluster.fail(deleted, "err=%v, expected ErrDeleted", err)
		}
		if latency := time.Since(startedAt); latency > 50*time.Millisecond {
			cluster.fail(kept, "the reads after the lookups took latency=%v", latency)
		}
	})
}

// Each read starts too late for the batch of the previous one, and the deleted video comes last.
func TestLookupsBeyondTheLimitWaitForABatch(t *testing.T) {
	const maxRunningBatchCount, lookupDelay = 64, 1500 * time.Millisecond
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, deleted *video) {
		videos := make([]*video, maxRunningBatchCount+16)
		for index := range videos {
			videos[index] = cluster.createHotVideo()
		}
		cluster.deleteDuringGap(deleted)
		receivers, firstCandidate := cluster.listRegionNodes(0), cluster.getHolder(0)
		var batchCount atomic.Int32
		cluster.failSteps(func(current step) bool {
			if isRequest(current, wire.ReadTombstones, firstCandidate) {
				batchCount.Add(1)
			}
			if isResponse(current, wire.ReadTombstones, gateway) {
				time.Sleep(lookupDelay)
			}
			return isTombstoneTransfer(current, receivers)
		})
		time.Sleep(deletionDelay)
		var reads sync.WaitGroup
		for _, subject := range append(videos, deleted) {
			reads.Go(func() {
				err := cluster.readVideo(gateway, subject)
				if subject == deleted && !errors.Is(err, videoid.ErrDeleted) || subject != deleted && err != nil {
					cluster.fail(subject, "isDeleted=%t err=%v", subject == deleted, err)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		if actual := batchCount.Load(); actual != maxRunningBatchCount {
			t.Errorf("batchCount=%d before the first answer, expected %d", actual, maxRunningBatchCount)
		}
		reads.Wait()
		if actual := batchCount.Load(); actual > maxRunningBatchCount+2 {
			t.Errorf("batchCount=%d, expected the waiting videos to share two batches", actual)
		}
	})
}

func TestUnansweredLookupIsRepeated(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, deleted *video) {
		cluster.deleteDuringGap(deleted)
		receivers, healedAt := cluster.listRegionNodes(0), time.Now()
		cluster.failSteps(func(current step) bool {
			return isTombstoneTransfer(current, receivers) || isResponse(current, wire.ReadTombstones, gateway) && time.Since(healedAt) < 3*time.Second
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
			if caller := current.process.node; isResponse(current, wire.ReadTombstones, caller) && clusterMap.Nodes[caller.index].Cell != videoCell {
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
		time.Sleep(2*time.Minute + 2*deletionDelay)
		violation := cluster.checkNotServed(gateway, deleted)
		cluster.setInterceptor(nil)
		time.Sleep(2 * time.Minute)
		expectNoBytes(cluster, gateway, deleted)
		if violation != nil {
			cluster.fail(deleted, "%v", violation)
		}
	})
}

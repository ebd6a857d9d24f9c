package simulation

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/datapath/rebuild"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// These scenarios have the stripes of release 0.6.0, whose start shards the backfill replaces with heads.

// simulateStartShards runs scenario before the upgrade from release 0.6.0 is finalized, with a stripe of that release.
func simulateStartShards(t *testing.T, scenario func(cluster *cluster, cold *video)) {
	t.Helper()
	settings := getWideStripeSettings()
	settings.formatVersion = clustermap.FormatVersion3
	runSimulation(t, settings, func(cluster *cluster) { scenario(cluster, cluster.createVideoWithStartShards()) })
}

func (cluster *cluster) createVideoWithStartShards() *video {
	cold := cluster.createColdVideoOfSize(headVideoBytes)
	cluster.requireStartShards(cold)
	return cold
}

func (cluster *cluster) requireStartShards(cold *video) {
	for slot := range cluster.getMap().GetAllSlots(0).All() {
		var expected []byte
		if startShard := cluster.computeStartShard(slot, cold); startShard != nil {
			expected = append([]byte{1}, startShard...)
		}
		if actual, err := readTrailer(cluster.getHolder(slot), cold, cluster.width, slot); err != nil || !bytes.Equal(actual, expected) {
			cluster.fail(cold, "slot=%d lacks the trailer of release 0.6.0: trailerBytes=%d err=%v", slot, len(actual), err)
		}
	}
}

// computeStartShard returns nil for a slot without one.
func (cluster *cluster) computeStartShard(slot int, subject *video) []byte {
	if slot%cluster.width == cluster.width-1 {
		return nil
	}
	source := (slot + cluster.width) % (clustermap.RegionCount * cluster.width)
	part := wire.ShardRange{Range: wire.ChunkRange{ID: subject.id, Count: 1}, Fragment: source}
	startShard, _, err := cluster.getLocalStore(source).ReadShards(part, localstore.DiskAccess{})
	cluster.requireSuccess(err)
	return append([]byte(nil), startShard...)
}

func TestColdStartStaysLocalWithAnyHolderStalled(t *testing.T) {
	t.Parallel()
	simulateStartShards(t, func(cluster *cluster, cold *video) {
		for slot := range cluster.getMap().GetAllSlots(0).All() {
			stalled := cluster.getHolder(slot)
			cluster.delaySteps(time.Minute, func(current step) bool { return isRequest(current, wire.ReadShards, stalled) })
			cluster.requireLocalStart(slot/cluster.width, cold)
		}
		cluster.setInterceptor(nil)
		defer cluster.isolateRegion(1)()
		cluster.requireLocalStart(0, cold)
	})
}

func TestColdStartUsesAnotherRegionWithTwoHoldersStalled(t *testing.T) {
	t.Parallel()
	simulateStartShards(t, func(cluster *cluster, cold *video) {
		stalled := cluster.getHolders(2, 3)
		cluster.crashNodes(stalled[0])
		cluster.delaySteps(time.Minute, func(current step) bool { return isRequest(current, wire.ReadShards, stalled[1]) })
		if latency := cluster.measureStart(0, cold); latency > 2*crossRegionRoundTrip {
			t.Errorf("latency=%v", latency)
		}
	})
}

func TestNoTrailerChangesBeforeUpgradeIsFinalized(t *testing.T) {
	t.Parallel()
	simulateStartShards(t, func(cluster *cluster, cold *video) {
		cluster.checkQuiescence(func() { time.Sleep(2 * scrubInterval) })
		cluster.drainNodes(cluster.getHolder(7))
		cluster.finishScenario()
		cluster.requireStartShards(cold)
		slot := cluster.getHeadSlot(0, cold)
		cluster.wipeNodes(cluster.getHolder(slot))
		cluster.finishScenario()
		if cluster.getLocalStore(slot).ReadHead(cold.id, slot) != nil {
			cluster.fail(cold, "repair has written a head")
		}
	})
}

func TestStartShardsServeWithoutAnyOneHolderDuringBackfill(t *testing.T) {
	t.Parallel()
	simulateStartShards(t, func(cluster *cluster, cold *video) {
		var stalled atomic.Pointer[node]
		cluster.setInterceptor(func(current step) error {
			if current.write != nil { // The backfill makes no progress.
				return errInjected
			}
			if target := stalled.Load(); target != nil && isRequest(current, wire.ReadShards, target) {
				time.Sleep(time.Minute)
			}
			return nil
		})
		cluster.finalizeUpgrade()
		for slot := range cluster.width {
			stalled.Store(cluster.getHolder(slot))
			maxLatency := crossRegionRoundTrip / 2
			if slot == cluster.getHeadSlot(0, cold) { // Only another region's holder can say that there is no head.
				maxLatency = 4 * crossRegionRoundTrip
			}
			if latency := cluster.measureStart(0, cold); latency > maxLatency {
				t.Errorf("slot=%d: latency=%v", slot, latency)
			}
		}
		stalled.Store(nil)
		cluster.crashNodes(cluster.getHolder(cluster.getHeadSlot(0, cold)))
		defer cluster.isolateRegion(0)()
		time.Sleep(2 * rebuild.RetentionPeriod)
		_, err := cluster.readSlice(cluster.getSpareNode(0), cold, 0, 1)
		cluster.requireSuccess(err)
	})
}

func TestStartShardsStayUntilTheirRegionHasTheHead(t *testing.T) {
	t.Parallel()
	simulateStartShards(t, func(cluster *cluster, cold *video) {
		deleted := cluster.createVideoWithStartShards()
		failing := cluster.getHolder(cluster.getHeadSlot(0, cold))
		cluster.failSteps(func(current step) bool { return current.write != nil && current.process.node == failing })
		cluster.finalizeUpgrade()
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(0), deleted))
		time.Sleep(2 * scrubInterval)
		heal := cluster.isolateRegion(0)
		time.Sleep(2 * rebuild.RetentionPeriod)
		if _, err := cluster.readSlice(cluster.getSpareNode(0), cold, 0, 1); err != nil {
			cluster.fail(cold, "an isolated region has neither the head nor its start shards: %v", err)
		}
		heal()
		cluster.finishScenario()
		for region := range clustermap.RegionCount {
			cluster.requireLocalStart(region, cold)
		}
		cluster.checkQuiescence(func() { time.Sleep(scrubInterval) })
	})
}

func TestBackfillOfHeadsSurvivesCrashAtAnyWrite(t *testing.T) {
	// A write has a step before it and one after it. The first three write heads, and the others remove start shards.
	for _, crashIndex := range []int32{1, 2, 5, 6, 7, 8, 15, 24} {
		t.Run(fmt.Sprint(crashIndex), func(t *testing.T) {
			t.Parallel()
			simulateStartShards(t, func(cluster *cluster, _ *video) {
				var stepCount atomic.Int32
				cluster.setInterceptor(func(current step) error {
					if current.write != nil && stepCount.Add(1) == crashIndex {
						cluster.crashNodes(current.process.node)
						return errInjected
					}
					return nil
				})
				cluster.finalizeUpgrade()
				time.Sleep(scrubInterval)
				if stepCount.Load() < crashIndex {
					t.Errorf("stepCount=%d, so no node has crashed", stepCount.Load())
				}
				cluster.finishScenario()
				if repairedCount := cluster.sumCounter("coralreel_repaired_records_total"); repairedCount != 0 {
					t.Errorf("repairedCount=%v, expected no loss of a fragment", repairedCount)
				}
			})
		})
	}
}

func TestWrongStartShardIsRemovedAndCostsNoFragment(t *testing.T) {
	t.Parallel()
	simulateStartShards(t, func(cluster *cluster, cold *video) {
		startShard := cluster.computeStartShard(1, cold)
		startShard[0]++
		cluster.overwriteTrailer(1, cold, erasure.TrailerStartShard.GetParts(startShard)...)
		// Every remaining local shard is needed, and no repair can hide the loss of a fragment.
		cluster.crashNodes(cluster.getHolder(2))
		cluster.failSteps(func(current step) bool { return current.write != nil })
		cluster.measureStart(0, cold)
		time.Sleep(time.Second)
		cluster.requireRecords(cluster.getHolder(1), cold, 1<<1|markerRecord)
		cluster.setInterceptor(nil)
		cluster.measureStart(0, cold)
		cluster.finishScenario()
		if trailer, err := readTrailer(cluster.getHolder(1), cold, cluster.width, 1); err != nil || len(trailer) > 0 {
			t.Errorf("trailerBytes=%d err=%v", len(trailer), err)
		}
	})
}

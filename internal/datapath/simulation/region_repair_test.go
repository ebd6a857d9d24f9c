package simulation

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const regionVideoCount, regionVideoBytes = 27, 2 * videoid.ChunkBytes

// simulateRegionRepair replaces region 0 of a cluster of width 9 with rebuild-region, and calls check once its holders
// have their fragments. prepare precedes their start.
func simulateRegionRepair(t *testing.T, prepare, check func(*cluster)) {
	settings := getScenarioSettings()
	settings.width, settings.machinesPerRegion = 9, 10
	runSimulation(t, settings, func(cluster *cluster) {
		var ids []videoid.ID
		for range regionVideoCount {
			ids = append(ids, cluster.createColdVideoOfSize(regionVideoBytes).id)
		}
		oldNodeCount := len(cluster.listNodes())
		cluster.wipeNodes(cluster.listRegionNodes(0)...)
		time.Sleep(2 * downTimeout)
		change := placement.Change{RebuildRegion: cluster.getMap().Regions[0]}
		for index := range settings.machinesPerRegion {
			change.Add = append(change.Add, describeNode(change.RebuildRegion, 1000+index, 1000+index))
		}
		cluster.requireSuccess(cluster.changeMap(change))
		prepare(cluster)
		cluster.startNodes(cluster.listNodes()[oldNodeCount:]...)
		for slot := range settings.width {
			cluster.waitForFragments(cluster.getHolder(slot), ids, len(ids), time.Minute)
		}
		check(cluster)
	})
}

// Each holder alone would write only its own fragment, from partial sums.
func TestRebuiltRegionDecodesEachVideoOnce(t *testing.T) {
	t.Parallel()
	simulateRegionRepair(t, func(cluster *cluster) { cluster.limitLinks(1 << 30) }, func(cluster *cluster) {
		decodesPerVideo := cluster.sumCounter("coralreel_repair_decodes_total") / regionVideoCount
		bytesPerByte := float64(cluster.getCrossRegionBytes()) / (regionVideoCount * regionVideoBytes)
		if decodesPerVideo > 1.2 || bytesPerByte > 1.3 {
			t.Errorf("decodesPerVideo=%.2f crossRegionBytesPerVideoByte=%.2f, expected about 1 of each", decodesPerVideo, bytesPerByte)
		}
	})
}

func TestRebuiltRegionReceivesOnlyItsFragments(t *testing.T) {
	t.Parallel()
	var readCount atomic.Int64
	simulateRegionRepair(t, func(cluster *cluster) {
		cluster.setInterceptor(func(current step) error {
			isRead := current.method == uint8(wire.ReadShards) || current.method == uint8(wire.SumShards)
			if isRead && !current.isResponse && current.caller.region == 0 {
				readCount.Add(1)
			}
			return nil
		})
	}, func(*cluster) {
		// One decode is 15 reads. A holder that starts before the others may rebuild a few videos alone.
		if readCount.Load() > 2*regionVideoCount {
			t.Errorf("readCount=%d by the rebuilt region for videoCount=%d", readCount.Load(), regionVideoCount)
		}
	})
}

func TestRegionRebuildsItselfWithoutDelegates(t *testing.T) {
	t.Parallel()
	simulateRegionRepair(t, func(cluster *cluster) {
		cluster.failSteps(func(current step) bool { return current.method == uint8(wire.RebuildFragments) })
	}, func(cluster *cluster) { cluster.setInterceptor(nil) })
}

package simulation

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/rebuild"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestLongRangeHedgesLocalHolderOnlyAfterOneRemoteRoundTrip(t *testing.T) {
	t.Parallel()
	const firstChunk, endChunk = wire.MaxRangeChunks, wire.MaxRangeChunks + 8
	settings := getScenarioSettings()
	settings.width, settings.machinesPerRegion = 9, 11
	runSimulation(t, settings, func(cluster *cluster) {
		cold := cluster.createColdVideoOfSize(endChunk * videoid.ChunkBytes)
		holder := cluster.getHolder(3)
		measureRange := func(holderDelay time.Duration) (latency time.Duration, readCount int32) {
			time.Sleep(2 * rebuild.RetentionPeriod)
			var counter atomic.Int32
			cluster.delaySteps(holderDelay, func(current step) bool {
				if current.write == nil && !current.isResponse && current.method == uint8(wire.ReadShards) {
					counter.Add(1)
				}
				return isRequest(current, wire.ReadShards, holder)
			})
			startedAt := time.Now()
			_, err := cluster.readSlice(cluster.getSpareNode(0), cold, firstChunk, endChunk)
			cluster.requireSuccess(err)
			return time.Since(startedAt), counter.Load()
		}
		for range 3 { // The resolver measures its links.
			measureRange(0)
		}
		_, expectedReadCount := measureRange(0)
		if _, readCount := measureRange(60 * time.Millisecond); readCount != expectedReadCount {
			t.Errorf("with a late holder: readCount=%d expectedReadCount=%d", readCount, expectedReadCount)
		}
		if latency, _ := measureRange(time.Minute); latency > 2*maxCrossRegionRoundTrip {
			t.Errorf("with a stalled holder: latency=%v, expected at most two round trips of %v", latency, maxCrossRegionRoundTrip)
		}
	})
}

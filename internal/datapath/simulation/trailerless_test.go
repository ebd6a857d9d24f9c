package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// Release 0.1.0 stores its fragments without a trailer.
func TestFragmentsWithoutTrailersServeAndGainHeads(t *testing.T) {
	t.Parallel()
	simulateStartShards(t, func(cluster *cluster, cold *video) {
		for slot := range cluster.getMap().GetAllSlots(0).All() {
			cluster.overwriteTrailer(slot, cold)
		}
		if latency := cluster.measureStart(0, cold); latency < crossRegionRoundTrip || latency > crossRegionRoundTrip*5/2 {
			t.Errorf("without trailers: latency=%v", latency)
		}
		cluster.finalizeUpgrade()
		time.Sleep(scrubInterval)
		cluster.finishScenario()
		cluster.requireHeads(cold)
		for region := range clustermap.RegionCount {
			cluster.requireLocalStart(region, cold)
		}
	})
}

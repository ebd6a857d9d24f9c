package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// maxCrossRegionRoundTrip includes the simulated jitter of both directions.
const maxCrossRegionRoundTrip = crossRegionRoundTrip * 5 / 4

// measureRangeLatency returns the latency of a cold range of 4 MiB that directly follows injectFault.
func measureRangeLatency(t *testing.T, injectFault func(*cluster)) (latency time.Duration) {
	simulateWideStripe(t, func(cluster *cluster) {
		cold := cluster.createColdVideoOfSize(2 * wire.MaxRangeChunks * videoid.ChunkBytes)
		injectFault(cluster)
		startedAt := time.Now()
		_, err := cluster.readSlice(cluster.getSpareNode(0), cold, wire.MaxRangeChunks, 2*wire.MaxRangeChunks)
		cluster.requireSuccess(err)
		latency = time.Since(startedAt)
	})
	return latency
}

func TestSilentHolderAddsAtMostOneRoundTrip(t *testing.T) {
	t.Parallel()
	latency := measureRangeLatency(t, func(cluster *cluster) {
		silent := cluster.getHolders(6, 11) // The rebuild meets one of them, whichever region it chooses.
		cluster.delaySteps(time.Minute, func(current step) bool { return isRequest(current, wire.ReadShards, silent...) })
	})
	var violation error
	if latency > 2*maxCrossRegionRoundTrip {
		violation = fmt.Errorf("latency=%v, expected at most two round trips of %v", latency, maxCrossRegionRoundTrip)
	}
	knownbug.ExpectFailure(t, violation)
}

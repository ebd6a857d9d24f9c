package simulation

import (
	"testing"
	"time"
)

func TestRequestDoesNotWaitForSuspectResolver(t *testing.T) {
	t.Parallel()
	for chunkIndex, maxLatency := range map[int]time.Duration{0: crossRegionRoundTrip / 2, 4: 3 * crossRegionRoundTrip / 2} {
		simulateWideStripe(t, func(cluster *cluster) {
			cold, resolver, gateway := cluster.createColdVideoOfSize(headVideoBytes), cluster.getSpareNode(0), cluster.getHolder(4)
			_, err := cluster.readSlice(resolver, cold, 0, 1)
			cluster.requireSuccess(err)
			defer cluster.pauseNode(resolver)()
			_, err = cluster.readSlice(gateway, cold, 0, 1) // Its unanswered call makes the resolver suspect.
			cluster.requireSuccess(err)
			startedAt := time.Now()
			if _, err := cluster.readSlice(gateway, cold, chunkIndex, chunkIndex+1); err != nil || time.Since(startedAt) > maxLatency {
				t.Errorf("chunkIndex=%d latency=%v maxLatency=%v err=%v", chunkIndex, time.Since(startedAt), maxLatency, err)
			}
		})
	}
}

package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The slow node answers pings and has no slot, so only its rebuilds reveal it.
func TestRotationSkipsResolverWhoseRebuildsAreLate(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		const readCount, maxLateCount, maxLatency = 12, 5, 200 * time.Millisecond
		cluster.waitUntilReady()
		var colds []*video
		for range readCount {
			colds = append(colds, cluster.createColdVideoOfSize(kilobyteVideoBytes))
		}
		slowNode := cluster.getSpareNode(0)
		cluster.setInterceptor(func(current step) error {
			if isRequest(current, wire.ReadChunks) && current.process.node == slowNode {
				time.Sleep(300 * time.Millisecond)
			}
			return nil
		})
		lateCount := 0
		observer := cluster.getProcess(cluster.getHolder(1)).dataPath.Network
		for _, cold := range colds {
			cluster.waitForRotationToPass(slowNode, cold)
			for observer.GetView().SelectRotatingResolver(0) != slowNode.index {
				time.Sleep(time.Millisecond)
			}
			startedAt := time.Now()
			cluster.requireSuccess(cluster.readVideo(cluster.getHolder(0), cold))
			if time.Since(startedAt) > maxLatency {
				lateCount++
			}
		}
		cluster.setInterceptor(nil)
		if lateCount == 0 || lateCount > maxLateCount {
			t.Errorf("lateCount=%d of readCount=%d, expected 1 to %d", lateCount, readCount, maxLateCount)
		}
	})
}

package simulation

import (
	"testing"
	"time"
)

// The sender has four times the receiver's rate, as four senders would have together.
func TestHandoffKeepsRateLimitOfItsReceiver(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		const fragmentBytes, receiverBytesPerSecond, seconds = 64 << 10, 1 << 20, 4
		ids := cluster.storeLibraries(nil, coldLibrary{videoCount: 200, sizeBytes: 3 * fragmentBytes})[0]
		cluster.startNodes(cluster.listNodes()...)
		cluster.drainNodes(cluster.getHolder(0))
		receiver := cluster.getHolder(0)
		cluster.getProcess(receiver).dataPath.SetRepairRate(receiverBytesPerSecond)
		cluster.waitForFragments(receiver, ids, 1, time.Minute)
		time.Sleep(seconds * time.Second)
		if receivedBytes := fragmentBytes * cluster.countFragments(receiver, ids); receivedBytes > (seconds+1)*receiverBytesPerSecond {
			t.Errorf("receivedBytes=%d in %d s, at bytesPerSecond=%d", receivedBytes, seconds, receiverBytesPerSecond)
		}
		cluster.waitForFragments(receiver, ids, len(ids), 15*time.Second)
	})
}

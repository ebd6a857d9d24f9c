package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestIdleNodeSkipsRounds(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		const peerCount = clustermap.RegionCount*clustermap.CandidateCount - 1
		cluster.createHotVideo()
		cluster.createColdVideo()
		time.Sleep(time.Minute)
		owner := cluster.getHolder(0)
		answers := cluster.recordSteps(func(current step) bool { return isResponse(current, wire.Summarize, owner) },
			func() { time.Sleep(10 * time.Minute) })
		if roundCount := len(answers) / peerCount; roundCount < 3 || roundCount > 10 {
			t.Errorf("roundCount=%d in 10 minutes, expected about 5 of the 30 periodic ones", roundCount)
		}
	})
}

// No event tells the holder of the write, and its own inventories stay as they are.
func TestIdleNodeRepairsMissedWriteWithinTwoRounds(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		holder := cluster.getHolder(4)
		for range 5 {
			time.Sleep(time.Minute)
			cluster.failSteps(func(current step) bool { return current.write != nil && current.process.node == holder })
			subject := cluster.createHotVideo()
			time.Sleep(time.Second)
			cluster.requireRecords(holder, subject, 0)
			cluster.setInterceptor(nil)
			time.Sleep(65 * time.Second)
			cluster.requireRecords(holder, subject, replicaRecord)
		}
	})
}

package simulation

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// A missing replica stands for an upload in progress: each attempt of the comparison inspects that video repeatedly.
func TestPauseDuringStatusDelaysItByDownTimeout(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, gateway, paused := cluster.createHotVideo(), cluster.getSpareNode(0), cluster.getHolder(3)
		time.Sleep(time.Minute)
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.ReadChunks) })
		cluster.loseRecord(cluster.getHolder(6), subject, localstore.GetReplicaKey(subject.id))
		cluster.loseRecord(cluster.getHolder(7), subject, localstore.GetReplicaKey(subject.id))
		measureStatus := func() time.Duration {
			startedAt := time.Now()
			cluster.requireCounts(gateway, 1, 1)
			return time.Since(startedAt)
		}
		baseline := measureStatus()
		pauseHolder := sync.OnceValue(func() func() { return cluster.pauseNode(paused) })
		time.AfterFunc(baseline*3/4, func() { pauseHolder() })
		if delay := measureStatus() - baseline; delay > downTimeout+time.Second/2 {
			t.Errorf("delay=%s baseline=%s downTimeout=%s", delay, baseline, downTimeout)
		}
		resume := pauseHolder()
		resume()
	})
}

// An upload during a pause can be stored as 3+3, so the region's running primary lacks it too.
func TestStatusDoesNotReinspectVideoThatPausedHolderDegrades(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		gateway, skipped := cluster.getSpareNode(0), cluster.listRegionNodes(2)
		cluster.failSteps(func(current step) bool {
			return isWrite(current, skipped...) || current.isResponse && current.method == uint8(wire.Summarize) && slices.Contains(skipped, current.process.node)
		})
		cluster.createHotVideo()
		defer cluster.pauseNode(cluster.getHolder(7))()
		cluster.requireSuccessWithin(downTimeout+time.Second, func() error {
			cluster.requireCounts(gateway, 1, 0)
			return nil
		})
	})
}

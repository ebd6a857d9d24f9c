package simulation

import (
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// One of the paused holders runs the comparison.
// The missing replicas stand for an upload in progress. See journal/bugs/status/pause-during-status.md.
func TestPauseOfTheComparingHolderDelaysStatusByDownTimeout(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, gateway := cluster.createHotVideo(), cluster.getSpareNode(0)
		time.Sleep(time.Minute)
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.ReadChunks) })
		for _, holder := range cluster.getHolders(6, 7) {
			cluster.loseRecord(holder, subject, localstore.GetReplicaKey(subject.id))
		}
		measureStatus := func() time.Duration {
			startedAt := time.Now()
			cluster.requireCounts(gateway, 1, 1)
			return time.Since(startedAt)
		}
		for _, holder := range cluster.getHolders(0, 1, 2) {
			baseline := measureStatus()
			pauseHolder := sync.OnceValue(func() func() { return cluster.pauseNode(holder) })
			time.AfterFunc(baseline*7/8, func() { pauseHolder() })
			if delay := measureStatus() - baseline; delay > downTimeout+time.Second {
				t.Errorf("holder=%s delay=%s baseline=%s downTimeout=%s", holder.name, delay, baseline, downTimeout)
			}
			resume := pauseHolder()
			resume()
			time.Sleep(10 * time.Second)
		}
	})
}

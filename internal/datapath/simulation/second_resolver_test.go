package simulation

import (
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The pause stands for a wait for a core, during which the second candidate names another resolver.
func TestLateCandidateCausesNoSecondRebuild(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		cold := cluster.createColdVideoOfSize(headVideoBytes)
		isRebuiltBy := func(gateway *node) bool {
			return len(cluster.recordSteps(func(current step) bool { return isResponse(current, wire.ReadShards, gateway) }, func() {
				_, err := cluster.readSlice(gateway, cold, 1, 2)
				cluster.requireSuccess(err)
			})) > 0
		}
		if !isRebuiltBy(cluster.getHolder(3)) || isRebuiltBy(cluster.getHolder(4)) {
			cluster.fail(cold, "the first gateway is not the only resolver")
		}
		defer cluster.pauseNode(cluster.getHolder(0))()
		if isRebuiltBy(cluster.getSpareNode(0)) {
			t.Error("a second node of the region rebuilt the range")
		}
	})
}

// Each gateway starts before the previous one has its answer, and the late candidates then answer some of them.
func TestBurstWithLateCandidatesHasOneResolver(t *testing.T) {
	t.Parallel()
	for _, lateSlots := range [][]int{{0}, {0, 1}} {
		simulateWideStripe(t, func(cluster *cluster) {
			cold := cluster.createColdVideoOfSize(headVideoBytes)
			isShard := func(current step) bool { return isResponse(current, wire.ReadShards, current.process.node) }
			resolvers := map[string]bool{}
			for _, record := range cluster.recordSteps(isShard, func() {
				var reads sync.WaitGroup
				defer reads.Wait()
				for _, late := range cluster.getHolders(lateSlots...) {
					resume := cluster.pauseNode(late)
					reads.Go(func() { time.Sleep(200 * time.Millisecond); resume() })
				}
				for _, gateway := range append(cluster.getHolders(3, 4), cluster.getSpareNode(0)) {
					reads.Go(func() {
						if _, err := cluster.readSlice(gateway, cold, 1, 2); err != nil {
							t.Error(err)
						}
					})
					time.Sleep(95 * time.Millisecond)
				}
			}) {
				resolvers[record.node.name] = true
			}
			if len(resolvers) != 1 {
				t.Errorf("lateSlots=%v resolvers=%v, expected one", lateSlots, resolvers)
			}
		})
	}
}

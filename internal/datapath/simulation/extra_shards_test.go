package simulation

import (
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

func (cluster *cluster) sumCounter(name string) (sum float64) {
	for _, member := range cluster.listRunningNodes() {
		families, err := cluster.getProcess(member).dataPath.Demoter.Registerer.(prometheus.Gatherer).Gather()
		cluster.requireSuccess(err)
		for _, family := range families {
			if family.GetName() == name {
				sum += family.GetMetric()[0].GetCounter().GetValue()
			}
		}
	}
	return sum
}

func TestBurstRequestsExtraShardsOnlyForLateHolder(t *testing.T) {
	const sizeBytes = 32 * videoid.ChunkBytes
	for _, hasLateHolder := range []bool{false, true} {
		simulateWideStripe(t, func(cluster *cluster) {
			cold, late := cluster.createColdVideoOfSize(sizeBytes), cluster.getHolder(4)
			resume := func() {}
			if hasLateHolder {
				resume = cluster.pauseNode(late)
			}
			var reads sync.WaitGroup
			for _, gateway := range cluster.listRunningNodes() {
				if gateway != late {
					reads.Go(func() {
						if err := cluster.readVideo(gateway, cold); err != nil {
							t.Error(err)
						}
					})
				}
			}
			reads.Wait()
			resume()
			fragmentBytes := sizeBytes / cluster.getProcess(cluster.getHolder(0)).dataPath.Network.GetView().GetDataFragmentCount(0)
			if extraBytes := int(cluster.sumCounter("coralreel_extra_shard_bytes_total")); (extraBytes > 0) != hasLateHolder || extraBytes > fragmentBytes {
				t.Errorf("hasLateHolder=%t extraBytes=%d fragmentBytes=%d", hasLateHolder, extraBytes, fragmentBytes)
			}
		})
	}
}

package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
)

// No other node of its cell can tell a held node of the deletions that it has missed.
func TestHeldNodeServesNoCachedVideoThatWasDeletedDuringAFault(t *testing.T) {
	for name, startFault := range map[string]func(*cluster, *node) (endFault func()){
		"pause":     (*cluster).pauseNode,
		"isolation": func(cluster *cluster, held *node) func() { return cluster.isolateRegion(held.region) },
		"one link":  func(cluster *cluster, held *node) func() { return cluster.cutLinks(held.region, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runSimulation(t, getScenarioSettings(), func(cluster *cluster) {
				cluster.requireSuccess(cluster.changeMap(placement.Change{Hold: true, Add: []placement.NodeSpec{{
					Name: "held", Region: cluster.getMap().Regions[0], Machine: "held", Weight: 1, Endpoint: clustermap.Endpoint{Address: "held:1"},
				}}}))
				cluster.waitForConvergence(2 * time.Second)
				nodes, remote := cluster.listNodes(), cluster.listRegionNodes(1)[0]
				held := nodes[len(nodes)-1]
				for seed, duration := range []time.Duration{0, 3 * time.Second, 2 * time.Minute} {
					subject, err := cluster.uploadVideo(held, uint64(seed+1), smallVideoBytes)
					cluster.requireSuccess(err)
					for range 3 {
						cluster.checkReads(held)
					}
					endFault := startFault(cluster, held)
					cluster.requireSuccess(cluster.deleteVideo(remote, subject))
					time.Sleep(duration)
					endFault()
					time.Sleep(5 * time.Second)
					cluster.checkReads(held)
				}
			})
		})
	}
}

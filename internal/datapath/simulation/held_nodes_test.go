package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
)

// The held node is alone in its cell, which has no group and no node in the other regions.
func TestHeldNodeIsAGatewayThatFollowsDeletions(t *testing.T) {
	t.Parallel()
	runSimulation(t, getScenarioSettings(), func(cluster *cluster) {
		region := cluster.getMap().Regions[0]
		name := fmt.Sprintf("%s-held", region)
		cluster.requireSuccess(cluster.changeMap(placement.Change{Hold: true, Add: []placement.NodeSpec{
			{Name: name, Region: region, Machine: name, Weight: 1, Endpoint: clustermap.Endpoint{Address: name + ":1"}},
		}}))
		cluster.waitForConvergence(2 * time.Second)
		nodes := cluster.listNodes()
		held := nodes[len(nodes)-1]
		if groups := cluster.getMap().GetNodeGroups(held.index); len(groups) > 0 {
			t.Errorf("the held node has groups=%v", groups)
		}
		var videos []*video
		for seed := range uint64(3) {
			subject, err := cluster.uploadVideo(held, seed+1, 100)
			cluster.requireSuccess(err)
			videos = append(videos, subject)
		}
		cluster.requireSuccess(cluster.demoteVideo(held, videos[0]))
		cluster.checkReads(held)
		cluster.requireSuccess(cluster.deleteVideo(nodes[0], videos[1]))
		cluster.requireSuccess(cluster.deleteVideo(held, videos[2]))
		time.Sleep(5 * time.Second)
		cluster.checkReads(held)
		cluster.crashNodes(held)
		cluster.startNodes(held)
		cluster.waitForConvergence(2 * time.Second)
		for _, gateway := range []*node{held, nodes[0]} {
			cluster.checkReads(gateway)
			cluster.checkStatus(gateway)
		}
	})
}

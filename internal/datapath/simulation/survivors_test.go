package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// spendBudget wipes or stops a region plus two machines, and returns those of their nodes that were running.
func (cluster *cluster) spendBudget(random *rand.Rand, isWipe bool) []*node {
	loseNodes, name := cluster.powerOffNodes, "stopped region"
	if isWipe {
		loseNodes, name = cluster.wipeNodes, "wiped region"
	}
	cluster.countEvent(name)
	runningNodes := cluster.listRunningNodes()
	loseNodes(cluster.listRegionNodes(random.IntN(clustermap.RegionCount))...)
	for range 2 {
		loseNodes(cluster.listMachineNodes(chooseElement(random, cluster.listRunningNodes()).machine)...)
	}
	return slices.DeleteFunc(runningNodes, func(member *node) bool { return cluster.getProcess(member) != nil })
}

// checkSurvivors expects to read and list every video with no operator's help, also after a restart of all running nodes.
func (cluster *cluster) checkSurvivors(random *rand.Rand) {
	survivors := cluster.listRunningNodes()
	time.Sleep(2 * downTimeout)
	cluster.checkReads(chooseElement(random, survivors))

	cluster.countEvent("restart of the survivors")
	cluster.crashNodes(survivors...)
	cluster.startNodes(survivors...)
	time.Sleep(4 * downTimeout)
	gateway := chooseElement(random, survivors)
	cluster.checkReads(gateway)
	if _, err := cluster.listVideos(gateway, 100); err != nil {
		cluster.fail(nil, "gateway=%s cannot list the videos: %v", gateway.name, err)
	}
}

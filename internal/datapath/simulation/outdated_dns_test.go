package simulation

import (
	"testing"
	"time"
)

// Region 2 is down, and only the nodes of its own region still find the former process at its address.
// TestFormerProcessCountsTowardNoQuorum covers a finalized cluster.
func TestFormerProcessAcknowledgesNoWriteOfItsOutdatedRegion(t *testing.T) {
	t.Parallel()
	runSimulation(t, getUnfinalizedSettings(), func(cluster *cluster) {
		subject, former, gateway := cluster.createHotVideo(), cluster.getHolder(0), cluster.getSpareNode(0)
		cluster.crashNodes(cluster.listRegionNodes(2)...)
		cluster.refuseCaller(former, cluster.listRegionNodes(0)...)
		time.Sleep(5 * time.Second)
		if cluster.deleteVideo(gateway, subject) == nil {
			cluster.fail(nil, "a deletion that needs the former process was acknowledged")
		}
		cluster.setInterceptor(nil)
		time.Sleep(5 * time.Second)
		cluster.requireSuccess(cluster.deleteVideo(gateway, subject))
	})
}

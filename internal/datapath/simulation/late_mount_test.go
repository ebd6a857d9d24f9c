package simulation

import (
	"slices"
	"testing"
	"time"
)

func TestGroupServesAfterLateMountsWithOneMachineDown(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		kept, deleted := cluster.createColdVideo(), deleteWhileFirstRegionIsStopped(cluster)
		dead := cluster.getHolder(3)
		cluster.powerOffNodes(dead)
		others := slices.DeleteFunc(cluster.listNodes(), func(member *node) bool { return member == dead })
		cluster.restartWithoutVolumes(others, 1, 2)
		time.Sleep(20 * time.Second)
		expectNoBytes(cluster, cluster.getHolder(0), deleted)
		// The region that has missed the delete is intact first.
		cluster.mountVolumes(cluster.listRegionNodes(0)...)
		time.Sleep(20 * time.Second)
		expectNoBytes(cluster, cluster.getHolder(0), deleted)
		cluster.mountVolumes(others...)
		time.Sleep(20 * time.Second)
		expectNoBytes(cluster, cluster.getHolder(0), deleted)
		cluster.requireSuccess(cluster.readVideo(cluster.getHolder(0), kept))
		cluster.expectListed(cluster.getHolder(0), kept)
		cluster.finishScenario()
	})
}

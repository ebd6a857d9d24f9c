package simulation

import (
	"testing"
	"time"
)

func TestRebuiltVolumeDoesNotBlockCopiedCluster(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createColdVideo()
		cluster.getDisk(cluster.getHolder(1)).FailVolume(0)
		time.Sleep(time.Minute)
		cluster.crashNodes(cluster.listNodes()...)
		cluster.startCopies(cluster.listNodes())
		time.Sleep(time.Minute)
		cluster.requireSuccess(cluster.readVideo(cluster.getHolder(0), subject))
		cluster.createHotVideo()
	})
}

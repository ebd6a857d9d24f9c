package simulation

import (
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The oracle checks after every write that each video survives a region plus two machines. So in
// these scenarios any video that status reports as at risk is a false alarm.

func (cluster *cluster) collectStatus(gateway *node) status.Cluster {
	return cluster.collectCheckedStatus(cluster.getProcess(gateway))
}

func (cluster *cluster) requireNothingAtRisk(gateway *node, expectedVideoCount int) status.Cluster {
	cluster.t.Helper()
	actual := cluster.collectStatus(gateway)
	if actual.AtRiskVideos != 0 || actual.UnassessedGroups != 0 || actual.Videos != expectedVideoCount {
		cluster.t.Errorf("atRiskVideos=%d unassessedGroups=%d videos=%d, expected 0, 0 and %d",
			actual.AtRiskVideos, actual.UnassessedGroups, actual.Videos, expectedVideoCount)
	}
	return actual
}

func TestStatusDuringBulkDemotion(t *testing.T) {
	const videoCount, demotionInterval = 150, 20 * time.Millisecond
	simulateScenario(t, func(cluster *cluster) {
		gateway, videos := cluster.getSpareNode(0), make([]*video, videoCount)
		for index := range videos {
			videos[index] = cluster.createHotVideo()
		}
		time.Sleep(2 * time.Second)
		laggingHolder := cluster.getHolder(4)
		cluster.delaySteps(time.Second, func(current step) bool { return isRequest(current, wire.Commit, laggingHolder) })
		var demotions sync.WaitGroup
		for index, subject := range videos {
			demotions.Go(func() {
				time.Sleep(time.Duration(index) * demotionInterval)
				if err := cluster.demoteVideo(gateway, subject); err != nil {
					cluster.fail(subject, "demote: %v", err)
				}
			})
		}
		for end := time.Now().Add(videoCount * demotionInterval); time.Now().Before(end); {
			cluster.requireNothingAtRisk(gateway, videoCount)
		}
		demotions.Wait()
		cluster.finishScenario()
	})
}

func TestStatusWaitsForSlowNodes(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.createColdVideo()
		gateway := cluster.getSpareNode(0)
		for _, slowHolder := range cluster.getHolders(0, 3) {
			time.AfterFunc(downTimeout/2, cluster.pauseNode(slowHolder))
		}
		cluster.requireNothingAtRisk(gateway, 1)
		resume := cluster.pauseNode(cluster.getHolder(0))
		if actual := cluster.requireNothingAtRisk(gateway, 1); actual.DegradedVideos != 1 {
			cluster.t.Errorf("degradedVideos=%d with a holder that stays paused, expected 1", actual.DegradedVideos)
		}
		resume()
		cluster.finishScenario()
	})
}

func TestStatusCountsPreviousHolders(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.createHotVideo()
		cluster.createColdVideo()
		time.Sleep(2 * time.Second)
		gateway, previousHolders := cluster.getHolder(8), cluster.getHolders(0, 3)
		cluster.failSteps(func(current step) bool { return current.write != nil && !current.write.IsApplied })
		cluster.drainNodes(previousHolders...)
		time.Sleep(2 * time.Second)
		if actual := cluster.requireNothingAtRisk(gateway, 2); actual.DegradedVideos != 2 || actual.MovingSlots != 2 {
			cluster.t.Errorf("degradedVideos=%d movingSlots=%d, expected 2 and 2", actual.DegradedVideos, actual.MovingSlots)
		}

		cluster.crashNodes(previousHolders[0])
		for _, member := range cluster.requireNothingAtRisk(gateway, 2).Nodes {
			if member.Name == previousHolders[1].name && member.IsSafeToStop {
				cluster.t.Errorf("node=%s is safe to stop, although it has the records of a second moving slot", member.Name)
			}
		}
		cluster.crashNodes(previousHolders[1])
		if actual := cluster.collectStatus(gateway); actual.AtRiskVideos != 2 {
			cluster.t.Errorf("atRiskVideos=%d without both previous holders, expected 2", actual.AtRiskVideos)
		}
		cluster.finishScenario()
	})
}

func TestStatusWaitsOnceForPausedNode(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.machinesPerRegion = 3 // Every node is then in the sample of the link probes.
	runSimulation(t, settings, func(cluster *cluster) {
		time.Sleep(5 * time.Second)
		defer cluster.pauseNode(cluster.listRegionNodes(2)[0])()
		startedAt := time.Now()
		cluster.collectStatus(cluster.getHolder(0))
		if duration := time.Since(startedAt); duration > downTimeout+time.Second {
			t.Errorf("duration=%v, expected about downTimeout=%v", duration, downTimeout)
		}
	})
}

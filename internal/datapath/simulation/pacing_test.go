package simulation

import (
	"testing"
	"time"
)

// One node coordinates the only group, and its pacer admits 128 small videos a second.
func TestPacedDemotionClearsBacklog(t *testing.T) {
	const videoCount, pacedTime = 768, 6 * time.Second
	t.Parallel()
	settings := getScenarioSettings()
	settings.halfLife, settings.schedulingDelay = 2*time.Second, time.Second
	runSimulation(t, settings, func(cluster *cluster) {
		cluster.setDemotionPaused(true)
		videos := make([]*video, videoCount)
		for index := range videos {
			videos[index] = cluster.createHotVideo()
		}
		cluster.crashNodes(cluster.getHolder(4))
		time.Sleep(10 * time.Second)
		cluster.setDemotionPaused(false)
		startedAt := time.Now()
		cluster.requireReleaseWithin(pacedTime+2*time.Second, videos...)
		if duration := time.Since(startedAt); duration < pacedTime*3/4 {
			t.Errorf("duration=%v, expected about pacedTime=%v", duration, pacedTime)
		}
	})
}

func TestShortenedPinReleasesReplicasAtItsEnd(t *testing.T) {
	settings := getScenarioSettings()
	settings.halfLife = 20 * time.Second
	runSimulation(t, settings, func(cluster *cluster) {
		subject := cluster.createPromotedVideo()
		time.Sleep(2 * settings.halfLife)
		cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(0), subject, time.Second, 0))
		cluster.requireReleaseWithin(settings.halfLife*5/4, subject)
	})
}

func (cluster *cluster) setDemotionPaused(isPaused bool) {
	cluster.withLock(func() {
		next := cluster.currentMap.Clone()
		next.Epoch, next.IsDemotionPaused = next.Epoch+1, isPaused
		cluster.publishMapLocked(next)
	})
}

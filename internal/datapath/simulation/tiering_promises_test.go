package simulation

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestForcedDemotionFailsWhilePaused(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createHotVideo()
		cluster.setDemotionPaused(true)
		time.Sleep(10 * time.Second)
		if err := cluster.demoteVideo(cluster.getSpareNode(0), subject); err == nil {
			t.Error("the demotion succeeded while IsDemotionPaused=true")
		}
		cluster.requireRecords(cluster.getHolder(0), subject, replicaRecord)
	})
}

func TestIdleVideoIsReleasedByItsTimeout(t *testing.T) {
	for _, viewCount := range []int{1, 2, 40} {
		for phase := range 3 {
			t.Run(fmt.Sprintf("viewCount=%d/phase=%d", viewCount, phase), func(t *testing.T) {
				simulateWithHalfLife(t, pinTestHalfLife, func(cluster *cluster) {
					time.Sleep(time.Duration(phase) * pinTestHalfLife)
					subject := cluster.createHotVideo()
					for region := range 3 {
						cluster.recordViews(cluster.getSpareNode(region), subject, viewCount)
					}
					timeoutHalfLives := 16.0
					for timeoutHalfLives > 2+4*float64(viewCount)*math.Exp2(-timeoutHalfLives/16) {
						timeoutHalfLives -= 0.01
					}
					time.Sleep(time.Duration(timeoutHalfLives * float64(pinTestHalfLife)))
					cluster.requireReplicaCount(subject, 0)
				})
			})
		}
	}
}

func (cluster *cluster) countDemotions() float64 {
	return cluster.sumCounter("coralreel_demotions_total")
}

func TestRacingCoordinatorsCountOneDemotion(t *testing.T) {
	delayedSteps := map[string]func(step) bool{
		"drops":                     func(current step) bool { return isReplicaDrop(current, current.process.node) },
		"releases of other regions": func(current step) bool { return isRequest(current, wire.Release) && current.process.region != 0 },
	}
	for name, isDelayed := range delayedSteps {
		t.Run(name, func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				subject, firstResult := cluster.createPromotedVideo(), make(chan error, 1)
				initialCount := cluster.countDemotions()
				cluster.delaySteps(4*time.Second, isDelayed)
				go func() { firstResult <- cluster.demoteVideo(cluster.getSpareNode(0), subject) }()
				time.Sleep(2 * time.Second)
				cluster.setInterceptor(nil)
				cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(1), subject))
				cluster.requireSuccess(<-firstResult)
				if demotionCount := cluster.countDemotions() - initialCount; demotionCount != 1 {
					t.Errorf("demotionCount=%v, expected 1", demotionCount)
				}
			})
		})
	}
}

func TestPromotionWaitsForBusyPrimary(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createColdVideo()
		time.AfterFunc(1500*time.Millisecond, cluster.pauseNode(cluster.getHolder(0)))
		cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(0), subject, time.Hour, 0))
		cluster.requireReplicaCount(subject, 2)
	})
}

package simulation

import (
	"fmt"
	"testing"
	"time"
)

func TestPinLastsItsDurationAtAnyClockOffsetOfOneNode(t *testing.T) {
	const duration, tolerance = time.Minute, 2 * time.Second
	for _, offset := range []time.Duration{-48 * time.Hour, -2 * duration, 48 * time.Hour} {
		for _, role := range []string{"coordinator", "candidate", "both"} {
			t.Run(fmt.Sprintf("offset=%v,role=%s", offset, role), func(t *testing.T) {
				simulateScenario(t, func(cluster *cluster) {
					subject, coordinator, skewed := cluster.createColdVideo(), cluster.getSpareNode(0), cluster.getHolder(2)
					switch role {
					case "coordinator":
						skewed = coordinator
					case "both":
						coordinator = skewed
					}
					cluster.getProcess(skewed).suspendedTime.Add(int64(offset))
					cluster.requireSuccess(cluster.pinVideo(coordinator, subject, duration, 0))
					time.Sleep(duration - tolerance)
					cluster.requirePinOnCandidates(t, subject)
					time.Sleep(2 * tolerance)
					cluster.requireSuccess(cluster.checkNotPinned(subject))
				})
			})
		}
	}
}

// The scheduler caches a replica's retention until the revision changes.
func TestShorterPinReleasesReplicasEarlier(t *testing.T) {
	simulateWithHalfLife(t, pinTestHalfLife, func(cluster *cluster) {
		subject := cluster.createPromotedVideo()
		time.Sleep(pinTestReleaseTime)
		revision := cluster.getHeatTracker(0).GetRevision()
		cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(0), subject, time.Second, 0, 1, 2))
		if cluster.getHeatTracker(0).GetRevision() == revision {
			t.Errorf("revision=%d has not changed with the pin", revision)
		}
		time.Sleep(pinTestReleaseTime)
		cluster.requireReplicaCount(subject, 0)
	})
}

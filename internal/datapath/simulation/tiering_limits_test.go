package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// checkPromotion returns an error unless both primaries of region 0 have a replica.
func (cluster *cluster) checkPromotion(subject *video) error {
	for slot := range clustermap.PrimaryCount {
		if records := cluster.getRecords(cluster.getHolder(slot), subject); records&replicaRecord == 0 {
			return fmt.Errorf("slot=%d has records=%v, expected a replica", slot, records)
		}
	}
	return nil
}

func TestPinSurvivesDiskLossOfAllRegionalCandidates(t *testing.T) {
	simulateWithHalfLife(t, pinTestHalfLife, func(cluster *cluster) {
		subject := cluster.createColdVideo()
		cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(1), subject, time.Hour, 0))
		time.Sleep(10 * time.Second)
		cluster.requireSuccess(cluster.checkPromotion(subject))
		cluster.wipeNodes(cluster.getHolders(0, 1, 2)...)
		cluster.restoreNodes()
		time.Sleep(pinTestReleaseTime)
		cluster.requireRecords(cluster.getHolder(2), subject, markerRecord|1<<2) // Repair has reached the new disks.
		cluster.requireSuccess(cluster.checkPromotion(subject))
	})
}

func TestViewsSinceHeatSnapshotSurviveCrash(t *testing.T) {
	simulateWithHalfLife(t, longHalfLife, func(cluster *cluster) {
		checkTenViews := func(crashed ...*node) error {
			subject := cluster.createColdVideo()
			time.Sleep(time.Second)
			cluster.recordViews(cluster.getSpareNode(0), subject, 5)
			time.Sleep(time.Minute)
			cluster.requireReplicaCount(subject, 0)
			cluster.crashNodes(crashed...)
			cluster.startNodes(crashed...)
			time.Sleep(10 * time.Second)
			cluster.recordViews(cluster.getSpareNode(0), subject, 5)
			time.Sleep(time.Minute)
			return cluster.checkPromotion(subject)
		}
		cluster.requireSuccess(checkTenViews())
		knownbug.ExpectFailure(t, checkTenViews(cluster.getHolders(0, 1, 2)...))
	})
}

func TestDemotionIsCountedIfSecondCoordinatorDropsLowestReplica(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, firstResult := cluster.createPromotedVideo(), make(chan error, 1)
		initialCount := cluster.countDemotions()
		// A coordinator skips its last pending holder, so a slower one makes it wait for the lowest slot.
		delays := map[*node]time.Duration{cluster.getHolder(0): 4 * time.Second, cluster.getHolder(5): 8 * time.Second}
		cluster.setInterceptor(func(current step) error {
			if isRequest(current, wire.Release) {
				time.Sleep(delays[current.process.node])
			}
			return nil
		})
		go func() { firstResult <- cluster.demoteVideo(cluster.getSpareNode(0), subject) }()
		time.Sleep(2 * time.Second)
		cluster.requireReplicaCount(subject, 1)
		cluster.setInterceptor(nil)
		// A coordinator in region 0 gets all of that region's votes before its quorum.
		cluster.requireSuccess(cluster.demoteVideo(cluster.getHolder(2), subject))
		cluster.requireSuccess(<-firstResult)
		cluster.requireReplicaCount(subject, 0)
		if demotionCount := cluster.countDemotions() - initialCount; demotionCount != 1 {
			t.Errorf("demotionCount=%v, expected 1", demotionCount)
		}
	})
}

// The first attempt goes on without the lowest holder, and a later one releases its replica.
func TestDemotionIsCountedOnceIfLowestHolderIsLate(t *testing.T) {
	for _, method := range []uint8{uint8(wire.Commit), uint8(wire.Release)} {
		for _, delay := range []time.Duration{2 * time.Second, 3 * time.Second, 6 * time.Second} {
			t.Run(fmt.Sprintf("method=%d,delay=%v", method, delay), func(t *testing.T) {
				simulateScenario(t, func(cluster *cluster) {
					subject, holder := cluster.createHotVideo(), cluster.getHolder(0)
					cluster.delaySteps(delay, func(current step) bool { return current.method == method && current.process.node == holder })
					cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(0), subject))
					cluster.setInterceptor(nil)
					time.Sleep(2 * time.Minute)
					cluster.requireReplicaCount(subject, 0)
					if demotionCount := cluster.countDemotions(); demotionCount != 1 {
						t.Errorf("demotionCount=%v, expected 1", demotionCount)
					}
				})
			})
		}
	}
}

// At the simulation's repair rate of 4 MiB/s, these replicas take 4 s.
func TestDrainMovesPromotedReplicasAtTheRepairRate(t *testing.T) {
	const videoCount, sizeBytes = 16, 1 << 20
	simulateWithHalfLife(t, longHalfLife, func(cluster *cluster) {
		videos, gateway := make([]*video, videoCount), cluster.getSpareNode(0)
		for index := range videos {
			var err error
			videos[index], err = cluster.uploadVideo(gateway, uint64(index+1), sizeBytes)
			cluster.requireSuccess(err)
			cluster.requireSuccess(cluster.demoteVideo(gateway, videos[index]))
			cluster.requireSuccess(cluster.pinVideo(gateway, videos[index], time.Hour, 0))
		}
		cluster.drainNodes(cluster.getHolder(0))
		receiver, drainedAt := cluster.getHolder(0), time.Now()
		var arrivalTimes []time.Time
		for ; len(videos) > 0; time.Sleep(10 * time.Millisecond) {
			videos = slices.DeleteFunc(videos, func(subject *video) bool { return cluster.getRecords(receiver, subject)&replicaRecord != 0 })
			for len(arrivalTimes) < videoCount-len(videos) {
				arrivalTimes = append(arrivalTimes, time.Now())
			}
			if time.Since(drainedAt) > 2*time.Minute {
				t.Fatalf("node=%s lacks replicaCount=%d", receiver.name, len(videos))
			}
		}
		// Each half is checked, because a pause between two unlimited bursts is no rate limit.
		for index, arrivedAt := range arrivalTimes[videoCount/2-1:] {
			if elapsed := arrivedAt.Sub(arrivalTimes[index]); elapsed < time.Second {
				t.Fatalf("movedBytes=%d in elapsed=%v", videoCount/2*sizeBytes, elapsed)
			}
		}
	})
}

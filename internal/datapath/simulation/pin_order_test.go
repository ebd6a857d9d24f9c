package simulation

import (
	"context"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/pin"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/tiering/heattracker"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func (cluster *cluster) getHeatTracker(slot int) *heattracker.Tracker {
	return cluster.getProcess(cluster.getHolder(slot)).dataPath.Demoter.Heat
}

// The video has no pin record when it is demoted.
func TestDemotionEndsEarlierPinThatIsLateAtBothPrimaries(t *testing.T) {
	delayedSteps := map[string]func(step) bool{
		"request": func(current step) bool { return isRequest(current, wire.Pin) },
		"copy":    func(current step) bool { return isRequest(current, wire.ReadShards) },
	}
	for name, isDelayed := range delayedSteps {
		t.Run(name, func(t *testing.T) {
			simulateWithHalfLife(t, longHalfLife, func(cluster *cluster) {
				subject := cluster.createColdVideo()
				cluster.delaySteps(2*time.Second, isDelayed)
				ctx, cancel := context.WithTimeout(cluster.ctx, 200*time.Millisecond)
				defer cancel()
				if cluster.getProcess(cluster.getSpareNode(1)).dataPath.Promoter.Pin(ctx, []videoid.ID{subject.id}, []int{0}, time.Hour)[0] == nil {
					t.Error("the delayed pin succeeded, expected a timeout")
				}
				cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(0), subject))
				time.Sleep(5 * time.Minute)
				cluster.requireSuccess(cluster.checkNotPinned(subject))
				cluster.requireReplicaCount(subject, 0)
			})
		})
	}
}

// The direct calls stand for a coordinator whose clock is ahead.
func TestLaterRequestSupersedesVersionOfAnyClock(t *testing.T) {
	simulateWithHalfLife(t, pinTestHalfLife, func(cluster *cluster) {
		subject := cluster.createColdVideo()
		for _, clockOffset := range []time.Duration{time.Hour, 3 * time.Hour} {
			cluster.storePinEntry(subject, pin.Entry{Version: time.Now().Add(clockOffset).UnixNano()}, 0)
			cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(1), subject, time.Hour, 0))
			time.Sleep(pinTestReleaseTime)
			cluster.requirePinOnCandidates(t, subject)
			cluster.storePinEntry(subject, newPinEntry(clockOffset+time.Hour), 0)
			cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(0), subject))
			time.Sleep(pinTestReleaseTime)
			cluster.requireSuccess(cluster.checkNotPinned(subject))
			cluster.requireReplicaCount(subject, 0)
		}
	})
}

func TestConcurrentPromotionsOfOneVideoSucceed(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createColdVideo()
		var promotions errgroup.Group
		for _, gateway := range cluster.listNodes() {
			promotions.Go(func() error { return cluster.pinVideo(gateway, subject, time.Hour, 0, 1, 2) })
			time.Sleep(10 * time.Millisecond)
		}
		cluster.requireSuccess(promotions.Wait())
	})
}

func TestHolderThatMissedDemotionReleasesReplicaWithManyPinRecords(t *testing.T) {
	simulateWithHalfLife(t, longHalfLife, func(cluster *cluster) {
		subject, absent := cluster.createHotVideo(), cluster.getHolder(4)
		resume := cluster.pauseNode(absent)
		time.Sleep(10 * time.Second)
		for _, slot := range []int{3, 5} {
			cluster.getPinStore(slot).MergeList(newDemotionList(24_576, 20*time.Second))
		}
		cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(0), subject))
		resume()
		time.Sleep(5 * time.Minute)
		if cluster.getRecords(absent, subject)&replicaRecord != 0 {
			t.Errorf("node=%s has a replica 5 min after its return", absent.name)
		}
	})
}

func TestDemotedReplicaThatItsRegionKeepsCausesNoFurtherCommits(t *testing.T) {
	simulateWithHalfLife(t, longHalfLife, func(cluster *cluster) {
		subject := cluster.createColdVideo()
		time.Sleep(time.Second)
		cluster.getHeatTracker(1).RepeatDemotion(subject.id)
		time.Sleep(time.Minute)
		cluster.recordViews(cluster.getHolder(2), subject, 1000)
		time.Sleep(time.Minute)
		cluster.getHeatTracker(0).RepeatDemotion(subject.id) // As if it had only now received the record.
		time.Sleep(2 * time.Minute)
		cluster.checkQuiescence(func() { time.Sleep(2 * time.Minute) })
		cluster.requireReplicaCount(subject, 2)
	})
}

func TestDemotionSucceedsWithinClockOffsetOfPin(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		const clockOffset = 10 * time.Millisecond
		subject := cluster.createHotVideo()
		cluster.storePinEntry(subject, newPinEntry(clockOffset), 0)
		cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(0), subject))
	})
}

func TestDemotionEndsPinThatIsHalfAMinuteLate(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createHotVideo()
		entry := newPinEntry(0)
		cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(0), subject))
		time.Sleep(30 * time.Second)
		cluster.storePinEntry(subject, entry, 0, 1)
		cluster.requireSuccess(cluster.checkNotPinned(subject))
	})
}

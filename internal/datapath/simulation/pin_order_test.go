package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/policy"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/tiering/heattracker"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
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

// The direct calls stand for a coordinator whose clock is ahead, and with version 0 for one of release 0.3.0.
func TestLaterRequestSupersedesVersionOfAnyClock(t *testing.T) {
	simulateWithHalfLife(t, pinTestHalfLife, func(cluster *cluster) {
		subject, now := cluster.createColdVideo(), time.Now()
		for _, versions := range [][2]int64{{now.Add(time.Hour).UnixNano(), now.Add(2 * time.Hour).UnixNano()}, {}} {
			cluster.getHeatTracker(0).ResetHeat(subject.id, versions[0])
			cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(1), subject, time.Hour, 0))
			time.Sleep(pinTestReleaseTime)
			cluster.requirePinOnCandidates(t, subject)
			err := cluster.getHeatTracker(0).PinVideos(cluster.ctx, []videoid.ID{subject.id}, time.Hour, versions[1])
			cluster.requireSuccess(err)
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
		records := make([]policy.PinRecord, heattracker.MaxOptionalRecordCount)
		for index := range records {
			records[index] = policy.PinRecord{Key: uint64(index), ExpiryUnixSeconds: uint32(time.Now().Add(20 * time.Second).Unix())}
		}
		for _, slot := range []int{3, 5} {
			cluster.requireSuccess(cluster.getHeatTracker(slot).MergeDemand(&wire.DemandRequest{Pins: policy.EncodePinRecords(records)}))
		}
		cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(0), subject))
		resume()
		time.Sleep(5 * time.Minute)
		var violation error
		if cluster.getRecords(absent, subject)&replicaRecord != 0 {
			violation = fmt.Errorf("node=%s has a replica 5 min after its return", absent.name)
		}
		knownbug.ExpectFailure(t, violation)
	})
}

func TestDemotedReplicaThatItsRegionKeepsCausesNoFurtherCommits(t *testing.T) {
	simulateWithHalfLife(t, longHalfLife, func(cluster *cluster) {
		subject := cluster.createColdVideo()
		time.Sleep(time.Second)
		cluster.getHeatTracker(1).RecordDemotion(subject.id)
		time.Sleep(time.Minute)
		cluster.recordViews(cluster.getHolder(2), subject, 1000)
		time.Sleep(time.Minute)
		cluster.getHeatTracker(0).RecordDemotion(subject.id) // As if it had only now received the record.
		time.Sleep(2 * time.Minute)
		cluster.checkQuiescence(func() { time.Sleep(2 * time.Minute) })
		cluster.requireReplicaCount(subject, 2)
	})
}

func TestDemotionSucceedsWithinClockOffsetOfPin(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		const clockOffset = 10 * time.Millisecond
		subject := cluster.createHotVideo()
		err := cluster.getHeatTracker(0).PinVideos(cluster.ctx, []videoid.ID{subject.id}, time.Hour, time.Now().Add(clockOffset).UnixNano())
		cluster.requireSuccess(err)
		cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(0), subject))
	})
}

func TestUnrecordedDemotionEndsPinThatIsHalfAMinuteLate(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createHotVideo()
		version := time.Now().UnixNano()
		cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(0), subject))
		time.Sleep(30 * time.Second)
		err := cluster.getHeatTracker(0).PinVideos(cluster.ctx, []videoid.ID{subject.id}, time.Hour, version)
		cluster.requireSuccess(err)
		knownbug.ExpectFailure(t, cluster.checkNotPinned(subject))
	})
}

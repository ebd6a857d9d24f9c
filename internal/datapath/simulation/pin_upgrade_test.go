package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// runDuringRollback runs action while the primaries of region 0 exchange no pin records, like release 0.3.0. It then
// upgrades them, with only the pins of their heat snapshots, and calls onUpgrade.
func (cluster *cluster) runDuringRollback(action, onUpgrade func()) {
	primaries, third := cluster.getHolders(0, 1), cluster.getHolder(2)
	cluster.setInterceptor(func(current step) error {
		if isRequest(current, wire.ShareDemand, primaries...) || isRequest(current, wire.ReservePinVersion, primaries...) {
			return &rpc.RemoteError{Message: "unknown method"}
		}
		if isRequest(current, wire.ShareDemand, third) {
			return errInjected
		}
		return nil
	})
	action()
	time.Sleep(2 * time.Minute) // Above the snapshot interval.
	for _, primary := range primaries {
		cluster.requireSuccess(cluster.getDisk(primary).SetValue(blobstore.PinsValueName, nil))
	}
	cluster.crashNodes(primaries...)
	cluster.setInterceptor(nil)
	cluster.startNodes(primaries...)
	onUpgrade()
	time.Sleep(10 * time.Minute)
}

func (cluster *cluster) createVideoWithDemotionRecord() *video {
	subject := cluster.createPromotedVideo()
	time.Sleep(10 * time.Second)
	cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(1), subject))
	return subject
}

func TestUpgradeKeepsPinThatFollowsDemotion(t *testing.T) {
	simulateWithHalfLife(t, time.Minute, func(cluster *cluster) {
		subject := cluster.createVideoWithDemotionRecord()
		cluster.runDuringRollback(func() {
			cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(1), subject, time.Hour, 0))
		}, func() {})
		cluster.requirePinOnCandidates(t, subject)
	})
}

func TestUpgradeEndsPinOfNodeThatMissedDemotion(t *testing.T) {
	simulateWithHalfLife(t, time.Minute, func(cluster *cluster) {
		subject, absent := cluster.createPromotedVideo(), cluster.getHolder(1)
		time.Sleep(2 * time.Minute)
		cluster.runDuringRollback(func() {
			cluster.crashNodes(absent)
			time.Sleep(10 * time.Second)
			cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(1), subject))
			cluster.startNodes(absent)
		}, func() {})
		cluster.requireSuccess(cluster.checkNotPinned(subject))
	})
}

// See journal/upgrade-ended-later-pin.md.
func TestUpgradeKeepsPinWhileThirdCandidateIsDown(t *testing.T) {
	simulateWithHalfLife(t, time.Minute, func(cluster *cluster) {
		subject, third := cluster.createVideoWithDemotionRecord(), cluster.getHolder(2)
		time.Sleep(10 * time.Second)
		cluster.crashNodes(third)
		cluster.runDuringRollback(func() {
			cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(1), subject, time.Hour, 0))
		}, func() { cluster.startNodes(third) })
		knownbug.ExpectFailure(t, cluster.checkPromotion(subject))
	})
}

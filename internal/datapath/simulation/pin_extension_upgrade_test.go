package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// createBrieflyPinnedVideo returns a video whose pin ends after the upgrade of runDuringRollback, and before that returns.
func (cluster *cluster) createBrieflyPinnedVideo(t *testing.T) *video {
	subject := cluster.createColdVideo()
	cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(1), subject, 5*time.Minute, 0))
	time.Sleep(30 * time.Second) // Several exchanges of pin records.
	cluster.requirePinOnCandidates(t, subject)
	return subject
}

// See journal/upgrade-restores-shorter-pin.md for this test and the next two.
func TestUpgradeKeepsPinThatExtendsEarlierPin(t *testing.T) {
	simulateWithHalfLife(t, time.Minute, func(cluster *cluster) {
		subject := cluster.createBrieflyPinnedVideo(t)
		cluster.runDuringRollback(func() {
			cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(1), subject, 6*time.Hour, 0))
		}, func() { cluster.requireSuccess(cluster.checkPromotion(subject)) })
		cluster.requirePinOnCandidates(t, subject)
	})
}

func TestUpgradeKeepsShorterPinThatOneOlderCandidateMissed(t *testing.T) {
	simulateWithHalfLife(t, time.Minute, func(cluster *cluster) {
		subject, absent := cluster.createPromotedVideo(), cluster.getHolder(1)
		time.Sleep(2 * time.Minute)
		cluster.runDuringRollback(func() {
			cluster.crashNodes(absent)
			time.Sleep(10 * time.Second)
			cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(1), subject, time.Minute, 0, 1, 2))
			cluster.startNodes(absent)
		}, func() {})
		cluster.requireSuccess(cluster.checkNotPinned(subject))
	})
}

func TestUpgradeKeepsExtendedPinWhileThirdCandidateIsDown(t *testing.T) {
	simulateWithHalfLife(t, time.Minute, func(cluster *cluster) {
		subject, third := cluster.createBrieflyPinnedVideo(t), cluster.getHolder(2)
		cluster.crashNodes(third)
		cluster.runDuringRollback(func() {
			cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(1), subject, 6*time.Hour, 0))
		}, func() {
			cluster.requireSuccess(cluster.checkPromotion(subject))
			cluster.startNodes(third)
		})
		knownbug.ExpectFailure(t, cluster.checkPromotion(subject))
	})
}

// Candidates of 0.3.0 record no demotion. See journal/upgrade-undoes-demotion.md.
func TestUpgradeKeepsDemotionThatOnlyOlderCandidatesApplied(t *testing.T) {
	simulateWithHalfLife(t, time.Minute, func(cluster *cluster) {
		subject, absent, older := cluster.createPromotedVideo(), cluster.getHolder(1), cluster.getHolders(0, 2)
		time.Sleep(2 * time.Minute)
		cluster.crashNodes(absent)
		time.Sleep(10 * time.Second)
		cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(1), subject))
		time.Sleep(2 * time.Minute) // Above the snapshot interval.
		for _, candidate := range older {
			cluster.requireSuccess(cluster.getDisk(candidate).SetValue(blobstore.PinsValueName, nil))
		}
		cluster.crashNodes(older...)
		cluster.startNodes(append(older, absent)...)
		time.Sleep(time.Minute)
		knownbug.ExpectFailure(t, cluster.checkNotPinned(subject))
	})
}

package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// See journal/upgrade-restores-shorter-pin.md.
func TestUpgradeKeepsPinThatExtendsEarlierPin(t *testing.T) {
	const earlierPinDuration = 5 * time.Minute // It ends after the upgrade, and before runDuringRollback returns.
	simulateWithHalfLife(t, time.Minute, func(cluster *cluster) {
		subject, gateway := cluster.createColdVideo(), cluster.getSpareNode(1)
		cluster.requireSuccess(cluster.pinVideo(gateway, subject, earlierPinDuration, 0))
		time.Sleep(30 * time.Second) // Several exchanges of pin records.
		cluster.requirePinOnCandidates(t, subject)
		cluster.runDuringRollback(func() {
			cluster.requireSuccess(cluster.pinVideo(gateway, subject, 6*time.Hour, 0))
		}, func() { cluster.requireSuccess(cluster.checkPromotion(subject)) })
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

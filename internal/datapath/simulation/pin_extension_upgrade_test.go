package simulation

import (
	"testing"
	"time"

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

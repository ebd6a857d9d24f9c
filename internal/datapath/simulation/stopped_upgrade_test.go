package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// Every candidate was replaced and fully repaired under release 0.3.0. One does not start after the upgrade.
func TestListingSurvivesStoppedUpgradeWithoutOneNode(t *testing.T) {
	var violation error
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createHotVideo()
		time.Sleep(time.Minute)
		candidates, gateway := cluster.getHolders(0, 1, 2, 3, 4, 5, 6, 7, 8), cluster.getSpareNode(0)
		for _, member := range candidates {
			cluster.wipeNodes(member)
			cluster.startNodes(member)
			time.Sleep(5 * time.Minute)
		}
		cluster.requireCounts(gateway, 0, 0)
		for _, member := range candidates {
			cluster.storeLegacyGroupState(member)
			cluster.crashNodes(member)
		}
		cluster.startNodes(candidates[1:]...)
		time.Sleep(2 * time.Minute)
		_, violation = cluster.listVideos(gateway, 10)

		cluster.startNodes(candidates[0])
		time.Sleep(5 * time.Minute)
		cluster.expectListed(gateway, subject)
	})
	knownbug.ExpectFailure(t, violation)
}

package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// checkFormerProcessBehindOutdatedDNS reports a violation if a former process of region 0 counts for a deletion, while region 2 is down and only
// the nodes of outdatedRegion still find that process at its address.
func checkFormerProcessBehindOutdatedDNS(t *testing.T, outdatedRegion int, report func(cluster *cluster, violation error)) {
	t.Parallel()
	runSimulation(t, getScenarioSettings(), func(cluster *cluster) {
		subject, former, gateway := cluster.createHotVideo(), cluster.getHolder(0), cluster.getSpareNode(outdatedRegion)
		cluster.crashNodes(cluster.listRegionNodes(2)...)
		cluster.refuseCaller(former, cluster.listRegionNodes(outdatedRegion)...)
		time.Sleep(5 * time.Second)
		var violation error
		if cluster.deleteVideo(gateway, subject) == nil {
			violation = errors.New("a deletion that needs the former process was acknowledged")
		}
		cluster.setInterceptor(nil)
		time.Sleep(5 * time.Second)
		cluster.requireSuccess(cluster.deleteVideo(gateway, subject))
		report(cluster, violation)
	})
}

func TestFormerProcessAcknowledgesNoWriteOfItsOutdatedRegion(t *testing.T) {
	checkFormerProcessBehindOutdatedDNS(t, 0, func(cluster *cluster, violation error) {
		if violation != nil {
			cluster.fail(nil, "%v", violation)
		}
	})
}

// See journal/bugs/membership/outdated-dns-led-to-former-process.md.
func TestFormerProcessAcknowledgesNoWriteOfAnotherOutdatedRegion(t *testing.T) {
	checkFormerProcessBehindOutdatedDNS(t, 1, func(cluster *cluster, violation error) { knownbug.ExpectFailure(cluster.t, violation) })
}

package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// Release 0.3.0 ends a pin only in the heat snapshot. The test models that by restoring the earlier value "pins".
func TestPinEndedDuringRollbackStaysEnded(t *testing.T) {
	simulateWithHalfLife(t, pinTestHalfLife, func(cluster *cluster) {
		subject, candidates := cluster.createPromotedVideo(), cluster.getHolders(0, 1, 2)
		time.Sleep(pinTestReleaseTime)
		pinsByNode := map[*node][]byte{}
		for _, candidate := range candidates {
			value, err := cluster.getDisk(candidate).GetValue("pins")
			cluster.requireSuccess(err)
			pinsByNode[candidate] = value
		}
		cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(1), subject))
		time.Sleep(pinTestReleaseTime) // The heat snapshot then lacks the pin.
		cluster.requireReplicaCount(subject, 0)
		for _, candidate := range candidates {
			cluster.requireSuccess(cluster.getDisk(candidate).SetValue("pins", pinsByNode[candidate]))
		}
		cluster.crashNodes(candidates...)
		cluster.startNodes(candidates...)
		time.Sleep(pinTestReleaseTime)
		var violation error
		if cluster.getRecords(candidates[0], subject)&replicaRecord != 0 {
			violation = fmt.Errorf("node=%s has a replica of the demoted video", candidates[0].name)
		}
		knownbug.ExpectFailure(cluster.t, violation)
	})
}

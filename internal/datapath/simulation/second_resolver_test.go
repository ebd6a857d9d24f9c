package simulation

import (
	"errors"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The pause stands for a wait for a core, during which the second candidate names another resolver.
func TestLateCandidateCausesNoSecondRebuild(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		cold := cluster.createColdVideoOfSize(startShardVideoBytes)
		isRebuiltBy := func(gateway *node) bool {
			return len(cluster.recordSteps(func(current step) bool { return isResponse(current, wire.ReadShards, gateway) }, func() {
				_, err := cluster.readSlice(gateway, cold, 1, 2)
				cluster.requireSuccess(err)
			})) > 0
		}
		if !isRebuiltBy(cluster.getHolder(3)) || isRebuiltBy(cluster.getHolder(4)) {
			cluster.fail(cold, "the first gateway is not the only resolver")
		}
		defer cluster.pauseNode(cluster.getHolder(0))()
		var violation error
		if isRebuiltBy(cluster.getHolder(5)) {
			violation = errors.New("a second node of the region rebuilt the range")
		}
		knownbug.ExpectFailure(t, violation)
	})
}

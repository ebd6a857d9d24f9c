package simulation

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The receiver has pulled the tombstones, but gets no summary for the comparison of its videos until a region plus two
// machines are lost. It then has no quorum, and can compare only with the previous holder.
func TestMoveWaitsUntilReceiverCountsTowardListings(t *testing.T) {
	t.Parallel()
	for _, isPreviousHolderFull := range []bool{false, true} {
		t.Run(fmt.Sprintf("isPreviousHolderFull=%t", isPreviousHolderFull), func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				cluster.createColdVideo()
				previous := cluster.getHolder(0)
				previous.refusesValues.Store(isPreviousHolderFull)
				cluster.drainNodes(previous)
				receiver := cluster.getHolder(0)
				cluster.failSteps(func(current step) bool {
					return isResponse(current, wire.Summarize, receiver) && current.process.dataPath.Local.Groups.IsSynced(0)
				})
				time.Sleep(15 * time.Second)
				cluster.wipeNodes(append(cluster.listRegionNodes(1), cluster.getHolders(1, 6)...)...)
				cluster.setInterceptor(nil)
				cluster.checkSurvivors(rand.New(rand.NewPCG(*seedFlag, 0)))
				previous.refusesValues.Store(false)
				cluster.finishScenario()
			})
		})
	}
}

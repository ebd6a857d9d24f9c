package simulation

import (
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The previous holder is paused with an acknowledgement in hand, and the node that gave it loses its disks.
func TestHandoffWithOldAcknowledgementDropsNothing(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.createColdVideo()
		original, resumes := cluster.getHolder(2), make(chan func(), 1)
		pauseOnce := sync.OnceFunc(func() { resumes <- cluster.pauseNode(original) })
		cluster.setInterceptor(func(current step) error {
			if isResponse(current, wire.PutFragments, original) {
				pauseOnce()
			}
			return nil
		})
		cluster.drainNodes(original)
		resume := <-resumes
		cluster.wipeNodes(cluster.getHolders(2, 5)...)
		time.Sleep(15 * time.Second)
		cluster.resetFaultBudget() // With the previous holder's fragment, the stripe keeps the whole promise.
		resume()
		time.Sleep(10 * time.Second)
		cluster.finishScenario()
	})
}

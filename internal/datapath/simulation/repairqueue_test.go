package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The next periodic round is at least 10 s after the failed attempt.
func TestRepairQueueOmitsVideosDeletedAfterFailedAttempt(t *testing.T) {
	for name, isFailing := range map[string]func(step, *node) bool{
		"failed listing": func(current step, _ *node) bool { return isRequest(current, wire.ListRecords) },
		"failed write":   func(current step, holder *node) bool { return isWrite(current, holder) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				subject, holder := cluster.createHotVideo(), cluster.getHolder(0)
				time.Sleep(90 * time.Second) // Until no peer requests a round because of the upload.
				cluster.failSteps(func(current step) bool { return isFailing(current, holder) })
				cluster.loseRecord(holder, subject, localstore.GetReplicaKey(subject.id))
				time.Sleep(5 * time.Second)
				cluster.requireRepairQueue(holder, 1, 1)
				cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(0), subject))
				cluster.setInterceptor(nil)
				time.Sleep(3 * time.Second)
				cluster.requireRepairQueue(holder, 0, 0)
			})
		})
	}
}

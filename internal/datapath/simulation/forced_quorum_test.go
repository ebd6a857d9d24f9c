package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/tiering/demotion"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestForcedDemotionWaitsForRequiredCandidate(t *testing.T) {
	for _, slowSlot := range []int{4, 5} {
		t.Run(fmt.Sprintf("slowSlot=%d", slowSlot), func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				videos := []*video{cluster.createHotVideo(), cluster.createHotVideo(), cluster.createHotVideo()}
				cluster.crashNodes(cluster.getHolder(3))
				cluster.delayWrites(2500*time.Millisecond, cluster.getHolder(slowSlot))
				time.Sleep(4 * time.Second)
				for _, subject := range videos {
					cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(0), subject))
				}
				cluster.setInterceptor(nil)
			})
		})
	}
}

func TestForcedDemotionWithoutDurableMarkerKeepsReplicas(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, failing := cluster.createHotVideo(), cluster.getHolders(3, 4, 5, 6)
		cluster.failSteps(func(current step) bool {
			return isRequest(current, wire.Commit, failing...) || isRequest(current, wire.ListRecords)
		})
		if err := cluster.demoteVideo(cluster.getSpareNode(0), subject); !errors.Is(err, demotion.ErrMarkerNotDurable) {
			cluster.t.Errorf("err=%v, expected ErrMarkerNotDurable", err)
		}
		time.Sleep(time.Minute)
		cluster.requireReplicaCount(subject, 2)
	})
}

func TestPolicyKeepsReplicasUntilCommitMarkerIsDurable(t *testing.T) {
	simulateWithHalfLife(t, pinTestHalfLife, func(cluster *cluster) {
		subject, failing := cluster.createHotVideo(), cluster.getHolders(1, 2, 4, 5, 6, 7, 8)
		cluster.failSteps(func(current step) bool {
			return isRequest(current, wire.Commit, failing...) || isRequest(current, wire.ListRecords)
		})
		time.Sleep(pinTestReleaseTime)
		cluster.requireRecords(cluster.getHolder(3), subject, replicaRecord|markerRecord|1<<3)
	})
}

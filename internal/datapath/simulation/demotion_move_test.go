package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// startBlockedMove drains the holder of slot 0 and returns it. No record reaches the new holder until the next interceptor is set.
func (cluster *cluster) startBlockedMove() (previous *node) {
	previous = cluster.getHolder(0)
	isBlocked := func(current step) bool {
		return isShardRequest(current) || isRequest(current, wire.Restore) || isRequest(current, wire.ReadChunks) ||
			isRequest(current, wire.Summarize) && current.process.region == 0
	}
	cluster.failSteps(isBlocked)
	cluster.drainNodes(previous)
	time.Sleep(2 * controllerInterval)
	return previous
}

func TestDemotionReleasesReplicaOfPreviousHolder(t *testing.T) {
	for name, createVideo := range map[string]func(*cluster) *video{
		"hot": (*cluster).createHotVideo, "promoted": (*cluster).createPromotedVideo,
	} {
		t.Run(name, func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				subject := createVideo(cluster)
				time.Sleep(time.Second)
				previous := cluster.startBlockedMove()
				if cluster.getRecords(previous, subject)&replicaRecord == 0 {
					t.Fatalf("previous=%s has no replica before the demotion", previous.name)
				}
				cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(1), subject))
				cluster.requireReplicaCount(subject, 0)
				cluster.finishScenario()
			})
		})
	}
}

// Without the stopped holder, the stripe is durable only with the fragment of the moving slot.
func TestDemotionCountsFragmentOfPreviousHolder(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createPromotedVideo()
		cluster.crashNodes(cluster.getHolder(8))
		cluster.startBlockedMove()
		cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(1), subject))
		cluster.requireRecords(cluster.getHolder(0), subject, markerRecord)
		cluster.requireReplicaCount(subject, 0)
		cluster.finishScenario()
	})
}

func TestDemotionCountsNoFragmentThatPreviousHolderLacks(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createPromotedVideo()
		cluster.crashNodes(cluster.getHolder(8))
		previous := cluster.startBlockedMove()
		cluster.loseRecord(previous, subject, localstore.GetFragmentKey(subject.id, 0))
		if err := cluster.demoteVideo(cluster.getSpareNode(1), subject); !errors.Is(err, wire.ErrStripeNotDurable) {
			t.Errorf("err=%v, expected %v", err, wire.ErrStripeNotDurable)
		}
		cluster.requireReplicaCount(subject, 2)
		cluster.finishScenario()
	})
}

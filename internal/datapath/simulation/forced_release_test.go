package simulation

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestAbandonedDemotionKeepsLaterPin(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createHotVideo()
		cluster.delaySteps(8*time.Second, func(current step) bool { return isRequest(current, wire.Encode) })
		ctx, cancel := context.WithTimeout(cluster.ctx, time.Second)
		defer cancel()
		if err := cluster.getProcess(cluster.getSpareNode(0)).dataPath.Demoter.Demote(ctx, subject.id); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("err=%v, expected a timeout", err)
		}
		cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(1), subject, time.Hour, 0))
		time.Sleep(time.Minute)
		cluster.requireSuccess(cluster.checkPromotion(subject))
		cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(0), subject))
		cluster.requireReplicaCount(subject, 0)
	})
}

// The majority of region 1 needs the stalled candidate, whose other disk still takes the commit marker.
func TestForcedDemotionSucceedsWhileRequiredCandidateCannotDrop(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, stalled, resumed := cluster.createHotVideo(), cluster.getHolder(4), make(chan struct{})
		defer close(resumed)
		cluster.crashNodes(cluster.getHolder(3))
		disk := cluster.getDisk(stalled)
		cluster.setInterceptor(func(current step) error {
			if isWrite(current, stalled) && current.write.Operation == memorystore.OperationDrop {
				disk.StallVolume(1)
				<-resumed
			}
			return nil
		})
		time.Sleep(4 * time.Second)
		cluster.requireSuccessWithin(10*time.Second, func() error { return cluster.demoteVideo(cluster.getSpareNode(0), subject) })
	})
}

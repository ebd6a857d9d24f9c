package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestVerificationOfColdVideoTransfersNoShard(t *testing.T) {
	simulateWideStripe(t, func(cluster *cluster) {
		cold, gateway := cluster.createColdVideoOfSize(headVideoBytes), cluster.getSpareNode(0)
		cluster.limitLinks(32 << 10)
		defer cluster.limitLinks(0)
		startedAt := time.Now()
		if err := cluster.getProcess(gateway).dataPath.VerifyVideo(cluster.ctx, cold.id); err != nil || time.Since(startedAt) > time.Second {
			t.Errorf("latency=%v err=%v", time.Since(startedAt), err)
		}
	})
}

func TestVerificationSucceedsWithinFaultBudget(t *testing.T) {
	simulateWideStripe(t, func(cluster *cluster) {
		cold, gateway := cluster.createColdVideoOfSize(3*videoid.ChunkBytes), cluster.getSpareNode(0)
		hot, err := cluster.uploadVideo(gateway, 2, 3*videoid.ChunkBytes)
		cluster.requireSuccess(err)
		time.Sleep(time.Second)
		cluster.crashNodes(append(cluster.listRegionNodes(2), cluster.getHolders(0, 1)...)...)
		for _, subject := range []*video{cold, hot} {
			cluster.requireSuccess(cluster.getProcess(gateway).dataPath.VerifyVideo(cluster.ctx, subject.id))
		}
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.Inspect) })
		if cluster.getProcess(gateway).dataPath.VerifyVideo(cluster.ctx, cold.id) == nil {
			t.Error("the cold video was confirmed, although no holder has read its fragment back")
		}
	})
}

func TestVerificationCountsFragmentsOfMovingSlots(t *testing.T) {
	simulateWideStripe(t, func(cluster *cluster) {
		cold, gateway := cluster.createColdVideoOfSize(3*videoid.ChunkBytes), cluster.getHolder(0)
		members := cluster.listNodes()
		cluster.failSteps(func(current step) bool { return isRecordWrite(current, members) })
		cluster.drainNodes(cluster.getHolders(3, 4, 8, 9)...)
		cluster.crashNodes(cluster.listRegionNodes(2)...)
		time.Sleep(3 * time.Second)
		cluster.requireSuccess(cluster.getProcess(gateway).dataPath.VerifyVideo(cluster.ctx, cold.id))
	})
}

// The holders of a replaced region answer at once, because they have no fragment to read.
func TestVerificationWaitsForSlowHoldersBesideEmptyOnes(t *testing.T) {
	simulateWideStripe(t, func(cluster *cluster) {
		cold, gateway := cluster.createColdVideoOfSize(3*videoid.ChunkBytes), cluster.getHolder(0)
		slowNodes, replacedNodes := cluster.listRegionNodes(1), cluster.listRegionNodes(2)
		cluster.failSteps(func(current step) bool {
			if isRequest(current, wire.Inspect, slowNodes...) {
				time.Sleep(3 * time.Second)
			}
			return isRecordWrite(current, replacedNodes)
		})
		cluster.wipeNodes(replacedNodes...)
		cluster.startNodes(replacedNodes...)
		time.Sleep(3 * time.Second)
		cluster.requireSuccess(cluster.getProcess(gateway).dataPath.VerifyVideo(cluster.ctx, cold.id))
	})
}

package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// The holder keeps its replica for as long as it lacks the commit marker.
func TestDemotionSucceedsBesideAFullHolder(t *testing.T) {
	simulateWithHalfLife(t, longHalfLife, func(cluster *cluster) {
		subject, full := cluster.createHotVideo(), cluster.getHolder(0)
		cluster.setInterceptor(func(current step) error {
			if isWrite(current, full) && len(current.write.Keys) > 0 && current.write.Keys[0].Kind != blobstore.KindReplica {
				return blobstore.ErrFull
			}
			return nil
		})
		cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(1), subject))
		cluster.requireReplicaCount(subject, 1)
		cluster.requireRecords(full, subject, replicaRecord)
		cluster.setInterceptor(nil)
		time.Sleep(3 * time.Minute)
		cluster.requireReplicaCount(subject, 0)
	})
}

// Like a real disk, the simulated one reports its stall only once the write has taken diskmonitor.StallTimeout.
func TestPromotionDoesNotWaitForAStalledWrite(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, stalled := cluster.createColdVideo(), cluster.getHolder(0)
		disk := cluster.getDisk(stalled)
		cluster.setInterceptor(func(current step) error {
			if isWrite(current, stalled) && len(current.write.Keys) > 0 && isReplicaWrite(current) && !current.write.IsApplied {
				time.AfterFunc(diskmonitor.StallTimeout, func() { disk.StallVolume(0) })
				time.Sleep(2 * time.Minute)
			}
			return nil
		})
		startedAt := time.Now()
		cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(1), subject, time.Hour, 0))
		if duration := time.Since(startedAt); duration > 20*time.Second {
			cluster.t.Errorf("the promotion took duration=%s", duration)
		}
		cluster.requireReplicaCount(subject, 2)
		cluster.setInterceptor(nil)
		time.Sleep(2 * time.Minute)
	})
}

func TestPromotionReplacesStoppedPrimary(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createColdVideo()
		cluster.crashNodes(cluster.getHolder(0))
		cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(1), subject, time.Hour, 0))
		cluster.requireReplicaCount(subject, 2)
	})
}

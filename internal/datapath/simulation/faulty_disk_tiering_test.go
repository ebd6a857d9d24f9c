package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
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

// simulateDuringUpgrade runs scenario at the format version of release 0.5.0. A third candidate of that release drops a
// pinned replica within a minute, unless it is an acting primary.
func simulateDuringUpgrade(t *testing.T, scenario func(*cluster)) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.formatVersion = clustermap.FormatVersion2
	runSimulation(t, settings, scenario)
}

func TestPromotionCountsNoThirdCandidateDuringAnUpgrade(t *testing.T) {
	simulateDuringUpgrade(t, func(cluster *cluster) {
		subject := cluster.createColdVideo()
		cluster.refuseReplicas(blobstore.ErrFull, cluster.getHolder(0))
		if err := cluster.pinVideo(cluster.getSpareNode(1), subject, time.Hour, 0); !errors.Is(err, wire.ErrDiskFull) {
			cluster.t.Errorf("err=%v, expected the refusal of the full primary", err)
		}
		cluster.setInterceptor(nil)
	})
}

func TestPromotionReplacesStoppedPrimaryDuringAnUpgrade(t *testing.T) {
	simulateDuringUpgrade(t, func(cluster *cluster) {
		subject := cluster.createColdVideo()
		cluster.crashNodes(cluster.getHolder(0))
		cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(1), subject, time.Hour, 0))
		cluster.requireReplicaCount(subject, 2)
	})
}

func TestHandoffCountsNoThirdCandidateDuringAnUpgrade(t *testing.T) {
	simulateDuringUpgrade(t, func(cluster *cluster) {
		subject := cluster.createColdVideo()
		cluster.promoteInFirstRegion(subject, true)
		previous := cluster.getHolder(0)
		cluster.refuseReplicas(blobstore.ErrFull, cluster.listNodes()...)
		cluster.drainNodes(previous)
		cluster.refuseReplicas(blobstore.ErrFull, cluster.getHolder(0))
		time.Sleep(3 * time.Minute)
		if cluster.getRecords(previous, subject)&replicaRecord == 0 {
			cluster.t.Errorf("previous=%s has released its pinned replica", previous.name)
		}
		cluster.setInterceptor(nil)
		time.Sleep(2 * time.Minute)
		cluster.requireReplicaCount(subject, 2)
		cluster.requireRecords(cluster.getHolder(0), subject, replicaRecord|markerRecord|1<<0)
	})
}

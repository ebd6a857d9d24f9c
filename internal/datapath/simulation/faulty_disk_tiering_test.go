package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

func TestDemotionSucceedsBesideAFullHolder(t *testing.T) {
	simulateWithHalfLife(t, longHalfLife, func(cluster *cluster) {
		subject, full := cluster.createHotVideo(), cluster.getHolder(0)
		cluster.setInterceptor(func(current step) error {
			if isWrite(current, full) && len(current.write.Keys) > 0 && current.write.Keys[0].Kind != blobstore.KindReplica {
				return blobstore.ErrFull
			}
			return nil
		})
		knownbug.ExpectFailure(cluster.t, cluster.demoteVideo(cluster.getSpareNode(1), subject))
		cluster.setInterceptor(nil)
	})
}

// The simulated disk reports no stall, like a real one in the first seconds of its stall.
func TestPromotionDoesNotWaitForAStalledWrite(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, stalled := cluster.createColdVideo(), cluster.getHolder(0)
		cluster.setInterceptor(func(current step) error {
			if isWrite(current, stalled) && len(current.write.Keys) > 0 && isReplicaWrite(current) && !current.write.IsApplied {
				time.Sleep(2 * time.Minute)
			}
			return nil
		})
		startedAt := time.Now()
		err := cluster.pinVideo(cluster.getSpareNode(1), subject, time.Hour, 0)
		var violation error
		if duration := time.Since(startedAt); duration > 20*time.Second {
			violation = errors.Join(fmt.Errorf("the promotion took duration=%s", duration), err)
		}
		knownbug.ExpectFailure(cluster.t, violation)
		cluster.setInterceptor(nil)
		time.Sleep(2 * time.Minute)
	})
}

// Before format version 3, the third candidate may run release 0.5.0, which releases such a replica within a minute.
func TestPromotionCountsNoThirdCandidateDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.formatVersion = clustermap.FormatVersion2
	runSimulation(t, settings, func(cluster *cluster) {
		subject := cluster.createColdVideo()
		cluster.refuseReplicas(blobstore.ErrFull, cluster.getHolder(0))
		var violation error
		if cluster.pinVideo(cluster.getSpareNode(1), subject, time.Hour, 0) == nil {
			violation = errors.New("the promotion is acknowledged with a replica on the third candidate")
		}
		knownbug.ExpectFailure(cluster.t, violation)
		cluster.setInterceptor(nil)
	})
}

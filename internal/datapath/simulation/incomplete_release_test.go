package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/tiering/demotion"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// demoteWithLostReleases fails two candidates of one region between their commit markers and their releases.
func (cluster *cluster) demoteWithLostReleases(subject *video) error {
	failing := cluster.getHolders(4, 5)
	cluster.failSteps(func(current step) bool { return isRequest(current, wire.Release, failing...) })
	defer cluster.setInterceptor(nil)
	return cluster.demoteVideo(cluster.getSpareNode(0), subject)
}

func TestIncompleteReleaseIsReportedAndRepeatable(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createHotVideo()
		if err := cluster.demoteWithLostReleases(subject); !errors.Is(err, demotion.ErrReleaseIncomplete) {
			t.Errorf("err=%v, expected ErrReleaseIncomplete", err)
		}
		cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(0), subject))
		cluster.requireReplicaCount(subject, 0)
	})
}

func TestDemotionThatFailsAtReleaseKeepsReplicas(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createHotVideo()
		var violation error
		if err := cluster.demoteWithLostReleases(subject); err != nil && cluster.getRecords(cluster.getHolder(0), subject)&replicaRecord == 0 {
			violation = fmt.Errorf("slot=0 has released its replica, although the demotion failed: %w", err)
		}
		knownbug.ExpectFailure(t, violation)
	})
}

func TestHolderThatMissedForcedDemotionReleasesNewReplica(t *testing.T) {
	simulateWithHalfLife(t, longHalfLife, func(cluster *cluster) {
		subject, absent := cluster.createHotVideo(), cluster.getHolder(4)
		resume := cluster.pauseNode(absent)
		time.Sleep(10 * time.Second)
		cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(0), subject))
		resume()
		time.Sleep(5 * time.Minute)
		if cluster.getRecords(absent, subject)&replicaRecord != 0 {
			t.Errorf("node=%s has a replica 5 min after its return", absent.name)
		}
	})
}

package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestForcedDemotionReleasesReplicaOfRecoveredHolder(t *testing.T) {
	for _, stallAge := range []time.Duration{0, 3 * time.Second} {
		t.Run(fmt.Sprint(stallAge), func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				subject, coordinator, holder := cluster.createHotVideo(), cluster.getSpareNode(0), cluster.getHolder(4)
				time.Sleep(time.Second)
				// An upload records this for a late target, and its later success does not end the stall.
				cluster.getProcess(coordinator).dataPath.Network.GetView().RecordStatus(holder.index, wire.StatusStalled)
				time.Sleep(stallAge)
				cluster.requireSuccess(cluster.demoteVideo(coordinator, subject))
				if records := cluster.getRecords(holder, subject); records&replicaRecord != 0 {
					cluster.t.Errorf("node=%s has records=%v, expected no replica", holder.name, records)
				}
			})
		})
	}
}

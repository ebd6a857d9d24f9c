package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestStatusCountsReplicasLostRightAfterTheirUpload(t *testing.T) {
	for name, damageVolume := range map[string]func(*memorystore.Store, int){
		"failed": (*memorystore.Store).FailVolume, "stalled": (*memorystore.Store).StallVolume,
	} {
		t.Run(name, func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				time.Sleep(2 * localstore.InFlightWindow)
				subject := cluster.createHotVideo()
				// Status waits to confirm a degraded group, and repair would finish meanwhile.
				cluster.failSteps(func(current step) bool { return current.method == uint8(wire.ReadChunks) })
				for _, holder := range cluster.getHolders(0, 1) {
					cluster.withLock(func() { cluster.recordLossLocked(holder, name+" volume") })
					damageVolume(cluster.getDisk(holder), 0)
				}
				if !localstore.IsInFlight(subject.id, time.Now()) {
					cluster.fail(subject, "the video is older than InFlightWindow=%v", localstore.InFlightWindow)
				}
				if actual := cluster.collectStatus(cluster.getSpareNode(1)); actual.DegradedVideos != 1 || actual.IsFaultBudgetWhole {
					cluster.fail(subject, "degradedVideos=%d isFaultBudgetWhole=%t, expected 1 and false",
						actual.DegradedVideos, actual.IsFaultBudgetWhole)
				}
			})
		})
	}
}

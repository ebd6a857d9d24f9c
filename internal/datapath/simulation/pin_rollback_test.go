package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// Release 0.3.0 keeps and ends pins only in the heat snapshot, and discards the value blobstore.PinsValueName.
func TestPinEndedDuringRollbackStaysEnded(t *testing.T) {
	simulateWithHalfLife(t, pinTestHalfLife, func(cluster *cluster) {
		ended, pinned, candidates := cluster.createPromotedVideo(), cluster.createPromotedVideo(), cluster.getHolders(0, 1, 2)
		time.Sleep(pinTestReleaseTime)
		cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(1), ended))
		time.Sleep(pinTestReleaseTime) // The heat snapshot then lacks that pin.
		for _, candidate := range candidates {
			cluster.requireSuccess(cluster.getDisk(candidate).SetValue(blobstore.PinsValueName, nil))
		}
		cluster.crashNodes(candidates...)
		cluster.startNodes(candidates...)
		time.Sleep(pinTestReleaseTime)
		cluster.requireReplicaCount(ended, 0)
		cluster.requireSuccess(cluster.checkPromotion(pinned))
	})
}

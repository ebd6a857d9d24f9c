package simulation

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// Each failed transfer leaves a pending abort, and a gateway keeps at most maxPendingAborts of those.
func TestUploadsAvoidNodesWithFailedDisks(t *testing.T) {
	simulateOneUsableGroup(t, func(cluster *cluster, unusable []*node) {
		const uploadCount = 80
		issuedIDs := map[videoid.ID]bool{}
		cluster.setInterceptor(func(current step) error {
			if current.write == nil || current.write.Keys[0].Kind != blobstore.KindReplica {
				return nil
			}
			if cluster.withLock(func() { issuedIDs[current.write.Keys[0].ID] = true }); isWrite(current, unusable...) {
				return blobstore.ErrUnavailable
			}
			return nil
		})
		for range uploadCount {
			_, err := cluster.uploadVideo(cluster.getHolder(0), 1, smallVideoBytes)
			cluster.requireSuccess(err)
		}
		cluster.withLock(func() {
			if failedCount := len(issuedIDs) - uploadCount; failedCount > len(unusable) {
				cluster.t.Errorf("failedTransferCount=%d, expected at most one for each of %d failed nodes", failedCount, len(unusable))
			}
		})
	})
}

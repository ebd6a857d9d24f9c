package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The gateway never learns of the deletion, and its readers keep the video from being evicted.
func TestCachedVideoExpiresAfterMissedDeletion(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		cluster.failSteps(func(current step) bool {
			return isRequest(current, wire.Announce, gateway) || isResponse(current, wire.PullDeletions, gateway)
		})
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
		time.Sleep(deletionDelay)
		if !cluster.isCached(gateway, subject) {
			cluster.fail(subject, "gateway=%s did not miss the deletion", gateway.name)
		}
		for range cache.MaxAge / time.Second {
			if chunk, isCached := cluster.getProcess(gateway).dataPath.GetCachedChunk(subject.id, 0); isCached {
				chunk.Release()
			}
			time.Sleep(time.Second)
		}
		expectNoBytes(cluster, gateway, subject)
	})
}

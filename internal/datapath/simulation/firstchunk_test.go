package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// On a full link the rest of the video would take the first chunk past its deadline.
func TestFirstChunkGoesAloneOnFullLink(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		earlier, cold := cluster.createColdVideoOfSize(30*videoid.ChunkBytes), cluster.createColdVideoOfSize(7*videoid.ChunkBytes)
		gateway := cluster.getSpareNode(0)
		cluster.limitLinks(64 << 10)
		defer cluster.limitLinks(0)
		for index := 1; index < 30; index += 2 { // The window shrinks below one chunk.
			_, err := cluster.readSlice(gateway, earlier, index, index+1)
			cluster.requireSuccess(err)
			time.Sleep(time.Millisecond)
		}
		_, err := cluster.readChunks(gateway, cold, 1)
		cluster.requireSuccess(err)
	})
}

package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/fetch"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Without its region's replicas, the admission fetches the first uncached chunk over a full link.
func TestStartWithCachedFirstChunkHasADeadline(t *testing.T) {
	simulateCachingGateways(t, func(cluster *cluster) {
		hot, err := cluster.uploadVideo(cluster.getSpareNode(0), 2, 8*videoid.ChunkBytes)
		cluster.requireSuccess(err)
		time.Sleep(10 * time.Second)
		gateway := cluster.getProcess(cluster.getSpareNode(0))
		_, err = cluster.readSlice(gateway.node, hot, 0, 1)
		cluster.requireSuccess(err)
		chunk, isCached := gateway.dataPath.GetCachedChunk(hot.id, 0)
		if !isCached {
			t.Fatal("the prefetch has not cached the first chunk")
		}
		chunk.Release()
		cluster.limitLinks(32 << 10)
		defer cluster.limitLinks(0)
		cluster.failSteps(func(current step) bool { return current.write != nil })
		defer cluster.setInterceptor(nil)
		cluster.crashNodes(cluster.getHolders(0, 1)...)
		startedAt := time.Now()
		err = gateway.dataPath.AdmitRange(gateway.ctx, hot.id, 0, 7)
		if elapsed := time.Since(startedAt); !errors.Is(err, wire.ErrOverloaded) || elapsed > fetch.StartTimeout+time.Second/2 {
			t.Errorf("elapsed=%v err=%v, expected a refusal within startTimeout=%v", elapsed, err, fetch.StartTimeout)
		}
	})
}

package simulation

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// These requests are handled on a loop, where a panic ends the node.
func TestMalformedReadRequestsAreAnswered(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		cluster.waitUntilReady()
		small := cluster.createColdVideoOfSize(kilobyteVideoBytes)
		absentID, _ := videotest.GenerateVideo(1, 0, videoid.ChunkBytes+1)
		foreignID, _ := videotest.GenerateVideo(2, math.MaxInt32, kilobyteVideoBytes)
		ids := []videoid.ID{small.id, absentID, foreignID, {}}
		random := rand.New(rand.NewPCG(1, 2))
		drawNumber := func() int {
			numbers := []int{0, 0, 0, 1, 1, 1, 2, -1, 64, math.MaxInt, math.MinInt}
			return numbers[random.IntN(len(numbers))]
		}
		drawFlag := func() bool { return random.IntN(2) == 0 }
		view := cluster.getProcess(cluster.getSpareNode(0)).dataPath.Network.GetView()
		options := peer.Options{Timeout: time.Minute}
		for range 400 {
			chunkRange := wire.ChunkRange{ID: ids[random.IntN(len(ids))], First: drawNumber(), Count: drawNumber()}
			holder := cluster.getHolder(random.IntN(4)).index
			_, chunkErr := peer.Call(cluster.ctx, view, holder, wire.ReadChunks, &wire.ReadChunksRequest{
				Range: chunkRange, Mode: wire.ReadMode(drawNumber()), Priority: wire.Priority(drawNumber()),
				FollowingChunks: drawNumber(), WaitTime: time.Duration(drawNumber()), CanJoinTree: drawFlag(),
				IsCommitted: drawFlag(), NeedsResolver: drawFlag(), IsHot: drawFlag(), IsHedge: drawFlag(),
			}, options)
			_, shardErr := peer.Call(cluster.ctx, view, holder, wire.ReadShards, &wire.ReadShardsRequest{
				Ranges: []wire.ShardRange{{Range: chunkRange, Fragment: drawNumber()}}, IsPrefetch: drawFlag(),
			}, options)
			if err := errors.Join(chunkErr, shardErr); errors.Is(err, rpc.ErrTimeout) {
				t.Errorf("range=%+v: %v", chunkRange, err)
			}
		}
		cluster.requireSuccess(cluster.readVideo(cluster.getHolder(3), small))
	})
}

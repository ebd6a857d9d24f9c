package simulation

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// These scenarios check what may use a full link between regions, and what may not.

func TestRefusedStartIsNotAdmittedByHead(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		backlog, cold := cluster.createColdVideoOfSize(150*videoid.ChunkBytes), cluster.createColdVideoOfSize(headVideoBytes)
		resolver := cluster.getHolder(3)
		cluster.limitLinks(64 << 10)
		defer cluster.limitLinks(0)
		var coldReads sync.WaitGroup
		defer coldReads.Wait()
		ctx, cancel := context.WithCancel(cluster.ctx)
		defer cancel()
		for index := backlog.id.GetChunkCount() - 1; index > 0; index-- { // In this order nothing is read ahead.
			coldReads.Go(func() { _, _ = cluster.readSliceUntil(ctx, resolver, backlog, index, index+1) })
			time.Sleep(time.Millisecond)
		}
		time.Sleep(3 * time.Second)
		for _, gateway := range []*node{resolver, cluster.getHolder(4)} {
			if _, err := cluster.readSlice(gateway, cold, 0, 1); !errors.Is(err, wire.ErrOverloaded) {
				t.Errorf("gateway=%s err=%v", gateway.name, err)
			}
		}
	})
}

func TestConfirmationOfAColdVideoTransfersNoChunk(t *testing.T) {
	simulateCachingGateways(t, func(cluster *cluster) {
		cold, reader := cluster.createColdVideoOfSize(3*videoid.ChunkBytes), cluster.getProcess(cluster.getSpareNode(0)).dataPath
		_, crossRegionBytes := cluster.measureRead(func() (int, error) { return 0, reader.CheckVideo(cluster.ctx, cold.id) })
		if crossRegionBytes > videoid.ChunkBytes/16 {
			t.Errorf("crossRegionBytes=%d", crossRegionBytes)
		}
	})
}

func TestPartInAnotherNodesCacheConfirmsNothing(t *testing.T) {
	simulateCachingGateways(t, func(cluster *cluster) {
		cold := cluster.createColdVideoOfSize(headVideoBytes)
		for _, gateway := range cluster.getHolders(0, 1, 2, 0, 1, 2) {
			_, err := cluster.readSlice(gateway, cold, 0, sliceChunks)
			cluster.requireSuccess(err)
		}
		defer cluster.isolateRegion(0)()
		time.Sleep(15 * time.Second)
		cluster.expectConfirmation("prefetched and isolated", cluster.getHolder(4), cold.id, false)
	})
}

func TestRepeatedLaterSliceMakesAVideoPopular(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		const requestCount = 8
		cold := cluster.createColdVideoOfSize((requestCount + 1) * videoid.ChunkBytes)
		view := cluster.getProcess(cluster.getSpareNode(0)).dataPath.Network.GetView()
		requestSlice := func(first int) (isPopular bool) {
			request := &wire.ReadChunksRequest{
				Range: wire.ChunkRange{ID: cold.id, First: first, Count: 1}, Mode: wire.ReadModeReplica, Priority: wire.PriorityStarted, NeedsResolver: true,
			}
			response, err := peer.Call(cluster.ctx, view, cluster.getHolder(0).index, wire.ReadChunks, request, peer.Options{Timeout: time.Second})
			cluster.requireSuccess(err)
			return response.IsPopular
		}
		for index := range 2 * requestCount {
			if requestSlice(1 + index/2) {
				t.Errorf("two views made the video popular: index=%d", index)
			}
		}
		for range requestCount {
			requestSlice(1)
		}
		if !requestSlice(1) || !requestSlice(2) {
			t.Errorf("the video is not popular after requestCount=%d requests for one slice", requestCount)
		}
	})
}

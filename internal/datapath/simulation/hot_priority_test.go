package simulation

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// These scenarios check that a hot read waits neither for cold reads nor for other clients.

// budgetChunkCount chunks exceed one part of a gateway's memory budget.
const budgetChunkCount = 300

func TestPopularColdVideoPassesQueuedColdReads(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		backlog, viral := cluster.createColdVideoOfSize(budgetChunkCount*videoid.ChunkBytes), cluster.createColdVideoOfSize(headVideoBytes)
		gateway := cluster.getSpareNode(0)
		// The smaller backlog fills only the resolver's window.
		for _, backlogCount := range []int{budgetChunkCount, budgetChunkCount / 2} {
			cluster.limitLinks(512 << 10)
			ctx, cancel := context.WithCancel(cluster.ctx)
			var coldReads, views sync.WaitGroup
			for index := backlogCount - 1; index > 0; index-- { // In this order nothing is read ahead.
				coldReads.Go(func() {
					for ctx.Err() == nil {
						_, _ = cluster.readSliceUntil(ctx, gateway, backlog, index, index+1)
						cluster.getProcess(gateway).dataPath.Demoter.DropRebuilt(backlog.id)
					}
				})
				time.Sleep(time.Millisecond)
			}
			time.Sleep(20 * time.Second) // The window adapts, so the backlog is in the queues and no longer on the link.
			for viewIndex := range 30 {
				views.Go(func() {
					startedAt := time.Now()
					_, err := cluster.readSlice(gateway, viral, 0, viral.id.GetChunkCount())
					if isHot := viewIndex >= 20; isHot && (err != nil || time.Since(startedAt) > 50*time.Millisecond) {
						t.Errorf("backlogCount=%d viewIndex=%d latency=%v err=%v", backlogCount, viewIndex, time.Since(startedAt), err)
					}
				})
				time.Sleep(time.Second / 2)
			}
			cancel()
			coldReads.Wait()
			views.Wait()
			cluster.limitLinks(0)
			time.Sleep(10 * time.Second)
		}
	})
}

func TestReplicaReadDoesNotWaitForOtherClients(t *testing.T) {
	simulateCachingGateways(t, func(cluster *cluster) {
		cluster.waitUntilReady() // A holder that is catching up asks another region for tombstones before it answers.
		gateway := cluster.getSpareNode(0)
		hot, err := cluster.uploadVideo(gateway, 1, videoid.ChunkBytes+1)
		cluster.requireSuccess(err)
		reader, startedAt := cluster.getProcess(gateway).dataPath, time.Now()
		// Each client has missed the cache, and has yet to take its chunk.
		for clientIndex := range 2 * budgetChunkCount {
			reader.Cache.Clear()
			stream := reader.OpenStream(hot.id, 1, false)
			defer stream.Close()
			ctx, cancel := context.WithTimeout(cluster.ctx, 50*time.Millisecond)
			chunk, err := stream.ReadChunk(ctx, 1)
			if cancel(); err != nil {
				cluster.t.Fatalf("clientIndex=%d elapsed=%v: %v", clientIndex, time.Since(startedAt), err)
			}
			chunk.Release()
		}
	})
}

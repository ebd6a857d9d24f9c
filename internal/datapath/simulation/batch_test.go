package simulation

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/workclass"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// These scenarios check that a batch read gets spare capacity, and nothing else.

// startScan reads each of videos again and again as a batch read, each through its own client, until stopScan.
func (cluster *cluster) startScan(gateways []*node, videos []*video) (stopScan func()) {
	ctx, cancel := context.WithCancel(workclass.WithClass(cluster.ctx, workclass.Batch))
	var clients sync.WaitGroup
	for index, scanned := range videos {
		clients.Go(func() {
			for gateway := gateways[index%len(gateways)]; ctx.Err() == nil; {
				readCount, err := cluster.readSliceUntil(ctx, gateway, scanned, 0, scanned.id.GetChunkCount())
				if err != nil && ctx.Err() == nil {
					if readCount > 0 || !errors.Is(err, wire.ErrOverloaded) {
						cluster.t.Errorf("a batch read failed after readCount=%d: %v", readCount, err)
					}
					time.Sleep(time.Second)
				}
				for _, member := range cluster.listRegionNodes(0) {
					cluster.getProcess(member).dataPath.Demoter.DropRebuilt(scanned.id)
				}
			}
		})
	}
	return func() { cancel(); clients.Wait() }
}

func (cluster *cluster) createColdVideosOfChunks(videoCount, chunkCount int) (videos []*video) {
	for range videoCount {
		videos = append(videos, cluster.createColdVideoOfSize(chunkCount*videoid.ChunkBytes))
	}
	return videos
}

func TestScanFillsTheLinkAndDisplacesNoViewer(t *testing.T) {
	t.Parallel()
	const linkBytesPerSecond, chunkCount, viewInterval = 1 << 20, 8, 2 * time.Second
	simulateWideStripe(t, func(cluster *cluster) {
		scanned, viewed, gateways := cluster.createColdVideosOfChunks(24, chunkCount), cluster.createColdVideosOfChunks(6, chunkCount), cluster.getHolders(0)
		defer cluster.isolateRegion(2)() // One link carries everything.
		time.Sleep(time.Minute)
		cluster.limitLinks(linkBytesPerSecond)
		defer cluster.limitLinks(0)
		defer cluster.startScan(gateways, scanned)()
		time.Sleep(10 * time.Second)
		startBytes, startedAt := cluster.getCrossRegionBytes(), time.Now()
		for _, subject := range viewed {
			askedAt := time.Now()
			_, err := cluster.readSlice(gateways[0], subject, 0, 1)
			startTime := time.Since(askedAt)
			if err == nil {
				_, err = cluster.readSlice(gateways[0], subject, 1, chunkCount)
			}
			t.Logf("startTime=%v viewTime=%v", startTime, time.Since(askedAt))
			if err != nil || startTime > 200*time.Millisecond || time.Since(askedAt) > viewInterval {
				t.Errorf("startTime=%v viewTime=%v err=%v", startTime, time.Since(askedAt), err)
			}
			time.Sleep(viewInterval - time.Since(askedAt))
		}
		usedShare := float64(cluster.getCrossRegionBytes()-startBytes) / time.Since(startedAt).Seconds() / linkBytesPerSecond
		if t.Logf("usedShare=%.2f", usedShare); usedShare < 0.85 {
			t.Errorf("usedShare=%.2f of the link, expected at least 0.85", usedShare)
		}
	})
}

func TestBatchReadsFillNoCacheAndMakeNoVideoPopular(t *testing.T) {
	simulateCachingGateways(t, func(cluster *cluster) {
		gateway := cluster.getSpareNode(0)
		hot, err := cluster.uploadVideo(gateway, 1, 3*videoid.ChunkBytes)
		cluster.requireSuccess(err)
		cold, dataPath := cluster.createColdVideoOfSize(headVideoBytes), cluster.getProcess(gateway).dataPath
		for _, ctx := range []context.Context{workclass.WithClass(cluster.ctx, workclass.Batch), cluster.ctx} {
			for range 10 {
				dataPath.Cache.Clear()
				for _, subject := range []*video{cold, hot} {
					_, err := cluster.readSliceUntil(ctx, gateway, subject, 0, subject.id.GetChunkCount())
					cluster.requireSuccess(err)
				}
			}
			isPopular, isViewer := dataPath.IsHotVideo(cluster.ctx, cold.id, 0, 0), !workclass.HasClass(ctx, workclass.Batch)
			isHotCached, isColdCached := dataPath.Cache.Contains(hot.id, 0), dataPath.Cache.Contains(cold.id, 0)
			if isPopular != isViewer || isHotCached != isViewer || isColdCached != isViewer {
				t.Errorf("isViewer=%t isPopular=%t isHotCached=%t isColdCached=%t", isViewer, isPopular, isHotCached, isColdCached)
			}
		}
	})
}

func TestViewerRaisesTheBatchFlightThatItJoins(t *testing.T) {
	t.Parallel()
	const backlogCount, linkBytesPerSecond = 100, 512 << 10 // The backlog takes 14 s.
	simulateWideStripe(t, func(cluster *cluster) {
		backlog, gateway := cluster.createColdVideoOfSize((backlogCount+1)*videoid.ChunkBytes), cluster.getHolder(0)
		shared := cluster.createColdVideoOfSize(3 * videoid.ChunkBytes)
		defer cluster.isolateRegion(2)()
		time.Sleep(time.Minute)
		cluster.limitLinks(linkBytesPerSecond)
		defer cluster.limitLinks(0)
		var batchReads sync.WaitGroup
		defer batchReads.Wait()
		ctx, cancel := context.WithCancel(workclass.WithClass(cluster.ctx, workclass.Batch))
		defer cancel()
		for index := backlogCount; index > 0; index-- { // In this order nothing is read ahead.
			batchReads.Go(func() {
				for ctx.Err() == nil {
					_, _ = cluster.readSliceUntil(ctx, gateway, backlog, index, index+1)
					cluster.getProcess(gateway).dataPath.Demoter.DropRebuilt(backlog.id)
				}
			})
			time.Sleep(time.Millisecond)
		}
		time.Sleep(30 * time.Second) // The window adapts, so the backlog is in its queue and no longer on the link.
		batchReads.Go(func() { _, _ = cluster.readSliceUntil(ctx, gateway, shared, 2, 3) })
		time.Sleep(time.Second)
		askedAt := time.Now()
		_, err := cluster.readSlice(gateway, shared, 2, 3)
		if latency := time.Since(askedAt); err != nil || latency == 0 || latency > 2*time.Second {
			t.Errorf("latency=%v err=%v, expected a wait for the flight of at most 2s", latency, err)
		}
	})
}

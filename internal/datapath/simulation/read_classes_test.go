package simulation

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/fetch"
	"github.com/coralreel/coralreel/internal/platform/workclass"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// These scenarios check the reads whose class changes, or differs from that of their request.

// simulateColdHardDisks runs scenario with videoCount cold videos of sizeBytes, on twelve disks of accessTime.
func simulateColdHardDisks(t *testing.T, accessTime time.Duration, videoCount, sizeBytes int, scenario func(*cluster, []*video)) {
	hardDisks := settings{width: 4, machinesPerRegion: 4, nodesPerMachine: 1, groupCount: 1, halfLife: longHalfLife, diskAccessTime: accessTime}
	runSimulation(t, hardDisks, func(cluster *cluster) {
		videos := make([]*video, videoCount)
		for index := range videos {
			uploaded, err := cluster.uploadVideo(cluster.getHolder(0), uint64(index), sizeBytes)
			cluster.requireSuccess(err)
			cluster.requireSuccess(cluster.demoteVideo(cluster.getHolder(0), uploaded))
			videos[index] = uploaded
		}
		scenario(cluster, videos)
	})
}

// startBatchReads reads each of videos once, concurrently. Any failure but a refusal fails the test.
func (cluster *cluster) startBatchReads(gateway *node, videos []*video) *sync.WaitGroup {
	var reads sync.WaitGroup
	for _, scanned := range videos {
		reads.Go(func() {
			_, err := cluster.readSliceUntil(workclass.WithClass(cluster.ctx, workclass.Batch), gateway, scanned, 0, 1)
			if err != nil && !errors.Is(err, wire.ErrOverloaded) {
				cluster.t.Errorf("a batch read failed: %v", err)
			}
		})
	}
	return &reads
}

func TestViewerDoesNotWaitForTheDiskReadsOfABatchFlight(t *testing.T) {
	const accessTime, videoCount, viewerCount, maxLatency = 50 * time.Millisecond, 48, 4, time.Second
	for _, sizeBytes := range []int{2000, 200_000, headVideoBytes} {
		t.Run(fmt.Sprint(sizeBytes), func(t *testing.T) {
			t.Parallel()
			simulateColdHardDisks(t, accessTime, videoCount, sizeBytes, func(cluster *cluster, videos []*video) {
				gateway := cluster.getHolder(0)
				reads := cluster.startBatchReads(gateway, videos)
				defer reads.Wait()
				time.Sleep(100 * time.Millisecond)
				for index := range viewerCount {
					reads.Go(func() {
						askedAt := time.Now()
						_, err := cluster.readSlice(gateway, videos[index*videoCount/viewerCount], 0, 1)
						if latency := time.Since(askedAt); err != nil || latency > maxLatency {
							t.Errorf("viewerIndex=%d latency=%v err=%v, expected at most %v", index, latency, err, maxLatency)
						}
					})
				}
			})
		})
	}
}

// The first viewer's rebuild leaves in the same batch as those of the scan.
func TestViewersShareNoShardMessageWithAScan(t *testing.T) {
	t.Parallel()
	const accessTime, scannedCount, viewerCount, maxLatency = 50 * time.Millisecond, 48, 10, 600 * time.Millisecond
	simulateColdHardDisks(t, accessTime, scannedCount+viewerCount, 2000, func(cluster *cluster, videos []*video) {
		reads := cluster.startBatchReads(cluster.getHolder(0), videos[:scannedCount])
		defer reads.Wait()
		for index, viewed := range videos[scannedCount:] {
			reads.Go(func() {
				askedAt := time.Now()
				_, err := cluster.readSlice(cluster.getHolder(1), viewed, 0, 1)
				if latency := time.Since(askedAt); err != nil || latency > maxLatency {
					t.Errorf("viewerIndex=%d latency=%v err=%v, expected at most %v", index, latency, err, maxLatency)
				}
			})
			time.Sleep(200 * time.Millisecond)
		}
	})
}

func TestScanMakesNoHolderSlowOrStalled(t *testing.T) {
	const accessTime, videoCount = 100 * time.Millisecond, 48
	for _, sizeBytes := range []int{2000, 200_000, headVideoBytes} {
		t.Run(fmt.Sprint(sizeBytes), func(t *testing.T) {
			t.Parallel()
			simulateColdHardDisks(t, accessTime, videoCount, sizeBytes, func(cluster *cluster, videos []*video) {
				defer cluster.startBatchReads(cluster.getHolder(0), videos).Wait()
				var blamedPairs []string
				for range 60 {
					time.Sleep(100 * time.Millisecond)
					for _, observer := range cluster.listRegionNodes(0) {
						view := cluster.getProcess(observer).dataPath.Network.GetView()
						for _, holder := range cluster.listNodes() {
							if view.IsSlow(holder.index) || view.IsStalled(holder.index) {
								blamedPairs = append(blamedPairs, fmt.Sprintf("%s:%s:%t", observer.name, holder.name, view.IsStalled(holder.index)))
							}
						}
					}
				}
				if slices.Sort(blamedPairs); len(blamedPairs) > 0 {
					t.Errorf("observer:holder:isStalled=%v, expected none", slices.Compact(blamedPairs))
				}
			})
		})
	}
}

// A gateway gives workclass.Started to the views of a light client while a heavy one causes refusals.
func TestLightClientsViewEndsAtTheStartTimeout(t *testing.T) {
	t.Parallel()
	const backlogCount, linkBytesPerSecond = 100, 512 << 10 // The backlog takes 14 s.
	simulateWideStripe(t, func(cluster *cluster) {
		backlog, gateway := cluster.createColdVideoOfSize((backlogCount+1)*videoid.ChunkBytes), cluster.getHolder(0)
		viewed := cluster.createColdVideoOfSize(videoid.ChunkBytes)
		defer cluster.isolateRegion(2)()
		time.Sleep(time.Minute)
		cluster.limitLinks(linkBytesPerSecond)
		defer cluster.limitLinks(0)
		var laterSlices sync.WaitGroup
		defer laterSlices.Wait()
		for index := backlogCount; index > 0; index-- {
			laterSlices.Go(func() {
				if _, err := cluster.readSlice(gateway, backlog, index, index+1); err != nil {
					t.Errorf("a later slice failed: chunkIndex=%d: %v", index, err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Second)
		askedAt := time.Now()
		_, err := cluster.readSliceUntil(workclass.WithClass(cluster.ctx, workclass.Started), gateway, viewed, 0, 1)
		if latency := time.Since(askedAt); latency != fetch.StartTimeout || !errors.Is(err, fetch.ErrStartTimeout) {
			t.Errorf("latency=%v err=%v, expected fetch.ErrStartTimeout after %v", latency, err, fetch.StartTimeout)
		}
	})
}

// The first gateway is the resolver, and all other nodes know that it is slow. The disks make its rebuild late.
func TestSlowResolverCausesNoSecondRebuildAbove64KiB(t *testing.T) {
	t.Parallel()
	simulateColdHardDisks(t, 300*time.Millisecond, 1, videoid.SmallBytes+1, func(cluster *cluster, videos []*video) {
		gateways := cluster.getHolders(0, 1, 2, 3)
		for _, observer := range gateways[1:] {
			cluster.getProcess(observer).dataPath.Network.GetView().RecordFailedRead(gateways[0].index)
		}
		isShard := func(current step) bool { return isResponse(current, wire.ReadShards, current.process.node) }
		resolvers := map[string]bool{}
		for _, record := range cluster.recordSteps(isShard, func() {
			var reads sync.WaitGroup
			for _, gateway := range gateways {
				reads.Go(func() {
					if err := cluster.readVideo(gateway, videos[0]); err != nil {
						t.Error(err)
					}
				})
				time.Sleep(5 * time.Millisecond)
			}
			reads.Wait()
			time.Sleep(time.Second)
		}) {
			resolvers[record.node.name] = true
		}
		if len(resolvers) != 1 {
			t.Errorf("resolvers=%v, expected one", resolvers)
		}
	})
}

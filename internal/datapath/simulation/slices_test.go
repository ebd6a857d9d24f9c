package simulation

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/rebuild"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// These scenarios read as a CDN and a feed do: in slices and prefetches, each through another gateway.

const sliceChunks = 4

// readSlice is one request for the chunks from first up to end. It returns how many arrived.
func (cluster *cluster) readSlice(gateway *node, subject *video, first, end int) (readCount int, err error) {
	return cluster.readSliceUntil(cluster.ctx, gateway, subject, first, end)
}

func (cluster *cluster) readSliceUntil(ctx context.Context, gateway *node, subject *video, first, end int) (readCount int, err error) {
	end = min(end, subject.id.GetChunkCount())
	stream := cluster.getProcess(gateway).dataPath.OpenStream(subject.id, end-1, false)
	defer stream.Close()
	for index := first; index < end; index++ {
		chunk, err := stream.ReadChunk(ctx, index)
		if err != nil {
			return index - first, err
		}
		if !bytes.Equal(chunk.Data, subject.content[index*videoid.ChunkBytes:][:subject.id.GetChunkBytes(index)]) {
			cluster.fail(subject, "gateway=%s served wrong bytes in chunkIndex=%d", gateway.name, index)
		}
		chunk.Release()
	}
	return end - first, nil
}

// readInSlices sends each slice of a view to the next gateway of the first region, and returns how many chunks arrived.
func (cluster *cluster) readInSlices(gatewayIndex int, subject *video) (readCount int, err error) {
	gateways := cluster.listRegionNodes(0)
	for ; readCount < subject.id.GetChunkCount() && err == nil; gatewayIndex++ {
		var sliceCount int
		sliceCount, err = cluster.readSlice(gateways[gatewayIndex%len(gateways)], subject, readCount, readCount+sliceChunks)
		readCount += sliceCount
	}
	return readCount, err
}

func simulateCachingGateways(t *testing.T, scenario func(*cluster)) {
	t.Helper()
	t.Parallel()
	settings := getScenarioSettings()
	settings.width, settings.machinesPerRegion, settings.cacheBytes = 5, 7, 64<<20
	runSimulation(t, settings, scenario)
}

// measureRead returns the time and the cross-region bytes of read, which starts with nothing retained or cached.
func (cluster *cluster) measureRead(read func() (int, error)) (elapsed time.Duration, crossRegionBytes int64) {
	cluster.t.Helper()
	time.Sleep(3 * rebuild.RetentionPeriod)
	for _, member := range cluster.listRegionNodes(0) {
		cluster.getProcess(member).dataPath.Cache.Clear()
	}
	cluster.limitLinks(1 << 30)
	defer cluster.limitLinks(0)
	startedAt := time.Now()
	_, err := read()
	cluster.requireSuccess(err)
	elapsed = time.Since(startedAt)
	time.Sleep(2 * crossRegionRoundTrip) // Any read-ahead counts.
	return elapsed, cluster.getCrossRegionBytes()
}

func TestViewCostsTheSameAtAnyPaceAndInSlices(t *testing.T) {
	simulateCachingGateways(t, func(cluster *cluster) {
		const chunkCount = 172 // 45 MB.
		cold, gateway := cluster.createColdVideoOfSize(chunkCount*videoid.ChunkBytes), cluster.getSpareNode(0)
		slicedTime, slicedBytes := cluster.measureRead(func() (int, error) { return cluster.readInSlices(0, cold) })
		wholeTime, wholeBytes := cluster.measureRead(func() (int, error) { return cluster.readSlice(gateway, cold, 0, chunkCount) })
		_, prefetchBytes := cluster.measureRead(func() (int, error) { return cluster.readSlice(gateway, cold, 0, sliceChunks) })
		_, pausedBytes := cluster.measureRead(func() (int, error) {
			stream := cluster.getProcess(gateway).dataPath.OpenStream(cold.id, chunkCount-1, false)
			defer stream.Close()
			for index := range chunkCount {
				chunk, err := stream.ReadChunk(cluster.ctx, index)
				cluster.requireSuccess(err)
				if chunk.Release(); index%25 == 9 {
					stream.Suspend()
					time.Sleep(3 * rebuild.RetentionPeriod)
				}
			}
			return chunkCount, nil
		})
		t.Logf("wholeTime=%v slicedTime=%v wholeBytes=%d slicedBytes=%d pausedBytes=%d prefetchBytes=%d",
			wholeTime, slicedTime, wholeBytes, slicedBytes, pausedBytes, prefetchBytes)
		if wholeTime > 7*crossRegionRoundTrip || slicedTime > 2*wholeTime || max(slicedBytes, pausedBytes) > wholeBytes*12/10 ||
			prefetchBytes > wholeBytes*sliceChunks/chunkCount {
			t.Error("expected at most 7 round trips, twice that time in slices, 1.2 times the bytes, and no read-ahead after a prefetch")
		}
	})
}

func TestPrefetchAsksOneLocalHolderAndIsCachedOnItsSecondRead(t *testing.T) {
	simulateCachingGateways(t, func(cluster *cluster) {
		cold, gateway := cluster.createColdVideoOfSize(headVideoBytes), cluster.getSpareNode(0)
		for _, expectsCached := range []bool{false, true} {
			time.Sleep(3 * rebuild.RetentionPeriod)
			requests := cluster.recordSteps(func(current step) bool { return isRequest(current, wire.ReadShards) }, func() {
				_, err := cluster.readSlice(gateway, cold, 0, 1)
				cluster.requireSuccess(err)
				time.Sleep(time.Second)
			})
			isRemote := slices.ContainsFunc(requests, func(request stepRecord) bool { return request.node.region != 0 })
			if isCached := cluster.isCached(gateway, cold); len(requests) != 1 || isRemote || isCached != expectsCached {
				t.Errorf("requestCount=%d isRemote=%t isCached=%t", len(requests), isRemote, isCached)
			}
		}
	})
}

func TestSlicedViewIsRefusedAtItsFirstSliceOrCompletes(t *testing.T) {
	t.Parallel()
	const videoCount, chunkCount = 16, 12
	simulateWideStripe(t, func(cluster *cluster) {
		var colds []*video
		for range videoCount {
			colds = append(colds, cluster.createColdVideoOfSize(chunkCount*videoid.ChunkBytes))
		}
		defer cluster.isolateRegion(2)()
		time.Sleep(10 * time.Second)
		cluster.limitLinks(256 << 10)
		defer cluster.limitLinks(0)
		var clients sync.WaitGroup
		var refusedCount atomic.Int32
		for _, cold := range colds {
			clients.Go(func() {
				if readCount, err := cluster.readInSlices(0, cold); err != nil && readCount > 0 {
					t.Errorf("a view was truncated after readCount=%d chunks: %v", readCount, err)
				} else if err != nil {
					refusedCount.Add(1)
				}
			})
			time.Sleep(time.Second)
		}
		if clients.Wait(); refusedCount.Load() == 0 {
			t.Error("no view was refused, so the link was not overloaded")
		}
	})
}

func TestVideoThatBecomesHotDuringAnOverloadIsAdmitted(t *testing.T) {
	t.Parallel()
	const chunkCount = 48
	simulateWideStripe(t, func(cluster *cluster) {
		backlog, rising := cluster.createColdVideoOfSize(chunkCount*videoid.ChunkBytes), cluster.createColdVideoOfSize(headVideoBytes)
		gateway := cluster.getSpareNode(0)
		cluster.delaySteps(1500*time.Millisecond, func(current step) bool { return isRequest(current, wire.ReadShards) })
		for index := 1; index < 20; index += 2 { // The window shrinks to one operation.
			_, err := cluster.readSlice(gateway, backlog, index, index+1)
			cluster.requireSuccess(err)
			time.Sleep(time.Millisecond)
		}
		var clients sync.WaitGroup
		defer clients.Wait()
		for index := 21; index < chunkCount; index += 2 {
			clients.Go(func() { _, _ = cluster.readSlice(gateway, backlog, index, index+1) })
		}
		time.Sleep(3 * time.Second)
		refusedCount := 0
		for ; refusedCount < 20; refusedCount++ {
			if _, err := cluster.readSlice(gateway, rising, 0, 1); err == nil {
				break
			}
			time.Sleep(time.Second / 2)
		}
		if refusedCount == 0 || refusedCount > 10 {
			t.Errorf("refusedCount=%d reads at 2 a second, expected those of the first 5 s at most", refusedCount)
		}
	})
}

func TestHotReadNeverWaitsForResumedColdReads(t *testing.T) {
	t.Parallel()
	const chunkCount = 300 // As many chunks exceed a gateway's memory for cold reads.
	simulateWideStripe(t, func(cluster *cluster) {
		cold := cluster.createColdVideoOfSize(chunkCount * videoid.ChunkBytes)
		hot, gateway := cluster.createHotVideo(), cluster.getSpareNode(0)
		cluster.limitLinks(1 << 20)
		defer cluster.limitLinks(0)
		var clients sync.WaitGroup
		defer clients.Wait()
		for index := 1; index < chunkCount; index++ {
			clients.Go(func() {
				if _, err := cluster.readSlice(gateway, cold, index, index+1); err != nil {
					t.Errorf("chunkIndex=%d: %v", index, err)
				}
			})
		}
		time.Sleep(crossRegionRoundTrip / 4)
		requireReadWithin(cluster, gateway, hot, 2*localRoundTrip)
	})
}

// The gateway has no slot, so like one of another cell it has never called the holders.
func TestIsolatedRegionRefusesEveryColdReadInTime(t *testing.T) {
	t.Parallel()
	for first, isolationTime := range map[int]time.Duration{0: time.Minute, sliceChunks: 0} {
		simulateWideStripe(t, func(cluster *cluster) {
			cold, gateway := cluster.createColdVideoOfSize(headVideoBytes), cluster.getSpareNode(0)
			cluster.crashNodes(gateway)
			defer cluster.isolateRegion(0)()
			time.Sleep(isolationTime)
			cluster.startNodes(gateway)
			startedAt := time.Now()
			readCount, err := cluster.readSlice(gateway, cold, first, first+sliceChunks)
			if readCount > 0 || time.Since(startedAt) > 5*time.Second {
				t.Errorf("first=%d: readCount=%d elapsed=%v err=%v", first, readCount, time.Since(startedAt), err)
			}
		})
	}
}

func TestReadOutlastsTheDeadlineOfAnEarlierOne(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cold, gateway := cluster.createColdVideo(), cluster.getSpareNode(0)
		cluster.delaySteps(time.Minute, func(current step) bool { return isRequest(current, wire.ReadShards) })
		earlier := make(chan error)
		go func() { earlier <- cluster.readVideo(gateway, cold) }()
		time.Sleep(3990 * time.Millisecond)
		cluster.setInterceptor(nil)
		if laterErr, earlierErr := cluster.readVideo(gateway, cold), <-earlier; laterErr != nil || earlierErr == nil {
			t.Errorf("earlierErr=%v laterErr=%v", earlierErr, laterErr)
		}
	})
}

func TestSlowDiskDelaysNoHotRead(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		hot, slow := cluster.createHotVideo(), cluster.getHolder(0)
		time.Sleep(time.Second) // Both primaries have caught up by then.
		cluster.delaySteps(200*time.Millisecond, func(current step) bool { return isRequest(current, wire.ReadChunks, slow) })
		for range 500 {
			requireReadWithin(cluster, cluster.getSpareNode(0), hot, 50*time.Millisecond)
			time.Sleep(20 * time.Millisecond)
		}
	})
}

// Freed buffers are poisoned, so a reference that a canceled read drops twice corrupts another read.
func TestCanceledReadsHarmNoOtherRead(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		hot, err := cluster.uploadVideo(cluster.getSpareNode(0), 2, headVideoBytes)
		cluster.requireSuccess(err)
		subjects := []*video{hot, cluster.createColdVideo(), cluster.createColdVideoOfSize(headVideoBytes)}
		gateways := cluster.listRegionNodes(0)
		for timeout := localRoundTrip / 2; timeout < 2*crossRegionRoundTrip; timeout *= 3 {
			var clients sync.WaitGroup
			for index := range 18 {
				ctx, cancel := context.WithCancel(cluster.ctx)
				if index < 12 {
					time.AfterFunc(timeout, cancel)
				}
				clients.Go(func() {
					defer cancel()
					if _, err := cluster.readSliceUntil(ctx, gateways[index%4], subjects[index%3], 0, 8); err != nil && ctx.Err() == nil {
						t.Errorf("timeout=%v index=%d: %v", timeout, index, err)
					}
				})
				time.Sleep(time.Microsecond)
			}
			clients.Wait()
			time.Sleep(2 * rebuild.RetentionPeriod)
		}
	})
}

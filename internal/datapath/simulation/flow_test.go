package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/rebuild"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// These scenarios check cold reads on full links and beside slow holders.

func (cluster *cluster) limitLinks(bytesPerSecond int64) {
	cluster.withLock(func() { cluster.linkBytesPerSecond, cluster.crossRegionBytes = bytesPerSecond, 0 })
}

func (cluster *cluster) getCrossRegionBytes() (byteCount int64) {
	cluster.withLock(func() { byteCount = cluster.crossRegionBytes })
	return byteCount
}

// readChunks reads the first chunkCount chunks of a video, and returns how many arrived.
func (cluster *cluster) readChunks(gateway *node, subject *video, chunkCount int) (readCount int, err error) {
	running := cluster.getProcess(gateway)
	stream := running.dataPath.OpenStream(subject.id, subject.id.GetChunkCount()-1, false)
	defer stream.Close()
	for expected := range slices.Chunk(subject.content[:min(len(subject.content), chunkCount*videoid.ChunkBytes)], videoid.ChunkBytes) {
		chunk, err := stream.ReadChunk(running.ctx, readCount)
		if err != nil {
			return readCount, err
		}
		if !bytes.Equal(chunk.Data, expected) {
			cluster.fail(subject, "gateway=%s served wrong bytes in chunkIndex=%d", gateway.name, readCount)
		}
		chunk.Release()
		readCount++
	}
	return readCount, nil
}

func TestFullLinkTruncatesNoReadAndStaysUseful(t *testing.T) {
	t.Parallel()
	const videoCount, chunkCount, linkBytesPerSecond = 16, 18, 512 << 10
	simulateWideStripe(t, func(cluster *cluster) {
		var colds []*video
		for range videoCount {
			colds = append(colds, cluster.createColdVideoOfSize(chunkCount*videoid.ChunkBytes))
		}
		defer cluster.isolateRegion(2)() // One link carries everything.
		time.Sleep(time.Minute)
		cluster.limitLinks(linkBytesPerSecond)
		defer cluster.limitLinks(0)
		gateways, startedAt := cluster.selectNodes(func(member *node) bool { return member.region == 0 }), time.Now()
		var clients sync.WaitGroup
		for index, cold := range colds {
			clients.Go(func() {
				for time.Since(startedAt) < 5*time.Minute {
					askedAt := time.Now()
					readCount, err := cluster.readChunks(gateways[index%len(gateways)], cold, chunkCount)
					if err == nil {
						return
					}
					if readCount > 0 || time.Since(askedAt) > 5*time.Second {
						cluster.t.Errorf("a read failed after readCount=%d and elapsed=%v: %v", readCount, time.Since(askedAt), err)
					}
					time.Sleep(time.Second)
				}
			})
		}
		clients.Wait()
		const neededBytes = videoCount * chunkCount * videoid.ChunkBytes * 2 / 7 // Two of seven shards are remote.
		if goodput := neededBytes / time.Since(startedAt).Seconds(); goodput < 0.85*linkBytesPerSecond {
			cluster.t.Errorf("goodput=%.0f linkBytesPerSecond=%d sentBytes=%d neededBytes=%d", goodput, linkBytesPerSecond, cluster.getCrossRegionBytes(), neededBytes)
		}
	})
}

func TestAbandonedReadStopsItsTransfers(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		cold := cluster.createColdVideoOfSize(16 * videoid.ChunkBytes)
		cluster.limitLinks(256 << 10)
		defer cluster.limitLinks(0)
		_, err := cluster.readChunks(cluster.getSpareNode(0), cold, 1)
		cluster.requireSuccess(err)
		sentBytes := cluster.getCrossRegionBytes()
		time.Sleep(10 * time.Second)
		if laterBytes := cluster.getCrossRegionBytes() - sentBytes; laterBytes > 3*frameBytes {
			cluster.t.Errorf("laterBytes=%d were sent after the stream had closed", laterBytes)
		}
	})
}

// prepareLatencyEstimates returns a hot video and 24 cold ones, of which gateway has read the first 16.
// A large video's hash selects the remote region of its rebuilds. If selectsVideos, that is the region of a remote holder
// for colds[1] and colds[16:].
func (cluster *cluster) prepareLatencyEstimates(gateway, holder *node, selectsVideos bool) (hot *video, colds []*video) {
	hot, err := cluster.uploadVideo(gateway, 1, videoid.ChunkBytes)
	cluster.requireSuccess(err)
	for index := range 24 {
		sizeBytes := []int{2000, 3 * videoid.ChunkBytes}[index%2]
		cold := cluster.createColdVideoOfSize(sizeBytes)
		mustAskHolder := selectsVideos && holder.region != gateway.region && index%2 == 1 && (index == 1 || index >= 16)
		for mustAskHolder && (gateway.region+1+int(cold.id.GetHash()%2))%clustermap.RegionCount != holder.region {
			cold = cluster.createColdVideoOfSize(sizeBytes)
		}
		colds = append(colds, cold)
	}
	for _, cold := range colds[:16] {
		cluster.requireSuccess(errors.Join(cluster.readVideo(gateway, cold), cluster.readVideo(gateway, hot)))
	}
	return hot, colds
}

func TestStalledHolderCostsReadsLittle(t *testing.T) {
	t.Parallel()
	for _, selectsVideos := range []bool{true, false} {
		t.Run(fmt.Sprint("selectsVideos=", selectsVideos), func(t *testing.T) {
			for _, slot := range []int{0, 3, 5, 10} {
				simulateWideStripe(t, func(cluster *cluster) { cluster.checkReadsWithStalledHolder(slot, selectsVideos, selectsVideos) })
			}
		})
	}
	// This case has one schedule, which neither -seed nor -skip-ready-wait changes, and in which the holder is skipped.
	t.Run("seed=1", func(t *testing.T) {
		for _, slot := range []int{0, 3, 5, 10} {
			runSimulationWithSeed(t, 1, getWideStripeSettings(), func(cluster *cluster) {
				cluster.waitUntilReady()
				cluster.checkReadsWithStalledHolder(slot, false, true)
			})
		}
	})
}

// checkReadsWithStalledHolder requires the last read to skip the holder if mustSkip is set, or if enough reads were late.
func (cluster *cluster) checkReadsWithStalledHolder(slot int, selectsVideos, mustSkip bool) {
	gateway, stalled := cluster.getSpareNode(0), cluster.getHolder(slot)
	hot, colds := cluster.prepareLatencyEstimates(gateway, stalled, selectsVideos)
	var stalledCount atomic.Int64
	cluster.delaySteps(time.Minute, func(current step) bool {
		return isRequest(current, wire.ReadShards, stalled) && stalledCount.Add(1) > 0
	})
	if slot == 0 {
		cluster.delaySteps(time.Minute, func(current step) bool { return isRequest(current, wire.ReadChunks, stalled) })
		requireReadWithin(cluster, gateway, hot, 50*time.Millisecond)
		return
	}
	lateLargeCount := 0
	for _, cold := range colds[16:] {
		previousCount := stalledCount.Load()
		requireReadWithin(cluster, gateway, cold, 300*time.Millisecond) // A hedge costs a second round trip.
		if stalledCount.Load() > previousCount && cold.id.GetSizeBytes() > videoid.ChunkBytes {
			lateLargeCount++
		}
	}
	// After two late large reads the resolver no longer counts on the holder. Fewer unselected ones may have asked a remote holder.
	lastLimit := 130 * time.Millisecond
	if !mustSkip && stalled.region != gateway.region && lateLargeCount < 2 {
		lastLimit = 300 * time.Millisecond
	}
	for _, limit := range []time.Duration{300 * time.Millisecond, 300 * time.Millisecond, lastLimit} {
		time.Sleep(2 * rebuild.RetentionPeriod)
		requireReadWithin(cluster, gateway, colds[1], limit)
	}
}

// The reads are 8 s apart, and no other read meets the delay, so their outcomes are the same with every seed.
func TestSlowHolderIsSkippedForItsPeriod(t *testing.T) {
	t.Parallel()
	const maxTimelyLatency, maxLateLatency = 130 * time.Millisecond, 300 * time.Millisecond
	for _, testCase := range []struct {
		delay         time.Duration
		slots         []int
		expectedWaits []bool
	}{
		// Two late responses count for 10 s, and so does the next one.
		{time.Second, []int{5, 10}, []bool{true, true, false, true, false}},
		// A call that times out counts for 5 s, and the next one for the 16 s since the first.
		{time.Minute, []int{0, 3, 5, 10}, []bool{true, false, true, false, false}},
	} {
		for _, slot := range testCase.slots {
			simulateWideStripe(t, func(cluster *cluster) {
				gateway, slow := cluster.getSpareNode(0), cluster.getHolder(slot)
				_, colds := cluster.prepareLatencyEstimates(gateway, slow, true)
				isRemote := slow.region != gateway.region
				cluster.delaySteps(testCase.delay, func(current step) bool { return isRequest(current, wire.ReadShards, slow) })
				for index, expectsWait := range testCase.expectedWaits {
					time.Sleep(8 * time.Second)
					startedAt := time.Now()
					requireReadWithin(cluster, gateway, colds[1], maxLateLatency)
					// The hedge of a local holder can be as fast as a timely read.
					if isLate := time.Since(startedAt) > maxTimelyLatency; isLate != expectsWait && (isLate || isRemote) {
						t.Errorf("delay=%v slot=%d index=%d: latency=%v, expected late=%t", testCase.delay, slot, index, time.Since(startedAt), expectsWait)
					}
				}
			})
		}
	}
}

func TestColdReadsAvoidACutRegionWithinASecond(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		var colds []*video
		for range 12 {
			colds = append(colds, cluster.createColdVideoOfSize(100_000))
		}
		gateway := cluster.getSpareNode(0)
		cluster.requireSuccess(cluster.readVideo(gateway, colds[0]))
		heal := cluster.isolateRegion(1)
		time.Sleep(time.Second)
		for _, cold := range colds[1:] {
			// The gateway asks a candidate, which may ask the owner, and then reads the shards.
			requireReadWithin(cluster, gateway, cold, 2*maxLocalRoundTrip+maxCrossRegionRoundTrip)
		}
		// A link delivers the requests that it has held once it heals.
		requests := cluster.recordSteps(func(current step) bool { return isRequest(current, wire.ReadShards) && current.process.region == 1 }, func() {
			heal()
			time.Sleep(time.Second)
		})
		if len(requests) > 0 {
			cluster.t.Errorf("the cut region got requestCount=%d shard requests, expected 0", len(requests))
		}
	})
}

func TestColdReadsAvoidARegionWhoseDisksFail(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.width, settings.machinesPerRegion = 7, 8 // A rebuild needs four remote shards.
	runSimulation(t, settings, func(cluster *cluster) {
		var colds []*video
		for range 12 {
			colds = append(colds, cluster.createColdVideoOfSize(100_000))
		}
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.ReadShards) && current.process.region == 1 })
		slowCount := 0
		for _, cold := range colds {
			startedAt := time.Now()
			requireReadWithin(cluster, cluster.getSpareNode(0), cold, 5*crossRegionRoundTrip/2)
			if time.Since(startedAt) > 2*crossRegionRoundTrip {
				slowCount++
			}
		}
		if slowCount > 1 {
			cluster.t.Errorf("slowCount=%d reads asked the failed region first", slowCount)
		}
	})
}

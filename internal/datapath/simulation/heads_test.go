package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/datapath/rebuild"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// These scenarios check that one disk read in the reader's own region serves a cold video's first chunks.

const headVideoBytes = 8 * videoid.ChunkBytes

// measureStart returns the time that the first chunk takes through a gateway of region, past every cache.
func (cluster *cluster) measureStart(region int, subject *video) time.Duration {
	cluster.t.Helper()
	time.Sleep(2 * rebuild.RetentionPeriod)
	startedAt := time.Now()
	_, err := cluster.readChunks(cluster.getHolder(region*cluster.width), subject, 1)
	cluster.requireSuccess(err)
	return time.Since(startedAt)
}

func (cluster *cluster) requireLocalStart(region int, subject *video) {
	cluster.t.Helper()
	if latency := cluster.measureStart(region, subject); latency >= crossRegionRoundTrip/2 {
		cluster.t.Errorf("region=%d: latency=%v", region, latency)
	}
}

func (cluster *cluster) getLocalStore(slot int) *localstore.Store {
	return cluster.getProcess(cluster.getHolder(slot)).dataPath.Local
}

func (cluster *cluster) getHeadSlot(region int, subject *video) int {
	return region*cluster.width + head.GetPosition(subject.id)
}

// createColdVideoWithHeadAt returns a video whose head is on the primary at position.
func (cluster *cluster) createColdVideoWithHeadAt(position int) *video {
	for {
		if cold := cluster.createColdVideoOfSize(headVideoBytes); head.GetPosition(cold.id) == position {
			return cold
		}
	}
}

// getFragmentRecord returns the key and the profile of a fragment, and the length of its payload.
func getFragmentRecord(subject *video, width, slot int) (record blobstore.Record, payloadBytes int64) {
	codec := erasure.NewCodec(width)
	return blobstore.Record{Key: localstore.GetFragmentKey(subject.id, slot), Profile: uint32(codec.GetProfile())}, codec.GetFragmentBytes(subject.id)
}

func readTrailer(member *node, subject *video, width, slot int) ([]byte, error) {
	record, payloadBytes := getFragmentRecord(subject, width, slot)
	trailer, _, err := member.disk.ReadRange(blobstore.Range{Key: record.Key, Profile: record.Profile, Offset: payloadBytes, Length: -1})
	return trailer, err
}

// compareTrailerLocked describes how the trailer of a holder's fragment differs from the layout, or returns "".
func (cluster *cluster) compareTrailerLocked(member *node, subject *video) (deviation string) {
	slot, isHolder := cluster.currentMap.FindSlot(subject.id.GetGroup(), member.index)
	if !isHolder || !head.HasHeads(subject.id) || readRecords(member, subject)&(1<<slot) == 0 ||
		!cluster.currentMap.AllowsFormat(clustermap.FormatVersion4) {
		return ""
	}
	width := cluster.currentMap.GetWidth(subject.id.GetGroup())
	actual, err := readTrailer(member, subject, width, slot)
	var expectedBytes int64
	if chunkCount := cluster.headLayout.GetSlotChunkCount(subject.id, width, slot); chunkCount > 0 {
		// The ID stands for the content, which is unknown for an upload that was never acknowledged.
		payload, _ := bytes.CutPrefix(actual, []byte{2})
		expectedBytes, err = 1+head.GetPayloadBytes(subject.id, chunkCount), errors.Join(err, head.VerifyPayload(subject.id, payload))
	}
	if err != nil || int64(len(actual)) != expectedBytes {
		return fmt.Sprintf("node=%s slot=%d has a wrong trailer: trailerBytes=%d expectedBytes=%d err=%v", member.name, slot, len(actual), expectedBytes, err)
	}
	return ""
}

func (cluster *cluster) requireHeads(subject *video) {
	cluster.t.Helper()
	cluster.withLock(func() {
		for _, member := range cluster.nodes {
			if deviation := cluster.compareTrailerLocked(member, subject); deviation != "" {
				cluster.failLocked(subject, "%s", deviation)
			}
		}
	})
}

// overwriteTrailer rewrites a fragment record without its node's knowledge.
func (cluster *cluster) overwriteTrailer(slot int, subject *video, trailer ...[]byte) {
	local := cluster.getLocalStore(slot)
	record, _ := getFragmentRecord(subject, cluster.width, slot)
	payload, err := local.ReadFragment(subject.id, slot)
	cluster.requireSuccess(err)
	record.Payload, record.Trailer = payload, trailer
	cluster.requireSuccess(local.Blobs.Put([]blobstore.Record{record})[0])
}

// measurePrefetch returns the latency of the first chunkCount chunks, and the reads of holders that follow from them.
func (cluster *cluster) measurePrefetch(gateway *node, subject *video, chunkCount int) (latency time.Duration, readCount int32) {
	cluster.t.Helper()
	time.Sleep(2 * rebuild.RetentionPeriod)
	var counter atomic.Int32
	cluster.setInterceptor(func(current step) error {
		if current.write == nil && !current.isResponse && current.method == uint8(wire.ReadShards) {
			counter.Add(1)
		}
		return nil
	})
	defer cluster.setInterceptor(nil)
	startedAt := time.Now()
	_, err := cluster.readSlice(gateway, subject, 0, chunkCount)
	cluster.requireSuccess(err)
	latency = time.Since(startedAt)
	time.Sleep(time.Second)
	return latency, counter.Load()
}

func TestPrefetchReadsOneHeadAndNothingAhead(t *testing.T) {
	for _, chunkCount := range []int{1, 4} {
		t.Run(fmt.Sprint(chunkCount), func(t *testing.T) {
			t.Parallel()
			settings := getWideStripeSettings()
			settings.headLayout.SizeBytes = int64(chunkCount) * videoid.ChunkBytes
			runSimulation(t, settings, func(cluster *cluster) {
				cold := cluster.createColdVideoOfSize(headVideoBytes)
				cluster.requireHeads(cold)
				for region := range clustermap.RegionCount {
					latency, readCount := cluster.measurePrefetch(cluster.getSpareNode(region), cold, chunkCount)
					if readCount != 1 || latency >= crossRegionRoundTrip/2 {
						t.Errorf("region=%d: readCount=%d latency=%v", region, readCount, latency)
					}
				}
			})
		})
	}
}

func TestOneLongHeadServesEveryRegionAndIsolatedOnesServeFirstChunk(t *testing.T) {
	t.Parallel()
	settings := getWideStripeSettings()
	settings.headLayout = head.Layout{SizeBytes: 4 * videoid.ChunkBytes, RegionCount: 1}
	runSimulation(t, settings, func(cluster *cluster) {
		cold := cluster.createColdVideoOfSize(headVideoBytes)
		cluster.requireHeads(cold)
		for region := range clustermap.RegionCount {
			if _, readCount := cluster.measurePrefetch(cluster.getSpareNode(region), cold, 4); readCount > 2 {
				t.Errorf("region=%d: readCount=%d", region, readCount)
			}
		}
		defer cluster.isolateRegion(0)()
		defer cluster.isolateRegion(1)()
		for region := range clustermap.RegionCount {
			if latency, _ := cluster.measurePrefetch(cluster.getSpareNode(region), cold, 1); latency >= crossRegionRoundTrip/2 {
				t.Errorf("region=%d: latency=%v", region, latency)
			}
		}
	})
}

func TestColdStartSurvivesFaultsOfHeadHolders(t *testing.T) {
	stallDisks := func(cluster *cluster, holders []*node) {
		cluster.delaySteps(time.Minute, func(current step) bool { return isRequest(current, wire.ReadShards, holders...) })
	}
	crashNodes := func(cluster *cluster, holders []*node) { cluster.crashNodes(holders...) }
	for name, testCase := range map[string]struct {
		injectFault func(*cluster, []*node)
		holderCount int
		maxLatency  time.Duration
	}{
		"one stalled": {stallDisks, 1, 3 * crossRegionRoundTrip},
		"one crashed": {crashNodes, 1, 2 * crossRegionRoundTrip},
		"all stalled": {stallDisks, 3, 15 * crossRegionRoundTrip},
		"all crashed": {crashNodes, 3, 3 * crossRegionRoundTrip},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simulateWideStripe(t, func(cluster *cluster) {
				cold := cluster.createColdVideoOfSize(headVideoBytes)
				holders := cluster.getHolders(cluster.getHeadSlot(0, cold), cluster.getHeadSlot(1, cold), cluster.getHeadSlot(2, cold))
				testCase.injectFault(cluster, holders[:testCase.holderCount])
				startedAt := time.Now()
				_, err := cluster.readSlice(cluster.getSpareNode(0), cold, 0, 1)
				if latency := time.Since(startedAt); err != nil || latency > testCase.maxLatency {
					t.Errorf("latency=%v err=%v", latency, err)
				}
			})
		})
	}
}

func TestPausedHolderOfHeadDelaysStartByAtMost200Milliseconds(t *testing.T) {
	t.Parallel()
	for position := range clustermap.PrimaryCount {
		simulateWideStripe(t, func(cluster *cluster) {
			cold := cluster.createColdVideoWithHeadAt(position)
			defer cluster.pauseNode(cluster.getHolder(position))()
			startedAt := time.Now()
			_, err := cluster.readSlice(cluster.getHolder(3), cold, 0, 1)
			if latency := time.Since(startedAt); err != nil || latency > 200*time.Millisecond {
				t.Errorf("position=%d latency=%v err=%v", position, latency, err)
			}
		})
	}
}

func TestRepairAndHandoffWriteEachFragmentOnceWithItsHead(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		cold := cluster.createColdVideoOfSize(headVideoBytes)
		holders := cluster.getHolders(cluster.getHeadSlot(0, cold), cluster.getHeadSlot(1, cold), cluster.getHeadSlot(2, cold))
		for _, injectFault := range []func(){
			func() { cluster.wipeNodes(holders[0]) },
			func() { cluster.corruptRecords(holders[1], cold, fragmentRecords) },
			func() { cluster.drainNodes(holders[2]) },
		} {
			injectFault()
			cluster.finishScenario()
			if backfilledCount := cluster.sumCounter("coralreel_backfilled_heads_total"); backfilledCount != 0 {
				t.Errorf("backfilledCount=%v", backfilledCount)
			}
		}
	})
}

func TestWrongHeadIsReplacedAndCostsNoFragment(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		cold := cluster.createColdVideoOfSize(headVideoBytes)
		slot := cluster.getHeadSlot(0, cold)
		payload := bytes.Clone(cluster.getLocalStore(slot).ReadHead(cold.id, slot))
		payload[len(payload)-1]++
		cluster.overwriteTrailer(slot, cold, erasure.TrailerHead.GetParts(payload)...)
		cluster.failSteps(func(current step) bool { return current.write != nil }) // No repair can hide the loss of the fragment.
		cluster.measureStart(0, cold)
		time.Sleep(time.Second)
		cluster.requireRecords(cluster.getHolder(slot), cold, 1<<slot|markerRecord)
		cluster.setInterceptor(nil)
		cluster.measureStart(0, cold)
		cluster.finishScenario()
	})
}

func TestHolderStoresNoWrongHead(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		cold := cluster.createColdVideoOfSize(headVideoBytes)
		slot := cluster.getHeadSlot(0, cold)
		local := cluster.getLocalStore(slot)
		payload := bytes.Clone(local.ReadHead(cold.id, slot))
		payload[len(payload)-1]++
		cluster.requireSuccess(local.ReplaceTrailers([]videoid.ID{cold.id}, slot, [][]byte{payload})[0])
		if bytes.Equal(local.ReadHead(cold.id, slot), payload) {
			t.Error("the wrong head is stored")
		}
		cluster.finishScenario()
	})
}

func TestHeadsFollowChangesOfLayout(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		cold := cluster.createColdVideoOfSize(headVideoBytes)
		for _, layout := range []head.Layout{{SizeBytes: 1 << 20}, {SizeBytes: 4 << 20, RegionCount: 2}, {}} {
			cluster.withLock(func() { cluster.headLayout = layout })
			for _, member := range cluster.listNodes() {
				cluster.getProcess(member).dataPath.Local.SetHeadLayout(layout)
			}
			cluster.requireSuccess(cluster.readVideo(cluster.getSpareNode(1), cold))
			time.Sleep(scrubInterval / 4)
			cluster.requireHeads(cold)
		}
		cluster.checkQuiescence(func() { time.Sleep(scrubInterval) })
	})
}

func TestViewAfterHeadCountsOneRebuildAndPrefetchNone(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		cold := cluster.createColdVideoOfSize(5 * headVideoBytes)
		for expectedCount, end := range []int{1, cold.id.GetChunkCount()} {
			_, err := cluster.readSlice(cluster.getSpareNode(0), cold, 0, end)
			if rebuildCount := cluster.sumCounter("coralreel_rebuilds_total"); err != nil || rebuildCount != float64(expectedCount) {
				t.Errorf("end=%d: rebuildCount=%v err=%v", end, rebuildCount, err)
			}
		}
	})
}

func TestRestOfColdVideoIsKnownToBeOutOfReach(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		cold := cluster.createColdVideoOfSize(headVideoBytes)
		hot, err := cluster.uploadVideo(cluster.getSpareNode(0), 2, headVideoBytes)
		cluster.requireSuccess(err)
		gateway := cluster.getProcess(cluster.getHolder(0))
		checkRest := func(subject *video) error { return gateway.dataPath.AdmitRange(gateway.ctx, subject.id, 0, 7) }
		cluster.requireSuccess(checkRest(cold))
		defer cluster.isolateRegion(0)()
		time.Sleep(time.Minute)
		if checkRest(cold) == nil {
			t.Error("the rest of the cold video counts as reachable")
		}
		cluster.requireSuccess(checkRest(hot))
		if readCount, err := cluster.readChunks(gateway.node, cold, 1); readCount > 0 || err == nil {
			t.Errorf("a whole read got readCount=%d chunks, expected a refusal", readCount)
		}
		time.Sleep(2 * rebuild.RetentionPeriod)
		startedAt := time.Now()
		if _, err := cluster.readSlice(gateway.node, cold, 0, 1); err != nil || time.Since(startedAt) >= crossRegionRoundTrip/2 {
			t.Errorf("a prefetch took latency=%v: %v", time.Since(startedAt), err)
		}
	})
}

package fetch

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// silentCluster is a map, and peers that record their shard reads and never respond.
type silentCluster struct {
	peer.MapSource
	rpc.Peer
	clusterMap   *clustermap.Map
	roundTrip    time.Duration
	messageCount int
	sendTimes    []time.Duration // Of each range.
}

func (cluster *silentCluster) GetMap() *clustermap.Map     { return cluster.clusterMap }
func (cluster *silentCluster) GetPeer(string) rpc.Peer     { return cluster }
func (cluster *silentCluster) GetRoundTrip() time.Duration { return cluster.roundTrip }
func (*silentCluster) IsConnected() bool                   { return true }

func (cluster *silentCluster) Send(request rpc.Request, _ func(rpc.Response)) (cancel func()) {
	cluster.messageCount++
	for range request.Message.(*wire.ReadShardsRequest).Ranges {
		cluster.sendTimes = append(cluster.sendTimes, request.Loop.GetTime())
	}
	return nil
}

// createIdleFetch returns a fetch on a loop of its own, whose machine has not started.
func createIdleFetch(t *testing.T, cluster *silentCluster) *Fetch {
	loops, err := eventloop.NewGroup(eventloop.Options{MaxLoopCount: 1})
	testsupport.RequireSuccess(t, err)
	t.Cleanup(loops.Close)
	network := peer.NewNetwork(t.Context(), cluster.clusterMap.Groups[0].Slots[0].Node, cluster, cluster)
	network.SetLoops(loops)
	fetch := newFetch(NewFetcher(t.Context(), Options{Network: network}))
	fetch.View = network.GetView()
	fetch.loop = loops.SelectLoop()
	fetch.machine.clusterMap = cluster.clusterMap
	return fetch
}

func TestReadsShareMessagesAndWaitAtMostAnInterval(t *testing.T) {
	const readCount = 1000
	clusterMap := placementtest.CreateMap(t, 3, 3)
	for _, testCase := range []struct {
		region              int
		roundTrip, interval time.Duration
	}{
		{1, 80 * time.Millisecond, 36 * time.Millisecond},
		{1, time.Minute, 50 * time.Millisecond},
		{0, 80 * time.Millisecond, 36 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := &silentCluster{clusterMap: clusterMap, roundTrip: testCase.roundTrip}
			fetch := createIdleFetch(t, cluster)
			maxDelay := cluster.batchReads(fetch, testCase.region, readCount)
			if len(cluster.sendTimes) != readCount || maxDelay > testCase.interval ||
				cluster.messageCount > int(readCount*time.Millisecond/testCase.interval)+2 {
				t.Errorf("%+v: sentCount=%d messageCount=%d maxDelay=%v", testCase, len(cluster.sendTimes), cluster.messageCount, maxDelay)
			}
		})
	}
}

// batchReads adds a read from one holder in region per millisecond, and returns the longest wait for a batch.
func (cluster *silentCluster) batchReads(fetch *Fetch, region, readCount int) (maxDelay time.Duration) {
	cluster.messageCount = 0
	cluster.sendTimes = nil
	var addTimes []time.Duration
	for range readCount {
		fetch.loop.Post(eventloop.TaskFunc(func(loop *eventloop.Loop) {
			addTimes = append(addTimes, loop.GetTime())
			fetch.OpenBatch()
			fetch.AddToBatch(0, fetch.GetNode(0, region*fetch.GetWidth(0)+1), &wire.ReadShardsRequest{Ranges: make([]wire.ShardRange, 1)})
		}))
		time.Sleep(time.Millisecond)
	}
	time.Sleep(time.Second)
	synctest.Wait()
	for index, sentAt := range cluster.sendTimes {
		maxDelay = max(maxDelay, sentAt-addTimes[index])
	}
	return maxDelay
}

func TestLocalReadsOfBusyPeriodShareOneMessageIfRebuildsCrossRegions(t *testing.T) {
	for width, expectedMessageCount := range map[int]int{3: 3, 4: 1} {
		synctest.Test(t, func(t *testing.T) {
			cluster := &silentCluster{clusterMap: placementtest.CreateMap(t, width, width), roundTrip: 80 * time.Millisecond}
			fetch := createIdleFetch(t, cluster)
			cluster.batchReads(fetch, 0, 64)
			maxDelay := cluster.batchReads(fetch, 0, 64)
			if cluster.messageCount != expectedMessageCount || maxDelay >= cluster.roundTrip {
				t.Errorf("width=%d: messageCount=%d maxDelay=%v, expected %d within a round trip",
					width, cluster.messageCount, maxDelay, expectedMessageCount)
			}
		})
	}
}

func TestLocalReadsOfSlowDisksWaitLongerOnlyAtHighRates(t *testing.T) {
	const roundTrip, fastReadTime, slowReadTime = 80 * time.Millisecond, time.Millisecond, 30 * time.Millisecond
	for _, testCase := range []struct {
		rebuildCount  int
		localReadTime time.Duration
		expectsWait   bool
	}{{2, fastReadTime, false}, {3, fastReadTime, true}, {23, slowReadTime, false}, {24, slowReadTime, true}} {
		batches := batchSet{rebuildCount: testCase.rebuildCount}
		if batches.startPeriod(roundTrip, testCase.localReadTime); (batches.localInterval > 0) != testCase.expectsWait {
			t.Errorf("%+v: localInterval=%v", testCase, batches.localInterval)
		}
	}
}

func TestUnmeasuredDisksCountAsSlow(t *testing.T) {
	for localReadTime, expectsWait := range map[time.Duration]bool{0: false, time.Nanosecond: true} {
		synctest.Test(t, func(t *testing.T) {
			cluster := &silentCluster{clusterMap: placementtest.CreateMap(t, 4, 4), roundTrip: 80 * time.Millisecond}
			fetch := createIdleFetch(t, cluster)
			cluster.batchReads(fetch, 0, minBusyRebuildCount)
			fetch.getBatches().localReadTime = localReadTime
			cluster.batchReads(fetch, 0, 1)
			if localInterval := fetch.getBatches().localInterval; (localInterval > 0) != expectsWait {
				t.Errorf("localReadTime=%v localInterval=%v expectsWait=%t", localReadTime, localInterval, expectsWait)
			}
		})
	}
}

func TestHedgesOfOneTurnShareOneMessageAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &silentCluster{clusterMap: placementtest.CreateMap(t, 3, 3)}
		fetch := createIdleFetch(t, cluster)
		fetch.loop.Post(eventloop.TaskFunc(func(*eventloop.Loop) {
			for range 20 {
				fetch.StartShardRead(0, fetch.GetNode(0, 4), &wire.ReadShardsRequest{Ranges: make([]wire.ShardRange, 1)}, batchOptions)
			}
		}))
		synctest.Wait()
		if cluster.messageCount != 1 || len(cluster.sendTimes) != 20 {
			t.Errorf("messageCount=%d rangeCount=%d, expected 1 and 20", cluster.messageCount, len(cluster.sendTimes))
		}
	})
}

func TestBatchIntervalShrinksAtHighRates(t *testing.T) {
	for rebuildCount, expectedMilliseconds := range map[int]int64{0: 36, 48: 36, 96: 18, 1_000_000: 12} {
		interval := computeBatchInterval(80*time.Millisecond, rebuildCount)
		if interval.Milliseconds() != expectedMilliseconds {
			t.Errorf("rebuildCount=%d: interval=%v, expected %d ms", rebuildCount, interval, expectedMilliseconds)
		}
	}
}

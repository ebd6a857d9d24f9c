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
	network := peer.NewNetwork(t.Context(), 0, cluster, cluster)
	network.SetLoops(loops)
	fetch := newFetch(NewFetcher(t.Context(), Options{Network: network}))
	fetch.View = network.GetView()
	fetch.loop = loops.SelectLoop()
	fetch.machine.clusterMap = cluster.clusterMap
	return fetch
}

func TestReadsShareMessagesAndWaitAtMostAnInterval(t *testing.T) {
	const readCount, readInterval = 1000, time.Millisecond
	clusterMap := placementtest.CreateMap(t, 3, 3)
	intervals := map[time.Duration]time.Duration{80 * time.Millisecond: 36 * time.Millisecond, time.Minute: 50 * time.Millisecond}
	for roundTrip, interval := range intervals {
		synctest.Test(t, func(t *testing.T) {
			cluster := &silentCluster{clusterMap: clusterMap, roundTrip: roundTrip}
			fetch := createIdleFetch(t, cluster)
			for range readCount {
				fetch.loop.Post(eventloop.TaskFunc(func(*eventloop.Loop) {
					fetch.OpenBatch()
					fetch.AddToBatch(0, 1, &wire.ReadShardsRequest{Ranges: make([]wire.ShardRange, 1)})
				}))
				time.Sleep(readInterval)
			}
			time.Sleep(time.Second)
			synctest.Wait()
			if len(cluster.sendTimes) != readCount || cluster.messageCount > int(readCount*readInterval/interval)+2 {
				t.Errorf("roundTrip=%v: sentCount=%d messageCount=%d", roundTrip, len(cluster.sendTimes), cluster.messageCount)
			}
			for index, sentAt := range cluster.sendTimes {
				if delay := sentAt - time.Duration(index)*readInterval; delay > interval {
					t.Fatalf("roundTrip=%v: readIndex=%d has delay=%v, expected at most %v", roundTrip, index, delay, interval)
				}
			}
		})
	}
}

func TestBatchIntervalShrinksAtHighRates(t *testing.T) {
	for rebuildCount, expectedMilliseconds := range map[int]int64{0: 36, 48: 36, 96: 18, 1_000_000: 12} {
		interval := computeBatchInterval(80*time.Millisecond, rebuildCount)
		if interval.Milliseconds() != expectedMilliseconds {
			t.Errorf("rebuildCount=%d: interval=%v, expected %d ms", rebuildCount, interval, expectedMilliseconds)
		}
	}
}

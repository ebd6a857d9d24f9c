package smallobject

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// fakeCluster is a map, and peers whose calls fail at once.
type fakeCluster struct {
	peer.MapSource
	rpc.Peer
	clusterMap *clustermap.Map
	roundTrip  time.Duration
	callCount  atomic.Int32
}

func (cluster *fakeCluster) GetMap() *clustermap.Map { return cluster.clusterMap }

func (cluster *fakeCluster) GetPeer(string) rpc.Peer { return cluster }

func (cluster *fakeCluster) GetRoundTrip() time.Duration { return cluster.roundTrip }

func (cluster *fakeCluster) Send(_ rpc.Request, done func(rpc.Response)) (cancel func()) {
	cluster.callCount.Add(1)
	done(rpc.Response{Err: context.Canceled})
	return nil
}

type receiverFunc func(index int)

func (receive receiverFunc) ReceiveShards(index int, _ []wire.ShardRange, _ []wire.ShardResult) time.Duration {
	receive(index)
	return 0
}

func TestReadsShareMessagesAndWaitAtMostAnInterval(t *testing.T) {
	const readCount = 1000
	clusterMap := placementtest.CreateMap(t, 3, 3)
	for roundTrip, interval := range map[time.Duration]time.Duration{80 * time.Millisecond: 36 * time.Millisecond, time.Minute: maxInterval} {
		synctest.Test(t, func(t *testing.T) {
			cluster := &fakeCluster{clusterMap: clusterMap, roundTrip: roundTrip}
			network, startedAt := peer.NewNetwork(t.Context(), 0, cluster, cluster), time.Now()
			batcher := NewBatcher(network)
			var receivedCount atomic.Int32
			for index := range readCount {
				batcher.AddRead(network.GetView(), 1, wire.ShardRange{}, receiverFunc(func(index int) {
					if delay := time.Since(startedAt) - time.Duration(index)*time.Millisecond; delay <= interval {
						receivedCount.Add(1)
					}
				}), index)
				time.Sleep(time.Millisecond)
			}
			time.Sleep(time.Second)
			if receivedCount.Load() != readCount || cluster.callCount.Load() > int32(readCount*time.Millisecond/interval)+2 {
				t.Errorf("roundTrip=%v: receivedCount=%d in time, with callCount=%d", roundTrip, receivedCount.Load(), cluster.callCount.Load())
			}
		})
	}
}

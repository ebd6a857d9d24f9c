package node

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// cuttablePeer stands for every peer. It fails each request while isCut is set.
type cuttablePeer struct {
	stubPeer
	isCut atomic.Bool
}

func (stub *cuttablePeer) GetPeer(string) rpc.Peer      { return stub }
func (*cuttablePeer) GetSilenceDuration() time.Duration { return time.Hour }

func (stub *cuttablePeer) Send(request rpc.Request, done func(rpc.Response)) func() {
	return stub.stubPeer.Send(request, func(response rpc.Response) {
		if stub.isCut.Load() {
			response = rpc.Response{Err: context.DeadlineExceeded}
		}
		done(response)
	})
}

func TestRegionMonitorFollowsACut(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 3, 3)
	synctest.Test(t, func(t *testing.T) {
		pong, _ := (&wire.PingResponse{}).MarshalMsg(nil)
		stub := &cuttablePeer{stubPeer: stubPeer{responseBody: pong, responseDelay: stubRoundTrip}}
		monitor := startRegionMonitor(t.Context(), peer.NewNetwork(t.Context(), 0, stubMapSource{clusterMap: clusterMap}, stub))
		for _, isCut := range []bool{false, true, false} {
			stub.isCut.Store(isCut)
			time.Sleep(2 * regionProbeLifetime)
			if err := monitor.checkRegions(); (err != nil) != isCut {
				t.Errorf("isCut=%t err=%v", isCut, err)
			}
		}
		time.Sleep(2 * stubRoundTrip) // The last pings end.
	})
}

func TestNodeThatStartsInAnIsolatedRegionNeverReportsAConnection(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 3, 3)
	for _, isCut := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			pong, _ := (&wire.PingResponse{}).MarshalMsg(nil)
			stub := &cuttablePeer{stubPeer: stubPeer{responseBody: pong, responseDelay: stubRoundTrip}}
			stub.isCut.Store(isCut)
			monitor := startRegionMonitor(t.Context(), peer.NewNetwork(t.Context(), 0, stubMapSource{clusterMap: clusterMap}, stub))
			for elapsed := time.Duration(0); elapsed < 3*time.Second; elapsed += stubRoundTrip {
				synctest.Wait()
				if err := monitor.checkRegions(); (err == nil) != (!isCut && elapsed > 0) {
					t.Errorf("isCut=%t elapsed=%v err=%v", isCut, elapsed, err)
				}
				time.Sleep(stubRoundTrip)
			}
			time.Sleep(2 * stubRoundTrip) // The last pings end.
		})
	}
}

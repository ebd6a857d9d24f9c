package node

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const stubRoundTrip = 80 * time.Millisecond

type stubMapSource struct {
	peer.MapSource
	clusterMap *clustermap.Map
}

func (source stubMapSource) GetMap() *clustermap.Map { return source.clusterMap }

func (stubMapSource) CatchUp(context.Context, string, clustermap.Epoch) error { return nil }

// stubPeer answers every request with responseBody after responseDelay.
type stubPeer struct {
	rpc.Peer
	responseBody  []byte
	responseDelay time.Duration
}

func (stub stubPeer) GetPeer(string) rpc.Peer { return stub }
func (stubPeer) GetHealth() health.State      { return health.Responsive }
func (stubPeer) GetRoundTrip() time.Duration  { return stubRoundTrip }
func (stubPeer) IsConnected() bool            { return true }

func (stub stubPeer) Send(request rpc.Request, done func(rpc.Response)) func() {
	time.AfterFunc(stub.responseDelay, func() { done(rpc.Response{Body: stub.responseBody, Epoch: request.Epoch}) })
	return func() {}
}

func newStubNetwork(
	t *testing.T, response interface{ MarshalMsg([]byte) ([]byte, error) }, responseDelay time.Duration,
) *peer.Network {
	t.Helper()
	spec := placement.ClusterSpec{ClusterID: "c", Width: 3, Regions: [...]string{"east", "central", "west"}}
	for _, region := range spec.Regions {
		for index := range spec.Width {
			name := fmt.Sprint(region, "-", index)
			spec.Nodes = append(spec.Nodes, placement.NodeSpec{
				Name: name, Region: region, Machine: name, Endpoint: clustermap.Endpoint{Address: name + ":1"},
			})
		}
	}
	clusterMap, err := placement.CreateMap(spec)
	if err != nil {
		t.Fatal(err)
	}
	responseBody, err := response.MarshalMsg(nil)
	if err != nil {
		t.Fatal(err)
	}
	stub := stubPeer{responseBody: responseBody, responseDelay: responseDelay}
	return peer.NewNetwork(t.Context(), 0, stubMapSource{clusterMap: clusterMap}, stub)
}

func TestCanceledCallerDoesNotHideSlowRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		search := newSlowReadSearch(newStubNetwork(t, &wire.FindUploadResponse{IsWaiting: true}, stubRoundTrip))
		ctx, cancel := context.WithTimeout(t.Context(), stubRoundTrip/8)
		defer cancel()
		search.findSlowRead(ctx)
		if !search.findSlowRead(t.Context()) {
			t.Error("after a canceled caller, the search found no slow read")
		}
	})
}

// On a full link, a call outlasts its timeout.
func TestSlowReadSearchEndsOnAFullLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		search := newSlowReadSearch(newStubNetwork(t, &wire.FindUploadResponse{}, time.Minute))
		startedAt := time.Now()
		search.findSlowRead(t.Context())
		if duration := time.Since(startedAt); duration > regionProbeTimeout {
			t.Errorf("duration=%s exceeds regionProbeTimeout=%s", duration, regionProbeTimeout)
		}
	})
}

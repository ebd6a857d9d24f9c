package rebuild

import (
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/datapath/freshness"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// preemptingMaps runs afterLoad once between the load of the map and its return, where a goroutine can be preempted.
type preemptingMaps struct {
	peer.MapSource
	current   *clustermap.Map
	afterLoad func()
}

func (maps *preemptingMaps) GetMap() *clustermap.Map {
	loaded, afterLoad := maps.current, maps.afterLoad
	if maps.afterLoad = nil; afterLoad != nil {
		afterLoad()
	}
	return loaded
}

type responsivePeers struct{ rpc.Peer }

func (peers responsivePeers) GetPeer(string) rpc.Peer { return peers }
func (responsivePeers) GetHealth() health.State       { return health.Responsive }
func (responsivePeers) GetRoundTrip() time.Duration   { return 0 }
func (responsivePeers) IsConnected() bool             { return true }

func (responsivePeers) Send(_ rpc.Request, done func(rpc.Response)) (cancel func()) {
	done(rpc.Response{Err: wire.ErrFailed})
	return func() {}
}

func TestCandidateToleratesResolverFromNewerMap(t *testing.T) {
	maps := &preemptingMaps{current: placementtest.CreateMap(t, 3, 4)}
	network := peer.NewNetwork(t.Context(), maps.current.Groups[0].Slots[0].Node, maps, responsivePeers{})
	local, err := localstore.Open(localstore.Options{
		Blobs: memorystore.New(memorystore.Options{}), Network: network, Logger: slog.New(slog.DiscardHandler),
	})
	testsupport.RequireSuccess(t, err)
	local.Groups.StartObservation(network.GetView()).MarkReady([]uint32{0})
	id, _ := videotest.GenerateVideo(1, 0, videoid.ChunkBytes+1)
	testsupport.RequireSuccess(t, local.PutCommitMarkers([]videoid.ID{id})[0])
	resolver := NewResolver(t.Context(), Options{
		Network: network, Local: local, IsDeleted: func(videoid.ID) bool { return false }, Registerer: prometheus.NewRegistry(),
		Freshness: freshness.NewTracker(),
	})
	plan, err := placement.PlanChange(maps.current, placement.Change{Add: []placement.NodeSpec{
		{Name: "east-new", Region: "east", Machine: "east-new", Weight: 1, Endpoint: clustermap.Endpoint{Address: "east-new:1"}},
	}})
	testsupport.RequireSuccess(t, err)
	requestChunk := func(gatewayName string) {
		request := &wire.ReadChunksRequest{Range: wire.ChunkRange{ID: id, Count: 1}, NeedsResolver: true}
		if response, err := resolver.handleReadChunks(t.Context(), peer.Origin{Name: gatewayName}, request); err != nil || !response.HasResolver {
			t.Errorf("gateway=%s response=%+v err=%v", gatewayName, response, err)
		}
	}
	maps.afterLoad = func() {
		maps.current = plan.Map
		requestChunk("east-new")
	}
	defer func() {
		if cause := recover(); cause != nil {
			t.Fatalf("the RPC handler panicked, which ends the process: %v", cause)
		}
	}()
	requestChunk("east-1")
}

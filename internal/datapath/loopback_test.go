//go:build !race

package datapath

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// loopbackCluster is 30 data paths in one process, with real disks and TLS connections, no cache, and one group.
type loopbackCluster struct {
	clusterMap    *clustermap.Map
	nodes         []*Node
	readCallCount atomic.Int64
}

func (cluster *loopbackCluster) GetMap() *clustermap.Map { return cluster.clusterMap }

func (cluster *loopbackCluster) WithMap(action func(*clustermap.Map) error) error {
	return action(cluster.clusterMap)
}

func (*loopbackCluster) CatchUp(context.Context, string, clustermap.Epoch) error { return nil }

// distantCaller reports the round trip of a deployment to other regions, from which the batcher takes its interval.
type distantCaller struct {
	*rpc.Transport
	region string
}

type distantPeer struct{ rpc.Peer }

func (caller distantCaller) GetPeer(name string) rpc.Peer {
	if strings.HasPrefix(name, caller.region) {
		return caller.Transport.GetPeer(name)
	}
	return distantPeer{caller.Transport.GetPeer(name)}
}

func (distantPeer) GetRoundTrip() time.Duration { return 80 * time.Millisecond }

func startLoopbackCluster(t testing.TB) *loopbackCluster {
	cluster, directory := &loopbackCluster{clusterMap: placementtest.CreateMap(t, 9, 10).Clone()}, t.TempDir()
	cluster.clusterMap.Groups = cluster.clusterMap.Groups[:1]
	authority, err := secrets.CreateAuthority(filepath.Join(directory, "authority"))
	testsupport.RequireSuccess(t, err)
	listeners, routes := map[string]net.Listener{}, map[string]rpc.Route{}
	for _, member := range cluster.clusterMap.Nodes {
		listeners[member.Name], err = new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		testsupport.RequireSuccess(t, err)
		routes[member.Name] = rpc.Route{Address: listeners[member.Name].Addr().String()}
	}
	for _, member := range cluster.clusterMap.Nodes {
		nodeDirectory := filepath.Join(directory, member.Name)
		testsupport.RequireSuccess(t, authority.IssueCredentials(member.Name, nodeDirectory))
		credentials, err := secrets.LoadCredentials(nodeDirectory)
		testsupport.RequireSuccess(t, err)
		loops, err := eventloop.NewGroup(eventloop.Options{MaxLoopCount: 1, HasSockets: true})
		testsupport.RequireSuccess(t, err)
		t.Cleanup(loops.Close)
		var node *Node
		transport, err := rpc.NewTransport(rpc.Options{
			Loops:       loops,
			Credentials: credentials, Resolve: func(name string) (rpc.Route, bool) { return routes[name], true },
			Dispatcher: func(loop *eventloop.Loop, request rpc.Incoming, responder rpc.Responder) bool {
				if request.Method == uint8(wire.ReadChunks) || request.Method == uint8(wire.ReadShards) {
					cluster.readCallCount.Add(1)
				}
				return node.Network.DispatchRPC(loop, request, responder)
			},
			Handler: func(ctx context.Context, request rpc.Incoming) ([]byte, error) {
				return node.Network.HandleRPC(ctx, request)
			},
		})
		testsupport.RequireSuccess(t, err)
		node, err = Open(t.Context(), Options{
			Name: member.Name, Store: createStore(t, nodeDirectory), Maps: cluster, Signer: videotest.NewSigner(),
			Caller:         distantCaller{transport, cluster.clusterMap.Regions[member.Region]},
			ReportMoveEnds: func([]placement.MoveEnd) {}, GetSchedulingDelay: func() time.Duration { return 0 },
			Loops: loops, HalfLife: time.Hour, RepairBytesPerSecond: 1 << 30, ScrubInterval: 1000 * time.Hour,
			Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry(),
		})
		testsupport.RequireSuccess(t, err)
		cluster.nodes = append(cluster.nodes, node)
		var background sync.WaitGroup
		background.Go(node.Run)
		background.Go(func() { _ = transport.Serve(listeners[member.Name]) }) // A failure shows in the reads.
		t.Cleanup(func() {
			testsupport.RequireSuccess(t, transport.Close())
			background.Wait()
		})
	}
	for slot := range cluster.clusterMap.GetAllSlots(0).All() {
		testsupport.WaitUntil(t, time.Minute, "a holder is ready", func() bool { return cluster.getHolder(slot).Local.Groups.IsReady(0) })
	}
	return cluster
}

func (cluster *loopbackCluster) getHolder(slot int) *Node {
	return cluster.nodes[cluster.clusterMap.Groups[0].Slots[slot].Node]
}

func createStore(t testing.TB, directory string) blobstore.Store {
	options := diskstore.Options{
		FastDirectories: []string{filepath.Join(directory, "fast")}, CapacityDirectories: []string{filepath.Join(directory, "capacity")},
		ClusterID: "test", NodeName: filepath.Base(directory), AllowsAnyFileSystem: true, Logger: slog.New(slog.DiscardHandler),
	}
	_, err := diskstore.Format(options)
	testsupport.RequireSuccess(t, err)
	store, err := diskstore.Open(options)
	testsupport.RequireSuccess(t, err)
	t.Cleanup(func() { testsupport.RequireSuccess(t, store.Close()) })
	testsupport.RequireSuccess(t, localstore.MarkNew(store))
	return store
}

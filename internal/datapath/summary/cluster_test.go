package summary

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/routing"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

const (
	localDelay       = 100 * time.Microsecond
	crossRegionDelay = 40 * time.Millisecond
)

// testCluster runs one Service per node on a simulated clock and network.
type testCluster struct {
	peer.MapSource
	clusterMap atomic.Pointer[clustermap.Map]
	nodes      []*testNode
	ctx        context.Context
	callCount  atomic.Int64
}

type testNode struct {
	*Service
	cluster *testCluster
	region  int
	// A killed node refuses calls, and a silent one drops them. Neither sends any.
	isKilled, isSilent atomic.Bool
	extraDelay         atomic.Int64 // Of each message that it sends.
	condition          atomic.Int32
}

func (cluster *testCluster) GetMap() *clustermap.Map { return cluster.clusterMap.Load() }

// runCluster calls test at a seeded phase of the rounds, once those run.
func runCluster(t *testing.T, clusterMap *clustermap.Map, test func(t *testing.T, cluster *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		seedBubble(t)
		ctx, cancel := context.WithCancel(t.Context())
		cluster := &testCluster{ctx: ctx}
		cluster.clusterMap.Store(clusterMap)
		for index := range clusterMap.Nodes {
			node := &testNode{cluster: cluster, region: clusterMap.Nodes[index].Region}
			node.Service = NewService(Options{
				Network:         peer.NewNetwork(ctx, clustermap.NodeIndex(index), cluster, node),
				GetOwnCondition: func() routing.Condition { return routing.Condition(node.condition.Load()) },
				GetCacheBytes:   func() int64 { return 64 << 30 },
			})
			cluster.nodes = append(cluster.nodes, node)
		}
		var services sync.WaitGroup
		for _, node := range cluster.nodes {
			services.Go(func() { node.Run(ctx) })
		}
		defer func() {
			cancel()
			services.Wait()
			time.Sleep(2 * callTimeout)
		}()
		time.Sleep(3*time.Second + rand.N(2*time.Second))
		test(t, cluster)
	})
}

// testLink is the rpc.Peer of one direction. Like the transport, it knows of a failure only from its own calls.
type testLink struct {
	rpc.Peer
	source, target *testNode
	// suspectAt is when the ping of the oldest unanswered call was overdue, in Unix nanoseconds, or 0.
	suspectAt atomic.Int64
}

func (node *testNode) GetPeer(name string) rpc.Peer {
	index, _ := node.cluster.GetMap().FindNode(name)
	return &testLink{source: node, target: node.cluster.nodes[index]}
}

func (node *testNode) isStopped() bool { return node.isKilled.Load() || node.isSilent.Load() }

func (link *testLink) GetHealth() health.State {
	switch suspectAt := link.suspectAt.Load(); {
	case suspectAt == 0 || !link.target.isStopped() || time.Now().UnixNano() < suspectAt:
		return health.Responsive
	case time.Since(time.Unix(0, suspectAt)) < health.UnresponsiveTimeout:
		return health.Suspect
	}
	return health.Unresponsive
}

func (link *testLink) Send(request rpc.Request, done func(rpc.Response)) (cancel func()) {
	cluster, delay := link.source.cluster, localDelay
	if link.source.region != link.target.region {
		delay = crossRegionDelay
	}
	if link.source.isStopped() {
		return func() {}
	}
	body, _ := request.Message.(msgp.Marshaler).MarshalMsg(nil)
	cluster.callCount.Add(1)
	link.suspectAt.CompareAndSwap(0, time.Now().Add(request.HandlerTime+4*delay+health.DetectionDelay).UnixNano())
	time.AfterFunc(delay+time.Duration(link.source.extraDelay.Load()), func() {
		var response rpc.Response
		if link.target.isKilled.Load() {
			response.Err = errors.New("connection refused")
		} else if !link.target.isSilent.Load() {
			encoded := new(buffer.Vector)
			_, response.Err = link.target.Network.HandleRPC(cluster.ctx, rpc.Incoming{Method: request.Method, Body: body, Response: encoded})
			response.Body = encoded.Fields
		}
		time.Sleep(delay + time.Duration(link.target.extraDelay.Load()))
		if !link.source.isStopped() && (response.Err != nil || !link.target.isStopped()) {
			link.suspectAt.Store(0)
			done(response)
		}
	})
	return func() {}
}

func (cluster *testCluster) getRoot(region int) clustermap.NodeIndex {
	nodes := cluster.nodes[0].GetRanker().GetRegionNodes(region)
	return cluster.nodes[nodes[len(nodes)-1]].getSummary(region).Root
}

// expectConditions checks what every running node knows of every node. expected omits the healthy ones.
func (cluster *testCluster) expectConditions(t *testing.T, expected map[clustermap.NodeIndex]routing.Condition) {
	t.Helper()
	for observerIndex, observer := range cluster.nodes {
		for index, node := range cluster.nodes {
			actual := findCondition(new(observer.getSummary(node.region)), clustermap.NodeIndex(index))
			if expected[clustermap.NodeIndex(observerIndex)] == routing.Healthy && actual != expected[clustermap.NodeIndex(index)] {
				t.Fatalf("observer=%d node=%d actual=%v expected=%v", observerIndex, index, actual, expected[clustermap.NodeIndex(index)])
			}
		}
	}
}

package heatreport

import (
	"context"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const testInterval = time.Second

type delivery struct {
	node  clustermap.NodeIndex
	group uint32
}

// testRegion runs the reporters of region 0, which call each other without delay.
type testRegion struct {
	peer.MapSource
	clusterMap *clustermap.Map
	downNode   clustermap.NodeIndex
	reporters  map[clustermap.NodeIndex]*Reporter

	mutex                         sync.Mutex
	views                         map[delivery]float32
	messageCount, maxReportLength int
}

func (region *testRegion) GetMap() *clustermap.Map                          { return region.clusterMap }
func (*testRegion) CatchUp(context.Context, string, clustermap.Epoch) error { return nil }

func (region *testRegion) GetPeer(name string) rpc.Peer {
	node, _ := region.clusterMap.FindNode(name)
	return testPeer{region: region, node: node}
}

type testPeer struct {
	rpc.Peer
	region *testRegion
	node   clustermap.NodeIndex
}

func (testPeer) IsConnected() bool { return false }

func (target testPeer) GetHealth() health.State {
	if target.node == target.region.downNode {
		return health.Down
	}
	return health.Responsive
}

func (target testPeer) Send(request rpc.Request, done func(rpc.Response)) (cancel func()) {
	region := target.region
	region.mutex.Lock()
	region.messageCount++
	region.maxReportLength = max(region.maxReportLength, len(request.Message.(*wire.HeatReport).Entries))
	region.mutex.Unlock()
	var body buffer.Vector
	request.Encode(&body)
	_, err := region.reporters[target.node].network.HandleRPC(context.Background(), rpc.Incoming{
		Method: request.Method, Body: body.Fields, Response: new(buffer.Vector),
	})
	done(rpc.Response{Err: err})
	return func() {}
}

func startRegion(t *testing.T, clusterMap *clustermap.Map, downNode clustermap.NodeIndex) *testRegion {
	region := &testRegion{
		clusterMap: clusterMap, downNode: downNode, reporters: map[clustermap.NodeIndex]*Reporter{}, views: map[delivery]float32{},
	}
	for index := range clusterMap.Nodes {
		node := clustermap.NodeIndex(index)
		if clusterMap.Nodes[node].Region != 0 || node == downNode {
			continue
		}
		region.reporters[node] = NewReporter(peer.NewNetwork(t.Context(), node, region, region), func(entries []wire.Heat) {
			region.mutex.Lock()
			defer region.mutex.Unlock()
			for _, heat := range entries {
				region.views[delivery{node, heat.ID.GetGroup()}] += heat.Views
			}
		})
		go region.reporters[node].Run(t.Context(), testInterval)
	}
	return region
}

// requireDelivery lets every node read videoCount videos in each of intervalCount intervals, and allows three more for the reports.
func (region *testRegion) requireDelivery(t *testing.T, videoCount, intervalCount int) {
	t.Helper()
	expected, signer := map[delivery]float32{}, videoid.NewSigner(nil)
	for range intervalCount {
		for index := range videoCount {
			group := uint32(index % len(region.clusterMap.Groups))
			id := signer.Issue(videoid.Fields{Group: group, Key: newKey(uint64(index)), SizeBytes: 1})
			var view peer.View
			for _, reporter := range region.reporters {
				reporter.RecordRead(id, 0, 1)
				view = reporter.network.GetView()
			}
			for slot := range view.GetActingPrimaries(group, 0).All() {
				expected[delivery{view.GetNode(group, slot), group}] += float32(len(region.reporters))
			}
		}
		time.Sleep(testInterval)
	}
	time.Sleep(2 * testInterval)
	synctest.Wait()
	if !maps.Equal(region.views, expected) {
		t.Errorf("the primaries' views differ from the reads: deliveryCount=%d expectedCount=%d", len(region.views), len(expected))
	}
}

func TestQuietNodesSendFewReportsAndEveryViewArrives(t *testing.T) {
	const nodeCount, intervalCount, maxReportsPerNode = 80, 5, 3
	clusterMap := placementtest.CreateMap(t, 9, nodeCount)
	for _, downNode := range []clustermap.NodeIndex{clustermap.NoNode, clusterMap.GetCellNodes(0, 0)[0]} {
		synctest.Test(t, func(t *testing.T) {
			region := startRegion(t, clusterMap, downNode)
			region.requireDelivery(t, 200, intervalCount)
			if maxCount := maxReportsPerNode * nodeCount * intervalCount; region.messageCount > maxCount {
				t.Errorf("downNode=%d: messageCount=%d exceeds maxCount=%d", downNode, region.messageCount, maxCount)
			}
		})
	}
}

func TestBusyNodesDivideTheirReportsAmongAggregators(t *testing.T) {
	const videoCount = 4000
	clusterMap := placementtest.CreateMap(t, 9, 32)
	synctest.Test(t, func(t *testing.T) {
		region := startRegion(t, clusterMap, clustermap.NoNode)
		region.requireDelivery(t, videoCount, 1)
		if clusterMap.GetCellCount() < 2 || region.maxReportLength > videoCount/4 {
			t.Errorf("cellCount=%d maxReportLength=%d videoCount=%d", clusterMap.GetCellCount(), region.maxReportLength, videoCount)
		}
	})
}

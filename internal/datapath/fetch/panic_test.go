package fetch

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/datapath/freshness"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/workclass"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// loopbackCluster has a real Fetcher, whose own network answers for every node. The video is cold.
type loopbackCluster struct {
	peer.MapSource
	rpc.Peer
	*testVideo
	ctx     context.Context
	network *peer.Network
	fetcher *Fetcher
	loop    *eventloop.Loop
}

func startLoopbackCluster(t *testing.T, video *testVideo) *loopbackCluster {
	loops, err := eventloop.NewGroup(eventloop.Options{MaxLoopCount: 1})
	testsupport.RequireSuccess(t, err)
	t.Cleanup(loops.Close)
	cluster := &loopbackCluster{testVideo: video, ctx: t.Context(), loop: loops.SelectLoop()}
	cluster.network = peer.NewNetwork(t.Context(), video.getNode(selfSlot), cluster, cluster)
	cluster.network.SetLoops(loops)
	peer.Handle(cluster.network, wire.ReadChunks, cluster.handleReadChunks)
	peer.Handle(cluster.network, wire.ReadShards, cluster.handleReadShards)
	peer.HandleOnLoop(cluster.network, wire.ReadChunks, dispatchToJob)
	peer.HandleOnLoop(cluster.network, wire.ReadShards, dispatchToJob)
	returnFalse := func(videoid.ID) bool { return false }
	cluster.fetcher = NewFetcher(t.Context(), Options{
		Network: cluster.network, Freshness: freshness.NewTracker(), Gate: admission.NewGate(),
		HasReplica: returnFalse, IsDeleted: returnFalse, GetHeadLayout: func() head.Layout { return video.headLayout },
		Logger: slog.New(slog.DiscardHandler),
	})
	return cluster
}

func dispatchToJob[Request, Response any](loop *eventloop.Loop, served *peer.Served[Request, Response]) {
	served.RunHandler(loop, eventloop.JobLong)
}

func (cluster *loopbackCluster) GetMap() *clustermap.Map       { return cluster.clusterMap }
func (cluster *loopbackCluster) GetPeer(string) rpc.Peer       { return cluster }
func (*loopbackCluster) GetHealth() health.State               { return health.Responsive }
func (*loopbackCluster) GetRoundTrip() time.Duration           { return remoteRoundTrip }
func (*loopbackCluster) IsConnected() bool                     { return true }
func (*loopbackCluster) GetSilenceDuration() time.Duration     { return 0 }
func (*loopbackCluster) GetBulkSilenceDuration() time.Duration { return 0 }

func (*loopbackCluster) CatchUp(context.Context, string, clustermap.Epoch) error { return nil }

func readVector(vector *buffer.Vector) []byte {
	body := make([]byte, vector.GetSizeBytes())
	vector.ReadFull(body)
	return body
}

func (cluster *loopbackCluster) Send(request rpc.Request, done func(rpc.Response)) (cancel func()) {
	var encoded buffer.Vector
	request.Encode(&encoded)
	incoming := rpc.Incoming{
		Method: request.Method, Epoch: request.Epoch, Body: readVector(&encoded), Response: &buffer.Vector{}, Cancellation: &rpc.Cancellation{},
	}
	time.AfterFunc(localRoundTrip, func() {
		_, err := cluster.network.HandleRPC(cluster.ctx, incoming)
		done(rpc.Response{Body: readVector(incoming.Response), Epoch: request.Epoch, Err: err})
	})
	return incoming.Cancel
}

func (cluster *loopbackCluster) handleReadChunks(
	_ context.Context, _ peer.Origin, request *wire.ReadChunksRequest,
) (*wire.ReadChunksResponse, error) {
	if request.Mode == wire.ReadModeReplica {
		return &wire.ReadChunksResponse{Status: wire.StatusCommitted, HasResolver: true, Target: cluster.getNode(resolverSlot)}, nil
	}
	chunks := cluster.chunks[request.Range.First:request.Range.GetEnd()]
	return &wire.ReadChunksResponse{Status: wire.StatusOK, Manifest: cluster.manifest, Chunks: chunks}, nil
}

func (cluster *loopbackCluster) handleReadShards(
	_ context.Context, _ peer.Origin, request *wire.ReadShardsRequest,
) (*wire.ReadShardsResponse, error) {
	response := &wire.ReadShardsResponse{}
	for _, requested := range request.Ranges {
		response.Results = append(response.Results, wire.ShardResult{Status: wire.StatusOK, Shards: cluster.readShards(requested)})
	}
	return response, nil
}

type answerList []*Answer

func (answers *answerList) HandleAnswer(_ *eventloop.Loop, answer *Answer) {
	*answers = append(*answers, &Answer{})
	answer.MoveTo((*answers)[len(*answers)-1])
}

// runFetches starts a fetch of goal for each of wrappers in one turn, and returns their answers. A wrapper replaces the
// driver of its fetch, unless it is nil.
func (cluster *loopbackCluster) runFetches(t *testing.T, goal Goal, wrappers ...*faultyDriver) (answers []*Answer) {
	lists := make([]answerList, len(wrappers))
	cluster.loop.Post(eventloop.TaskFunc(func(loop *eventloop.Loop) {
		for index, wrapper := range wrappers {
			fetcher := cluster.fetcher
			fetcher.fetches.New = nil
			for fetcher.fetches.Get() != nil { // The next fetch must be a new one.
			}
			fetcher.fetches.New = func() any {
				created := newFetch(fetcher)
				if wrapper != nil {
					wrapper.Fetch = created
					created.machine.driver = wrapper
				}
				return created
			}
			fetcher.StartFetch(loop, &goal, &lists[index])
		}
	}))
	time.Sleep(time.Minute)
	synctest.Wait()
	for _, list := range lists {
		if len(list) != 1 {
			t.Fatalf("answerCount=%d, expected 1", len(list))
		}
		answers = append(answers, list[0])
	}
	return answers
}

// faultyDriver panics at the fault point with faultIndex. Each method has one before its effect, and one after it.
type faultyDriver struct {
	*Fetch
	faultIndex, pointCount int
}

func (faulty *faultyDriver) passFaultPoint() {
	if faulty.pointCount++; faulty.pointCount-1 == faulty.faultIndex {
		panic("injected fault")
	}
}

func (faulty *faultyDriver) runBetweenFaultPoints(effect func()) {
	faulty.passFaultPoint()
	effect()
	faulty.passFaultPoint()
}

func (faulty *faultyDriver) AbandonCalls() { faulty.runBetweenFaultPoints(faulty.Fetch.AbandonCalls) }

func (faulty *faultyDriver) StartVerification() {
	if faulty.pointCount++; faulty.pointCount-1 == faulty.faultIndex { // The job itself panics.
		faulty.machine.verifiedState = stateGather
		faulty.machine.codec = nil
	}
	faulty.runBetweenFaultPoints(faulty.Fetch.StartVerification)
}

func (faulty *faultyDriver) StartChunkRead(tag int, node clustermap.NodeIndex, request *wire.ReadChunksRequest, options peer.Options) {
	faulty.runBetweenFaultPoints(func() { faulty.Fetch.StartChunkRead(tag, node, request, options) })
}

func (faulty *faultyDriver) StartShardRead(tag int, node clustermap.NodeIndex, request *wire.ReadShardsRequest, options peer.Options) {
	faulty.runBetweenFaultPoints(func() { faulty.Fetch.StartShardRead(tag, node, request, options) })
}

func (faulty *faultyDriver) AddToBatch(tag int, node clustermap.NodeIndex, request *wire.ReadShardsRequest) {
	faulty.runBetweenFaultPoints(func() { faulty.Fetch.AddToBatch(tag, node, request) })
}

func (faulty *faultyDriver) RecordResponse(node clustermap.NodeIndex, isLate bool) {
	faulty.runBetweenFaultPoints(func() { faulty.Fetch.RecordResponse(node, isLate) })
}

func (faulty *faultyDriver) ReserveMemory(queue memoryQueue) (isGranted bool) {
	faulty.runBetweenFaultPoints(func() { isGranted = faulty.Fetch.ReserveMemory(queue) })
	return isGranted
}

// ReserveBytes fills the window, so a ticket that is not returned blocks every later fetch.
func (faulty *faultyDriver) ReserveBytes(operation admission.Operation) (isGranted bool) {
	operation.SizeBytes = 1 << 30
	faulty.runBetweenFaultPoints(func() { isGranted = faulty.Fetch.ReserveBytes(operation) })
	return isGranted
}

func (faulty *faultyDriver) ReleaseBytes(err error) {
	faulty.runBetweenFaultPoints(func() { faulty.Fetch.ReleaseBytes(err) })
}

// checkFaultPoint runs the faulty fetch between two others, with which it shares a window, a budget and batches.
func checkFaultPoint(t *testing.T, video *testVideo, goal Goal, isQueued bool, faultIndex int) (hasPanicked bool) {
	cluster := startLoopbackCluster(t, video)
	faulty := &faultyDriver{faultIndex: faultIndex}
	var preceding *faultyDriver
	if isQueued {
		preceding = &faultyDriver{faultIndex: -1}
	}
	answers := cluster.runFetches(t, goal, preceding, faulty, nil)
	hasPanicked = faulty.pointCount > faultIndex
	for index, answer := range answers {
		expectedChunks, expectedErr := video.chunks[goal.Request.Range.First:goal.Request.Range.GetEnd()], error(nil)
		if index == 1 && hasPanicked {
			expectedChunks, expectedErr = nil, ErrPanicked
		}
		if !errors.Is(answer.Err, expectedErr) || !slices.EqualFunc(answer.Span.Chunks, expectedChunks, bytes.Equal) {
			t.Errorf("faultIndex=%d fetchIndex=%d: err=%v chunkCount=%d", faultIndex, index, answer.Err, len(answer.Span.Chunks))
		}
		answer.Release()
	}
	if !cluster.fetcher.options.Gate.HasRoom(workclass.Started, 0) {
		t.Errorf("faultIndex=%d: the fetch has not left the window", faultIndex)
	}
	for queue := range cluster.fetcher.budgets {
		if usedBytes := cluster.fetcher.budgets[queue].usedBytes; usedBytes != 0 {
			t.Errorf("faultIndex=%d queue=%d: usedBytes=%d, expected 0", faultIndex, queue, usedBytes)
		}
	}
	return hasPanicked
}

func TestFetchThatPanicsFailsAloneAndLeavesTheWindow(t *testing.T) {
	small, large := createVideo(t, testWidth, smallVideoBytes), createVideo(t, testWidth, 3*videoid.ChunkBytes)
	for name, testCase := range map[string]struct {
		video    *testVideo
		goal     Goal
		isQueued bool
	}{
		"gateway":         {large, large.createGoal(RoleGateway, 1, 1), false},
		"batched rebuild": {small, small.createRebuildGoal(0, 1), false},
		"large rebuild":   {large, large.createRebuildGoal(1, 2), false},
		"queued rebuild":  {small, small.createRebuildGoal(0, 1), true},
	} {
		t.Run(name, func(t *testing.T) {
			const minFaultPointCount = 15
			faultIndex := 0
			for hasPanicked := true; hasPanicked; faultIndex++ {
				synctest.Test(t, func(t *testing.T) {
					hasPanicked = checkFaultPoint(t, testCase.video, testCase.goal, testCase.isQueued, faultIndex)
				})
			}
			if faultIndex < minFaultPointCount {
				t.Errorf("faultPointCount=%d, expected at least %d", faultIndex, minFaultPointCount)
			}
		})
	}
}

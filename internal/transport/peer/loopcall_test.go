package peer

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// loopFixture is a network of two nodes, in which node 0 also serves the calls to node 1.
type loopFixture struct {
	rpc.Peer
	MapSource
	clusterMap  *clustermap.Map
	network     *Network
	repliedTags []int
}

func newLoopFixture(t *testing.T) *loopFixture {
	fixture := &loopFixture{clusterMap: &clustermap.Map{Nodes: []clustermap.Node{{Name: "self"}, {Name: "other"}}}}
	loops, err := eventloop.NewGroup(eventloop.Options{MaxLoopCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(loops.Close)
	fixture.network = NewNetwork(t.Context(), 0, fixture, fixture)
	fixture.network.SetLoops(loops)
	return fixture
}

func (fixture *loopFixture) GetMap() *clustermap.Map { return fixture.clusterMap }
func (fixture *loopFixture) GetPeer(string) rpc.Peer { return fixture }

func (*loopFixture) CatchUp(context.Context, string, clustermap.Epoch) error { return nil }

func (fixture *loopFixture) HandleReply(_ *eventloop.Loop, tag int) {
	fixture.repliedTags = append(fixture.repliedTags, tag)
}

func (fixture *loopFixture) Send(request rpc.Request, done func(rpc.Response)) (cancel func()) {
	var encoded buffer.Vector
	request.Encode(&encoded)
	body := make([]byte, encoded.GetSizeBytes())
	encoded.ReadFull(body)
	incoming := rpc.Incoming{
		Method: request.Method, Body: body,
		Response: &buffer.Vector{}, Cancellation: &rpc.Cancellation{},
	}
	go func() {
		_, err := fixture.network.HandleRPC(fixture.network.ctx, incoming)
		done(rpc.Response{Body: incoming.Response.Fields, Err: err})
	}()
	return incoming.Cancel
}

func (fixture *loopFixture) runOnLoop(task eventloop.TaskFunc) {
	fixture.network.GetLoops().SelectLoop().Post(task)
	synctest.Wait()
}

func (fixture *loopFixture) startCall(node clustermap.NodeIndex, tag int, options Options) *Pending[wire.FindUploadResponse] {
	pending := &Pending[wire.FindUploadResponse]{Tag: tag, Receiver: fixture}
	fixture.runOnLoop(func(loop *eventloop.Loop) {
		request := wire.FindUploadRequest{AttemptKey: "key"}
		StartOnLoop(loop, fixture.network.GetView(), node, wire.FindUpload, &request, options, pending)
		request.AttemptKey = "changed after the start"
	})
	return pending
}

type servedFind = Served[wire.FindUploadRequest, wire.FindUploadResponse]

func (fixture *loopFixture) serveInJobs() {
	Handle(fixture.network, wire.FindUpload,
		func(_ context.Context, _ Origin, request *wire.FindUploadRequest) (*wire.FindUploadResponse, error) {
			return &wire.FindUploadResponse{IsWaiting: request.AttemptKey == "key"}, nil
		})
	HandleOnLoop(fixture.network, wire.FindUpload, func(loop *eventloop.Loop, served *servedFind) {
		served.RunHandler(loop, eventloop.JobShort)
	})
}

func TestEveryKindOfCallReachesAHandlerOnALoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := newLoopFixture(t)
		fixture.serveInJobs()
		for node := range clustermap.NodeIndex(2) {
			if pending := fixture.startCall(node, 0, Options{}); pending.Err != nil || !pending.Response.IsWaiting {
				t.Errorf("StartOnLoop to node=%d: response=%+v err=%v", node, pending.Response, pending.Err)
			}
			request := &wire.FindUploadRequest{AttemptKey: "key"}
			response, err := Call(t.Context(), fixture.network.GetView(), node, wire.FindUpload, request, Options{})
			if err != nil || !response.IsWaiting {
				t.Errorf("Call to node=%d: response=%+v err=%v", node, response, err)
			}
		}
	})
}

func TestCancelCallReachesTheHandlerAndCompletesLater(t *testing.T) {
	for node := range clustermap.NodeIndex(2) {
		synctest.Test(t, func(t *testing.T) {
			fixture, cancelCount := newLoopFixture(t), 0
			HandleOnLoop(fixture.network, wire.FindUpload, func(_ *eventloop.Loop, served *servedFind) {
				served.SetCancelTask(eventloop.TaskFunc(func(loop *eventloop.Loop) {
					cancelCount++
					served.SendResponse(loop, nil, context.Canceled)
				}))
			})
			pending := fixture.startCall(node, 5, Options{})
			fixture.runOnLoop(func(loop *eventloop.Loop) {
				pending.CancelCall(loop)
				pending.CancelCall(loop)
				if len(fixture.repliedTags) > 0 {
					t.Errorf("node=%d: HandleReply ran inside CancelCall", node)
				}
			})
			if cancelCount != 1 || !slices.Equal(fixture.repliedTags, []int{5}) || !errors.Is(pending.Err, context.Canceled) {
				t.Errorf("node=%d: cancelCount=%d repliedTags=%v err=%v", node, cancelCount, fixture.repliedTags, pending.Err)
			}
		})
	}
}

package membership

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/control/membership/membershiptest"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

// fenceStep is a state of the network, which lasts for duration.
type fenceStep struct {
	duration time.Duration
	isOwn    bool  // result of CheckOwnAddress
	dialErr  error // error of CheckOwnAddress
	// The peers whose names match these prefixes answer, and refusing takes precedence. "*" matches every node. The others are down.
	refusing, admitting  string
	hasOldMap            bool   // of the admitting peers
	superseding          string // matches peers that have found a replacement, unless they match admitting
	isAdmissionPreferred bool   // admitting takes precedence over refusing
	expectsFence         bool   // at the end of duration; otherwise no fence may begin during it
}

type fakeFenceTransport struct {
	functionCaller
	step        atomic.Pointer[fenceStep]
	expiryCount atomic.Int32
}

func (transport *fakeFenceTransport) CheckOwnAddress(context.Context) (bool, error) {
	step := transport.step.Load()
	return step.isOwn, step.dialErr
}
func (*fakeFenceTransport) SetFenced(bool)                      {}
func (transport *fakeFenceTransport) ExpireInboundConnections() { transport.expiryCount.Add(1) }

func matchPeer(pattern, peer string) bool {
	return pattern == "*" && !strings.Contains(peer, "controller") || pattern != "" && strings.HasPrefix(peer, pattern)
}

func TestFenceFollowsThePeersAnswers(t *testing.T) {
	const shortPeriod, longPeriod = 5 * time.Second, 2 * maxTimeoutPeriod
	unreachable := fenceStep{duration: shortPeriod, dialErr: io.EOF, refusing: "*", expectsFence: true}
	for name, testCase := range map[string]struct {
		sharesMachine bool // with east-1
		steps         []fenceStep
	}{
		"NAT without controllers":    {steps: []fenceStep{unreachable, {duration: shortPeriod, dialErr: io.EOF, admitting: "*"}}},
		"NAT with one refusing peer": {steps: []fenceStep{{duration: longPeriod, dialErr: io.EOF, refusing: "west-1", admitting: "*"}}},
		"admissions under an old map": {steps: []fenceStep{
			unreachable, {duration: shortPeriod, dialErr: io.EOF, admitting: "*", hasOldMap: true, expectsFence: true},
		}},
		"late replacement without refusals": {steps: []fenceStep{
			{duration: longPeriod, dialErr: io.EOF, admitting: "*"}, {duration: shortPeriod, admitting: "*", expectsFence: true},
		}},
		"former process finds itself": {steps: []fenceStep{
			{duration: maxTimeoutPeriod - shortPeriod, isOwn: true, refusing: "*"},
			{duration: 2 * shortPeriod, isOwn: true, refusing: "*", expectsFence: true},
			{duration: longPeriod, isOwn: true, expectsFence: true},
			{duration: shortPeriod, isOwn: true, admitting: "*"},
		}},
		"former processes of one machine": {steps: []fenceStep{
			{duration: longPeriod, isOwn: true, superseding: "*", admitting: "east-1", expectsFence: true},
		}},
		"former nodes of one machine without a replacement": {sharesMachine: true, steps: []fenceStep{
			{duration: longPeriod, isOwn: true, refusing: "*", admitting: "east-1", isAdmissionPreferred: true, expectsFence: true},
		}},
		"outdated DNS in one region": {steps: []fenceStep{{duration: longPeriod, isOwn: true, superseding: "west", admitting: "east"}}},
		"one admitting peer":         {steps: []fenceStep{{duration: longPeriod, isOwn: true, refusing: "west", admitting: "east-1"}}},
		"refusals of a minority":     {steps: []fenceStep{{duration: longPeriod, isOwn: true, refusing: "west"}}},
		"isolation after refusal":    {steps: []fenceStep{{duration: shortPeriod, isOwn: true, refusing: "*"}, {duration: longPeriod, isOwn: true}}},
	} {
		t.Run(name, func(t *testing.T) {
			bootstrap := membershiptest.CreateMap(t, 5)
			if testCase.sharesMachine {
				bootstrap = shareFirstMachine(t, bootstrap)
			}
			agent := openAgent(t, bootstrap)
			synctest.Test(t, func(t *testing.T) { runFenceSteps(t, agent, testCase.steps) })
		})
	}
}

// runFenceSteps calls every peer once a second, as the heartbeats and the data path do.
func runFenceSteps(t *testing.T, agent *Agent, steps []fenceStep) {
	agent.fence.trigger = wait.NewTrigger() // Only a channel of the bubble lets its clock advance.
	current, transport := agent.GetMap(), new(fakeFenceTransport)
	transport.functionCaller = func(request rpc.Request) rpc.Response {
		switch step := transport.step.Load(); {
		case request.Method == protocol.MethodGetEpoch:
		case matchPeer(step.refusing, request.Peer) && (!step.isAdmissionPreferred || !matchPeer(step.admitting, request.Peer)):
			agent.HandleRefusal(request.Peer)
			return rpc.Response{Err: rpc.ErrRefused}
		case matchPeer(step.admitting, request.Peer) && step.hasOldMap:
			return rpc.Response{Epoch: uint64(current.Epoch - 1)}
		case matchPeer(step.admitting, request.Peer):
			return rpc.Response{Epoch: uint64(current.Epoch)}
		case matchPeer(step.superseding, request.Peer):
			agent.HandleRefusal(request.Peer)
			return rpc.Response{Err: rpc.ErrSuperseded}
		}
		return rpc.Response{Err: rpc.ErrPeerDown}
	}
	transport.step.Store(&steps[0])
	ctx, cancel := context.WithCancel(t.Context())
	failures := make(chan error)
	go func() { failures <- agent.MaintainFence(ctx, transport) }()
	defer func() {
		cancel()
		if err := <-failures; err != nil {
			t.Error(err)
		}
		if agent.CheckFence() != nil && !agent.fence.isSuperseded && steps[len(steps)-1].refusing != "" && transport.expiryCount.Load() == 0 {
			t.Error("the fenced process keeps its inbound connections")
		}
	}()
	peers := orderControllers(current, agent.index)
	for _, node := range current.Nodes[1:] {
		peers = append(peers, node.Name)
	}
	for index, step := range steps {
		transport.step.Store(&step)
		mayBeFenced := step.expectsFence || agent.CheckFence() != nil
		for range step.duration / time.Second {
			for _, peer := range peers {
				transport.functionCaller(rpc.Request{Peer: peer})
			}
			time.Sleep(time.Second)
			if err := agent.CheckFence(); err != nil && !mayBeFenced {
				t.Fatalf("step=%d: unexpected fence: %v", index, err)
			}
		}
		if err := agent.CheckFence(); (err != nil) != step.expectsFence {
			t.Fatalf("step=%d: err=%v expectsFence=%t", index, err, step.expectsFence)
		}
	}
}

// shareFirstMachine returns a map like original, in which east-0 and east-1 are on one machine.
func shareFirstMachine(t *testing.T, original *clustermap.Map) *clustermap.Map {
	spec := placement.ClusterSpec{ClusterID: original.ClusterID, Width: original.UploadWidth, Regions: original.Regions, Controllers: original.Controllers}
	for _, node := range original.Nodes {
		spec.Nodes = append(spec.Nodes, placement.NodeSpec{Name: node.Name, Region: original.Regions[node.Region], Machine: node.Name, Endpoint: node.Endpoint})
	}
	spec.Nodes[1].Machine = spec.Nodes[0].Machine
	created, err := placement.CreateMap(spec)
	if err != nil {
		t.Fatal(err)
	}
	return created
}

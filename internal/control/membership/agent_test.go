package membership

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/control/membership/membershiptest"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

// functionCaller answers every request at once.
type functionCaller func(rpc.Request) rpc.Response

func (f functionCaller) Send(request rpc.Request, done func(rpc.Response)) (cancel func()) {
	done(f(request))
	return func() {}
}
func (functionCaller) LocatePeer(context.Context, string) {}
func (functionCaller) GetHealth(string) health.State      { return health.Responsive }
func (functionCaller) GetRoundTrip(string) time.Duration  { return 0 }

func openAgent(t *testing.T, bootstrap *clustermap.Map) *Agent {
	t.Helper()
	agent, err := Open(Options{NodeName: "east-0", BootstrapMapPath: membershiptest.WriteMap(t, bootstrap)})
	if err != nil {
		t.Fatal(err)
	}
	return agent
}

func TestHeartbeatStopsAtTheFirstRelayingController(t *testing.T) {
	bootstrap := membershiptest.CreateMap(t, 5)
	agent, source := openAgent(t, bootstrap), membershiptest.OpenStore(t, membershiptest.AdvanceMap(bootstrap))
	synctest.Test(t, func(t *testing.T) {
		var contacted []string
		caller := functionCaller(func(request rpc.Request) rpc.Response {
			if request.Method != protocol.MethodHeartbeat {
				body, err := source.HandleRPC(rpc.Incoming{Method: request.Method, Body: request.Body})
				return rpc.Response{Body: body, Err: err}
			}
			contacted = append(contacted, request.Peer)
			if request.Peer == "east-controller-0" {
				return rpc.Response{Err: rpc.ErrPeerDown}
			}
			body, err := json.Marshal(protocol.HeartbeatReply{Epoch: source.GetMap().Epoch, IsRelayed: request.Peer != "east-controller-1"})
			return rpc.Response{Body: body, Err: err}
		})
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { agent.Run(ctx, caller) })
		synctest.Wait()
		cancel()
		running.Wait()
		if expected := []string{"east-controller-0", "east-controller-1", "central-controller-0"}; !slices.Equal(contacted, expected) {
			t.Errorf("contacted=%v, expected=%v", contacted, expected)
		}
		if agent.GetMap().Epoch != source.GetMap().Epoch {
			t.Errorf("epoch=%d, expectedEpoch=%d", agent.GetMap().Epoch, source.GetMap().Epoch)
		}
	})
}

func TestHeartbeatThatNoLeaderCollectsIsNoAdmission(t *testing.T) {
	agent := openAgent(t, membershiptest.CreateMap(t, 5))
	for _, isRelayed := range []bool{true, false} {
		agent.sendHeartbeat(t.Context(), functionCaller(func(rpc.Request) rpc.Response {
			body, err := json.Marshal(protocol.HeartbeatReply{IsRelayed: isRelayed})
			return rpc.Response{Body: body, Err: err}
		}), nil)
		if isAccepted := agent.fence.isHeartbeatAccepted.Load(); isAccepted != isRelayed {
			t.Errorf("isRelayed=%t isAccepted=%t", isRelayed, isAccepted)
		}
	}
}

func TestResolveUsesExternalAddressesAcrossRegions(t *testing.T) {
	agent := openAgent(t, membershiptest.CreateMap(t, 5))
	for peer, expected := range map[string]rpc.Route{
		"east-1":            {Address: "east-1.invalid:7002"},
		"west-1":            {Address: "west-1.invalid:8002", IsCrossRegion: true},
		"west-controller-0": {Address: "west-controller-0.invalid:8002", IsCrossRegion: true},
		"north-1":           {},
	} {
		if actual, ok := agent.Resolve(peer); actual != expected || ok != (expected.Address != "") {
			t.Errorf("peer=%s: route=%+v ok=%t", peer, actual, ok)
		}
	}
}

func TestNodeMustBeInItsMap(t *testing.T) {
	bootstrap := membershiptest.CreateMap(t, 5)
	if _, err := Open(Options{NodeName: "east-9", BootstrapMapPath: membershiptest.WriteMap(t, bootstrap)}); err == nil || !strings.Contains(err.Error(), "east-9") {
		t.Errorf("err=%v", err)
	}
	next := membershiptest.AdvanceMap(bootstrap)
	next.Nodes[0].Name = "other"
	if err := openAgent(t, bootstrap).store.Install(next); err == nil {
		t.Error("the node installed a map that lacks it")
	}
}

func TestRecoveryNeedsAMajorityOrTheFaultBudget(t *testing.T) {
	for _, testCase := range []struct {
		nodesPerRegion, missingCount int
		acceptsMinority, isAllowed   bool
	}{
		{3, 4, false, true}, {3, 5, false, false}, {3, 5, true, true}, {3, 6, true, false},
		{10, 14, false, true}, {10, 15, true, false}, {10, 20, true, false},
	} {
		current := membershiptest.CreateMap(t, testCase.nodesPerRegion)
		epochs := slices.Repeat([]clustermap.Epoch{current.Epoch}, len(current.Nodes))
		clear(epochs[:testCase.missingCount])
		if _, err := planRecoveryFromEpochs(current, epochs, "founder", false, testCase.acceptsMinority); (err == nil) != testCase.isAllowed {
			t.Errorf("%+v: err=%v", testCase, err)
		}
	}
}

func TestRecoveryWithAcceptMinorityIgnoresUnstartedNodes(t *testing.T) {
	current := membershiptest.CreateMap(t, 3).Clone()
	epochs := slices.Repeat([]clustermap.Epoch{current.Epoch}, len(current.Nodes))
	clear(epochs[:3])
	for _, node := range current.Nodes[3:] {
		node.Name, node.IsJoining = node.Name+"-added", true
		current.Nodes, epochs = append(current.Nodes, node), append(epochs, 0)
	}
	for _, acceptsMinority := range []bool{false, true} {
		if _, err := planRecoveryFromEpochs(current, epochs, "founder", false, acceptsMinority); (err == nil) != acceptsMinority {
			t.Errorf("acceptsMinority=%t: err=%v", acceptsMinority, err)
		}
	}
}

// The 10 nodes of east are a majority, because each other region has 4.
func TestRecoveryRefusesWhileAnUnreachableQuorumCanAcknowledgeUploads(t *testing.T) {
	for _, testCase := range []struct {
		missingCounts                             [clustermap.RegionCount]int
		mayMissQuorum, acceptsMinority, isAllowed bool
	}{
		{[...]int{0, 4, 4}, true, false, false}, {[...]int{0, 4, 4}, true, true, true},
		{[...]int{0, 4, 4}, false, false, true}, {[...]int{0, 2, 4}, true, false, true},
	} {
		current := membershiptest.CreateMap(t, 10).Clone()
		epochs := slices.Repeat([]clustermap.Epoch{current.Epoch}, len(current.Nodes))
		for index := range current.Nodes {
			if node := &current.Nodes[index]; index%10 < testCase.missingCounts[node.Region] {
				epochs[index] = 0
			} else if node.Region > 0 && index%10 >= 4 {
				node.State, epochs[index] = clustermap.StateRemoved, 0
			}
		}
		if _, err := planRecoveryFromEpochs(current, epochs, "founder", testCase.mayMissQuorum, testCase.acceptsMinority); (err == nil) != testCase.isAllowed {
			t.Errorf("%+v: err=%v", testCase, err)
		}
	}
}

func TestAdminAPIWithoutControllers(t *testing.T) {
	agent := openAgent(t, membershiptest.CreateMap(t, 5))
	var caller Transport = functionCaller(func(rpc.Request) rpc.Response { return rpc.Response{Err: rpc.ErrPeerDown} })
	agent.caller.Store(&caller)
	synctest.Test(t, func(t *testing.T) {
		for _, testCase := range []struct {
			method, path, body string
			expectedStatus     int
			expectedText       string
		}{
			{http.MethodGet, "map", "", http.StatusOK, `"name":"west-4"`},
			{http.MethodGet, "map?format=xml", "", http.StatusBadRequest, "xml"},
			{http.MethodGet, "controllers", "", http.StatusOK, `"has_quorum":false`},
			{http.MethodGet, "changes", "", http.StatusNotFound, "POST changes"},
			{http.MethodPost, "changes", `{"drian":["east-1"]}`, http.StatusBadRequest, "drian"},
			{http.MethodPost, "changes", `{"grow":true} {}`, http.StatusBadRequest, "unexpected data"},
			{http.MethodPost, "changes", "\uFEFF{\"grow\":true}\r\n", http.StatusServiceUnavailable, "coralreel cluster recover"},
			{http.MethodPost, "recover", `{}`, http.StatusServiceUnavailable, "--replace"},
		} {
			recorder := httptest.NewRecorder()
			handler := agent.NewAdminHandler(func(context.Context, []string) error { return nil })
			handler.ServeHTTP(recorder, httptest.NewRequest(testCase.method, "/v1/cluster/"+testCase.path, strings.NewReader(testCase.body)))
			if recorder.Code != testCase.expectedStatus || !strings.Contains(recorder.Body.String(), testCase.expectedText) {
				t.Errorf("%+v: status=%d body=%s", testCase, recorder.Code, recorder.Body)
			}
		}
	})
}

package membership

import (
	"sync/atomic"
	"testing"

	"github.com/coralreel/coralreel/internal/control/membership/membershiptest"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

func TestOneLateAnswerLeavesControllerReachable(t *testing.T) {
	agent := openAgent(t, membershiptest.CreateMap(t, 5))
	var hasTimedOut atomic.Bool
	agent.caller.Store(new(Transport(functionCaller(func(request rpc.Request) rpc.Response {
		if request.Peer == "west-controller-0" || request.Peer == "east-controller-0" && !hasTimedOut.Swap(true) {
			return rpc.Response{Err: rpc.ErrTimeout}
		}
		return rpc.Response{Body: []byte("{}")}
	}))))
	if status := agent.ConfirmControllerStatus(t.Context()); status.ReachableCount != len(status.Controllers)-1 {
		t.Errorf("status=%+v, expected one unreachable controller", status)
	}
}

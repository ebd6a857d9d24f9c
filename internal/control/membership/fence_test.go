package membership

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/control/membership/membershiptest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

func TestOnlyLastingTimeoutsFenceAProcessThatHasNotMoved(t *testing.T) {
	fence, startedAt := fenceState{checkedAddress: "old:1", locatedAddress: "old:1"}, time.Now()
	for _, step := range []struct {
		elapsedSeconds int
		mayBeOverload  bool
	}{{0, true}, {10, true}, {20, true}, {30, false}, {35, false}, {100, true}} {
		if actual := fence.recordTimeout(startedAt.Add(time.Duration(step.elapsedSeconds) * time.Second)); actual != step.mayBeOverload {
			t.Errorf("step=%+v: actual=%t", step, actual)
		}
	}
	if fence.checkedAddress = "new:1"; fence.recordTimeout(startedAt.Add(101 * time.Second)) {
		t.Error("a timeout at a changed address was taken for an overload")
	}
}

// unlocatedTransport finds no process at the node's address.
type unlocatedTransport struct{ functionCaller }

func (unlocatedTransport) CheckOwnAddress(context.Context) (bool, error) {
	return false, syscall.ECONNREFUSED
}
func (unlocatedTransport) SetFenced(bool)            {}
func (unlocatedTransport) ExpireInboundConnections() {}

func TestHeartbeatBeforeAMoveConfirmsNoNewAddress(t *testing.T) {
	transport := unlocatedTransport{func(rpc.Request) rpc.Response { return rpc.Response{Err: rpc.ErrRefused} }}
	for _, hasMoved := range []bool{false, true} {
		current := membershiptest.CreateMap(t, 5).Clone()
		for index := range current.Nodes {
			current.Nodes[index].DiskID, current.Nodes[index].DiskEpoch = uint64(index+1), current.Epoch
		}
		agent := openAgent(t, current)
		if hasMoved {
			agent.fence.confirmedAddress = "former:1"
		}
		agent.fence.isHeartbeatAccepted.Store(true)
		agent.UpdateFence(t.Context(), transport)
		agent.fence.isHeartbeatAccepted.Store(false)
		agent.HandleRefusal(current.Controllers[0].Name)
		agent.UpdateFence(t.Context(), transport)
		if err := agent.CheckFence(); errors.Is(err, ErrFenced) != hasMoved {
			t.Errorf("hasMoved=%t err=%v", hasMoved, err)
		}
	}
}

// No process runs at the new address, so the controllers' refusals name no successor. The stored map already has that address.
func TestRestartConfirmsOnlyTheAddressOfTheBootstrapMap(t *testing.T) {
	transport := unlocatedTransport{func(rpc.Request) rpc.Response { return rpc.Response{Err: rpc.ErrRefused} }}
	former := membershiptest.CreateMap(t, 5).Clone()
	former.Nodes[0].DiskID, former.Nodes[0].DiskEpoch = 1, former.Epoch
	moved := former.Clone()
	moved.Epoch++
	moved.Nodes[0].Address = "moved.invalid:1"
	for _, isBootstrapMapUpdated := range []bool{false, true} {
		directories := []string{t.TempDir()}
		options := Options{
			NodeName: former.Nodes[0].Name, BootstrapMapPath: membershiptest.WriteMap(t, former), ListDirectories: func() []string { return directories },
		}
		agent, err := Open(options)
		testsupport.RequireSuccess(t, err)
		testsupport.RequireSuccess(t, agent.store.Install(moved))
		if isBootstrapMapUpdated {
			options.BootstrapMapPath = membershiptest.WriteMap(t, moved)
		}
		agent, err = Open(options)
		testsupport.RequireSuccess(t, err)
		agent.UpdateFence(t.Context(), transport)
		agent.HandleRefusal(moved.Controllers[0].Name)
		agent.UpdateFence(t.Context(), transport)
		if err := agent.CheckFence(); agent.GetMap().Epoch != moved.Epoch || errors.Is(err, ErrFenced) == isBootstrapMapUpdated {
			t.Errorf("isBootstrapMapUpdated=%t epoch=%d err=%v", isBootstrapMapUpdated, agent.GetMap().Epoch, err)
		}
	}
}

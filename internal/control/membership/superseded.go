package membership

import (
	"context"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

// IsSuperseded reports whether this node's address has changed since its start, and another process has answered there.
// This one was then only paused or cut off during the move. No peer finds its records, so it must count them for nothing.
func (a *Agent) IsSuperseded() bool { return a.isSuperseded.Load() }

// watchOwnAddress calls each new address of this node until a process answers there, or ctx ends.
func (a *Agent) watchOwnAddress(ctx context.Context, caller rpc.Caller) {
	ownAddress := a.initialAddress
	for wait.SleepUntilTick(ctx, protocol.HeartbeatInterval) {
		address := a.GetMap().Nodes[a.index].Address
		if address == ownAddress {
			continue
		}
		state, err := protocol.Call[protocol.MapState](ctx, caller, a.name, protocol.MethodGetEpoch, heartbeatTimeout, struct{}{})
		if err != nil {
			continue
		}
		if state.Incarnation != a.store.GetState().Incarnation {
			a.isSuperseded.Store(true)
			a.logger.Error("this node has moved, and another process runs at its new address: stop this one", "address", address)
			return
		}
		ownAddress = address
	}
}

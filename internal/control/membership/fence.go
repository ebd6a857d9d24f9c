package membership

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

// The controllers refuse a process that does not answer at its node's address (package rpc), as do the nodes until the map names
// its disks. Such a process here stops itself too, which covers a clone with the same identity, and a node that has moved.
// Nothing is stored: every start repeats the check, and disks that move to the address serve again.

const (
	// minCheckInterval separates the checks that refusals start.
	minCheckInterval = 200 * time.Millisecond
	// maxTimeoutPeriod is how long refusals and timeouts at an unchanged address are taken for an overload.
	maxTimeoutPeriod = 30 * time.Second
)

// ErrFenced is the answer of a process that is not the one at its node's address.
var ErrFenced = errors.New("this process is not the one at its node's address")

// FenceTransport is the part of rpc.Transport that UpdateFence uses.
type FenceTransport interface {
	rpc.Caller
	CheckOwnAddress(ctx context.Context) (isOwn bool, err error)
	SetFenced(isFenced bool)
	ExpireInboundConnections()
}

// fenceState belongs to UpdateFence, except for its atomic fields and its trigger.
type fenceState struct {
	err                 atomic.Pointer[error]
	refuser             atomic.Pointer[string] // the last peer that has refused a call since the last check, or nil
	isHeartbeatAccepted atomic.Bool            // and relayed to the leader, in the last round
	wasRefused          atomic.Bool            // since the last heartbeat
	trigger             wait.Trigger

	checkedAddress string
	locatedAddress string // at which this process has last answered, or empty
	// confirmedAddress is the node's address in the bootstrap map, or the last one at which this process or a controller has found it.
	confirmedAddress string
	isSuperseded     bool // another process has answered at the node's address since then
	// firstTimeoutAt and lastTimeoutAt delimit the latest series of checks that have timed out after a refusal.
	firstTimeoutAt, lastTimeoutAt time.Time
	// refusedSince is the start of the present series of checks with the result admissionRefused, or zero.
	refusedSince time.Time
}

// CheckFence returns ErrFenced while this process must answer no client. It is one atomic load.
func (a *Agent) CheckFence() error {
	if err := a.fence.err.Load(); err != nil {
		return *err
	}
	return nil
}

// HandleRefusal implements rpc.Options.OnRefusal.
func (a *Agent) HandleRefusal(peer string) {
	a.fence.refuser.Store(&peer)
	a.fence.wasRefused.Store(true)
	a.fence.trigger.Fire()
}

// MaintainFence calls UpdateFence after a refusal, and periodically while needsCheck holds, until ctx ends.
// It fails if a superseded process regains the address, because only a start checks which writes its disks have missed.
func (a *Agent) MaintainFence(ctx context.Context, transport FenceTransport) error {
	fence := &a.fence
	a.Subscribe(func(*clustermap.Map) { fence.trigger.Fire() })
	for {
		if a.needsCheck() || fence.refuser.Load() != nil {
			if a.UpdateFence(ctx, transport) && fence.isSuperseded {
				return fmt.Errorf("address=%s leads to this process again, after another one has run there: start it with --replace", fence.checkedAddress)
			}
			wait.Sleep(ctx, minCheckInterval)
		}
		switch {
		case a.CheckFence() != nil:
			wait.Sleep(ctx, protocol.HeartbeatInterval)
		case a.needsCheck():
			waitCtx, cancel := context.WithTimeout(ctx, protocol.HeartbeatInterval)
			fence.trigger.WaitForRequest(waitCtx)
			cancel()
		default:
			fence.trigger.WaitForRequest(ctx)
		}
		if ctx.Err() != nil {
			return nil
		}
	}
}

// needsCheck also holds until this process has answered at the node's address, because a peer with an outdated address sends no refusal.
func (a *Agent) needsCheck() bool {
	return a.CheckFence() != nil || a.getAddress() != a.fence.locatedAddress || !a.fence.refusedSince.IsZero()
}

// UpdateFence dials the node's address, and reports whether this process answers there. Its calls must not overlap.
func (a *Agent) UpdateFence(ctx context.Context, transport FenceTransport) (isOwn bool) {
	fence, refuser := &a.fence, a.fence.refuser.Swap(nil)
	if refuser != nil {
		a.store.FetchNewerMap(ctx, transport, *refuser)
	} else if a.CheckFence() != nil {
		// No heartbeat announces a map now, and this one may be so old that its address is that of a former process.
		for _, controller := range orderControllers(a.GetMap(), a.index) {
			if a.store.FetchNewerMap(ctx, transport, controller) {
				break
			}
		}
	}
	fence.checkedAddress = a.getAddress()
	dialCtx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	isOwn, err := transport.CheckOwnAddress(dialCtx)
	if fence.isSuperseded || ctx.Err() != nil {
		return isOwn
	}
	if err == nil && !isOwn {
		fence.isSuperseded = fence.locatedAddress != ""
		transport.SetFenced(true)
		a.setFence("the node has moved or was replaced, and another process runs at its new address: stop this one")
		return false
	}
	if isOwn {
		fence.locatedAddress = fence.checkedAddress
	}
	// The transport stays open from here on, because the peers' answers decide.
	transport.SetFenced(false)
	if isOwn {
		fence.confirmedAddress = fence.checkedAddress
	}
	// The controllers' failed dials say nothing against a process with an identity that has not moved: their own DNS may be down.
	hasMoved := fence.confirmedAddress != fence.checkedAddress
	needsSuccessor := a.GetMap().Nodes[a.index].HasIdentity() && !hasMoved
	result := admissionUnknown
	if fence.isHeartbeatAccepted.Load() && !hasMoved { // The last heartbeat may precede the move.
		result = admissionGranted
	} else if hasMoved || refuser != nil || a.CheckFence() != nil || !fence.refusedSince.IsZero() {
		result = a.fetchAdmission(ctx, transport, refuser, needsSuccessor)
	}
	if result == admissionGranted {
		fence.confirmedAddress = fence.checkedAddress
	}
	isRefusalLasting := fence.recordAdmission(result, time.Now())
	networkErr, isNetworkError := errors.AsType[net.Error](err)
	switch {
	case ctx.Err() != nil:
	case result == admissionGranted || isOwn && !isRefusalLasting:
		if fence.err.Swap(nil) != nil {
			a.logger.Info("this process is the one at its node's address, and serves again", "address", fence.checkedAddress)
		}
	case needsSuccessor && !isRefusalLasting:
	case refuser != nil && isNetworkError && networkErr.Timeout() && fence.recordTimeout(time.Now()) && !isRefusalLasting:
	case refuser != nil || isRefusalLasting:
		a.setFence("its peers do not find it there: stop it if the node has moved or was replaced, and otherwise check the network")
	}
	if a.CheckFence() != nil {
		transport.ExpireInboundConnections()
	}
	return isOwn
}

// recordAdmission reports whether the peers have refused this process for maxTimeoutPeriod. Only admissionGranted ends that.
func (fence *fenceState) recordAdmission(result admissionResult, now time.Time) (isRefusalLasting bool) {
	switch {
	case result == admissionGranted || result == admissionUnknown && fence.err.Load() == nil:
		fence.refusedSince = time.Time{}
	case result == admissionRefused && fence.refusedSince.IsZero():
		fence.refusedSince = now
	}
	return !fence.refusedSince.IsZero() && now.Sub(fence.refusedSince) >= maxTimeoutPeriod
}

// recordTimeout reports whether an overload may explain a check that has timed out after a refusal.
func (fence *fenceState) recordTimeout(now time.Time) (mayBeOverload bool) {
	if now.Sub(fence.lastTimeoutAt) > maxTimeoutPeriod/2 {
		fence.firstTimeoutAt = now
	}
	fence.lastTimeoutAt = now
	return fence.checkedAddress == fence.locatedAddress && now.Sub(fence.firstTimeoutAt) < maxTimeoutPeriod
}

func (a *Agent) setFence(reason string) {
	err := fmt.Errorf("%w: node=%s address=%s: %s", ErrFenced, a.name, a.fence.checkedAddress, reason)
	if previous := a.fence.err.Swap(&err); previous == nil || (*previous).Error() != err.Error() {
		a.logger.Error("refusing every request", "error", err)
	}
}

func (a *Agent) getAddress() string { return a.GetMap().Nodes[a.index].Address }

package fetch

import (
	"errors"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// routeLifetime is how long a stream asks the resolver of a cold video without asking a candidate first. It is
	// less than a candidate remembers that resolver.
	routeLifetime = 2 * time.Second
	// refreshDelay is the latency limit of a cold read, so a fetch that lasts longer has probably met a queue.
	refreshDelay = 200 * time.Millisecond
	// refreshTag is the tag of the call of refreshRoute, which is no source of the plan.
	refreshTag = -1
)

func (machine *Machine) forgetRoute() {
	route := &machine.answer.Route
	*route = Route{hasLateResolver: route.hasLateResolver, lateResolver: route.lateResolver}
}

// keepRoute takes a candidate's response of wire.StatusCommitted.
func (machine *Machine) keepRoute(now time.Duration, response *wire.ReadChunksResponse) {
	isPrimaryPending := machine.state == stateLocate && machine.sentCount > clustermap.PrimaryCount &&
		machine.plan.hasPendingRequest()
	route := &machine.answer.Route
	route.hasResolver = response.HasResolver && machine.isKnownNode(response.Target)
	route.resolver = response.Target
	route.IsStripeUnreachable = response.IsStripeUnreachable
	route.RepeatedEnd = response.RepeatedEnd
	route.MayBeHot = response.IsPopular || isPrimaryPending
	if route.hasResolver {
		route.expiresAt = now + routeLifetime
	}
}

func (machine *Machine) isRouteCold() bool {
	return machine.answer.Route.IsCommitted && !machine.answer.Route.MayBeHot
}

// isRangeRepeated reports whether the region has requested the range before, so that it may be rebuilt already.
func (machine *Machine) isRangeRepeated() bool {
	return machine.goal.Request.Range.First < machine.answer.Route.RepeatedEnd
}

// followRoute ends a gateway's stateLocate, in which no candidate has delivered a replica.
func (machine *Machine) followRoute(now time.Duration) {
	machine.answer.Route.IsCommitted = machine.isCommitted
	machine.isRedirected = false // The resolver has its own tree.
	if machine.goal.Role == RoleLocator {
		machine.finishFetch(now, machine.lastErr)
		return
	}
	if !machine.admitColdView() {
		machine.finishFetch(now, wire.ErrOverloaded)
		return
	}
	machine.excludedNodes = machine.excludedNodes[:0] // A node with a wrong replica can still resolve.
	machine.enterState(now, stateDelegate)
}

// scheduleRefresh follows a further reader of a gateway's fetch. The video can become hot while that fetch is queued
// among cold reads, and its later readers must not wait there too.
func (machine *Machine) scheduleRefresh(now time.Duration) {
	if machine.refreshAt == 0 {
		machine.refreshAt = now + refreshDelay
	}
}

// refreshRoute asks a candidate whether the video is still cold.
func (machine *Machine) refreshRoute() {
	machine.refreshAt = 0
	if machine.state != stateDelegate || !machine.isRouteCold() || machine.isRefreshing {
		return
	}
	goal := &machine.goal.Request
	machine.chunkRequest = wire.ReadChunksRequest{
		Range: wire.ChunkRange{ID: goal.Range.ID, First: goal.Range.First}, Priority: goal.Priority, NeedsResolver: true,
	}
	for _, candidate := range machine.getCandidates(machine.region) {
		if machine.driver.GetHealth(candidate.Node) == health.Responsive {
			machine.isRefreshing = true
			machine.driver.StartChunkRead(refreshTag, candidate.Node, &machine.chunkRequest, peer.Options{Timeout: DiskTimeout})
			return
		}
	}
}

func (machine *Machine) applyRefresh(now time.Duration, response *wire.ReadChunksResponse, err error) {
	machine.isRefreshing = false
	switch {
	case err == nil:
		machine.isCommitted = false
		machine.wasRefused = false
		machine.forgetRoute()
		machine.enterState(now, stateLocate)
	case errors.Is(err, wire.ErrCommitted) && response.IsPopular:
		machine.wasRefused = false
		machine.keepRoute(now, response)
		machine.enterState(now, stateDelegate)
	default:
		machine.scheduleRefresh(now)
	}
}

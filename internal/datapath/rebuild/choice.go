package rebuild

import (
	"context"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/fetch"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// minOwnerTimeout lets a running candidate answer, however long the request has waited.
const minOwnerTimeout = 15 * time.Millisecond

var proposalOptions = peer.Options{Timeout: RetentionPeriod, IsTimed: true}

// choice is a candidate's record of the resolver of a cold video.
//
// A gateway hedges a late candidate, so all three candidates of a region must name the same resolver. Only the owner,
// which is the first responsive candidate that is not skipped as slow, selects one. Gateways ask it first, so a video's first reader normally causes
// no call between candidates. Any other candidate asks the owner, and replaces it after a timeout.
//
// A candidate also announces the resolver, without waiting for an answer, but that of a small video only in a burst, or to a
// slow candidate that it has skipped, which some gateways may still ask first.
// The other candidates then need no call, and a new owner keeps that resolver. A disagreement costs one more rebuild.
type choice struct {
	hasResolver bool
	resolver    clustermap.NodeIndex // Retains the video's bytes.
	announcedAt int64                // In Unix nanoseconds.
	// ownerDeadline, unless it is 0, is when a view that has started without a resolver stops waiting for the owner.
	ownerDeadline int64
}

// canResolve accepts any index, because a peer with a newer map may name a node that view lacks.
func canResolve(view peer.View, node clustermap.NodeIndex) bool {
	return node >= 0 && int(node) < len(view.Nodes) && view.IsResponsive(node)
}

func (state *choice) isUsable(view peer.View) bool {
	return state.hasResolver && canResolve(view, state.resolver)
}

// proposeResolver records node, unless state already has a usable resolver.
func (state *choice) proposeResolver(view peer.View, node clustermap.NodeIndex) {
	if !state.isUsable(view) {
		*state = choice{hasResolver: true, resolver: node}
	}
}

// findEarlierCandidates returns the responsive candidates of this region that precede this node. A slow one is skipped only for
// a small video, because it may still name another resolver to a gateway that asks it first.
func findEarlierCandidates(view peer.View, id videoid.ID) (asked, skipped clustermap.SlotSet) {
	group := id.GetGroup()
	for slot := range view.GetRegionCandidates(group, view.Region).All() {
		switch candidate := view.GetNode(group, slot); {
		case candidate == view.Self:
			return asked, skipped
		case !view.IsResponsive(candidate):
		case id.GetSizeBytes() <= videoid.SmallBytes && view.IsSlow(candidate):
			skipped = skipped.With(slot)
		default:
			asked = asked.With(slot)
		}
	}
	return asked, skipped
}

func isOwner(view peer.View, id videoid.ID) bool {
	if group := id.GetGroup(); !view.HasGroup(group) || !view.HoldsSlotIn(group, view.GetRegionCandidates(group, view.Region)) {
		return false
	}
	asked, _ := findEarlierCandidates(view, id)
	return asked == 0
}

// findResolver returns the node that rebuilds a cold video for this region, or clustermap.NoNode if request needs none.
// It may wait for the owner.
func (resolver *Resolver) findResolver(
	view peer.View, origin peer.Origin, request *wire.ReadChunksRequest,
) clustermap.NodeIndex {
	id := request.Range.ID
	previous := resolver.updateChoice(id, func(*choice) {})
	if previous.isUsable(view) {
		return previous.resolver
	}
	deadline := computeOwnerDeadline(previous, request)
	// A head lets the gateway fetch a first chunk itself, so only the rest of its view waits for the owner.
	isOwnerLate := request.WaitTime >= minOwnerTimeout || view.GetSlowSlots(id.GetGroup(), view.GetOwnerSlot(id.GetGroup(), view.Region)) != 0
	if !isOwner(view, id) && isOwnerLate && fetch.IsLocalStart(request) {
		resolver.updateChoice(id, func(state *choice) { state.ownerDeadline = deadline.UnixNano() })
		return clustermap.NoNode
	}
	return resolver.askOwner(view, origin, id, deadline)
}

// computeOwnerDeadline returns the end of a request's wait for a silent owner. It includes the gateway's own wait.
func computeOwnerDeadline(previous choice, request *wire.ReadChunksRequest) time.Time {
	if previous.ownerDeadline != 0 {
		return time.Unix(0, previous.ownerDeadline)
	}
	timeout := health.UnresponsiveTimeout
	if request.Priority == wire.PriorityNew {
		timeout = fetch.MaxCoreWait
	}
	return time.Now().Add(timeout - request.WaitTime)
}

// askOwner returns the choice of the first earlier candidate that answers. Without one, this node is the owner. It then
// keeps the node that it has proposed, because a late candidate may still adopt that proposal.
func (resolver *Resolver) askOwner(
	view peer.View, origin peer.Origin, id videoid.ID, deadline time.Time,
) clustermap.NodeIndex {
	selected := selectResolver(view, origin, id)
	asked, _ := findEarlierCandidates(view, id)
	for slot := range asked.All() {
		candidate := view.GetNode(id.GetGroup(), slot)
		// The call's own timeout would mark candidate as stalled.
		ctx, cancel := context.WithTimeout(resolver.ctx, max(time.Until(deadline), minOwnerTimeout))
		proposal := &wire.ResolverProposal{ID: id, Resolver: selected}
		answer, err := peer.Call(ctx, view, candidate, wire.ProposeResolver, proposal, proposalOptions)
		cancel()
		if err == nil && canResolve(view, answer.Resolver) {
			return answer.Resolver
		}
		if selected == candidate { // The rotation does not know yet that candidate is late.
			selected = view.Self
		}
	}
	return selected
}

func announceResolver(view peer.View, slots clustermap.SlotSet, proposal wire.ResolverProposal) {
	for _, candidate := range view.GetHolders(proposal.ID.GetGroup(), slots) {
		if candidate != view.Self && view.IsResponsive(candidate) {
			peer.Notify(view, candidate, wire.ProposeResolver, &proposal, proposalOptions)
		}
	}
}

// handleProposeResolver answers from memory, so no two candidates wait on each other.
func (resolver *Resolver) handleProposeResolver(
	_ context.Context, _ peer.Origin, proposal *wire.ResolverProposal,
) (*wire.ResolverVote, error) {
	view := resolver.Network.GetView()
	current := resolver.updateChoice(proposal.ID, func(state *choice) { state.proposeResolver(view, proposal.Resolver) })
	return &wire.ResolverVote{Resolver: current.resolver}, nil
}

// assignToSelf follows a hedge in which this node has beaten the video's resolver.
func (resolver *Resolver) assignToSelf(id videoid.ID) {
	self := resolver.Network.GetView().Self
	resolver.updateChoice(id, func(state *choice) {
		*state = choice{hasResolver: true, resolver: self, announcedAt: time.Now().UnixNano()}
	})
}

// updateChoice returns the video's choice after change.
func (resolver *Resolver) updateChoice(id videoid.ID, change func(*choice)) (changed choice) {
	resolver.assignments.update(id, time.Now(), func(assigned assignment) assignment {
		change(&assigned.choice)
		changed = assigned.choice
		return assigned
	})
	return changed
}

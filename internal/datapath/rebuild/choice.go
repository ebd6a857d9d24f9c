package rebuild

import (
	"context"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// arbiterTimeout is how long a primary that has the other primary's vote waits for the arbiter's.
const arbiterTimeout = 10 * time.Millisecond

// agreement is a candidate's choice of a video's resolver. A gateway hedges a late candidate, so all three must name the
// same node. The third candidate is the arbiter: it keeps the first choice that it makes or receives. A primary proposes its
// choice to the other two, and adopts the arbiter's vote, or else the other primary's. A disagreement costs one more rebuild.
type agreement struct {
	hasResolver bool
	resolver    clustermap.NodeIndex // Retains the video's bytes.
	sharedAt    int64                // In Unix nanoseconds; 0 while resolver is tentative.
	pending     chan struct{}        // Closed once this node's proposal is decided; nil without one.
}

// canResolve accepts any index, because a peer with a newer map may name a node that view lacks.
func canResolve(view peer.View, node clustermap.NodeIndex) bool {
	return node >= 0 && int(node) < len(view.Nodes) && view.IsResponsive(node)
}

func getArbiter(view peer.View, id videoid.ID) clustermap.NodeIndex {
	return view.GetNode(id.GetGroup(), view.Region*view.Width+clustermap.PrimaryCount)
}

// agreeOnResolver returns the node that rebuilds a cold video for this region.
func (resolver *Resolver) agreeOnResolver(view peer.View, origin peer.Origin, id videoid.ID) clustermap.NodeIndex {
	now, isProposer := time.Now(), false
	current := resolver.updateAgreement(id, func(state *agreement) {
		if state.pending != nil {
			return
		}
		if !state.hasResolver || !canResolve(view, state.resolver) {
			*state = agreement{hasResolver: true, resolver: resolver.selectResolver(view, origin, id)}
		}
		if state.sharedAt == 0 && view.Self != getArbiter(view, id) {
			state.pending = make(chan struct{})
		}
		// The other candidates forget the resolver after RetentionPeriod, unless the proposal is repeated.
		if isProposer = now.Sub(time.Unix(0, state.sharedAt)) >= RetentionPeriod/2; isProposer {
			state.sharedAt = now.UnixNano()
		}
	})
	if isProposer {
		votes := sendProposals(view, &wire.ResolverProposal{ID: id, Resolver: current.resolver})
		if current.pending != nil {
			elected, hasArbiterVoted := waitForVote(view, votes, current.resolver)
			// The rotation skips a node that is known to be late, and the missing vote is the first sign of that.
			if !hasArbiterVoted && elected == getArbiter(view, id) && resolver.Batcher.IsBatched(view, id) {
				elected = view.Self
			}
			resolver.updateAgreement(id, func(state *agreement) {
				*state = agreement{hasResolver: true, resolver: elected, sharedAt: current.sharedAt}
			})
			close(current.pending)
		}
	}
	if current.pending != nil {
		<-current.pending
		if decided := resolver.updateAgreement(id, func(*agreement) {}); decided.hasResolver {
			return decided.resolver
		}
	}
	return current.resolver
}

// updateAgreement returns the video's agreement after change.
func (resolver *Resolver) updateAgreement(id videoid.ID, change func(*agreement)) (changed agreement) {
	resolver.assignments.update(id, time.Now(), func(assigned assignment) assignment {
		change(&assigned.agreement)
		changed = assigned.agreement
		return assigned
	})
	return changed
}

type receivedVote struct {
	resolver      clustermap.NodeIndex // clustermap.NoNode after a failed call.
	isFromArbiter bool
}

// sendProposals returns a channel that receives as many votes as its capacity.
func sendProposals(view peer.View, proposal *wire.ResolverProposal) <-chan receivedVote {
	var voters []clustermap.NodeIndex
	for slot := range view.GetRegionCandidates(view.Region).All() {
		if node := view.GetNode(proposal.ID.GetGroup(), slot); node != view.Self && view.IsResponsive(node) {
			voters = append(voters, node)
		}
	}
	votes := make(chan receivedVote, len(voters))
	options := peer.Options{Timeout: RetentionPeriod, HandlerTime: rpc.BackgroundHandlerTime}
	for _, node := range voters {
		peer.Start(view, node, wire.ProposeResolver, proposal, options, func(vote *wire.ResolverVote, err error) {
			if err != nil {
				vote = &wire.ResolverVote{Resolver: clustermap.NoNode}
			}
			votes <- receivedVote{resolver: vote.Resolver, isFromArbiter: node == getArbiter(view, proposal.ID)}
		})
	}
	return votes
}

// waitForVote returns proposed if no usable vote arrives within health.UnresponsiveTimeout.
func waitForVote(view peer.View, votes <-chan receivedVote, proposed clustermap.NodeIndex) (elected clustermap.NodeIndex, hasArbiterVoted bool) {
	elected, timeout := proposed, time.After(health.UnresponsiveTimeout)
	for range cap(votes) {
		select {
		case vote := <-votes:
			if !canResolve(view, vote.resolver) {
				continue
			}
			if vote.isFromArbiter {
				return vote.resolver, true
			}
			elected, timeout = vote.resolver, time.After(arbiterTimeout)
		case <-timeout:
			return elected, false
		}
	}
	return elected, false
}

func (resolver *Resolver) handleProposeResolver(_ context.Context, _ peer.Origin, proposal *wire.ResolverProposal) (*wire.ResolverVote, error) {
	view, vote := resolver.Network.GetView(), &wire.ResolverVote{Resolver: clustermap.NoNode}
	if !view.HasGroup(proposal.ID.GetGroup()) {
		return vote, nil
	}
	resolver.updateAgreement(proposal.ID, func(state *agreement) {
		if state.pending != nil {
			return
		}
		if state.sharedAt == 0 || !canResolve(view, state.resolver) {
			*state = agreement{hasResolver: true, resolver: proposal.Resolver}
			if view.Self == getArbiter(view, proposal.ID) {
				state.sharedAt = time.Now().UnixNano()
			}
		}
		vote.Resolver = state.resolver
	})
	return vote, nil
}

// assignToSelf follows a hedge in which this node has beaten the video's resolver.
func (resolver *Resolver) assignToSelf(id videoid.ID) {
	self := resolver.Network.GetView().Self
	resolver.updateAgreement(id, func(state *agreement) {
		state.hasResolver, state.resolver, state.sharedAt = true, self, time.Now().UnixNano()
	})
}

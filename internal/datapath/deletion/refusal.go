package deletion

import (
	"context"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/datapath/freshness"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

// A node that the other regions refuse is not isolated, because they answer its pings. It is either a former process, whose
// deletions go to its replacement, or one that only they cannot dial. The latter still gets every deletion from its own region.
//
// So a refused node adopts the coverage of a sender in its region, whose log it has just pulled. It adopts the time of that
// sender's confirmation, and not the time of the pull, so refused nodes cannot keep each other confirmed.

// maxAdoptedAge exceeds pullInterval by a round trip. With the next round and freshness.LateDelay, it is below deliveryDeadline.
const maxAdoptedAge = 1500 * time.Millisecond

// handleRefusal follows a round of pulls with a refusal and no answer from another region. The node becomes behind unless
// its region confirms it.
func (state *confirmer) handleRefusal(ctx context.Context, view peer.View) {
	state.Freshness.UpdateState(func(tracked *freshness.State) { tracked.RecordRefusal(time.Now()) })
	if state.wasSuperseded {
		state.Network.SetSuperseded(true)
	}
	confirmedAt := state.pullFromRegion(ctx, view)
	if time.Since(confirmedAt) > maxAdoptedAge {
		state.Freshness.UpdateState(func(tracked *freshness.State) { tracked.RecordBacklog(time.Now()) })
		return
	}
	state.extendCoverage(confirmedAt)
	if state.hasHistory() {
		state.Freshness.UpdateState(func(tracked *freshness.State) { tracked.RecordCatchUp(time.Now(), confirmedAt) })
	}
}

// pullFromRegion returns the latest confirmation of a local sender whose log reaches back to this node's, or the zero time.
// It omits the nodes of this machine, which are replaced together.
func (state *confirmer) pullFromRegion(ctx context.Context, view peer.View) (latestConfirmedAt time.Time) {
	senders := slices.DeleteFunc(slices.Clone(state.senders), func(sender clustermap.NodeIndex) bool {
		return view.Nodes[sender].Region != view.Region || view.Nodes[sender].Machine == view.Nodes[view.Self].Machine
	})
	startedAt, ownConfirmedAt := time.Now(), state.getCoverage().until
	state.pullDeletions(ctx, view, senders, ownConfirmedAt)
	for _, sender := range senders {
		cursor := state.cursors[sender]
		if !cursor.pulledAt.Before(startedAt) && !cursor.completeSince.After(ownConfirmedAt) && cursor.sourceConfirmedAt.After(latestConfirmedAt) {
			latestConfirmedAt = cursor.sourceConfirmedAt
		}
	}
	return latestConfirmedAt
}

package repair

import (
	"context"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/durability"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// crossCheck is what the whole cell has told a starting node. Its groups' candidates alone may all
// have an outdated map, or may not know that one of them has an old disk.
type crossCheck struct {
	isSilent map[clustermap.NodeIndex]bool // The nodes that did not answer.
	isStale  map[uint32]bool               // The groups whose slot list has changed since the view.
}

// crossCheckCell asks every node of the cell for stale groups and disk sequences, and merges the sequences
// into the local table.
func (repairer *Repairer) crossCheckCell(ctx context.Context, view peer.View) crossCheck {
	result := crossCheck{isSilent: map[clustermap.NodeIndex]bool{}, isStale: map[uint32]bool{}}
	view = view.TrackEpochs()
	request := &wire.CrossCheckRequest{Groups: repairer.listGroups(view), DiskSequence: repairer.Local.Sequences.GetOwn()}
	for reply := range peer.Broadcast(ctx, view, wire.CrossCheck, peer.BuildRequests(listCellMembers(view), request), peer.Options{Timeout: callTimeout}) {
		if reply.Err != nil {
			result.isSilent[reply.Node] = true
			continue
		}
		repairer.Local.MergeSequences(reply.Response.DiskSequences)
		for _, group := range reply.Response.StaleGroups {
			result.isStale[group] = true
		}
	}
	// A replaced node has forgotten its map, so it counts as silent itself.
	isUninformed := func(node clustermap.NodeIndex) bool { return node == view.Self || result.isSilent[node] }
	if !view.HasSeenNewerMap() && (repairer.isMapConfirmed(view) || isSilenceWithinBudget(view, isUninformed)) {
		repairer.Local.Groups.ConfirmMap(view)
	}
	return result
}

func (repairer *Repairer) isMapConfirmed(view peer.View) bool {
	if repairer.GetConfirmedEpoch == nil {
		return false
	}
	epoch := repairer.GetConfirmedEpoch()
	return epoch != 0 && epoch <= view.Epoch
}

// isSilenceWithinBudget reports whether a region plus two machines cover the silent nodes of the cell that are not marked down.
// Those nodes alone then cannot have acknowledged a write under a newer map.
func isSilenceWithinBudget(view peer.View, isSilent func(clustermap.NodeIndex) bool) bool {
	var silent []durability.Holder
	for region := range clustermap.RegionCount {
		for _, node := range view.GetCellNodes(view.Nodes[view.Self].Cell, region) {
			if isSilent(node) {
				silent = append(silent, durability.Holder{Region: region, Machine: view.Nodes[node].Machine})
			}
		}
	}
	return durability.IsWithinFaultBudget(silent)
}

// publishSequence has the cell persist this node's disk sequence now, instead of in its next rounds.
func (repairer *Repairer) publishSequence(view peer.View) {
	request := &wire.CrossCheckRequest{DiskSequence: repairer.Local.Sequences.GetOwn()}
	for _, node := range listCellMembers(view) {
		peer.Notify(view, node, wire.CrossCheck, request, peer.Options{Timeout: callTimeout})
	}
}

// listCellMembers returns the other nodes of the cell. Unlike View.GetCellPeers it includes those
// that are marked down, which a newer map may have marked up.
func listCellMembers(view peer.View) (members []clustermap.NodeIndex) {
	for index, node := range view.Nodes {
		if node.Cell == view.Nodes[view.Self].Cell && node.State != clustermap.StateRemoved && clustermap.NodeIndex(index) != view.Self {
			members = append(members, clustermap.NodeIndex(index))
		}
	}
	return members
}

package demotion

import (
	"context"
	"iter"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The previous holder of a moving slot keeps each record until it has handed that off. A peer.Batch reaches only the
// current holders, so these steps call the previous ones.

// getPreviousHolderOptions returns the options of a step that a demotion can omit. They leave the leases most of their time.
func getPreviousHolderOptions() peer.Options { return peer.Options{Timeout: 2 * peer.LagTimeout} }

// inspectPreviousHolders yields what the serving previous holders of getSlots(index) have of ids[index].
func inspectPreviousHolders(ctx context.Context, view peer.View, ids []videoid.ID, getSlots func(index int) clustermap.SlotSet,
	verifiesFragments bool, options peer.Options,
) iter.Seq2[peer.Target, wire.Holding] {
	requests, targetsByNode := map[clustermap.NodeIndex]*wire.InspectRequest{}, map[clustermap.NodeIndex][]peer.Target{}
	for index, id := range ids {
		for slot := range getSlots(index).All() {
			node := view.Groups[id.GetGroup()].Slots[slot].Previous
			if node == clustermap.NoNode || !view.Nodes[node].State.IsServing() || !view.IsResponsive(node) || view.IsStalled(node) {
				continue
			}
			if requests[node] == nil {
				requests[node] = &wire.InspectRequest{VerifyFragments: verifiesFragments}
			}
			requests[node].IDs = append(requests[node].IDs, id)
			targetsByNode[node] = append(targetsByNode[node], peer.Target{Index: index, Slot: slot})
		}
	}
	return func(yield func(peer.Target, wire.Holding) bool) {
		for reply := range peer.Broadcast(ctx, view, wire.Inspect, requests, options) {
			if reply.Err != nil || len(reply.Response.Holdings) != len(targetsByNode[reply.Node]) {
				continue
			}
			for position, holding := range reply.Response.Holdings {
				if holding.Status == wire.StatusOK && !yield(targetsByNode[reply.Node][position], holding) {
					return
				}
			}
		}
	}
}

// addPreviousFragments completes each stripe that is not durable with the fragments that previous holders read back. Such a
// holder is in its slot's region, shares no machine with another holder, and drops its fragment only once the new one has it.
func (coordinator *coordinator) addPreviousFragments(ctx context.Context, ids []videoid.ID, locationsByVideo []peer.RecordLocations) {
	view := coordinator.view
	getMissingSlots := func(index int) clustermap.SlotSet {
		group, verified := ids[index].GetGroup(), locationsByVideo[index].Fragments
		if view.IsStripeDurable(group, verified) {
			return 0
		}
		return view.GetAllSlots(group) &^ verified
	}
	for target, holding := range inspectPreviousHolders(ctx, view, ids, getMissingSlots, true, replicate.GetBulkOptions()) {
		if holding.Fragments.Has(target.Slot) {
			locationsByVideo[target.Index].Fragments = locationsByVideo[target.Index].Fragments.With(target.Slot)
		}
	}
}

// commitOnPreviousHolders gives the commit marker to the previous holders that have a replica, and collects their leases.
func (coordinator *coordinator) commitOnPreviousHolders(ctx context.Context, videos []*demotion) {
	view, ids := coordinator.view, listIDs(videos)
	requests, targetsByNode := map[clustermap.NodeIndex]*wire.IDList{}, map[clustermap.NodeIndex][]peer.Target{}
	for target, holding := range inspectPreviousHolders(ctx, view, ids, peer.SelectByGroup(ids, view.GetCandidateSlots), false, getPreviousHolderOptions()) {
		if !holding.HasReplica {
			continue
		}
		video := videos[target.Index]
		node := view.Groups[video.id.GetGroup()].Slots[target.Slot].Previous
		if requests[node] == nil {
			requests[node] = &wire.IDList{}
		}
		requests[node].IDs = append(requests[node].IDs, video.id)
		targetsByNode[node] = append(targetsByNode[node], target)
		video.previousReplicas = video.previousReplicas.With(target.Slot)
	}
	for reply := range peer.Broadcast(ctx, view, wire.Commit, requests, getPreviousHolderOptions()) {
		var votes []wire.Vote
		if reply.Err == nil {
			coordinator.leases[reply.Node], votes = reply.Response.Lease, reply.Response.Votes
		}
		recordAbsentPrevious(videos, targetsByNode[reply.Node], votes)
	}
}

// recordAbsentPrevious takes one previous holder's results for targets, or none if its call failed.
func recordAbsentPrevious[Result wire.Result[Result]](videos []*demotion, targets []peer.Target, results []Result) {
	for position, target := range targets {
		if position >= len(results) || isUnwritable(results[position].GetStatus()) {
			videos[target.Index].absentPrevious = videos[target.Index].absentPrevious.With(target.Slot)
		}
	}
}

// releaseOnPreviousHolders follows commitOnPreviousHolders. An absent holder releases its replica at its handoff.
func (coordinator *coordinator) releaseOnPreviousHolders(ctx context.Context, videos []*demotion, locationsByVideo []peer.RecordLocations) {
	requests, targetsByNode := map[clustermap.NodeIndex]*wire.ReleaseRequest{}, map[clustermap.NodeIndex][]peer.Target{}
	for index, video := range videos {
		for slot := range video.previousReplicas.All() {
			node := coordinator.view.Groups[video.id.GetGroup()].Slots[slot].Previous
			lease, hasLease := coordinator.leases[node]
			if !hasLease {
				continue
			}
			if requests[node] == nil {
				requests[node] = &wire.ReleaseRequest{Lease: lease}
			}
			video.appendRelease(requests[node], wire.VerifiedFragments{ID: video.id, Slots: locationsByVideo[index].Fragments})
			targetsByNode[node] = append(targetsByNode[node], peer.Target{Index: index, Slot: slot})
		}
	}
	for reply := range peer.Broadcast(ctx, coordinator.view, wire.Release, requests, getPreviousHolderOptions()) {
		var statuses []wire.Status
		if reply.Err == nil {
			statuses = reply.Response.Statuses
		}
		recordAbsentPrevious(videos, targetsByNode[reply.Node], statuses)
	}
}

package repair

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func (repairer *Repairer) countUnreadyGroups() int {
	view := repairer.Network.GetView()
	if view.Nodes[view.Self].State == clustermap.StateRemoved {
		return 0 // A removed node serves no group, and waits for none.
	}
	return len(slices.DeleteFunc(repairer.listGroups(view), repairer.Local.Groups.IsReady))
}

// syncTombstones runs one round, and returns the number of groups that this node may still not serve.
func (repairer *Repairer) syncTombstones(ctx context.Context) int {
	view := repairer.Network.GetView()
	var checked crossCheck
	if !repairer.hasCaughtUp {
		if repairer.Local.HasReturnedVolume() { // It may have returned before the store had anyone to report to.
			repairer.Local.HandleVolumeChange()
		}
		checked = repairer.crossCheckCell(ctx, view)
	}
	observation := repairer.Local.Groups.StartObservation(view)
	current := repairer.collectSummaries(ctx, view)
	hasQuorum := make([]bool, len(current.groups))
	var pulls errgroup.Group
	pulls.SetLimit(maxConcurrentGroups)
	for index, group := range current.groups {
		pulls.Go(func() error {
			pulled := repairer.pullTombstones(ctx, view, group, current.answers[group])
			maps.DeleteFunc(pulled, func(node clustermap.NodeIndex, _ bool) bool { return checked.isSilent[node] })
			hasQuorum[index] = HasTombstoneQuorum(view.Map, group, pulled)
			return nil
		})
	}
	_ = pulls.Wait() // Each outcome is in hasQuorum.
	var readyGroups []uint32
	for index, group := range current.groups {
		// A quorum counts only if no peer reported the slot list as stale. A quorum of former candidates may share no
		// node with the candidates that acknowledged a tombstone.
		if hasQuorum[index] && !current.isStale[group] && !checked.isStale[group] && !repairer.Local.Groups.IsReady(group) {
			readyGroups = append(readyGroups, group)
		}
	}
	observation.MarkReady(readyGroups)
	repairer.latestRound.Store(current)
	unreadyCount := repairer.countUnreadyGroups()
	if unreadyCount == 0 {
		repairer.Local.AdvanceSequence()
		if !repairer.hasCaughtUp {
			repairer.hasCaughtUp = true
			repairer.publishSequence(view)
		}
	}
	return unreadyCount
}

// pullTombstones returns the nodes whose tombstones this node now has, and whether each was synced.
func (repairer *Repairer) pullTombstones(ctx context.Context, view peer.View, group uint32, answers []answer) map[clustermap.NodeIndex]bool {
	pull := repairer.pullTombstonesOfLiveRecords
	if view.HoldsSlotIn(group, view.GetCandidateSlots()) {
		pull = repairer.pullAllTombstones
	}
	pulled := map[clustermap.NodeIndex]bool{}
	pulledDigests := []wire.Digest{repairer.Local.GetDigest(group, blobstore.KindTombstone), {}}
	for _, answer := range answers {
		if !slices.Contains(pulledDigests, answer.summary.Tombstones) {
			compared, err := pull(ctx, view, group, answer)
			// A current holder's tombstones are a superset of those in answer.summary. A previous holder may have handed
			// some off since, so it counts only if compared equals that summary.
			if _, isCurrentHolder := view.FindSlot(group, answer.node); err != nil || !isCurrentHolder && compared != answer.summary.Tombstones {
				continue
			}
			pulledDigests = append(pulledDigests, compared)
		}
		hasOldDisk := repairer.Local.Sequences.ObserveSequence(answer.node, answer.summary.DiskSequence)
		pulled[answer.node] = answer.summary.IsSynced && !hasOldDisk
	}
	return pulled
}

// HasTombstoneQuorum reports whether the nodes in pulled, each with whether it was synced, must
// include a holder of every acknowledged tombstone. A tombstone survives the loss of any region plus
// two machines, so it is enough that no more than those are missing.
func HasTombstoneQuorum(clusterMap *clustermap.Map, group uint32, pulled map[clustermap.NodeIndex]bool) bool {
	var missing, silent clustermap.SlotSet
	for slot := range clusterMap.GetCandidateSlots().All() {
		holders := clusterMap.Groups[group].Slots[slot]
		isSynced, hasAnswered := pulled[holders.Node]
		if !hasAnswered {
			silent = silent.With(slot)
		}
		// During a move, the slot's two holders together have its tombstones, unless the previous one has lost some.
		if !hasAnswered || !isSynced && !pulled[holders.Previous] {
			missing = missing.With(slot)
		}
	}
	// If silent is empty, every tombstone that still exists has been pulled, so the quorum holds even if missing
	// exceeds the fault budget.
	return silent == 0 || clusterMap.IsWithinFaultBudget(group, missing)
}

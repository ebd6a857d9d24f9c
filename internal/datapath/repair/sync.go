package repair

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/datapath/freshness"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func (repairer *Repairer) countUnreadyGroups() int {
	return repairer.countGroupsExcept(repairer.Local.Groups.IsReady)
}

func (repairer *Repairer) countGroupsExcept(isExcluded func(group uint32) bool) int {
	view := repairer.Network.GetView()
	if view.Nodes[view.Self].State == clustermap.StateRemoved {
		return 0 // A removed node serves no group, and waits for none.
	}
	return len(slices.DeleteFunc(repairer.listGroups(view), isExcluded))
}

// syncTombstones runs one round, and returns the number of groups that this node may still not serve.
func (repairer *Repairer) syncTombstones(ctx context.Context) int {
	view := repairer.Network.GetView()
	generation := repairer.Freshness.GetGeneration()
	var checked crossCheck
	if !repairer.hasCaughtUp {
		if repairer.Local.HasReturnedVolume() { // It may have returned before the store had anyone to report to.
			repairer.Local.HandleVolumeChange()
		}
	}
	if !repairer.hasCaughtUp || repairer.Local.Groups.IsReplaced() {
		checked = repairer.crossCheckCell(ctx, view)
	}
	observation := repairer.Local.Groups.StartObservation(view)
	current := repairer.collectSummaries(ctx, view, repairer.listGroups(view))
	hasQuorum, hasQuorumOfOthers := make([]bool, len(current.groups)), make([]bool, len(current.groups))
	var pulls errgroup.Group
	pulls.SetLimit(maxConcurrentGroups)
	for index, group := range current.groups {
		pulls.Go(func() error {
			pulled := repairer.pullTombstones(ctx, view, group, current.answers[group])
			maps.DeleteFunc(pulled, func(node clustermap.NodeIndex, _ wire.Summary) bool { return checked.isSilent[node] })
			repairer.pullRecords(ctx, current, group, pulled)
			hasQuorum[index] = HasTombstoneQuorum(view.Map, group, pulled)
			hasQuorumOfOthers[index] = hasQuorum[index] && repairer.checkLostVotes(view, group, pulled)
			return nil
		})
	}
	_ = pulls.Wait() // Each outcome is in hasQuorum.
	var pulledGroups, votingGroups []uint32
	for index, group := range current.groups {
		// A quorum counts only if no peer reported the slot list as stale. A quorum of former candidates may share no
		// node with the candidates that acknowledged a tombstone.
		if hasQuorum[index] && !current.isStale[group] && !checked.isStale[group] {
			pulledGroups = append(pulledGroups, group)
			if hasQuorumOfOthers[index] {
				votingGroups = append(votingGroups, group)
			}
		}
	}
	// A synced slot keeps its claim across a restart, so its visibility records must be saved first.
	isUnsynced := func(group uint32) bool {
		return view.HoldsSlotIn(group, view.GetCandidateSlots(group)) && !repairer.Local.Groups.IsSynced(group)
	}
	if slices.ContainsFunc(pulledGroups, isUnsynced) && repairer.Visibility.SaveRecords(ctx) != nil { // Guard: SyncFollowsSave.
		pulledGroups = slices.DeleteFunc(pulledGroups, isUnsynced)
	}
	repairer.Visibility.RecordRound(current.takenAt, votingGroups)
	repairer.Freshness.UpdateState(func(state *freshness.State) { state.RecordTombstoneRound(generation, pulledGroups) })
	observation.MarkReady(slices.DeleteFunc(pulledGroups, repairer.Local.Groups.IsReady))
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

// checkLostVotes follows a round with a tombstone quorum. It reports whether that holds without this node, which may have lost votes.
// If this node is catching up and no read quorum is left, a restore may be lost, so it suspends the group's expiries.
func (repairer *Repairer) checkLostVotes(view peer.View, group uint32, pulled map[clustermap.NodeIndex]wire.Summary) (hasQuorumOfOthers bool) {
	if !view.HoldsSlotIn(group, view.GetCandidateSlots(group)) {
		return false
	}
	if own, isPulled := pulled[view.Self]; isPulled {
		own.IsSynced = false
		pulled[view.Self] = own
	}
	missing, _ := findMissingSlots(view.Map, group, pulled, isSyncedSummary)
	if !repairer.Local.Groups.IsSynced(group) && !view.IsWithinFaultBudget(group, missing) { // Guard: RoundWithoutQuorumSuspends.
		repairer.Visibility.SuspendExpiries(group)
	}
	return HasTombstoneQuorum(view.Map, group, pulled)
}

// pullTombstones returns the summaries of the nodes whose tombstones this node now has.
func (repairer *Repairer) pullTombstones(ctx context.Context, view peer.View, group uint32, answers []answer) map[clustermap.NodeIndex]wire.Summary {
	pull := repairer.pullTombstonesOfLiveRecords
	if view.HoldsSlotIn(group, view.GetCandidateSlots(group)) {
		pull = repairer.pullAllTombstones
	}
	pulled := map[clustermap.NodeIndex]wire.Summary{}
	pulledDigests := []wire.Digest{repairer.Local.GetDigest(group, blobstore.KindTombstone), {}}
	for _, answer := range answers {
		if !slices.Contains(pulledDigests, answer.summary.Tombstones) {
			compared, err := pull(ctx, view, group, answer)
			// A current holder's tombstones are a superset of those in answer.summary, unless it has lost a disk since.
			// A previous holder may have handed some off, so it counts only if compared equals that summary.
			isComplete := compared == answer.summary.Tombstones
			if _, isCurrentHolder := view.FindSlot(group, answer.node); isCurrentHolder {
				isComplete = isComplete || compared.Count > answer.summary.Tombstones.Count
			}
			if err != nil || !isComplete {
				continue
			}
			pulledDigests = append(pulledDigests, compared)
		}
		pulled[answer.node] = repairer.discountOldDisk(answer)
	}
	return pulled
}

// discountOldDisk returns the summary of an answer, which is unsynced if the node's disks are known to be an old copy.
func (repairer *Repairer) discountOldDisk(source answer) wire.Summary {
	hasOldDisk := repairer.Local.Sequences.ObserveSequence(source.node, source.summary.DiskSequence)
	source.summary.IsSynced = source.summary.IsSynced && !hasOldDisk
	return source.summary
}

// HasTombstoneQuorum reports whether the nodes in pulled must include a holder of every acknowledged tombstone that still exists.
func HasTombstoneQuorum(clusterMap *clustermap.Map, group uint32, pulled map[clustermap.NodeIndex]wire.Summary) bool {
	return hasRecordQuorum(clusterMap, group, pulled, isSyncedSummary)
}

func isSyncedSummary(summary wire.Summary) bool { return summary.IsSynced }

// hasRecordQuorum reports whether the nodes in summaries must include a holder of every acknowledged record that still exists. isComplete
// tells whether a node has all that its slot acknowledged. A record survives the loss of any region plus two machines, so it is
// enough that no more than those are missing.
func hasRecordQuorum(clusterMap *clustermap.Map, group uint32, summaries map[clustermap.NodeIndex]wire.Summary, isComplete func(wire.Summary) bool) bool {
	missing, hidden := findMissingSlots(clusterMap, group, summaries, isComplete)
	// A silent node or an absent volume may hide records. Without either, none exists elsewhere, even if missing
	// exceeds the fault budget.
	return hidden == 0 || clusterMap.IsWithinFaultBudget(group, missing)
}

// findMissingSlots returns the candidate slots without a complete answer in summaries, and those of them that may hide records.
func findMissingSlots(clusterMap *clustermap.Map, group uint32, summaries map[clustermap.NodeIndex]wire.Summary, isComplete func(wire.Summary) bool,
) (missing, hidden clustermap.SlotSet) {
	for slot := range clusterMap.GetCandidateSlots(group).All() {
		holders := clusterMap.Groups[group].Slots[slot]
		current, hasAnswered := summaries[holders.Node]
		// During a move, the slot's two holders together have its records, unless the previous one has lost some.
		previous := summaries[holders.Previous]
		if hasAnswered && (isComplete(current) || isComplete(previous)) {
			continue
		}
		missing = missing.With(slot)
		hasPrevious := holders.Previous != clustermap.NoNode && clusterMap.Nodes[holders.Previous].State != clustermap.StateRemoved
		if !current.HasAllVolumes || hasPrevious && !previous.HasAllVolumes {
			hidden = hidden.With(slot)
		}
	}
	return missing, hidden
}

package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

var errVideoMissing = errors.New("a video has no record on this node, and is not durable on the other candidates")

// runCompletenessCheck makes the slots that were moved or have lost records count toward listings again. It runs after
// each summary round, and at growing intervals while a slot is incomplete.
func (repairer *Repairer) runCompletenessCheck(ctx context.Context) {
	for timeout := time.Hour; repairer.Local.Groups.WaitForIncompleteGroup(ctx, timeout); {
		switch {
		case repairer.completeGroups(ctx):
			timeout = time.Hour
		case timeout == time.Hour:
			timeout = minReadyRoundGap
		default:
			timeout = min(timeout+minRoundGap, roundInterval)
		}
	}
}

// completeGroups reports whether no ready group is left incomplete.
func (repairer *Repairer) completeGroups(ctx context.Context) (areComplete bool) {
	view, table := repairer.Network.GetView(), repairer.Local.Groups
	observation, groups := table.StartObservation(view), slices.DeleteFunc(table.ListIncompleteGroups(), func(group uint32) bool { return !view.HasGroup(group) })
	// A listing asks only the candidates.
	needsNoCheck := func(group uint32) bool { return !view.HoldsSlotIn(group, view.GetCandidateSlots(group)) }
	round := repairer.collectSummaries(ctx, view, slices.DeleteFunc(slices.Clone(groups), needsNoCheck))
	isComplete := make([]bool, len(groups))
	var checks errgroup.Group
	checks.SetLimit(maxConcurrentGroups)
	for index, group := range groups {
		checks.Go(func() error {
			isComplete[index] = needsNoCheck(group) || !round.isStale[group] && repairer.isSlotComplete(ctx, round, group)
			return nil
		})
	}
	_ = checks.Wait() // Each result is in isComplete.
	var completeGroups []uint32
	for index, group := range groups {
		if isComplete[index] {
			completeGroups = append(completeGroups, group)
		}
	}
	observation.MarkComplete(completeGroups)
	return len(table.ListIncompleteGroups()) == 0
}

// HasAllVideos reports whether the sender of summary knows of no video that was acknowledged from its slot and is not accounted for.
func HasAllVideos(summary wire.Summary) bool {
	return summary.IsSynced && !summary.LacksVideos
}

// HasVideoQuorum reports whether the nodes in summaries must have a record of every video of group that still exists.
func HasVideoQuorum(clusterMap *clustermap.Map, group uint32, summaries map[clustermap.NodeIndex]wire.Summary) bool {
	return hasRecordQuorum(clusterMap, group, summaries, HasAllVideos)
}

// indexSummaries returns the results of discountOldDisk by node.
func (repairer *Repairer) indexSummaries(answers []answer) map[clustermap.NodeIndex]wire.Summary {
	summaries := map[clustermap.NodeIndex]wire.Summary{}
	for _, answer := range answers {
		summaries[answer.node] = repairer.discountOldDisk(answer)
	}
	return summaries
}

// isSlotComplete compares the node's slot with its complete previous holder, or else with a quorum of the candidates.
func (repairer *Repairer) isSlotComplete(ctx context.Context, round *summaryRound, group uint32) bool {
	view, summaries := round.view, repairer.indexSummaries(round.answers[group])
	ownSlot, _ := view.FindSlot(group, view.Self)
	previous := view.Groups[group].Slots[ownSlot].Previous
	sources := round.answers[group]
	if HasAllVideos(summaries[previous]) && repairer.Local.Groups.IsIntact(group) {
		sources = []answer{{previous, summaries[previous]}}
	} else if !HasVideoQuorum(view.Map, group, summaries) {
		return false
	}
	return repairer.hasVideosOfSources(ctx, round, group, summaries, sources)
}

// hasVideosOfSources reports whether each video of sources has a record on this node, or is durable on the other candidates.
func (repairer *Repairer) hasVideosOfSources(ctx context.Context, round *summaryRound, group uint32, summaries map[clustermap.NodeIndex]wire.Summary,
	sources []answer,
) bool {
	view := round.view
	summaries[view.Self] = repairer.Local.SummarizeGroup(group, round.takenAt)
	if isRepairUnfinished(view, group, summaries, sources) {
		return false
	}
	compared, isDurable := []wire.Summary{summaries[view.Self], {}}, map[videoid.ID]bool{}
	for _, source := range sources {
		if slices.ContainsFunc(compared, func(other wire.Summary) bool { return hasSameVideos(source.summary, other) }) {
			continue
		}
		// A demotion moves a video from the first inventory to the second.
		for _, inventory := range []wire.Inventory{wire.InventoryHot, wire.InventoryCommitMarkers} {
			videos := comparison{
				group: group, node: source.node, inventory: inventory, own: inventory,
				isMissing: func(entry blobstore.Entry) bool { return !entry.HasReplica && !entry.IsCommitted },
			}
			if _, err := repairer.compareInventories(ctx, view, videos, func(ids []videoid.ID) error { return checkDurable(ctx, view, ids, isDurable) }); err != nil {
				return false
			}
		}
		compared = append(compared, source.summary)
	}
	return true
}

func hasSameVideos(summary, other wire.Summary) bool {
	return summary.HotCount == summary.Hot.Count && summary.Hot == other.Hot && summary.CommitMarkers == other.CommitMarkers
}

// isRepairUnfinished compares counts, which spares the listing of IDs for as long as a repair lasts.
func isRepairUnfinished(view peer.View, group uint32, summaries map[clustermap.NodeIndex]wire.Summary, sources []answer) bool {
	countFlags := func(summary wire.Summary) uint32 { return summary.CommitMarkers.Count + summary.Tombstones.Count }
	return slices.ContainsFunc(sources, func(source answer) bool {
		var filled clustermap.SlotSet
		for slot := range view.GetCandidateSlots(group).All() {
			if summary := summaries[view.GetNode(group, slot)]; countFlags(summary)+summary.HotCount >= countFlags(source.summary)+source.summary.Hot.Count {
				filled = filled.With(slot)
			}
		}
		return countFlags(summaries[view.Self]) < countFlags(source.summary) || !view.HoldsSlotIn(group, filled) && !view.AreReplicasDurable(group, filled)
	})
}

// checkDurable returns errVideoMissing unless each of ids is deleted or durable on the candidates, and adds those to isDurable.
// It asks twice, because an upload may be in flight.
func checkDurable(ctx context.Context, view peer.View, ids []videoid.ID, isDurable map[videoid.ID]bool) error {
	isKnown := func(id videoid.ID) bool { return isDurable[id] }
	for batch := range slices.Chunk(slices.DeleteFunc(ids, isKnown), replicate.MaxBatchCount) {
		for attemptCount := 0; len(batch) > 0; attemptCount++ {
			if attemptCount == 2 || attemptCount == 1 && !wait.Sleep(ctx, localstore.InFlightWindow) {
				return errVideoMissing
			}
			options := peer.Options{Class: rpc.ClassBulk, Timeout: callTimeout}
			for index, locations := range peer.InspectRecords(ctx, view, batch, peer.SelectByGroup(batch, view.GetCandidateSlots), false, options) {
				isDurable[batch[index]] = locations.IsDeleted || view.AreReplicasDurable(batch[index].GetGroup(), locations.Replicas|locations.CommitMarkers)
			}
			batch = slices.DeleteFunc(slices.Clone(batch), isKnown)
		}
	}
	return nil
}

package status

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

const (
	// A refused removal is assessed again for removalRetryPeriod, because map changes and writes in progress void a proof.
	removalRetryPeriod   = 15 * time.Second
	removalRetryInterval = time.Second
)

// CheckRemoval returns an error unless the records on the other reachable nodes prove that every video stays readable
// and listed without the named nodes.
func CheckRemoval(ctx context.Context, getView func() peer.View, names []string) error {
	deadline := time.Now().Add(removalRetryPeriod)
	for {
		isLastAttempt := time.Now().After(deadline)
		if err := assessRemoval(ctx, getView().TrackEpochs(), names); err == nil || isLastAttempt || !wait.Sleep(ctx, removalRetryInterval) {
			return err
		}
	}
}

func assessRemoval(ctx context.Context, view peer.View, names []string) error {
	view, reports, err := extendToNewestMap(ctx, view, collectReports(ctx, view, view.ListMembers()))
	if err != nil {
		return fmt.Errorf("fetch the newest cluster map: %w", err)
	}
	isRemoved := map[clustermap.NodeIndex]bool{}
	for _, name := range names {
		index, isKnown := view.FindNode(name)
		if !isKnown {
			return fmt.Errorf("node=%q is not in the cluster map of epoch=%d", name, view.Epoch)
		}
		isRemoved[index] = true
	}
	groups := slices.DeleteFunc(listGroups(view.Map), func(group uint32) bool {
		return !slices.ContainsFunc(view.Groups[group].Slots, func(slot clustermap.Slot) bool { return isRemoved[slot.Node] || isRemoved[slot.Previous] })
	})
	healths := assessGroups(ctx, view, reports, slices.Clone(groups), isRemoved)
	for _, group := range groups {
		switch health := healths[group]; {
		case health.possiblyLostCount > 0:
			return fmt.Errorf("the other reachable nodes of group %d show too few records of %s", group, formatQuantity(health.possiblyLostCount, "video"))
		case !view.IsWithinFaultBudget(group, health.silentCandidates):
			var candidateNames []string
			for slot := range health.silentCandidates.All() {
				candidateNames = append(candidateNames, view.Nodes[view.Groups[group].Slots[slot].Node].Name)
			}
			return fmt.Errorf("more than one region plus two machines of group %d are unreachable or being repaired (%s)", group, formatNames(candidateNames))
		case health.isUnproved:
			return fmt.Errorf("the records of group %d could not be compared", group)
		}
	}
	return nil
}

// markRemovals runs after markFaults. It makes the records of the staying holders count, even if they wait for a tombstone
// quorum, and no others. It returns the candidate slots that may have had videos which their reachable holders lack.
func (group *groupHolders) markRemovals(reports nodeReports, isRemoved map[clustermap.NodeIndex]bool) clustermap.SlotSet {
	var answered, complete, copied clustermap.SlotSet
	for index, initial := range listHolders(group.clusterMap, group.number).holders {
		member := &group.holders[index]
		if member.summary == nil {
			continue
		}
		if isRemoved[member.node] {
			member.served, member.hasVisibleFault = 0, true
		} else if !slices.Contains(reports[member.node].OverdueDropGroups, group.number) {
			member.served = initial.served
		}
		if !member.isPrevious {
			answered = answered.With(member.slot)
		}
		if member.summary.IsSynced && !member.summary.LacksVideos {
			complete = complete.With(member.slot)
		}
		if reports[member.node].IsUnconfirmedCopy {
			copied = copied.With(member.slot)
		}
	}
	// Copied directories cannot become complete while a candidate is dead, and its removal is what ends that wait.
	candidates := group.clusterMap.GetCandidateSlots()
	if (candidates &^ answered).Count() == 1 {
		complete |= copied
	}
	return candidates &^ (answered & complete)
}

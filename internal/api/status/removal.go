package status

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/datapath/repair"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

const (
	// A refused removal is assessed again for removalRetryPeriod, because map changes and writes in progress void a proof.
	removalRetryPeriod   = 15 * time.Second
	removalRetryInterval = time.Second
)

// CheckRemoval returns an error unless the records on the other reachable nodes prove that every video stays readable
// and listed without the named nodes. It returns membership.ErrUnfinishedUploads if one of those still keeps a resumable upload.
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
	// A failed volume or a down node hands nothing off, so it may have records of any group of its cell, and of any that an exchange
	// has taken out of it. A silent node may have such a volume.
	isRemoved, isCellAffected := map[clustermap.NodeIndex]bool{}, map[int]bool{}
	for _, name := range names {
		index, isKnown := view.FindNode(name)
		if !isKnown {
			return fmt.Errorf("node=%q is not in the cluster map of epoch=%d", name, view.Epoch)
		}
		isRemoved[index] = true
		if report, isReachable := reports[index]; !isReachable || report.FailedVolumes > 0 || view.Nodes[index].State == clustermap.StateDown {
			isCellAffected[view.Nodes[index].Cell] = true
		}
	}
	groups := slices.DeleteFunc(listGroups(view.Map), func(group uint32) bool {
		mayHaveOldRecords := isCellAffected[view.Groups[group].Cell] || len(isCellAffected) > 0 && view.Groups[group].WasExchanged
		return !mayHaveOldRecords &&
			!slices.ContainsFunc(view.Groups[group].Slots, func(slot clustermap.Slot) bool { return isRemoved[slot.Node] || isRemoved[slot.Previous] })
	})
	if err := checkRemainingRecords(view.Map, reports, groups, assessGroups(ctx, view, reports, groups, isRemoved)); err != nil {
		return err
	}
	return checkResumableUploads(view.Map, reports, isRemoved)
}

// checkResumableUploads disregards the unreachable nodes, whose uploads no client can continue.
func checkResumableUploads(clusterMap *clustermap.Map, reports nodeReports, isRemoved map[clustermap.NodeIndex]bool) error {
	for _, node := range slices.Sorted(maps.Keys(isRemoved)) {
		if report := reports[node]; report.UnfinishedUploads+report.PendingCallbacks > 0 {
			return fmt.Errorf("%w: node=%s unfinishedUploadCount=%d pendingCallbackCount=%d",
				membership.ErrUnfinishedUploads, clusterMap.Nodes[node].Name, report.UnfinishedUploads, report.PendingCallbacks)
		}
	}
	return nil
}

func checkRemainingRecords(clusterMap *clustermap.Map, reports nodeReports, groups []uint32, healths []groupHealth) error {
	for _, group := range groups {
		switch health := healths[group]; {
		case health.possiblyLostCount > 0:
			return fmt.Errorf("the other reachable nodes of group %d show too few records of %s", group, formatQuantity(health.possiblyLostCount, "video"))
		case !clusterMap.IsWithinFaultBudget(group, health.silentCandidates):
			return explainIncompleteCandidates(clusterMap, reports, group, health.silentCandidates)
		case health.isUnproved:
			return fmt.Errorf("the records of group %d could not be compared", group)
		}
	}
	// This refusal comes last, because it implies that every known video stays readable.
	if index := slices.IndexFunc(groups, func(group uint32) bool { return healths[group].lacksVideoQuorum }); index >= 0 {
		return fmt.Errorf("every known video stays readable, but an unreachable node or disk of group %d may have the last replica of another, "+
			"because too many of its other holders are being repaired", groups[index])
	}
	return nil
}

func explainIncompleteCandidates(clusterMap *clustermap.Map, reports nodeReports, group uint32, slots clustermap.SlotSet) error {
	var names, copiedNames []string
	for slot := range slots.All() {
		node := clusterMap.Groups[group].Slots[slot].Node
		if names = append(names, clusterMap.Nodes[node].Name); reports[node].IsUnconfirmedCopy {
			copiedNames = append(copiedNames, clusterMap.Nodes[node].Name)
		}
	}
	err := fmt.Errorf("more than one region plus two machines of group %d are unreachable or being repaired (%s)", group, formatNames(names))
	if len(copiedNames) > 0 {
		return fmt.Errorf("%w; the copied directories of %s may lack newer videos (if each copy was made after its node last stopped, "+
			"run `coralreel cluster confirm-copies`)", err, formatNames(copiedNames))
	}
	return err
}

// markRemovals runs after markFaults. It makes the records of the staying holders count, even if they wait for a tombstone
// quorum, and no others. It returns the candidate slots that may have had videos which their reachable holders lack.
func (group *groupHolders) markRemovals(reports nodeReports, isRemoved map[clustermap.NodeIndex]bool) clustermap.SlotSet {
	var answered, complete clustermap.SlotSet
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
		if repair.HasAllVideos(*member.summary) {
			complete = complete.With(member.slot)
		}
	}
	return group.clusterMap.GetCandidateSlots(group.number) &^ (answered & complete)
}

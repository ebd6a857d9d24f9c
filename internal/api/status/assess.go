package status

import (
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// groupHealth is the assessment of one group. The counts come from inventory digests, with no scan, and
// assume that the holder which lacks the most videos also lacks those that the others lack. That is
// exact after the loss of whole nodes. Otherwise degradedCount is too low, though not zero while
// idle inventories differ, and atRiskCount is too high. The two holders of a moving slot are assumed
// to have different videos.
type groupHealth struct {
	hotCount, committedCount, deletedCount int
	degradedCount, atRiskCount             int
	// undecodableCount is a lower bound on the committed videos with fewer than the data fragments.
	undecodableCount int
	// critical holds the slots without which the group's videos would fail the durability rule.
	critical clustermap.SlotSet
	// silentCandidates gave no summary.
	silentCandidates clustermap.SlotSet
	blocked          clustermap.SlotSet // As in groupSummaries.
	// unservedHotCount is a lower bound on the hot videos whose replicas are all on blocked or silent slots.
	unservedHotCount int
}

// groupSummaries are the answers of one group's holders.
type groupSummaries struct {
	current summaryRounds
	// previous has the answers of the moving slots' previous holders, which keep each record until it is handed off.
	previous summaryRounds
	// blocked is the result of findBlockedSlots.
	blocked clustermap.SlotSet
}

// assessGroup evaluates a group by its holders' summaries.
func assessGroup(clusterMap *clustermap.Map, group uint32, summaries groupSummaries) (health groupHealth) {
	rounds, allSlots, candidates := summaries.current, clusterMap.GetAllSlots(), clusterMap.GetCandidateSlots()
	silent := rounds.findSilentSlots(allSlots)
	health.silentCandidates, health.blocked = silent&candidates, summaries.blocked
	serving := allSlots &^ silent &^ summaries.blocked
	countExpected := func(slots clustermap.SlotSet, getDigest digestSelector) int {
		return int(rounds.findExpected(slots, getDigest).Count)
	}
	countOnPrevious := func(slot int, getDigest digestSelector) int {
		_, largest := summaries.previous.findExtremes(slot, getDigest)
		return int(largest.Count)
	}
	health.deletedCount = countExpected(candidates, getTombstones)
	health.committedCount = countExpected(candidates, getCommitMarkers)
	health.hotCount = countExpected(candidates, getLiveIncludingInFlight) - health.committedCount
	acknowledgedHotCount := countExpected(candidates, getLive) - health.committedCount

	markerSlots, getCommitted := candidates, getCommitMarkers
	if health.silentCandidates == candidates {
		markerSlots, getCommitted = allSlots, getFragments
		health.committedCount = countExpected(markerSlots, getCommitted)
	}
	stripes, stripeShortfalls := rounds.compare(markerSlots, getCommitted, getFragments), map[int]shortfall{}
	for slot := range allSlots.All() {
		missingCount := health.committedCount
		if serving.Has(slot) {
			missingCount = stripes.countMissing(slot)
		}
		stripeShortfalls[slot] = shortfall{missingCount, missingCount - countOnPrevious(slot, getFragments)}
	}
	health.addTier(stripeShortfalls, allSlots, func(slots clustermap.SlotSet) bool { return clusterMap.IsStripeDurable(group, slots) })
	health.undecodableCount = countUndecodable(rounds, stripeShortfalls, health.committedCount,
		allSlots.Count()-clusterMap.GetDataFragmentCount())

	replicas, replicaShortfalls := rounds.compare(candidates, getLive, getLive), map[int]shortfall{}
	if summaries.blocked != 0 {
		health.unservedHotCount = acknowledgedHotCount
	}
	for slot := range candidates.All() {
		missingCount := health.hotCount
		if serving.Has(slot) {
			missingCount = min(max(replicas.countMissing(slot), rounds.countHotShortfall(candidates, slot)), acknowledgedHotCount)
			if rounds.hasRecentLoss(slot) {
				_, held := rounds.findExtremes(slot, getLiveIncludingInFlight)
				missingCount = max(missingCount, min(health.committedCount+health.hotCount-int(held.Count), health.hotCount))
			}
		}
		replicaShortfalls[slot] = shortfall{missingCount, missingCount - countOnPrevious(slot, getHot)}
		health.unservedHotCount = min(health.unservedHotCount, missingCount)
	}
	health.addTier(replicaShortfalls, clusterMap.GetPrimarySlots(),
		func(slots clustermap.SlotSet) bool { return clusterMap.AreReplicasDurable(group, slots) })
	return health
}

// countUndecodable returns how many videos are certain to be absent from more than parityCount slots.
// Two slots are known to lack the same videos only if their digests are equal, or if one lacks all.
func countUndecodable(rounds summaryRounds, shortfalls map[int]shortfall, committedCount, parityCount int) (undecodableCount int) {
	type gap struct {
		digest      wire.Digest
		absentCount int
	}
	emptySlotCount, slotCounts := 0, map[gap]int{}
	for slot, shortfall := range shortfalls {
		if shortfall.absentCount >= committedCount {
			emptySlotCount++
		} else if shortfall.absentCount > 0 {
			_, digest := rounds.findExtremes(slot, getFragments)
			slotCounts[gap{digest, shortfall.absentCount}]++
		}
	}
	if emptySlotCount > parityCount {
		return committedCount
	}
	for shared, slotCount := range slotCounts {
		if emptySlotCount+slotCount > parityCount {
			undecodableCount = max(undecodableCount, shared.absentCount)
		}
	}
	return undecodableCount
}

// countUnreadable leaves out the promotedCount videos that have a replica, if they are known to be among the undecodable ones.
func (health *groupHealth) countUnreadable(promotedCount int) int {
	if health.undecodableCount == health.committedCount {
		return health.unservedHotCount + max(0, health.undecodableCount-promotedCount)
	}
	return health.unservedHotCount + health.undecodableCount
}

// shortfall counts the videos of one tier that a slot lacks.
type shortfall struct {
	missingCount int // On its current holder.
	absentCount  int // On its previous holder too. It may be negative.
}

// addTier counts the videos that the target slots lack, and those of them that are at risk.
func (health *groupHealth) addTier(shortfalls map[int]shortfall, targets clustermap.SlotSet, isDurable func(clustermap.SlotSet) bool) {
	degradedCount := 0
	for slot := range targets.All() {
		degradedCount = max(degradedCount, shortfalls[slot].missingCount)
	}
	health.degradedCount += degradedCount
	// The rank-th worst video is on the slots that lack fewer than rank videos.
	getHolders := func(rank int) (holders clustermap.SlotSet) {
		for slot, shortfall := range shortfalls {
			if shortfall.absentCount < rank {
				holders = holders.With(slot)
			}
		}
		return holders
	}
	atRiskCount := 0
	for _, shortfall := range shortfalls {
		if rank := shortfall.absentCount; rank > atRiskCount && !isDurable(getHolders(rank)) {
			atRiskCount = rank
		}
	}
	health.atRiskCount += atRiskCount
	if degradedCount > 0 {
		complete := getHolders(1)
		for slot := range complete.All() {
			if !isDurable(complete.Without(slot)) {
				health.critical = health.critical.With(slot)
			}
		}
	}
}

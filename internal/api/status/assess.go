package status

import (
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/durability"
)

// groupHealth is the assessment of one group, or of some of its videos.
type groupHealth struct {
	hotCount, committedCount, deletedCount      int
	degradedCount, atRiskCount, unreadableCount int
	// possiblyAtRiskCount is the part of atRiskCount that is only an upper bound.
	possiblyAtRiskCount int
	// possiblyLostCount is an upper bound of the videos that are unreadable or that nothing lists, unless isUnproved is set.
	possiblyLostCount int
	// criticalMachines are those without which a video would fail the durability rule.
	criticalMachines []int
	// silentCandidates may have videos that the counts omit.
	silentCandidates clustermap.SlotSet
	blocked          clustermap.SlotSet // The result of findBlockedSlots.
	// lacksVideoQuorum means that so many candidates are being repaired that a video's only records may be unreachable.
	lacksVideoQuorum bool
	// isUnproved means that the counts assume records which nothing has shown.
	isUnproved bool
	// hasUninspectedReplicas means that a holder which is no primary may have videos that the counts omit. Those are
	// readable, but may be at risk.
	hasUninspectedReplicas bool
}

// add includes count times the videos of other.
func (health *groupHealth) add(other groupHealth, count int) {
	if count <= 0 {
		return
	}
	health.hotCount += count * other.hotCount
	health.committedCount += count * other.committedCount
	health.degradedCount += count * other.degradedCount
	health.atRiskCount += count * other.atRiskCount
	health.possiblyAtRiskCount += count * other.possiblyAtRiskCount
	health.possiblyLostCount += count * other.possiblyLostCount
	health.unreadableCount += count * other.unreadableCount
	health.silentCandidates |= other.silentCandidates
	health.isUnproved = health.isUnproved || other.isUnproved
	health.hasUninspectedReplicas = health.hasUninspectedReplicas || other.hasUninspectedReplicas
	for _, machine := range other.criticalMachines {
		if !slices.Contains(health.criticalMachines, machine) {
			health.criticalMachines = append(health.criticalMachines, machine)
		}
	}
}

// resolveUpperBounds keeps the upper bounds of healths if some video is proved to be at risk. Otherwise they would
// decide the verdict, so their groups are unproved instead. The same holds for uninspected replicas.
func resolveUpperBounds(healths []groupHealth) {
	isRiskProved := slices.ContainsFunc(healths, func(health groupHealth) bool { return health.atRiskCount > health.possiblyAtRiskCount })
	for group := range healths {
		health := &healths[group]
		if !isRiskProved && (health.atRiskCount > 0 || health.hasUninspectedReplicas) {
			health.atRiskCount, health.isUnproved = 0, true
		}
		health.degradedCount = max(health.degradedCount, health.atRiskCount)
	}
}

// videoLayout has the records of one video, by index into groupHolders.holders.
type videoLayout []recordSet

func (layout videoLayout) hasRecord(record recordSet) bool {
	return slices.ContainsFunc(layout, func(records recordSet) bool { return records&record != 0 })
}

// findIncompleteHolders returns the holders that do not serve their part of the video's target layout.
func (group *groupHolders) findIncompleteHolders(layout videoLayout) (incomplete []holder) {
	// Fragments without any replica belong to a committed stripe, even if no holder of its marker answers.
	isCommitted := layout.hasRecord(markerRecord) || !layout.hasRecord(replicaRecord)
	for index, member := range group.holders {
		target := member.hotTarget
		if isCommitted {
			target = member.committedTarget
		}
		if target&^(layout[index]&member.served) != 0 {
			incomplete = append(incomplete, member)
		}
	}
	return incomplete
}

// assessVideo returns the health of one video. Every count of a group is a sum of its results.
func (group *groupHolders) assessVideo(layout videoLayout) groupHealth {
	health, isKnown := group.healths[string(layout)]
	if isKnown {
		return health
	}
	if layout.hasRecord(replicaRecord) && !layout.hasRecord(markerRecord) {
		health.hotCount = 1
	} else {
		health.committedCount = 1
	}
	// The target layouts have one machine of slack.
	if len(group.findIncompleteHolders(layout)) > 0 {
		health.degradedCount = 1
		health.add(group.assessRisk(layout), 1)
	}
	group.healths[string(layout)] = health
	return health
}

// assessRisk applies the durability rule, which never counts across tiers: a video is durable by its replicas alone, or by
// its fragments and by the replicas and commit markers without which nothing lists or repairs it.
func (group *groupHolders) assessRisk(layout videoLayout) (health groupHealth) {
	const noMachine = -1
	areRecordsDurable := func(records recordSet, requiredCount, stoppedMachine int) bool {
		var holders []durability.Holder
		for index, member := range group.holders {
			if node := &group.clusterMap.Nodes[member.node]; layout[index]&member.served&records != 0 && node.Machine != stoppedMachine {
				holders = append(holders, durability.Holder{Region: node.Region, Machine: node.Machine, Fragment: member.slot})
			}
		}
		return durability.IsDurable(holders, requiredCount)
	}
	dataFragmentCount := group.clusterMap.GetDataFragmentCount(group.number)
	isDurableWithout := func(machine int) bool {
		return areRecordsDurable(replicaRecord, 1, machine) || layout.hasRecord(markerRecord) &&
			areRecordsDurable(fragmentRecord, dataFragmentCount, machine) && areRecordsDurable(replicaRecord|markerRecord, 1, machine)
	}
	var machines []int
	var fragments clustermap.SlotSet
	hasReplica, hasMarker := false, false
	for index, member := range group.holders {
		if layout[index]&member.served&fragmentRecord != 0 {
			fragments = fragments.With(member.slot)
		}
		hasReplica = hasReplica || layout[index]&member.served&replicaRecord != 0
		hasMarker = hasMarker || layout[index]&member.served&markerRecord != 0
		machines = append(machines, group.clusterMap.Nodes[member.node].Machine)
	}
	if !hasReplica && fragments.Count() < dataFragmentCount {
		health.unreadableCount = 1
	}
	if health.unreadableCount > 0 || !hasReplica && !hasMarker {
		health.possiblyLostCount = 1
	}
	if isDurableWithout(noMachine) {
		health.criticalMachines = slices.DeleteFunc(machines, isDurableWithout)
	} else {
		health.atRiskCount = 1
	}
	return health
}

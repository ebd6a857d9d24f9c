package status

import (
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/datapath/repair"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// recordSet is the records of one video that a holder has for its slot.
type recordSet uint8

const (
	replicaRecord recordSet = 1 << iota
	markerRecord
	fragmentRecord
)

// holder is the current or the previous holder of a slot. The latter keeps each record until it is handed off.
type holder struct {
	node       clustermap.NodeIndex
	slot       int
	isPrevious bool
	// hotTarget and committedTarget are its part of a hot and of a committed video's target layout.
	hotTarget, committedTarget recordSet
	// served are the kinds of record that a read would get from it.
	served  recordSet
	summary *wire.Summary // Nil if it is silent.
	// hasVisibleFault means that it is known to lack records, so a write in progress need not explain a missing one.
	hasVisibleFault bool
	hasStalledDisk  bool
	mayBeLagging    bool // Set by markLaggingHolders. It overrides hasVisibleFault for single videos.
}

// groupHolders are the holders of one group. It is not safe for concurrent use.
type groupHolders struct {
	clusterMap *clustermap.Map
	number     uint32
	holders    []holder
	healths    map[string]groupHealth // The results of assessVideo, by its argument.
}

func listHolders(clusterMap *clustermap.Map, number uint32) *groupHolders {
	group := &groupHolders{clusterMap: clusterMap, number: number, healths: map[string]groupHealth{}}
	for slot, nodes := range clusterMap.Groups[number].Slots {
		group.holders = append(group.holders, newHolder(clusterMap, number, nodes.Node, slot, false))
		if nodes.Previous != clustermap.NoNode {
			group.holders = append(group.holders, newHolder(clusterMap, number, nodes.Previous, slot, true))
		}
	}
	return group
}

func newHolder(clusterMap *clustermap.Map, group uint32, node clustermap.NodeIndex, slot int, isPrevious bool) holder {
	member := holder{node: node, slot: slot, isPrevious: isPrevious, served: fragmentRecord}
	if clusterMap.GetCandidateSlots(group).Has(slot) {
		member.served |= markerRecord | replicaRecord
	}
	if !isPrevious {
		member.committedTarget = member.served &^ replicaRecord
		if clusterMap.GetPrimarySlots(group).Has(slot) {
			member.hotTarget = replicaRecord
		}
	}
	return member
}

// markFaults completes the holders once they have their summaries, and returns a health without any video.
func (group *groupHolders) markFaults(reports nodeReports) (health groupHealth) {
	candidates := group.clusterMap.GetCandidateSlots(group.number)
	health.blocked, health.silentCandidates = group.findBlockedSlots(reports), candidates
	for index := range group.holders {
		member := &group.holders[index]
		report, isMoving := reports[member.node], group.clusterMap.Groups[group.number].Slots[member.slot].Previous != clustermap.NoNode
		if member.summary == nil || !member.isPrevious && health.blocked.Has(member.slot) || slices.Contains(report.OverdueDropGroups, group.number) {
			member.served = 0
		}
		member.hasStalledDisk = report.hasStalledDisk()
		member.hasVisibleFault = member.served == 0 || isMoving || member.hasStalledDisk || report.RepairQueue+report.UnreadyGroups > 0
		if member.summary == nil || member.isPrevious || !candidates.Has(member.slot) {
			continue
		}
		health.deletedCount = max(health.deletedCount, int(member.summary.Tombstones.Count)-2*int(member.summary.AbortMarkerCount))
		// Until it has caught up, only its failed volume may know the videos of the slot.
		if member.summary.IsSynced && (member.summary.HasAllVolumes || !member.summary.LacksVideos) || report.FailedVolumes == 0 {
			health.silentCandidates = health.silentCandidates.Without(member.slot)
		}
	}
	health.lacksVideoQuorum = !repair.HasVideoQuorum(group.clusterMap, group.number, group.getCandidateSummaries())
	return health
}

// getCandidateSummaries returns the summaries of the candidates, completed by what only their reports tell.
func (group *groupHolders) getCandidateSummaries() map[clustermap.NodeIndex]wire.Summary {
	summaries := map[clustermap.NodeIndex]wire.Summary{}
	for _, member := range group.holders {
		if member.summary == nil || !group.clusterMap.GetCandidateSlots(group.number).Has(member.slot) {
			continue
		}
		summary := *member.summary
		// A summary omits the records of a stalled disk.
		summary.HasAllVolumes = summary.HasAllVolumes && !member.hasStalledDisk
		summaries[member.node] = summary
	}
	return summaries
}

// mayHaveOtherFragments reports whether the digest of a holder that answered may include fragments of another slot.
func (group *groupHolders) mayHaveOtherFragments(member holder) bool {
	described := &group.clusterMap.Groups[group.number]
	return described.Version != described.Created && !member.summary.HasOnlyFragmentsOf(member.slot)
}

// hasStaleSlotList reports whether a holder has a newer slot list, under which it may have dropped records.
func (group *groupHolders) hasStaleSlotList() bool {
	return slices.ContainsFunc(group.holders, func(member holder) bool { return member.summary != nil && member.summary.IsStale })
}

package status

import (
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

const (
	// nearlyFullFraction is the threshold of the alert CoralreelDiskNearlyFull too.
	nearlyFullFraction = 0.9
	// typicalVideoBytes is the mean size of a video. A disk that refuses uploads still has a smaller remainder.
	typicalVideoBytes = 8 << 20
)

// tierSpace is the space of one tier of a Report.
type tierSpace struct {
	allocatedBytes, limitBytes int64
	availableBytes             *int64
}

func (report *Report) getTiers() (fast, capacity tierSpace) {
	return tierSpace{report.FastBytes, report.FastLimitBytes, report.FastAvailableBytes},
		tierSpace{report.CapacityBytes, report.CapacityLimitBytes, report.CapacityAvailableBytes}
}

// getMaxAvailableBytes returns the remainder of the limit, an upper bound, if availableBytes is unknown.
func (space tierSpace) getMaxAvailableBytes() int64 {
	if space.availableBytes == nil {
		return space.limitBytes - space.allocatedBytes
	}
	return *space.availableBytes
}

func (space tierSpace) isNearlyFull() bool {
	return float64(space.limitBytes-space.getMaxAvailableBytes()) > nearlyFullFraction*float64(space.limitBytes)
}

// hasWorkingDisk reports whether some volume has neither failed nor stalled. A failed volume is absent
// from Disks and from the limits, and a node of release 0.1.0 reports no Disks.
func (report *Report) hasWorkingDisk() bool {
	if len(report.Disks) == 0 {
		return report.FastLimitBytes+report.CapacityLimitBytes > 0
	}
	return slices.ContainsFunc(report.Disks, func(disk Disk) bool { return !disk.IsStalled })
}

// isFull reports whether a node with a working disk refuses the replica of a typical video, or a smaller one if its disks are tiny.
func (report *Report) isFull() bool {
	if !report.hasWorkingDisk() {
		return false
	}
	fast, capacity := report.getTiers()
	maxReplicaBytes := max(fast.getMaxAvailableBytes(), capacity.getMaxAvailableBytes())
	if report.MaxReplicaBytes != nil {
		maxReplicaBytes = *report.MaxReplicaBytes
	}
	return float64(maxReplicaBytes) <= min(typicalVideoBytes, (1-nearlyFullFraction)*float64(max(fast.limitBytes, capacity.limitBytes)))
}

// countUploadGroups returns the number of groups that take uploads, and of those in which the reachable
// candidates that have a working disk with space would not make an upload durable.
func countUploadGroups(clusterMap *clustermap.Map, reports nodeReports, healths []groupHealth) (groupCount, unwritableCount int) {
	for index, group := range clusterMap.Groups {
		if group.UploadWeight == 0 {
			continue
		}
		var writable clustermap.SlotSet
		for slot := range clusterMap.GetCandidateSlots().All() {
			if report, isReachable := reports[group.Slots[slot].Node]; isReachable && report.hasWorkingDisk() && !report.isFull() {
				writable = writable.With(slot)
			}
		}
		groupCount++
		if !clusterMap.AreReplicasDurable(uint32(index), writable&^healths[index].blocked) {
			unwritableCount++
		}
	}
	return groupCount, unwritableCount
}

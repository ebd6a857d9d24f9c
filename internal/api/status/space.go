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
	// capacityClass is the Disk.Class of the volumes that store fragments.
	capacityClass = "capacity"
)

// tierSpace is the space of one tier of a Report.
type tierSpace struct{ limitBytes, availableBytes int64 }

func (report *Report) getTiers() (fast, capacity tierSpace) {
	return tierSpace{report.FastLimitBytes, report.FastAvailableBytes}, tierSpace{report.CapacityLimitBytes, report.CapacityAvailableBytes}
}

// getFill returns the share of the limit that is not available, or 0 without a working volume.
func (space tierSpace) getFill() float64 {
	return float64(space.limitBytes-space.availableBytes) / float64(max(space.limitBytes, 1))
}

func (space tierSpace) isNearlyFull() bool { return space.getFill() > nearlyFullFraction }

// hasWorkingDisk reports whether some volume has neither failed nor stalled.
func (report *Report) hasWorkingDisk() bool {
	return slices.ContainsFunc(report.Disks, Disk.isWorking)
}

// isFull reports whether a node with a working disk refuses the replica of a typical video, or a smaller one if its disks are tiny.
func (report *Report) isFull() bool {
	if !report.hasWorkingDisk() {
		return false
	}
	limitBytes := max(report.FastLimitBytes, report.CapacityLimitBytes)
	return float64(report.MaxReplicaBytes) <= min(typicalVideoBytes, (1-nearlyFullFraction)*float64(limitBytes))
}

func (report *Report) admitsReplica() bool { return report.hasWorkingDisk() && !report.isFull() }

// admitsFragment reports whether a capacity disk works and has space. Fragments do not overflow to a fast disk.
func (report *Report) admitsFragment() bool {
	return slices.ContainsFunc(report.Disks, func(disk Disk) bool { return disk.Class == capacityClass && disk.isWorking() && !disk.isFull() })
}

// countUploadGroups returns the number of groups that take uploads, and of those in which the reachable
// candidates that have a working disk with space would not make an upload durable.
func countUploadGroups(clusterMap *clustermap.Map, reports nodeReports, healths []groupHealth) (groupCount, unwritableCount int) {
	for index, group := range clusterMap.Groups {
		if group.UploadWeight == 0 {
			continue
		}
		var writable clustermap.SlotSet
		for slot := range clusterMap.GetCandidateSlots(uint32(index)).All() {
			if report, isReachable := reports[group.Slots[slot].Node]; isReachable && report.admitsReplica() {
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

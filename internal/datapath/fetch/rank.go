package fetch

import (
	"cmp"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/health"
)

// maxSpareCount hides two holders that have just become slow. A further spare gains little (journal/slow-peers.md).
const maxSpareCount = 2

// isTimed reports whether the replies of disks are so small that their durations compare the nodes. The latency model
// gets only the plan's verdict on any other, and nothing on a batch read, which waits behind every viewer by design.
func (machine *Machine) isTimed() bool {
	return machine.goal.Request.Range.ID.GetSizeBytes() <= videoid.SmallBytes && !machine.isBackground() && !machine.isBatchRead()
}

func (machine *Machine) isSlow(node clustermap.NodeIndex) bool {
	return machine.driver.GetSlowLatency(node) > 0
}

// rankSources moves the slow sources behind the others, the slowest last. The others keep their order, so a view keeps its holders.
func (machine *Machine) rankSources(sources []source) {
	hasSlowSource := false
	for index := range sources {
		sources[index].slowLatency = machine.driver.GetSlowLatency(sources[index].node)
		hasSlowSource = hasSlowSource || sources[index].slowLatency > 0
	}
	if hasSlowSource {
		slices.SortStableFunc(sources, func(left, right source) int { return cmp.Compare(left.slowLatency, right.slowLatency) })
	}
}

// addSpareShards prepares the ranked plan of a small video for slow holders. Where some are known, others are about to become
// slow, and a hedge would take a second round trip. A spare shard costs a disk read, and so needs spare disks and cores.
func (machine *Machine) addSpareShards(lastRegion int) {
	plan := &machine.plan
	var slowSlots, timelySlots clustermap.SlotSet
	for index := range plan.sources {
		switch holder := &plan.sources[index]; {
		case holder.slowLatency == 0 && (int(holder.region) != machine.region || !machine.isSlow(holder.node)):
			timelySlots |= holder.parts
		case int(holder.region) != lastRegion && machine.driver.GetHealth(holder.node) < health.Unresponsive:
			slowSlots |= holder.parts
		}
	}
	if slowSlots != 0 && !machine.driver.LacksCores() && machine.hasSpareDiskTime() {
		plan.spareCount = max(plan.spareCount, min(slowSlots.Count(), maxSpareCount, timelySlots.Count()-plan.requiredCount))
		plan.maxSlowCount = machine.width / 2
	}
}

// hasSpareDiskTime judges by this region's disks. A starved holder reports a backlog too, so that of the median holder decides.
// Slow disks report theirs late, so a read must also take less than half of the round trip that a spare shard can save.
func (machine *Machine) hasSpareDiskTime() bool {
	localLink := machine.driver.EstimateLink(machine.slots[machine.region*machine.width].Node, machine.getShardBytes())
	return 2*localLink.usualLatency < machine.driver.GetCrossRegionRoundTrip(machine.getGroup()) &&
		machine.getRegionBacklog(machine.region, machine.width/2) == 0
}

package fetch

import (
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// busyDiskBacklog is about four reads of a hard disk. A holder with more gets no hedge.
	busyDiskBacklog = 40 * time.Millisecond
	// remoteSpareCount is the number of holders in the other region that a rebuild does not need, at any width.
	remoteSpareCount = 3
	// backlogRefreshInterval bounds the requests of RefreshDiskBacklogs, and backlogRefreshDelay covers their answers.
	backlogRefreshInterval = 50 * time.Millisecond
	backlogRefreshDelay    = 2 * time.Millisecond
	// maxBusySlotsCount bounds the views whose busy holders a node remembers.
	maxBusySlotsCount = 4096
)

// getRegionBacklog returns the longest backlog of a region's holders, except for the spareCount busiest.
func (machine *Machine) getRegionBacklog(region, spareCount int) time.Duration {
	if !machine.driver.HasDiskBacklogs() {
		return 0
	}
	backlogs := make([]time.Duration, 0, clustermap.MaxWidth)
	for _, slot := range machine.slots[region*machine.width:][:machine.width] {
		backlogs = append(backlogs, machine.driver.GetDiskBacklog(slot.Node))
	}
	slices.Sort(backlogs)
	return backlogs[max(len(backlogs)-1-spareCount, 0)]
}

// mayLackDiskTime reports whether the fetch starts a cold view.
func (machine *Machine) mayLackDiskTime() bool {
	request := &machine.goal.Request
	return machine.isRefusable() && !request.IsHot && request.Range.Count > 0
}

// startBacklogRefresh reports whether the fetch should wait for current backlogs. The resolver of a batched rebuild
// rotates, and the replies to its last batch wait in the very queues that they would report.
func (machine *Machine) startBacklogRefresh() bool {
	request := &machine.goal.Request
	return (machine.goal.HasOwnDiskBacklog || machine.driver.HasDiskBacklogs()) && machine.mayLackDiskTime() &&
		request.IsCommitted && IsBatched(machine.clusterMap, machine.region, request.Range.ID) &&
		machine.driver.RefreshDiskBacklogs(machine.slots)
}

// lacksDiskTime reports whether the fetch starts a view that the disks of its two regions have no time for. One slow
// disk in this region, which a hedge can replace, refuses nothing.
func (machine *Machine) lacksDiskTime() bool {
	request := &machine.goal.Request
	if !machine.mayLackDiskTime() || !machine.driver.HasDiskBacklogs() {
		return false
	}
	hash := request.Range.ID.GetHash()
	backlog := machine.getRegionBacklog(machine.region, 1)
	if machine.width > remoteSpareCount {
		backlog = max(backlog, machine.getRegionBacklog(machine.orderShardRegions()[0], remoteSpareCount))
	}
	if request.IsHedge { // The first resolver has refused the view, or is waiting for the same disks.
		backlog *= 3
	}
	return !admission.HasDiskTime(backlog, hash)
}

// getDiskAllowance returns the wait for the disks of region for which no holder is late.
func (machine *Machine) getDiskAllowance(region int) time.Duration {
	if machine.isRefusable() { // A start overtakes the backlog.
		return 0
	}
	return health.BacklogDrainFactor * machine.getRegionBacklog(region, 1)
}

// recordDiskTime keeps the longest wait for a disk out of the latency that the gate's window follows. The window would
// otherwise shrink, and move the disks' queues to this node, where lacksDiskTime cannot see them and starts wait in them.
func (machine *Machine) recordDiskTime(diskTime time.Duration) {
	if !machine.isBackground() {
		machine.diskTime = max(machine.diskTime, diskTime)
	}
}

// findBusySlots returns the busiest slots of region, as many as a rebuild can do without. Among equals the video's
// hash decides, which spreads the views over all holders.
func (machine *Machine) findBusySlots(region int) (busySlots clustermap.SlotSet) {
	if !machine.driver.HasDiskBacklogs() {
		return 0
	}
	rotation := int(machine.goal.Request.Range.ID.GetHash() >> 32 % uint64(machine.width))
	for range remoteSpareCount {
		busiestSlot, longestBacklog := 0, time.Duration(-1)
		for index := range machine.width {
			slot := region*machine.width + (rotation+index)%machine.width
			backlog := machine.driver.GetDiskBacklog(machine.slots[slot].Node)
			if !busySlots.Has(slot) && backlog > longestBacklog {
				busiestSlot, longestBacklog = slot, backlog
			}
		}
		busySlots = busySlots.With(busiestSlot)
	}
	return busySlots
}

// deferBusyHolders moves the busy holders to the end of sources, which are those of one other region. The first rebuild
// of a view decides for all its ranges, because each further holder costs a seek.
func (machine *Machine) deferBusyHolders(sources []source) {
	chunkRange := &machine.goal.Request.Range
	var busySlots clustermap.SlotSet
	if chunkRange.First > machine.getMaxHeadChunkCount() {
		busySlots = machine.driver.GetBusySlots(&chunkRange.ID)
	} else {
		busySlots = machine.findBusySlots(int(sources[0].region))
		machine.driver.RecordBusySlots(&chunkRange.ID, busySlots)
	}
	deferSlots(sources, busySlots)
}

// RefreshDiskBacklogs implements driver. A holder answers a request without ranges at once.
func (fetch *Fetch) RefreshDiskBacklogs(slots []clustermap.Slot) (hasAsked bool) {
	if !fetch.fetcher.backlogRefreshes.Allow() {
		return false
	}
	view := fetch.View
	for _, slot := range slots {
		peer.Start(view, slot.Node, wire.ReadShards, &wire.ReadShardsRequest{}, batchOptions, func(response *wire.ReadShardsResponse, err error) {
			if err == nil {
				view.RecordDiskBacklog(slot.Node, response.DiskBacklog)
				response.Release()
			}
		})
	}
	return true
}

// RecordBusySlots implements driver.
func (fetch *Fetch) RecordBusySlots(id *videoid.ID, slots clustermap.SlotSet) {
	switch {
	case id.GetChunkCount() == 1:
	case slots == 0:
		fetch.fetcher.busySlots.Remove(id.GetHash())
	default:
		fetch.fetcher.busySlots.Add(id.GetHash(), slots)
	}
}

// GetBusySlots implements driver.
func (fetch *Fetch) GetBusySlots(id *videoid.ID) clustermap.SlotSet {
	slots, _ := fetch.fetcher.busySlots.Get(id.GetHash())
	return slots
}

// CountDiskRefusal implements driver.
func (fetch *Fetch) CountDiskRefusal() { fetch.fetcher.shedCount.Inc() }

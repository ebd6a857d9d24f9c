package fetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/admission"
)

const (
	// busyDiskBacklog is about four reads of a hard disk. A holder with more gets no hedge, and one that exceeds its
	// region's median by more is asked last.
	busyDiskBacklog = 40 * time.Millisecond
	// maxBusySlotsCount bounds the views whose busy holders a node remembers.
	maxBusySlotsCount = 4096
)

// getMedianBacklog describes the disks of a region's holders. A few slow ones, which a rebuild can replace, do not raise it.
func (machine *Machine) getMedianBacklog(region int) time.Duration {
	backlogs := make([]time.Duration, 0, clustermap.MaxWidth)
	for _, slot := range machine.slots[region*machine.width:][:machine.width] {
		backlogs = append(backlogs, machine.driver.GetDiskBacklog(slot.Node))
	}
	slices.Sort(backlogs)
	return backlogs[len(backlogs)/2]
}

// lacksDiskTime reports whether the fetch starts a view that the disks of its two regions have no time for.
func (machine *Machine) lacksDiskTime() bool {
	request := &machine.goal.Request
	if !machine.isRefusable() || request.IsHot || request.Range.Count == 0 || !machine.driver.HasDiskBacklogs() {
		return false
	}
	hash := request.Range.ID.GetHash()
	remoteRegion := machine.orderRemoteRegions(hash)[0]
	backlog := max(machine.getMedianBacklog(machine.region), machine.getMedianBacklog(remoteRegion))
	return !admission.HasDiskTime(backlog, hash)
}

// recordDiskTime keeps the longest wait for a disk out of the latency that the gate's window follows. The window would
// otherwise shrink, and move the disks' queues to this node, where lacksDiskTime cannot see them and starts wait in them.
func (machine *Machine) recordDiskTime(diskTime time.Duration) {
	if !machine.isBackground() {
		machine.diskTime = max(machine.diskTime, diskTime)
	}
}

// findBusySlots returns the slots of region whose holders have far more work than the others.
func (machine *Machine) findBusySlots(region int) (busySlots clustermap.SlotSet) {
	if !machine.driver.HasDiskBacklogs() {
		return 0
	}
	limit := machine.getMedianBacklog(region) + busyDiskBacklog
	for slot := region * machine.width; slot < (region+1)*machine.width; slot++ {
		if machine.driver.GetDiskBacklog(machine.slots[slot].Node) > limit {
			busySlots = busySlots.With(slot)
		}
	}
	return busySlots
}

// deferBusyHolders moves the busy holders to the end of sources, which are those of one other region. The start of a
// view decides for all its ranges, because each further holder costs a seek.
func (machine *Machine) deferBusyHolders(sources []source) {
	chunkRange := &machine.goal.Request.Range
	var busySlots clustermap.SlotSet
	if chunkRange.First > 0 {
		busySlots = machine.driver.GetBusySlots(&chunkRange.ID)
	} else {
		busySlots = machine.findBusySlots(int(sources[0].region))
		machine.driver.RecordBusySlots(&chunkRange.ID, busySlots)
	}
	if busySlots != 0 {
		slices.SortStableFunc(sources, func(a, b source) int { return cmp.Compare(busySlots>>a.slot&1, busySlots>>b.slot&1) })
	}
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

package placement

import (
	"fmt"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// mergeHeadroom is the ratio of the free space that a merge requires to the bytes that it moves. The excess is for
// the rounding of slot counts, and for uploads during the drain.
const mergeHeadroom = 1.1

// CheckMergeSpace returns an error if next merges a cell of current into one that lacks the space for its records.
// Nothing undoes a merge. next is the result of change, whose reports of space it reads.
func CheckMergeSpace(current, next *clustermap.Map, change Change) error {
	if next.GetActiveExchange() != nil {
		current, next = getSplitView(current), getSplitView(next)
	}
	isReceiver := findReceivingCells(current, next)
	if len(isReceiver) == 0 || abandonsSilentCells(current, next, change) {
		return nil
	}
	for index, node := range current.Nodes {
		_, hasReported := change.StoredBytes[clustermap.NodeIndex(index)]
		isRunning := node.State.IsServing() && !change.IsSilent[clustermap.NodeIndex(index)]
		if isReceiver[next.Nodes[index].Cell] && isRunning && !hasReported {
			return fmt.Errorf("cell %d cannot merge yet, because node=%s has not reported its space: repeat the command in 10 s",
				node.Cell, node.Name)
		}
	}
	for cell := range countCells(next) {
		if !isReceiver[cell] {
			continue
		}
		for region, regionName := range next.Regions {
			space := measureRegionSpace(current, next, change, cell, region)
			// No slot moves within a region in which no node has reported. The other regions store as much as it does.
			if usableBytes := space.sumUsableBytes(); len(space.freeBytesByMachine) > 0 && usableBytes < space.requiredBytes {
				return fmt.Errorf("cell %d has the most free space, but not enough for the drained videos: "+
					"region=%s requiredBytes=%d usableBytes=%d; first add nodes to it with --cell %d, or add a new cell",
					cell, regionName, space.requiredBytes, usableBytes, cell)
			}
		}
	}
	return nil
}

// checkExchangeSpace fails if the receiver has lost the space for exchange since its plan, by uploads, removals or a drain into it.
// That plan has included mergeHeadroom. view is a split view.
func checkExchangeSpace(view *clustermap.Map, exchange clustermap.Exchange, observations Change) error {
	for region, regionName := range view.Regions {
		space := measureRegionSpace(view, view, observations, exchange.Receiver, region)
		space.requiredBytes += exchange.SizeBytes / clustermap.RegionCount
		for _, group := range exchange.Groups {
			space.maxWidth = max(space.maxWidth, view.Groups[group].GetWidth())
		}
		if usableBytes := space.sumUsableBytes(); len(space.freeBytesByMachine) > 0 && usableBytes < space.requiredBytes {
			return fmt.Errorf("cell %d lacks the space for the groups of cell %d: region=%s requiredBytes=%d usableBytes=%d; "+
				"add nodes to it with --cell %d, or cancel the rebalance and plan another",
				exchange.Receiver, exchange.Donor, regionName, space.requiredBytes, usableBytes, exchange.Receiver)
		}
	}
	return nil
}

// regionSpace describes one region of a cell after a merge.
type regionSpace struct {
	// requiredBytes covers the records of all nodes that are not active, also those of earlier drains.
	requiredBytes int64
	// freeBytesByMachine has the active nodes that have reported.
	freeBytesByMachine map[int]int64
	// maxWidth is that of the widest group that the cell receives, which may hold all the records.
	maxWidth int
}

func measureRegionSpace(current, next *clustermap.Map, change Change, cell, region int) regionSpace {
	space := regionSpace{freeBytesByMachine: map[int]int64{}, maxWidth: clustermap.MinWidth}
	for index, group := range current.Groups {
		if group.Cell != cell && next.Groups[index].Cell == cell {
			space.maxWidth = max(space.maxWidth, group.GetWidth())
		}
	}
	for index, node := range next.Nodes[:len(current.Nodes)] {
		index := clustermap.NodeIndex(index)
		freeBytes, hasReported := change.FreeBytes[index]
		switch {
		case node.Cell != cell || node.Region != region:
		case node.State != clustermap.StateActive:
			space.requiredBytes += int64(mergeHeadroom * float64(estimateStoredBytes(current, change, index)))
		case hasReported:
			space.freeBytesByMachine[node.Machine] += freeBytes
		}
	}
	return space
}

// sumUsableBytes limits each machine to its largest possible share, because it has at most one slot of a group.
func (space regionSpace) sumUsableBytes() (usableBytes int64) {
	for _, freeBytes := range space.freeBytesByMachine {
		usableBytes += min(freeBytes, space.requiredBytes/int64(space.maxWidth)+1)
	}
	return usableBytes
}

// estimateStoredBytes returns the size of a node's slots. Without its report, each has the mean size in its cell.
func estimateStoredBytes(m *clustermap.Map, change Change, node clustermap.NodeIndex) int64 {
	slotCount := int64(len(m.GetNodeGroups(node)))
	if storedBytes, hasReported := change.StoredBytes[node]; hasReported && slotCount > 0 {
		return storedBytes
	}
	var reportedBytes, reportedSlotCount int64
	for other, storedBytes := range change.StoredBytes {
		if int(other) < len(m.Nodes) && m.Nodes[other].Cell == m.Nodes[node].Cell {
			reportedBytes += storedBytes
			reportedSlotCount += int64(len(m.GetNodeGroups(other)))
		}
	}
	return reportedBytes / max(reportedSlotCount, 1) * slotCount
}

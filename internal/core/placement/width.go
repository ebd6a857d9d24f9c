package placement

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// A group's width never changes, because it is the code of the group's stripes. To raise the width, a plan adds a
// complete set of wider groups, and sets the upload weight of all older ones to 0. No record moves. A gateway that
// still has the previous map uploads to an older group, which is as durable as before.

const (
	// Up to maxWidthWithoutSpare, one more fragment per region saves more than a spare machine is worth.
	maxWidthWithoutSpare = 9
	// Beyond maxRecommendedWidth, the added seeks cancel the saved rebuilds. See journal/stripe-width.md.
	maxRecommendedWidth = 12
	// maxUnusableGroupShare is the share of the wider groups that may lack too many running holders to store a video.
	// An upload avoids such a group, and in a large cluster some node is always silent.
	maxUnusableGroupShare = 0.1
	// maxListedItemCount bounds the lists in an error.
	maxListedItemCount = 12
)

// ChooseWidth returns the widest stripe that suits machineCount machines per region of a cell.
func ChooseWidth(machineCount int) int {
	return max(clustermap.MinWidth, min(machineCount, maxWidthWithoutSpare), min(machineCount-1, maxRecommendedWidth))
}

// RecommendWidth returns ChooseWidth for the smallest cell of m, or m.UploadWidth if that is wider.
func RecommendWidth(m *clustermap.Map) int {
	machineCount := len(m.Machines)
	for _, machineCounts := range countActiveMachinesByCell(getSplitView(m)) {
		machineCount = min(machineCount, slices.Min(machineCounts[:]))
	}
	return max(m.UploadWidth, ChooseWidth(machineCount))
}

// countActiveMachinesByCell has a key for each cell with groups.
func countActiveMachinesByCell(m *clustermap.Map) map[int][clustermap.RegionCount]int {
	machineCounts := map[int][clustermap.RegionCount]int{}
	for _, group := range m.Groups {
		if _, isCounted := machineCounts[group.Cell]; !isCounted {
			machineCounts[group.Cell] = countActiveMachines(m, group.Cell)
		}
	}
	return machineCounts
}

// raiseUploadWidth appends groups of width without holders, and ends the uploads to all others.
func raiseUploadWidth(m *clustermap.Map, width int) error {
	switch {
	case width == m.UploadWidth:
		return nil
	case width < m.UploadWidth || width > clustermap.MaxWidth:
		return fmt.Errorf("stripe.width=%d is outside [%d, %d]: the width can only be raised",
			width, m.UploadWidth, clustermap.MaxWidth)
	}
	if err := checkMachinesHoldWidth(m, width); err != nil {
		return fmt.Errorf("stripe.width=%d: %w", width, err)
	}
	m.UploadWidth = width
	for index := range m.Groups {
		m.Groups[index].UploadWeight = 0
	}
	addGroups(m, baseUploadWeight)
	return nil
}

func checkMachinesHoldWidth(m *clustermap.Map, width int) error {
	var shortages []string
	machineCounts := countActiveMachinesByCell(m)
	for _, cell := range slices.Sorted(maps.Keys(machineCounts)) {
		for region, machineCount := range machineCounts[cell] {
			if machineCount < width {
				shortages = append(shortages, fmt.Sprintf("region %q of cell %d has %d and lacks %d",
					m.Regions[region], cell, machineCount, width-machineCount))
			}
		}
	}
	if len(shortages) == 0 {
		return nil
	}
	return fmt.Errorf("every region of a cell needs %d active machines, but %s: "+
		"add them with `coralreel cluster add --cell N` and start them, or choose a lower width", width, formatItems(shortages))
}

// checkNewGroupsAreUsable fails if silent nodes would stop the uploads or the demotions of too many groups from
// firstGroup on. They may belong to a lost region.
func checkNewGroupsAreUsable(m *clustermap.Map, firstGroup int, isSilent map[clustermap.NodeIndex]bool) error {
	unusableCount := 0
	silentNames := map[string]struct{}{}
	for group := uint32(firstGroup); int(group) < len(m.Groups); group++ {
		runningSlots := m.GetAllSlots(group)
		for index, slot := range m.Groups[group].Slots {
			if isSilent[slot.Node] {
				runningSlots = runningSlots.Without(index)
				silentNames[m.Nodes[slot.Node].Name] = struct{}{}
			}
		}
		canStoreUploads := m.AreReplicasDurable(group, runningSlots&m.GetCandidateSlots(group))
		if !canStoreUploads || !m.IsStripeDurable(group, runningSlots) {
			unusableCount++
		}
	}
	addedCount := len(m.Groups) - firstGroup
	if float64(unusableCount) <= maxUnusableGroupShare*float64(addedCount) {
		return nil
	}
	return fmt.Errorf("stripe.width=%d: %d of the %d new groups could not store videos durably: "+
		"first start or remove the nodes without a heartbeat: %s",
		m.UploadWidth, unusableCount, addedCount, formatItems(slices.Sorted(maps.Keys(silentNames))))
}

func formatItems(items []string) string {
	if omittedCount := len(items) - maxListedItemCount; omittedCount > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(items[:maxListedItemCount], ", "), omittedCount)
	}
	return strings.Join(items, ", ")
}

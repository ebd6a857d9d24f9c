package placement

import (
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// An addition that doubles a region may be its new site. The old nodes are then drained, and no node can change its cell,
// so each cell gets enough of the added machines for its widest stripe before capacity decides.

// canReplaceRegion reports whether added has the capacity of loads, and enough machines for widths, which is indexed by cell.
func canReplaceRegion(m *clustermap.Map, added []clustermap.NodeIndex, loads []cellLoad, widths []int) bool {
	// A disk's nominal size and its usable size differ, so "as much capacity" need not be exact.
	const minCapacityRatio = 0.9
	var addedWeight, activeWeight float64
	for _, index := range added {
		addedWeight += float64(m.Nodes[index].Weight)
	}
	requiredMachineCount := 0
	for cell, load := range loads {
		activeWeight, requiredMachineCount = activeWeight+load.weight, requiredMachineCount+widths[cell]
	}
	return activeWeight > 0 && addedWeight >= minCapacityRatio*activeWeight && countMachines(m, added) >= requiredMachineCount
}

func (l *cellLoad) lacksReplacementMachine(machine int) bool {
	return len(l.replacementMachines) < l.replacementWidth && !slices.Contains(l.replacementMachines, machine)
}

func (l *cellLoad) addReplacementMachine(machine int) {
	if l.lacksReplacementMachine(machine) {
		l.replacementMachines = append(l.replacementMachines, machine)
	}
}

// selectCellsLackingReplacement returns those of loads that need machine for their replacementWidth, or all if none does.
func selectCellsLackingReplacement(loads []cellLoad, machine int) []cellLoad {
	lacking := slices.DeleteFunc(slices.Clone(loads), func(load cellLoad) bool { return !load.lacksReplacementMachine(machine) })
	if len(lacking) == 0 {
		return loads
	}
	return lacking
}

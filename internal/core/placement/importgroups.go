package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// MaxImportedGroupCount bounds Change.MinGroupCount. A cluster of 16,000 nodes has fewer groups.
const MaxImportedGroupCount = 1 << 16

// takesUploads is false for a group of an earlier width, and for one that exists only for the IDs of another cluster.
// It does not count toward its cell's share of groups, so that an import changes neither where new videos go
// nor how the cluster grows.
func takesUploads(group clustermap.Group) bool { return group.UploadWeight > 0 }

// interleaveCells renumbers the groups of a new map, which have no holders yet, so that every prefix is divided among the
// cells in proportion to their capacity. The IDs of a smaller cluster name only such a prefix.
func interleaveCells(m *clustermap.Map) {
	type rankedGroup struct{ cell, rank int }
	groupCounts, ranked := make([]int, countCells(m)), make([]rankedGroup, len(m.Groups))
	for index, group := range m.Groups {
		ranked[index] = rankedGroup{group.Cell, groupCounts[group.Cell]}
		groupCounts[group.Cell]++
	}
	slices.SortStableFunc(ranked, func(a, b rankedGroup) int { return cmp.Compare(a.rank*groupCounts[b.cell], b.rank*groupCounts[a.cell]) })
	for index, group := range ranked {
		m.Groups[index].Cell = group.cell
	}
}

// addImportedGroups appends groups until m has minGroupCount. The cells receive them in
// proportion to their capacity, and interleaved, because the lower groups of a grown cluster are fuller.
func addImportedGroups(m *clustermap.Map, minGroupCount int) error {
	if minGroupCount < 0 || minGroupCount > MaxImportedGroupCount {
		return fmt.Errorf("minGroupCount=%d is outside [0, %d]", minGroupCount, MaxImportedGroupCount)
	}
	if minGroupCount <= len(m.Groups) {
		return nil
	}
	if appendImportedGroups(m, minGroupCount) == nil {
		return nil
	}
	// No cell has enough active machines. Nodes that are down then receive slots, just as they keep those of existing groups.
	allUp := m.Clone()
	for index, node := range allUp.Nodes {
		if isStaying(node) {
			allUp.Nodes[index].State = clustermap.StateActive
		}
	}
	if err := appendImportedGroups(allUp, minGroupCount); err != nil {
		return err
	}
	for _, pool := range buildPools(allUp) {
		pool.fillGroups(pool.unassignedGroups)
	}
	m.Groups = allUp.Groups
	return nil
}

// appendImportedGroups changes nothing if it fails.
func appendImportedGroups(m *clustermap.Map, minGroupCount int) error {
	shares := computeGroupCounts(m)
	addedCounts := map[int]int{} // Has a key for each cell that can take groups.
	for _, group := range m.Groups {
		addedCounts[group.Cell] = 0
	}
	for cell := range addedCounts {
		if !hasActiveMachines(m, cell, m.UploadWidth) {
			delete(addedCounts, cell)
		}
	}
	for len(m.Groups) < minGroupCount {
		best := -1
		for cell, share := range shares {
			if addedCount, isUsable := addedCounts[cell]; isUsable && (best < 0 || (addedCount+1)*shares[best] < (addedCounts[best]+1)*share) {
				best = cell
			}
		}
		if best < 0 {
			return fmt.Errorf("no cell has width=%d active machines in every region to hold new groups", m.UploadWidth)
		}
		addedCounts[best]++
		appendGroup(m, best, 0)
	}
	return nil
}

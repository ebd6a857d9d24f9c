package placement

import (
	"maps"
	"math"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// minShiftedShare is the share of uploads that new weights must redirect, because every node fetches and fsyncs each map.
const minShiftedShare = 0.05

// FollowFreeSpace returns the next map, in which each group's upload weight is proportional to the free bytes
// per slot of its fullest holder. So all nodes become full at about the same time. The upload limit lowers the weights
// of the emptiest cells. It returns current and false if that would change little. A node that is absent from freeBytes
// limits no group.
func FollowFreeSpace(current *clustermap.Map, freeBytes map[clustermap.NodeIndex]int64) (*clustermap.Map, bool) {
	groupBytes := measureGroupSpace(current, freeBytes)
	if groupBytes == nil {
		return current, false
	}
	cells := listUploadCells(current)
	applyUploadLimit(cells, groupBytes, len(current.Exchanges) > 0 && !current.Exchanges[0].IsCancelled)
	weights := computeUploadWeights(groupBytes)
	if !isWorthChanging(current, weights) && !relievesBusyCell(current, cells, weights) {
		return current, false
	}
	return applyWeights(current, weights), true
}

func applyWeights(current *clustermap.Map, weights map[int]uint32) *clustermap.Map {
	next := current.Clone()
	next.Epoch++
	for index, weight := range weights {
		next.Groups[index].UploadWeight = weight
	}
	return next
}

// measureGroupSpace returns the free bytes per slot of each upload group, or nil if that of one is unknown.
func measureGroupSpace(current *clustermap.Map, freeBytes map[clustermap.NodeIndex]int64) map[int]int64 {
	slotCounts := make([]int64, len(current.Nodes))
	for _, group := range current.Groups {
		for _, slot := range group.Slots {
			if takesUploads(group) {
				slotCounts[slot.Node]++
			}
		}
	}
	groupBytes := map[int]int64{}
	for index, group := range current.Groups {
		if !takesUploads(group) {
			continue
		}
		groupBytes[index] = math.MaxInt64
		for _, slot := range group.Slots {
			if nodeBytes, isKnown := freeBytes[slot.Node]; isKnown && current.Nodes[slot.Node].State.IsServing() {
				groupBytes[index] = min(groupBytes[index], max(nodeBytes, 0)/slotCounts[slot.Node])
			}
		}
		if groupBytes[index] == math.MaxInt64 {
			return nil
		}
	}
	return groupBytes
}

// computeUploadWeights gives the groupsPerNode emptiest groups baseUploadWeight, so that new videos, which are the hot
// ones, go to fewer only if the others are nearly full. A full group keeps weight 1, because 0 is permanent.
func computeUploadWeights(groupBytes map[int]int64) map[int]uint32 {
	sorted := slices.Sorted(maps.Values(groupBytes))
	weights := map[int]uint32{}
	for index, freeBytes := range groupBytes {
		referenceBytes := max(sorted[max(0, len(sorted)-groupsPerNode)], sorted[len(sorted)-1]/baseUploadWeight, 1)
		weights[index] = uint32(max(1, math.Round(baseUploadWeight*min(1, float64(freeBytes)/float64(referenceBytes)))))
	}
	return weights
}

// isWorthChanging reports whether weights redirect minShiftedShare of the uploads, or change one weight
// by a factor above 2, as when one cell of a large cluster becomes full.
func isWorthChanging(current *clustermap.Map, weights map[int]uint32) bool {
	var oldTotal, newTotal, shiftedShare float64
	for index, weight := range weights {
		oldTotal, newTotal = oldTotal+float64(current.Groups[index].UploadWeight), newTotal+float64(weight)
	}
	for index, weight := range weights {
		oldWeight := current.Groups[index].UploadWeight
		if max(oldWeight, weight) > 2*min(oldWeight, weight) {
			return true
		}
		shiftedShare += max(0, float64(weight)/newTotal-float64(oldWeight)/oldTotal)
	}
	return shiftedShare >= minShiftedShare
}

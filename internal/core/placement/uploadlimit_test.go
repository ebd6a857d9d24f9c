package placement

import (
	"math"
	"slices"
	"testing"
)

// measureUploadRatios returns the uploads per cell, relative to the first cell.
func measureUploadRatios(cluster *storedCluster) []float64 {
	if next, hasChanged := FollowFreeSpace(cluster.m, cluster.observeSpace().FreeBytes); hasChanged {
		cluster.commitMap(next)
	}
	ratios := make([]float64, cluster.m.GetCellCount())
	for index, group := range cluster.m.Groups {
		ratios[cluster.m.GetGroupSide(uint32(index))] += float64(group.UploadWeight)
	}
	for cell := range slices.Backward(ratios) {
		ratios[cell] /= ratios[0]
	}
	return ratios
}

func TestUploadLimitLiftsAsOldCellsFill(t *testing.T) {
	for name, testCase := range map[string]struct {
		rebalances            bool
		fills, expectedRatios []float64
	}{
		"below the limit":       {false, []float64{0.2, 0.2, 0}, []float64{1, 1, 1.25}},
		"one new cell":          {false, []float64{0.8, 0.8, 0.8, 0}, []float64{1, 1, 1, 1.7}},
		"two new cells":         {false, []float64{0.8, 0.8, 0, 0}, []float64{1, 1, 1.7, 1.7}},
		"halfway":               {false, []float64{0.85, 0}, []float64{1, 4.2}},
		"one cell is too full":  {false, []float64{0.8, 0.95, 0}, []float64{1, 0.25, 5}},
		"during a rebalance":    {true, []float64{0.95, 0.95, 0}, []float64{1, 1, 1.7}},
		"full old cells":        {true, []float64{1, 1, 0}, []float64{1, 1, 100}},
		"nearly full old cells": {true, []float64{0.995, 0.995, 0}, []float64{1, 1, 6.25}},
	} {
		cluster := createGrownCluster(t, fleet{3, 12, 1, false}, testCase.fills...)
		if testCase.rebalances {
			cluster.startRebalance(DefaultDonorCount)
			cluster.advanceExchange()
		}
		ratios := measureUploadRatios(cluster)
		if !slices.EqualFunc(ratios, testCase.expectedRatios, func(a, b float64) bool { return math.Abs(a/b-1) < 0.03 }) {
			t.Errorf("%s: ratios=%.2f expectedRatios=%v", name, ratios, testCase.expectedRatios)
		}
		if _, hasChanged := FollowFreeSpace(cluster.m, cluster.observeSpace().FreeBytes); hasChanged {
			t.Errorf("%s: the same free space made another map", name)
		}
	}
}

func TestUploadLimitAllowsLargerDisksTheirShare(t *testing.T) {
	f := fleet{3, 12, 1, false}
	added := f.buildAllRegions(f.nodeCount, f.nodeCount)
	for index := range added {
		added[index].Weight *= 3
	}
	cluster := newStoredCluster(t, applyChange(t, f.createMap(t), Change{Add: added, Grow: true}).Map)
	for index, group := range cluster.m.Groups {
		cluster.slotBytes[index] = testCapacityBytes / 72 * float64(1-group.Cell)
	}
	if ratio := measureUploadRatios(cluster)[1]; math.Abs(ratio-3) > 0.1 {
		t.Errorf("ratio=%.2f, expected that of the weights, 3", ratio)
	}
}

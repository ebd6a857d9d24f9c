package placement_test

import (
	"math"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
)

func TestUploadWeightsFollowFreeSpace(t *testing.T) {
	const emptyBytes = 23e12
	initial := placementtest.CreateMap(t, 9, 11*16) // Eleven cells, of which the first is empty.
	for oldFill, expectedShare := range map[float64]float64{0: 1.0 / 11, 0.8: 1.7 / 11.7, 0.9: 1.0 / 2, 0.95: 2.0 / 3, 1: 10.0 / 11} {
		freeBytes := map[clustermap.NodeIndex]int64{}
		for index, node := range initial.Nodes {
			freeBytes[clustermap.NodeIndex(index)] = int64(emptyBytes * (1 - oldFill*float64(min(node.Cell, 1))))
		}
		next, hasChanged := placement.FollowFreeSpace(initial, freeBytes)
		var emptyWeight, totalWeight float64
		for _, group := range next.Groups {
			if totalWeight += float64(group.UploadWeight); group.Cell == 0 {
				emptyWeight += float64(group.UploadWeight)
			}
		}
		if share := emptyWeight / totalWeight; hasChanged != (oldFill > 0) || math.Abs(share-expectedShare) > 0.01 || next.Validate() != nil {
			t.Errorf("oldFill=%v: hasChanged=%t share=%.3f expectedShare=%.3f", oldFill, hasChanged, share, expectedShare)
		}
		for node := range freeBytes {
			freeBytes[node] -= freeBytes[node] / 100 * int64(node%3)
		}
		if _, hasChanged := placement.FollowFreeSpace(next, freeBytes); hasChanged {
			t.Errorf("oldFill=%v: a change of 2%% made another map", oldFill)
		}
	}
	if _, hasChanged := placement.FollowFreeSpace(initial, map[clustermap.NodeIndex]int64{0: 0}); hasChanged {
		t.Error("the weights changed although most groups' space is unknown")
	}
}

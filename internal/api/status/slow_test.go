package status

import (
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

func TestNeighborIsReportedOnlyIfSlowInEverySample(t *testing.T) {
	var slow []clustermap.NodeIndex
	sampler := &NeighborSampler{listSlow: func() []clustermap.NodeIndex { return slices.Clone(slow) }}
	for _, slow = range [][]clustermap.NodeIndex{{2}, {1, 2, 3}, {1, 3}, {1, 2, 3}} {
		if reported := sampler.listPersistentlySlow(); len(reported) > 0 {
			t.Fatalf("reported=%v after too few samples", reported)
		}
		sampler.addSample()
	}
	slow = []clustermap.NodeIndex{1, 2, 4}
	if reported := sampler.listPersistentlySlow(); !slices.Equal(reported, []clustermap.NodeIndex{1}) {
		t.Errorf("reported=%v, expected only node 1", reported)
	}
}

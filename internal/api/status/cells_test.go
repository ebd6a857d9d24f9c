package status

import (
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

func TestCellFillIsThatOfItsFullestRegion(t *testing.T) {
	clusterMap := &clustermap.Map{
		Nodes:  []clustermap.Node{{}, {}, {Region: 1}, {Cell: 1}},
		Groups: []clustermap.Group{{UploadWeight: 100}, {Cell: 1, UploadWeight: 300}},
	}
	reports := nodeReports{0: {Report: buildReport(1e9, 0)}, 1: {Report: buildReport(1e9, 5e9)}, 2: {Report: buildReport(5e8, 1e10)}}
	expectedCells := []Cell{
		{Nodes: 3, ReachableNodes: 3, FastFill: 0.5, CapacityFill: 0.75, UploadShare: 0.25}, {Index: 1, Nodes: 1, UploadShare: 0.75},
	}
	if cells := summarizeCells(clusterMap, []clustermap.NodeIndex{0, 1, 2, 3}, reports); !slices.Equal(cells, expectedCells) {
		t.Errorf("cells=%+v expectedCells=%+v", cells, expectedCells)
	}
}

package peer

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
)

// Consecutive nodes usually share a machine, so one duty of all cells must not fall on them.
func TestCellsSelectNodesFarApart(t *testing.T) {
	const nodesPerRegion, nodesPerMachine = 800, 10
	view := View{Map: placementtest.CreateMap(t, 9, nodesPerRegion)}
	for position := range 20 {
		countsByMachine := map[int]int{}
		for cell := range view.GetCellCount() {
			machine := int(view.SelectCellNode(cell, 0, position)) / nodesPerMachine
			if countsByMachine[machine]++; countsByMachine[machine] > 4 {
				t.Fatalf("position=%d: machine=%d has the duty of %d of %d cells", position, machine, countsByMachine[machine], view.GetCellCount())
			}
		}
	}
}

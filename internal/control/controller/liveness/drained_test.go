package liveness

import (
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

func TestDrainedMachinesAreNoMassFailure(t *testing.T) {
	const drainingCount = 5
	for name, testCase := range map[string]struct {
		hasSlots      bool
		failedCount   int
		expectedState clustermap.NodeState
	}{
		"one of the other five fails":  {failedCount: 1, expectedState: clustermap.StateDown},
		"three of the other five fail": {failedCount: 3, expectedState: clustermap.StateActive},
		"the drain has not ended":      {failedCount: 1, hasSlots: true, expectedState: clustermap.StateActive},
	} {
		t.Run(name, func(t *testing.T) {
			current := newMap(10, 1)
			current.Groups = make([]clustermap.Group, 1)
			for index := range clustermap.NodeIndex(drainingCount) {
				current.Nodes[index].State = clustermap.StateDraining
				slot := clustermap.Slot{Node: drainingCount + index, Previous: clustermap.NoNode}
				if testCase.hasSlots {
					slot.Previous = index
				}
				current.Groups[0].Slots = append(current.Groups[0].Slots, slot)
			}
			current.Groups[0].Slots = slices.Repeat(current.Groups[0].Slots, clustermap.RegionCount)
			s := newSimulation(current, time.Minute)
			s.run(2*time.Minute, listRange(0, drainingCount+testCase.failedCount)...)
			if actualState := current.Nodes[drainingCount].State; actualState != testCase.expectedState {
				t.Errorf("actualState=%v expectedState=%v", actualState, testCase.expectedState)
			}
		})
	}
}

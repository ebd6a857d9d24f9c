package placement_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// diskModel runs the moves of a map on finite disks, a few units per slot and step.
type diskModel struct {
	current       *clustermap.Map
	groupBytes    []int64 // The size of each slot of a group.
	heldBytes     []map[uint32]int64
	capacityBytes []int64
	reported      placement.Change
}

func newDiskModel(current *clustermap.Map, random *rand.Rand) *diskModel {
	model := &diskModel{current: current}
	for range current.Nodes {
		model.heldBytes = append(model.heldBytes, map[uint32]int64{})
	}
	for index, group := range current.Groups {
		model.groupBytes = append(model.groupBytes, 20+random.Int64N(160))
		for _, slot := range group.Slots {
			model.heldBytes[slot.Node][uint32(index)] = model.groupBytes[index]
		}
	}
	for index := range current.Nodes {
		model.capacityBytes = append(model.capacityBytes, model.getStoredBytes(clustermap.NodeIndex(index))*(160+random.Int64N(100))/100)
	}
	return model
}

func (model *diskModel) getStoredBytes(node clustermap.NodeIndex) (storedBytes int64) {
	for _, heldBytes := range model.heldBytes[node] {
		storedBytes += heldBytes
	}
	return storedBytes
}

func (model *diskModel) reportSpace() {
	model.reported = placement.Change{FreeBytes: map[clustermap.NodeIndex]int64{}, StoredBytes: map[clustermap.NodeIndex]int64{}}
	for index, capacityBytes := range model.capacityBytes {
		node := clustermap.NodeIndex(index)
		model.reported.StoredBytes[node] = model.getStoredBytes(node)
		model.reported.FreeBytes[node] = capacityBytes - model.reported.StoredBytes[node]
	}
}

// advanceMoves returns the number of moves that were in progress.
func (model *diskModel) advanceMoves() (moveCount int) {
	var ends []placement.MoveEnd
	for index, described := range model.current.Groups {
		for position, slot := range described.Slots {
			if slot.Previous == clustermap.NoNode {
				continue
			}
			moveCount++
			group, held := uint32(index), model.heldBytes[slot.Node]
			movedBytes := min(10, model.groupBytes[group]-held[group], model.capacityBytes[slot.Node]-model.getStoredBytes(slot.Node))
			held[group] += movedBytes
			if model.current.Nodes[slot.Previous].State.IsServing() {
				model.heldBytes[slot.Previous][group] -= movedBytes
			}
			if held[group] == model.groupBytes[group] {
				ends = append(ends, placement.MoveEnd{Group: group, Slot: position, Version: described.Version})
			}
		}
	}
	model.current, _ = placement.EndMoves(model.current, ends)
	return moveCount
}

func (model *diskModel) applyChange(t *testing.T, change placement.Change) (moveCount int) {
	t.Helper()
	change.FreeBytes, change.StoredBytes = model.reported.FreeBytes, model.reported.StoredBytes
	plan, err := placement.PlanChange(model.current, change)
	testsupport.RequireSuccess(t, err)
	model.current = plan.Map
	return len(plan.Moves)
}

// A receiver loses most of its free space after the plan. A reversal frees some again, which must not start a cycle.
func TestMovesEndOnFiniteDisks(t *testing.T) {
	const maxStepCount, reportInterval = 2000, 3
	first := placementtest.CreateMap(t, 3, 6)
	names := []string{first.Nodes[0].Name}
	for kind, change := range map[string]placement.Change{"drain": {Drain: names}, "repair": {MarkDown: names}, "removal": {Remove: names}} {
		for seed := range uint64(20) {
			t.Run(fmt.Sprintf("%s/seed=%d", kind, seed), func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				model := newDiskModel(first, random)
				model.reportSpace()
				moveCount := model.applyChange(t, change)
				model.capacityBytes[fullNode] = model.getStoredBytes(fullNode) + random.Int64N(30*int64(1+seed))
				maxMoveCount := 3 * len(first.GetNodeGroups(0))
				for stepCount, idleCount := 0, 0; idleCount <= reportInterval; stepCount++ {
					if idleCount++; model.advanceMoves() > 0 {
						idleCount = 0
					}
					if stepCount%reportInterval == 0 {
						model.reportSpace()
					}
					if moveCount += model.applyChange(t, placement.Change{}); stepCount > maxStepCount || moveCount > maxMoveCount {
						t.Fatalf("the moves have not ended: stepCount=%d moveCount=%d maxMoveCount=%d", stepCount, moveCount, maxMoveCount)
					}
				}
				if groups := model.current.GetNodeGroups(0); len(groups) > 0 {
					t.Errorf("the departing node keeps groups=%v", groups)
				}
				t.Logf("moveCount=%d slotCount=%d", moveCount, len(first.GetNodeGroups(0)))
			})
		}
	}
}

package placement

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// drawGrownCluster returns three small cells. Their machines may have two nodes, and may each belong to all cells.
func drawGrownCluster(t *rapid.T) (*storedCluster, fleet) {
	f := fleet{width: rapid.IntRange(3, 5).Draw(t, "width"), nodesPerMachine: rapid.IntRange(1, 2).Draw(t, "nodesPerMachine")}
	f.nodeCount = (f.width + rapid.IntRange(1, 2).Draw(t, "spareCount")) * f.nodesPerMachine
	f.hasMixedWeights = rapid.Bool().Draw(t, "hasMixedWeights")
	sharesMachines := rapid.Bool().Draw(t, "sharesMachines")
	cluster := newStoredCluster(t, f.createMap(t))
	for cell := 1; cell < 3; cell++ {
		added := f.buildAllRegions(cell*f.nodeCount, f.nodeCount)
		for index, sibling := range f.buildAllRegions(0, f.nodeCount) {
			if sharesMachines {
				added[index].Machine = sibling.Machine
			}
		}
		cluster.applyChange(Change{Add: added, Hold: true})
		cluster.applyChange(describeJoins(cluster.m))
		cluster.applyChange(Change{Grow: true})
		cluster.completeRebalance()
	}
	cellShares := rapid.Permutation([]float64{0, 0.7, 1}).Draw(t, "cellShares")
	for index, group := range cluster.m.Groups {
		cluster.slotBytes[index] = cellShares[group.Cell] * testCapacityBytes / 500
	}
	return cluster, f
}

// runRandomStep applies one event. An operator's request may be refused, but never by building an invalid map.
func runRandomStep(t *rapid.T, cluster *storedCluster, f fleet) {
	var next *clustermap.Map
	var err error
	switch event := rapid.IntRange(0, 11).Draw(t, "event"); {
	case event < 4:
		change := drawChange(t, f, cluster.m)
		if event == 0 && rapid.Bool().Draw(t, "raisesWidth") {
			change = Change{UploadWidth: new(cluster.m.UploadWidth + 1)}
		}
		var plan Plan
		if plan, err = PlanChange(cluster.m, change); err == nil {
			cluster.commitPlan(plan)
		}
	case event < 9:
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "endSeed"), 0))
		stride := rapid.IntRange(1, 3).Draw(t, "endStride")
		cluster.endMoves(slices.DeleteFunc(listMoveEnds(cluster.m), func(MoveEnd) bool { return random.IntN(stride) > 0 }))
		cluster.advanceExchange()
		cluster.applyChange(describeJoins(cluster.m))
	case event == 9:
		next, _ = FollowFreeSpace(cluster.m, cluster.observeSpace().FreeBytes)
	case event == 10:
		next, err = CancelRebalance(cluster.m)
	default:
		next, err = PlanRebalance(cluster.m, 2, cluster.observeSpace())
	}
	if err != nil && strings.Contains(err.Error(), "invalid cluster map") {
		t.Fatal(err)
	}
	if err == nil && next != nil && next != cluster.m {
		cluster.commitMap(next)
	}
}

// Every map passes Validate, which keeps a group's holders on distinct machines, and so each full set of slots durable.
// checkPlan keeps the holder of the data listed, and moves one candidate per region at a time.
func TestRandomEventsDuringARebalanceKeepInvariantsAndEnd(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cluster, f := drawGrownCluster(t)
		next, err := PlanRebalance(cluster.m, 2, cluster.observeSpace())
		if errors.Is(err, ErrBalanced) {
			t.Skip(err)
		} else if err != nil {
			t.Fatal(err)
		}
		cluster.commitMap(next)
		for range rapid.IntRange(0, 3).Draw(t, "roundCount") {
			cluster.runRound()
		}
		for range rapid.IntRange(1, 20).Draw(t, "stepCount") {
			runRandomStep(t, cluster, f)
		}
		cluster.applyChange(describeRecovery(cluster.m))
		cluster.runUntilIdle()
		// Other changes have priority over an exchange that has not started, and may take the machines that it needs.
		if strings.Contains(cluster.getWaitReason(), "lacks a spare machine") {
			cluster.cancelRebalance()
		}
		cluster.completeRebalance()
		checkOnlyActiveNodesHoldSlots(t, cluster.m)
	})
}

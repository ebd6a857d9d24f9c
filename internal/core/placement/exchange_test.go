package placement

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// createGrownCluster returns cells of f.nodeCount nodes per region, each added by itself, with the given fills.
func createGrownCluster(t testingT, f fleet, fills ...float64) *storedCluster {
	t.Helper()
	m := f.createMap(t)
	for cell := 1; cell < len(fills); cell++ {
		m = applyChange(t, m, Change{Add: f.buildAllRegions(cell*f.nodeCount, f.nodeCount), Grow: true}).Map
	}
	if m.GetCellCount() != len(fills) {
		t.Fatalf("%v: cellCount=%d, expected %d", f, m.GetCellCount(), len(fills))
	}
	cluster := newStoredCluster(t, m)
	for index := range m.Groups {
		cluster.slotBytes[index] = 1
	}
	unitFills := cluster.measureCellFills()
	for index, group := range m.Groups {
		cluster.slotBytes[index] = fills[group.Cell] / unitFills[group.Cell]
	}
	return cluster
}

// startMoves returns a cluster of two cells whose exchange has started its first moves.
func startMoves(t *testing.T) *storedCluster {
	t.Helper()
	cluster := createGrownCluster(t, fleet{9, 16, 1, false}, 0.8, 0)
	cluster.startRebalance(1)
	for range 2 {
		cluster.advanceExchange()
	}
	if !cluster.applyChange(Change{}) {
		t.Fatalf("no move has started: phase=%s", cluster.m.Exchanges[0].Phase)
	}
	return cluster
}

func listCells(m *clustermap.Map) (nodeCells []int) {
	for _, node := range m.Nodes {
		nodeCells = append(nodeCells, node.Cell)
	}
	return nodeCells
}

func TestRebalanceLevelsTheChosenCells(t *testing.T) {
	for name, testCase := range map[string]struct {
		donorCount           int
		fills, expectedFills []float64
	}{
		"one new cell":           {16, []float64{0.8, 0.8, 0.8, 0}, []float64{0.6, 0.6, 0.6, 0.6}},
		"only the fullest donor": {1, []float64{0.8, 0.9, 0.8, 0}, []float64{0.8, 0.45, 0.8, 0.45}},
		"two new cells":          {16, []float64{0.9, 0.9, 0, 0}, []float64{0.45, 0.45, 0.45, 0.45}},
		"an import":              {16, []float64{0, 0.9, 0}, []float64{0.3, 0.3, 0.3}},
		"one cell is too full":   {16, []float64{0.8, 0.8, 0.96}, []float64{0.88, 0.8, 0.88}},
		"the receiver's margin":  {16, []float64{1, 1, 1, 1, 0.85}, []float64{0.97, 0.97, 0.97, 0.97, 0.97}},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := createGrownCluster(t, fleet{3, 16, 1, false}, testCase.fills...)
			before := cluster.m
			cluster.startRebalance(testCase.donorCount)
			var plannedBytes float64
			for _, exchange := range cluster.m.Exchanges {
				plannedBytes += float64(exchange.SizeBytes)
			}
			cluster.completeRebalance()
			fills := cluster.measureCellFills()
			if !slices.EqualFunc(fills, testCase.expectedFills, func(a, b float64) bool { return math.Abs(a-b) < 0.015 }) {
				t.Errorf("fills=%.3f expectedFills=%v", fills, testCase.expectedFills)
			}
			if !slices.Equal(listCells(cluster.m), listCells(before)) {
				t.Error("a node has changed its cell")
			}
			t.Logf("movedBytes/plannedBytes=%.3f", cluster.movedBytes/plannedBytes)
			if cluster.movedBytes < 0.99*plannedBytes || cluster.movedBytes > 1.3*plannedBytes {
				t.Errorf("movedBytes=%.3g plannedBytes=%.3g", cluster.movedBytes, plannedBytes)
			}
		})
	}
}

func TestImpossibleRebalanceNamesTheCause(t *testing.T) {
	cluster := createGrownCluster(t, fleet{3, 16, 1, false}, 0.8, 0)
	unfinalized := cluster.m.Clone()
	unfinalized.FormatVersion = clustermap.FormatVersion3
	unreported, massFailure, silent := cluster.observeSpace(), cluster.observeSpace(), cluster.observeSpace()
	delete(unreported.FreeBytes, 0)
	massFailure.MassFailureRegions = []string{"east"}
	silent.IsSilent = map[clustermap.NodeIndex]bool{}
	for index, slot := range cluster.m.Groups[0].Slots {
		silent.IsSilent[slot.Node] = index < 6
	}
	for expectedMessage, testCase := range map[string]struct {
		m            *clustermap.Map
		donorCount   int
		observations Change
	}{
		"needs format version 4":  {unfinalized, 1, cluster.observeSpace()},
		"donors=0":                {cluster.m, 0, cluster.observeSpace()},
		"east-0 has not reported": {cluster.m, 1, unreported},
		`regions=["east"]`:        {cluster.m, 1, massFailure},
		"of group 0 in cell 0":    {cluster.m, 1, silent},
		"is in progress":          {startMoves(t).m, 1, cluster.observeSpace()},
	} {
		if _, err := PlanRebalance(testCase.m, testCase.donorCount, testCase.observations); err == nil || !strings.Contains(err.Error(), expectedMessage) {
			t.Errorf("err=%v, expected %q", err, expectedMessage)
		}
	}
	for _, fills := range [][]float64{{0.8}, {0, 0}, {0.8, 0.75}} {
		balanced := createGrownCluster(t, fleet{3, 16, 1, false}, fills...)
		if _, err := PlanRebalance(balanced.m, math.MaxInt, balanced.observeSpace()); !errors.Is(err, ErrBalanced) {
			t.Errorf("fills=%v: err=%v", fills, err)
		}
	}
	if _, err := CancelRebalance(cluster.m); err == nil {
		t.Error("a cancellation without a rebalance was accepted")
	}
}

func TestUsableBytesCountOneSlotPerMachine(t *testing.T) {
	for expectedBytes, freeBytes := range map[float64]map[int]int64{
		0:  {0: 10, 1: 10},
		40: {0: 10, 1: 10, 2: 10, 3: 10},
		45: {0: 10, 1: 10, 2: 10, 3: 900},
		60: {0: 10, 1: 10, 2: 900, 3: 900},
	} {
		if usableBytes := computeUsableBytes(freeBytes, 3); usableBytes != expectedBytes {
			t.Errorf("freeBytes=%v: usableBytes=%v expectedBytes=%v", freeBytes, usableBytes, expectedBytes)
		}
	}
}

func TestExchangeMovesOnlyOnceTheDonorHasTheMerge(t *testing.T) {
	cluster := createGrownCluster(t, fleet{9, 16, 1, false}, 0.8, 0)
	cluster.startRebalance(1)
	queued, epochs := cluster.m, describePersistedEpochs(cluster.m)
	cluster.advanceExchange()
	for _, group := range cluster.m.Exchanges[0].Groups {
		if version := cluster.m.Groups[group].Version; version != cluster.m.Epoch {
			t.Fatalf("group=%d has version=%d, expected the epoch of the merge, %d", group, version, cluster.m.Epoch)
		}
	}
	// A repair does not wait, and Validate checks that it stays on the donor's side.
	if cluster.applyChange(Change{MarkDown: []string{"west-0"}}); cluster.moveCount == 0 || CountCrossingSlots(cluster.m) > 0 {
		t.Errorf("moveCount=%d crossingSlotCount=%d", cluster.moveCount, CountCrossingSlots(cluster.m))
	}
	for lastRegion, expectsNext := range []bool{false, true} {
		for index, node := range queued.Nodes {
			if node.Cell == 1 || node.Region <= lastRegion {
				epochs[clustermap.NodeIndex(index)] = cluster.m.Exchanges[0].MergedAt
			}
		}
		next, waitReason := AdvanceExchange(cluster.m, Change{PersistedEpochs: epochs})
		if (next != nil) != expectsNext || strings.Contains(waitReason, "too few nodes of cell 0") == expectsNext {
			t.Errorf("lastRegion=%d: hasNext=%t waitReason=%q", lastRegion, next != nil, waitReason)
		}
	}
}

func TestCancellationKeepsArrivedGroupsAndReversesMoves(t *testing.T) {
	cluster := startMoves(t)
	groups := cluster.m.Exchanges[0].Groups
	for cluster.m.CountCrossingSlots(groups[0]) > 0 {
		cluster.endMoves(slices.DeleteFunc(listMoveEnds(cluster.m), func(end MoveEnd) bool { return end.Group != groups[0] }))
		cluster.applyChange(Change{})
	}
	moving := cluster.m
	cluster.cancelRebalance()
	if again, err := CancelRebalance(cluster.m); again != cluster.m || err != nil {
		t.Errorf("a repeated cancellation changed the map: err=%v", err)
	}
	cluster.applyChange(Change{})
	for index, before := range moving.Groups[groups[1]].Slots {
		if after := cluster.m.Groups[groups[1]].Slots[index]; before.Previous != clustermap.NoNode && after.Node != before.Previous {
			t.Errorf("slot=%+v became %+v, expected its reversal", before, after)
		}
	}
	cluster.completeRebalance()
	for _, group := range groups {
		if cell := cluster.m.Groups[group].Cell; (cell == 1) != (group == groups[0]) {
			t.Errorf("group=%d has cell=%d", group, cell)
		}
	}
}

func TestExchangeEndsAfterARegionIsRebuilt(t *testing.T) {
	cluster := startMoves(t)
	cluster.applyChange(Change{RebuildRegion: "west", Add: fleet{9, 16, 1, false}.buildNodes("west", 100, 32)})
	cluster.completeRebalance()
	for cell, fill := range cluster.measureCellFills() {
		if nodeCount := len(cluster.m.GetCellNodes(cell, 2)); nodeCount != 16 || math.Abs(fill-0.4) > 0.01 {
			t.Errorf("cell=%d has nodeCount=%d in the rebuilt region, and fill=%.3f", cell, nodeCount, fill)
		}
	}
}

func TestCellAddedDuringAnExchangeGetsAnotherNumber(t *testing.T) {
	cluster := startMoves(t)
	cluster.applyChange(Change{Add: fleet{9, 16, 1, false}.buildAllRegions(100, 16), Grow: true})
	cluster.applyChange(describeJoins(cluster.m))
	cluster.completeRebalance()
	for cell := range 3 {
		if nodeCount := len(listCellNames(cluster.m, cell)); nodeCount != 48 {
			t.Errorf("cell=%d has nodeCount=%d", cell, nodeCount)
		}
	}
}

func TestSideDepartsOnlyIfItIsLost(t *testing.T) {
	cluster := startMoves(t)
	names := listCellNames(getSplitView(cluster.m), 1)
	change := Change{Remove: names, AcceptsDataLoss: true, IsSilent: map[clustermap.NodeIndex]bool{}}
	for _, refused := range []Change{{Drain: names}, {Drain: names, AcceptsDataLoss: true}, change} {
		if _, err := PlanChange(cluster.m, refused); !errors.Is(err, errSideDeparts) {
			t.Errorf("drainCount=%d acceptsDataLoss=%t: err=%v", len(refused.Drain), refused.AcceptsDataLoss, err)
		}
	}
	for _, name := range names {
		node, _ := cluster.m.FindNode(name)
		change.IsSilent[node] = true
	}
	cluster.applyChange(change)
	cluster.completeRebalance()
	checkOnlyActiveNodesHoldSlots(t, cluster.m)
}

func TestDepartingCellLeavesTheQueue(t *testing.T) {
	cluster := createGrownCluster(t, fleet{3, 16, 1, false}, 0.3, 0.2, 0)
	cluster.startRebalance(2)
	cluster.advanceExchange()
	change := cluster.observeSpace()
	change.Drain = listCellNames(cluster.m, 1)
	plan, err := PlanChange(cluster.m, change)
	if err != nil || len(plan.Map.Exchanges) != 1 || CheckMergeSpace(cluster.m, plan.Map, change) != nil {
		t.Fatalf("err=%v", err)
	}
	cluster.commitPlan(plan)
	cluster.completeRebalance()
	checkOnlyActiveNodesHoldSlots(t, cluster.m)
}

func TestReceiverOfUnequalGroupsFillsEvenly(t *testing.T) {
	cluster := createGrownCluster(t, fleet{9, 16, 1, false}, 0.8, 0.8, 0.8, 0.8, 0)
	for index := range cluster.m.Groups {
		if isOld := index%(16*groupsPerNode) < 4*groupsPerNode; isOld {
			cluster.slotBytes[index] *= 3.4
		} else {
			cluster.slotBytes[index] *= 0.2
		}
	}
	cluster.startRebalance(DefaultDonorCount)
	cluster.completeRebalance()
	nodeBytes := cluster.sumNodeBytes()[4*48:]
	if minFill, maxFill := slices.Min(nodeBytes)/testCapacityBytes, slices.Max(nodeBytes)/testCapacityBytes; maxFill-minFill > 0.035 {
		t.Errorf("minFill=%.3f maxFill=%.3f", minFill, maxFill)
	}
}

func TestExchangeAvoidsAReceiverThatRunsOutOfSpace(t *testing.T) {
	cluster := startMoves(t)
	cluster.fullNode, _ = cluster.m.FindNode("east-16")
	cluster.skipsChecks = true // checkPlan does not expect the reversal for a full node.
	groups := cluster.m.Exchanges[0].Groups
	cluster.completeRebalance()
	for _, group := range groups {
		if _, isHolder := cluster.m.FindSlot(group, cluster.fullNode); isHolder || cluster.m.Groups[group].Cell != 1 {
			t.Fatalf("group=%d has cell=%d, and isHolder=%t for the full node", group, cluster.m.Groups[group].Cell, isHolder)
		}
	}
}

func TestExchangeWaitsWhileItsReceiverLacksSpace(t *testing.T) {
	for name, reduceSpace := range map[string]func(*storedCluster){
		"uploads": func(cluster *storedCluster) {
			for index, group := range cluster.m.Groups {
				if group.Cell == 2 {
					cluster.slotBytes[index] = cluster.slotBytes[0]
				}
			}
		},
		"drain of another cell into it": func(cluster *storedCluster) {
			cluster.skipsChecks = true // checkPlan does not expect the versions that a merge raises.
			cluster.applyChange(Change{Drain: listCellNames(cluster.m, 1)})
		},
	} {
		cluster := createGrownCluster(t, fleet{3, 16, 1, false}, 0.9, 0.8, 0)
		cluster.startRebalance(1)
		if next, waitReason := AdvanceExchange(cluster.m, cluster.observeSpace()); next == nil {
			t.Fatalf("%s: waitReason=%q beside an empty receiver", name, waitReason)
		}
		reduceSpace(cluster)
		if next, waitReason := AdvanceExchange(cluster.m, cluster.observeSpace()); next != nil || !strings.Contains(waitReason, "cell 2 lacks the space") {
			t.Errorf("%s: hasNext=%t waitReason=%q", name, next != nil, waitReason)
		}
	}
}

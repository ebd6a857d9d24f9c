package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/control/controller/controltest"
	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// addHeldNodes starts as many nodes as the cluster has, and returns once they have joined.
func addHeldNodes(t *testing.T, cluster *controltest.Cluster) {
	t.Helper()
	addition := protocol.ChangeRequest{Hold: true, Apply: true}
	for _, region := range cluster.Nodes["east-0"].GetMap().Regions {
		for index := range controltest.NodesPerRegion {
			addition.Add = append(addition.Add, cluster.DescribeNode(fmt.Sprintf("%s-added-%d", region, index), region))
		}
	}
	client, err := membership.Connect(t.Context(), []string{cluster.Nodes["east-0"].AdminURL}, "")
	testsupport.RequireSuccess(t, err)
	_, err = client.SubmitChange(t.Context(), addition)
	testsupport.RequireSuccess(t, err)
	cluster.UpdateBootstrapMap()
	for _, node := range addition.Add {
		cluster.StartNode(node.Name)
	}
	cluster.WaitForMap("the held nodes have joined", func(current *clustermap.Map) bool {
		return !slices.ContainsFunc(current.Nodes, func(node clustermap.Node) bool { return node.IsJoining })
	})
}

// endAllMoves has each node report the end of every move, of which it sends the valid ones.
func endAllMoves(cluster *controltest.Cluster) {
	var ends []placement.MoveEnd
	for index, group := range cluster.Nodes["east-0"].GetMap().Groups {
		for slot := range group.Slots {
			ends = append(ends, placement.MoveEnd{Group: uint32(index), Slot: slot, Version: group.Version})
		}
	}
	for _, node := range cluster.Nodes {
		node.ReportMoveEnds(ends)
	}
}

func TestRebalanceIsCanceledRepeatedAndFinishedByAnotherLeader(t *testing.T) {
	t.Parallel()
	cluster := controltest.StartWithoutRepair(t)
	run := func(arguments ...string) string {
		_, output := runRootCommand(t, slices.Concat([]string{"cluster"}, arguments, []string{"--admin-endpoint", cluster.Nodes["east-0"].AdminURL})...)
		return output
	}
	// A busy machine can cause an election or delay a heartbeat, which refuses a command. So it is repeated.
	waitForOutput := func(expectedText string, arguments ...string) {
		t.Helper()
		cluster.WaitUntil(fmt.Sprintf("arguments=%q print %q", arguments, expectedText), func() bool {
			return strings.Contains(run(arguments...), expectedText)
		})
	}
	applyUntil := func(isApplied func(*clustermap.Map) bool, arguments ...string) {
		t.Helper()
		cluster.WaitUntil(fmt.Sprintf("arguments=%q have taken effect", arguments), func() bool {
			run(append(arguments, "--yes")...)
			return isApplied(cluster.Nodes["east-0"].GetMap())
		})
	}
	hasExchange := func(current *clustermap.Map) bool { return len(current.Exchanges) > 0 }
	getGroupCells := func() (cells []int) {
		for _, group := range cluster.Nodes["east-0"].GetMap().Groups {
			cells = append(cells, group.Cell)
		}
		return cells
	}
	waitForPhase := func(isReached func(*clustermap.Exchange) bool, endsMoves bool) {
		t.Helper()
		cluster.WaitUntil("the exchange has advanced", func() bool {
			if endsMoves {
				endAllMoves(cluster)
			}
			return isReached(cluster.Nodes["east-0"].GetMap().GetActiveExchange())
		})
	}
	isMoving := func(exchange *clustermap.Exchange) bool {
		return exchange != nil && exchange.Phase == clustermap.ExchangeMoving
	}
	hasEnded := func(exchange *clustermap.Exchange) bool { return exchange == nil }

	waitForOutput("no cell is much emptier", "rebalance")
	waitForOutput("no rebalance is in progress", "rebalance", "--cancel")
	waitForOutput("donors=0 must be positive", "rebalance", "--donors", "0")
	waitForOutput("either donors or cancel", "rebalance", "--cancel", "--donors", "2")
	for _, node := range cluster.Nodes {
		node.StoredBytes.Store(4 << 40)
	}
	addHeldNodes(t, cluster)
	waitForOutput("'coralreel cluster rebalance' gives it old ones", "grow")
	applyUntil(func(*clustermap.Map) bool { return slices.Contains(getGroupCells(), 1) }, "grow")
	waitForOutput("FROM CELL", "rebalance")
	initialCells := getGroupCells()

	applyUntil(hasExchange, "rebalance")
	waitForPhase(isMoving, false)
	waitForOutput("slots left to move from cell 0 to cell 1.", "show")
	waitForOutput("Cells: 2.", "show")
	waitForOutput("a rebalance is in progress", "rebalance")
	waitForOutput("have returned to cell 0", "rebalance", "--cancel")
	applyUntil(func(current *clustermap.Map) bool { return current.Exchanges[0].IsCancelled }, "rebalance", "--cancel")
	waitForPhase(hasEnded, true)
	if cells := getGroupCells(); !slices.Equal(cells, initialCells) {
		t.Fatalf("the groups have cells=%v after the cancellation, expected %v", cells, initialCells)
	}

	applyUntil(hasExchange, "rebalance")
	waitForPhase(isMoving, false)
	expectedCells := slices.Clone(initialCells)
	for _, group := range cluster.Nodes["east-0"].GetMap().Exchanges[0].Groups {
		expectedCells[group] = 1
	}
	var leader string
	cluster.WaitUntil("a controller leads", func() bool { leader = cluster.GetStatus().Leader; return leader != "" })
	cluster.StopController(leader)
	waitForPhase(hasEnded, true)
	if cells := getGroupCells(); !slices.Equal(cells, expectedCells) || slices.Equal(cells, initialCells) {
		t.Errorf("the groups have cells=%v, expected %v instead of %v", cells, expectedCells, initialCells)
	}
}

func TestRebalanceLineNamesWhatItWaitsFor(t *testing.T) {
	controlPlane := membership.ControllerStatus{Controllers: make([]membership.ControllerReport, 2)}
	controlPlane.Controllers[1].RebalanceWaitReason = "a region is silent"
	for expected, first := range map[string]protocol.Exchange{
		"27 slots left to move from cell 2 to cell 5, then about 3.0 kB in 1 more exchange; waiting, because a region is silent": {Phase: "merged"},
		"27 slots left to move from cell 2 to cell 5, then about 3.0 kB in 1 more exchange":                                      {Phase: "moving"},
		"canceled; 27 slots left to return from cell 5 to cell 2":                                                                {Phase: "moving", IsCanceled: true},
	} {
		first.Donor, first.Receiver, first.RemainingSlotCount, first.SizeBytes = 2, 5, 27, 1000
		rebalance := &protocol.Rebalance{Exchanges: []protocol.Exchange{first, {}}, SizeBytes: 4000}
		if actual := formatRebalance(rebalance, controlPlane); actual != expected {
			t.Errorf("actual=%q expected=%q", actual, expected)
		}
	}
}

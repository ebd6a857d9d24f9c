package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

var testRegions = [clustermap.RegionCount]string{"east", "central", "west"}

// testingT is the part of testing.TB that rapid.T implements too.
type testingT interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// fleet describes each region of a test cluster.
type fleet struct {
	width, nodeCount, nodesPerMachine int
	hasMixedWeights                   bool
}

func (f fleet) String() string {
	return fmt.Sprintf("width=%d,nodes=3x%d,perMachine=%d,mixed=%t", f.width, f.nodeCount, f.nodesPerMachine, f.hasMixedWeights)
}

// buildNodes returns the nodes numbered [first, first+count) of region. Mixed
// weights are disk sizes of 4 to 20 TB, drawn per node.
func (f fleet) buildNodes(region string, first, count int) []NodeSpec {
	var specs []NodeSpec
	for index := first; index < first+count; index++ {
		spec := NodeSpec{
			Name: fmt.Sprintf("%s-%d", region, index), Region: region, Weight: 12,
			Machine: fmt.Sprintf("%s-machine-%d", region, index/f.nodesPerMachine),
		}
		if f.hasMixedWeights {
			spec.Weight = 4 + rand.New(rand.NewPCG(uint64(region[0]), uint64(index))).Uint32N(17)
		}
		spec.Address = fmt.Sprintf("%s.example:7002", spec.Name)
		spec.URL = fmt.Sprintf("http://%s.example:7000", spec.Name)
		spec.AdminURL = fmt.Sprintf("http://%s.example:7001", spec.Name)
		specs = append(specs, spec)
	}
	return specs
}

func (f fleet) buildAllRegions(first, count int) []NodeSpec {
	var specs []NodeSpec
	for _, region := range testRegions {
		specs = append(specs, f.buildNodes(region, first, count)...)
	}
	return specs
}

func (f fleet) buildSpec() ClusterSpec {
	return ClusterSpec{ClusterID: "test", Width: f.width, Regions: testRegions, Nodes: f.buildAllRegions(0, f.nodeCount)}
}

func (f fleet) createMap(t testingT) *clustermap.Map {
	t.Helper()
	m, err := CreateMap(f.buildSpec())
	if err != nil {
		t.Fatalf("CreateMap(%v): %v", f, err)
	}
	return m
}

// createSingleCellMap builds the fleet from additions that are too small to form cells.
func (f fleet) createSingleCellMap(t testingT) *clustermap.Map {
	t.Helper()
	const stepCount = 10
	first := f
	first.nodeCount = stepCount + f.nodeCount%stepCount
	m := first.createMap(t)
	for nodeCount := first.nodeCount; nodeCount < f.nodeCount; nodeCount += stepCount {
		final, _ := completeChange(t, m, Change{Add: f.buildAllRegions(nodeCount, stepCount), Grow: true})
		m = final.Map
	}
	if m.GetCellCount() != 1 {
		t.Fatalf("%v: cellCount=%d", f, m.GetCellCount())
	}
	return m
}

// applyChange is planCheckedChange for added nodes that start at once. The result includes the moves of their registration.
func applyChange(t testingT, current *clustermap.Map, change Change) Plan {
	t.Helper()
	plan := planCheckedChange(t, current, change)
	if len(change.Add) == 0 {
		return plan
	}
	registration := describeJoins(plan.Map)
	registration.IsSilent, registration.FreeBytes, registration.StoredBytes = change.IsSilent, change.FreeBytes, change.StoredBytes
	if len(registration.DiskIDs) > 0 {
		started := planCheckedChange(t, plan.Map, registration)
		plan.Map, plan.Moves = started.Map, append(plan.Moves, started.Moves...)
		plan.AddedGroupCount += started.AddedGroupCount
		plan.DeferredMoveCount = started.DeferredMoveCount
	}
	return plan
}

// planCheckedChange plans change and checks the plan against the package invariants.
func planCheckedChange(t testingT, current *clustermap.Map, change Change) Plan {
	t.Helper()
	plan, err := PlanChange(current, change)
	if err != nil {
		t.Fatalf("PlanChange(%+v): %v", change, err)
	}
	checkPlan(t, current, plan)
	return plan
}

func checkPlan(t testingT, current *clustermap.Map, plan Plan) {
	t.Helper()
	next := plan.Map
	if err := next.Validate(); err != nil || next.Epoch != current.Epoch+1 {
		t.Fatalf("epoch=%d after epoch=%d, err=%v", next.Epoch, current.Epoch, err)
	}
	moveCount := 0
	for index, before := range current.Groups {
		after, expectedVersion := next.Groups[index], before.Version
		for slot := range before.Slots {
			if before.Slots[slot] != after.Slots[slot] {
				checkMove(t, next, before, uint32(index), slot)
				moveCount, expectedVersion = moveCount+1, next.Epoch
			}
		}
		if after.Version != expectedVersion {
			t.Fatalf("group=%d: version=%d, expected %d", index, after.Version, expectedVersion)
		}
	}
	if moveCount != len(plan.Moves) {
		t.Fatalf("%d slots changed, but the plan lists %d moves", moveCount, len(plan.Moves))
	}
	for _, group := range next.Groups[len(current.Groups):] {
		for _, slot := range group.Slots {
			if slot.Previous != clustermap.NoNode || next.Nodes[slot.Node].DescribeState() != clustermap.StateActive.String() {
				t.Fatalf("new group has slot %+v with state=%s", slot, next.Nodes[slot.Node].State)
			}
		}
	}
}

func checkMove(t testingT, next *clustermap.Map, oldGroup clustermap.Group, group uint32, slot int) {
	t.Helper()
	newGroup := next.Groups[group]
	before, after := oldGroup.Slots[slot], newGroup.Slots[slot]
	isVoluntary, source := next.Nodes[before.Node].State.IsServing(), before.Node
	if before.Previous != clustermap.NoNode {
		source = before.Previous
	}
	hasDownReceiver := slot%newGroup.GetWidth() < clustermap.CandidateCount && source != before.Node && next.Nodes[before.Node].State == clustermap.StateDown
	if hasDownReceiver && next.Nodes[source].State == clustermap.StateRemoved {
		source = before.Node
	}
	side := next.GetGroupSide(group)
	isReversed := after == clustermap.Slot{Node: before.Previous, Previous: before.Node}
	returnsToSide := isReversed && next.GetNodeSide(before.Node) != side && next.GetNodeSide(after.Node) == side &&
		next.Nodes[after.Node].State == clustermap.StateActive
	switch {
	case newGroup.Created != oldGroup.Created:
		hasRemainingHolder := slices.ContainsFunc(oldGroup.Slots, func(other clustermap.Slot) bool {
			return next.Nodes[other.Node].State != clustermap.StateRemoved || other.Previous != clustermap.NoNode && next.Nodes[other.Previous].State != clustermap.StateRemoved
		})
		if hasRemainingHolder || after.Previous != clustermap.NoNode {
			t.Fatalf("slots %+v were created again as %+v", oldGroup.Slots, newGroup.Slots)
		}
	case returnsToSide:
		return // The reversal adds no moving slot.
	case hasDownReceiver && next.Nodes[source].State.IsServing():
		if after != (clustermap.Slot{Node: source, Previous: before.Node}) {
			t.Fatalf("slot %+v became %+v, expected its reversal", before, after)
		}
	case next.Nodes[after.Node].State != clustermap.StateActive:
		t.Fatalf("slot %+v became %+v, whose node is %s", before, after, next.Nodes[after.Node].State)
	case after.Node != source && after.Previous != source:
		t.Fatalf("slot %+v became %+v, which omits the node that has the data", before, after)
	case next.GetNodeSide(after.Node) != side:
		t.Fatalf("slot %+v became %+v, whose node is not on side=%d", before, after, side)
	case next.Nodes[after.Node].IsJoining:
		t.Fatalf("slot %+v became %+v, whose node is joining", before, after)
	case isVoluntary && before.Previous != clustermap.NoNode:
		t.Fatalf("slot %+v started a second move: %+v", before, after)
	}
	if position := slot % newGroup.GetWidth(); isVoluntary && position < clustermap.CandidateCount {
		others := slices.Clone(newGroup.Slots[slot-position:][:clustermap.CandidateCount])
		if hasMove(slices.Delete(others, position, position+1)) {
			t.Fatalf("slot=%d started a voluntary move beside another candidate's: %+v", slot, newGroup.Slots)
		}
	}
}

func checkOnlyActiveNodesHoldSlots(t testingT, m *clustermap.Map) {
	t.Helper()
	for index, node := range m.Nodes {
		if groups := m.GetNodeGroups(clustermap.NodeIndex(index)); node.State != clustermap.StateActive && len(groups) > 0 {
			t.Fatalf("node %s is %s but is listed in groups %v", node.Name, node.State, groups)
		}
	}
}

// listMoveEnds returns an end for every move whose new node is serving.
func listMoveEnds(m *clustermap.Map) []MoveEnd {
	var ends []MoveEnd
	for index, group := range m.Groups {
		for slotIndex, slot := range group.Slots {
			if slot.Previous != clustermap.NoNode && m.Nodes[slot.Node].State.IsServing() {
				ends = append(ends, MoveEnd{Group: uint32(index), Slot: slotIndex, Version: group.Version})
			}
		}
	}
	return ends
}

// describeJoins returns the change that follows the first heartbeats of all unregistered nodes of m.
func describeJoins(m *clustermap.Map) Change {
	diskIDs := map[clustermap.NodeIndex]uint64{}
	for index, node := range m.Nodes {
		if node.IsJoining {
			diskIDs[clustermap.NodeIndex(index)] = 1
		}
	}
	return Change{DiskIDs: diskIDs}
}

// completeChange applies change, then ends moves and plans again until no move
// is left. It returns the last plan, which is empty, and the total move count.
func completeChange(t testingT, m *clustermap.Map, change Change) (Plan, int) {
	t.Helper()
	moveCount := 0
	for range 100 {
		plan := applyChange(t, m, change)
		moveCount += len(plan.Moves)
		var hasEndedMoves bool
		if m, hasEndedMoves = EndMoves(plan.Map, listMoveEnds(plan.Map)); plan.IsEmpty() && !hasEndedMoves {
			return plan, moveCount
		}
		change = Change{}
	}
	t.Fatalf("moves continue after 100 rounds: moveCount=%d", moveCount)
	return Plan{}, 0
}

// countNodeSlots returns each node's number of slots in the first positionCount
// positions of a region.
func countNodeSlots(m *clustermap.Map, positionCount int) []float64 {
	counts := make([]float64, len(m.Nodes))
	for _, group := range m.Groups {
		for index, slot := range group.Slots {
			if index%m.UploadWidth < positionCount {
				counts[slot.Node]++
			}
		}
	}
	return counts
}

// measureImbalance returns the largest deviation of an active node from its share
// by weight of its region's first positionCount positions, in slots and as a
// fraction of that share.
func measureImbalance(m *clustermap.Map, positionCount int) (slotCount, fraction float64) {
	var regionWeights [clustermap.RegionCount]float64
	for _, node := range m.Nodes {
		if node.State == clustermap.StateActive {
			regionWeights[node.Region] += float64(node.Weight)
		}
	}
	for index, count := range countNodeSlots(m, positionCount) {
		if node := m.Nodes[index]; node.State == clustermap.StateActive {
			share := float64(len(m.Groups)*positionCount) * float64(node.Weight) / regionWeights[node.Region]
			slotCount, fraction = max(slotCount, math.Abs(count-share)), max(fraction, math.Abs(count/share-1))
		}
	}
	return slotCount, fraction
}

// measureFillImbalance returns the largest deviation of a node's bytes per unit of weight from the
// mean of the whole cluster, as a fraction. A group receives bytes in proportion to its UploadWeight.
func measureFillImbalance(m *clustermap.Map) (fraction float64) {
	nodeBytes, totalBytes, totalWeight := make([]float64, len(m.Nodes)), 0.0, 0.0
	for _, group := range m.Groups {
		for _, slot := range group.Slots {
			nodeBytes[slot.Node] += float64(group.UploadWeight)
			totalBytes += float64(group.UploadWeight)
		}
	}
	for _, node := range m.Nodes {
		totalWeight += float64(node.Weight)
	}
	for index, node := range m.Nodes {
		fraction = max(fraction, math.Abs(nodeBytes[index]/float64(node.Weight)/(totalBytes/totalWeight)-1))
	}
	return fraction
}

// countNecessaryMoves returns the net number of slots that nodes lose between
// before and after: the fewest moves that reach the same balance.
func countNecessaryMoves(before, after *clustermap.Map) float64 {
	necessaryCount, afterCounts := 0.0, countNodeSlots(after, after.UploadWidth)
	for index, count := range countNodeSlots(before, before.UploadWidth) {
		necessaryCount += max(0, count-afterCounts[index])
	}
	return necessaryCount
}

// measureCellImbalance is measureImbalance for the share of a node's own cell, in slots.
func measureCellImbalance(m *clustermap.Map, positionCount int) (slotCount float64) {
	weights, groupCounts := make([][clustermap.RegionCount]float64, m.GetCellCount()), make([]int, m.GetCellCount())
	for _, node := range m.Nodes {
		if node.State == clustermap.StateActive {
			weights[node.Cell][node.Region] += float64(node.Weight)
		}
	}
	for _, group := range m.Groups {
		groupCounts[group.Cell]++
	}
	for index, count := range countNodeSlots(m, positionCount) {
		if node := m.Nodes[index]; node.State == clustermap.StateActive {
			share := float64(groupCounts[node.Cell]*positionCount) * float64(node.Weight) / weights[node.Cell][node.Region]
			slotCount = max(slotCount, math.Abs(count-share))
		}
	}
	return slotCount
}

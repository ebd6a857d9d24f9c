package placement

import (
	"bytes"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// testCapacityBytes is the capacity of a node of weight 12.
const testCapacityBytes = 24e12

// storedCluster is a map whose groups have sizes. It acts as the leader, and checks every map that it commits.
type storedCluster struct {
	t testingT
	m *clustermap.Map
	// slotBytes is the size of each slot, by group.
	slotBytes  map[int]float64
	moveCount  int
	movedBytes float64
	// fullNode reports no free space, and ends no move to it.
	fullNode clustermap.NodeIndex
	// skipsChecks saves the time of checking each map.
	skipsChecks bool
}

func newStoredCluster(t testingT, m *clustermap.Map) *storedCluster {
	return &storedCluster{t: t, m: m, slotBytes: map[int]float64{}, fullNode: clustermap.NoNode}
}

func getCapacityBytes(node clustermap.Node) float64 {
	return testCapacityBytes * float64(node.Weight) / 12
}

func (cluster *storedCluster) sumNodeBytes() []float64 {
	nodeBytes := make([]float64, len(cluster.m.Nodes))
	for index, group := range cluster.m.Groups {
		slotBytes := cluster.slotBytes[index]
		for _, slot := range group.Slots {
			nodeBytes[slot.Node] += slotBytes
		}
	}
	return nodeBytes
}

// measureCellFills returns the fill of the serving nodes of each cell or side.
func (cluster *storedCluster) measureCellFills() []float64 {
	fills, capacities := make([]float64, cluster.m.GetCellCount()), make([]float64, cluster.m.GetCellCount())
	for index, storedBytes := range cluster.sumNodeBytes() {
		if node, cell := cluster.m.Nodes[index], cluster.m.GetNodeSide(clustermap.NodeIndex(index)); node.State.IsServing() {
			fills[cell], capacities[cell] = fills[cell]+storedBytes, capacities[cell]+getCapacityBytes(node)
		}
	}
	for cell := range fills {
		fills[cell] /= capacities[cell]
	}
	return fills
}

// observeSpace returns the reports of the serving nodes.
func (cluster *storedCluster) observeSpace() Change {
	change := Change{FreeBytes: map[clustermap.NodeIndex]int64{}, StoredBytes: map[clustermap.NodeIndex]int64{}}
	for index, storedBytes := range cluster.sumNodeBytes() {
		if node := cluster.m.Nodes[index]; node.State.IsServing() {
			change.StoredBytes[clustermap.NodeIndex(index)] = int64(storedBytes)
			change.FreeBytes[clustermap.NodeIndex(index)] = int64(max(0, getCapacityBytes(node)-storedBytes))
		}
	}
	if cluster.fullNode != clustermap.NoNode {
		change.FreeBytes[cluster.fullNode] = 0
	}
	return change
}

// commitMap also checks that next survives its encoding as a delta, which validates it.
func (cluster *storedCluster) commitMap(next *clustermap.Map) {
	cluster.t.Helper()
	if cluster.skipsChecks {
		cluster.m = next
		return
	}
	applied, err := cluster.m.ApplyDelta(clustermap.EncodeDelta(cluster.m, next))
	if err != nil || next.Epoch != cluster.m.Epoch+1 || !bytes.Equal(applied.Encode(), next.Encode()) {
		cluster.t.Fatalf("epoch=%d after epoch=%d: err=%v", next.Epoch, cluster.m.Epoch, err)
	}
	cluster.m = next
}

func (cluster *storedCluster) startRebalance(donorCount int) {
	cluster.t.Helper()
	next, err := PlanRebalance(cluster.m, donorCount, cluster.observeSpace())
	if err != nil {
		cluster.t.Fatalf("%v", err)
	}
	cluster.commitMap(next)
}

func (cluster *storedCluster) cancelRebalance() {
	cluster.t.Helper()
	next, err := CancelRebalance(cluster.m)
	if err != nil {
		cluster.t.Fatalf("%v", err)
	}
	cluster.commitMap(next)
}

// advanceExchange lets every node persist the map first.
func (cluster *storedCluster) advanceExchange() (hasAdvanced bool) {
	cluster.t.Helper()
	next, _ := AdvanceExchange(cluster.m, cluster.observeNodes())
	if next != nil {
		cluster.commitMap(next)
	}
	return next != nil
}

func (cluster *storedCluster) observeNodes() Change {
	observations := cluster.observeSpace()
	observations.PersistedEpochs = describePersistedEpochs(cluster.m)
	return observations
}

func describePersistedEpochs(m *clustermap.Map) map[clustermap.NodeIndex]clustermap.Epoch {
	epochs := map[clustermap.NodeIndex]clustermap.Epoch{}
	for index := range m.Nodes {
		epochs[clustermap.NodeIndex(index)] = m.Epoch
	}
	return epochs
}

func (cluster *storedCluster) commitPlan(plan Plan) {
	cluster.t.Helper()
	if !cluster.skipsChecks {
		checkPlan(cluster.t, cluster.m, plan)
	}
	cluster.commitMap(plan.Map)
	cluster.moveCount += len(plan.Moves)
	for _, move := range plan.Moves {
		cluster.movedBytes += cluster.slotBytes[int(move.Group)]
	}
}

// applyChange adds the reports of space to change, and returns whether its plan changed anything.
func (cluster *storedCluster) applyChange(change Change) (hasChanged bool) {
	cluster.t.Helper()
	space := cluster.observeSpace()
	change.FreeBytes, change.StoredBytes, change.PersistedEpochs = space.FreeBytes, space.StoredBytes, describePersistedEpochs(cluster.m)
	plan, err := PlanChange(cluster.m, change)
	if err != nil {
		cluster.t.Fatalf("%v", err)
	}
	if !plan.IsEmpty() {
		cluster.commitPlan(plan)
	}
	return !plan.IsEmpty()
}

func (cluster *storedCluster) endMoves(ends []MoveEnd) (hasChanged bool) {
	cluster.t.Helper()
	next, hasChanged := EndMoves(cluster.m, ends)
	if hasChanged {
		cluster.commitMap(next)
	}
	return hasChanged
}

// runRound ends all moves, starts the next ones, and advances the exchange.
func (cluster *storedCluster) runRound() (hasChanged bool) {
	cluster.t.Helper()
	hasChanged = cluster.endMoves(slices.DeleteFunc(listMoveEnds(cluster.m), func(end MoveEnd) bool {
		return cluster.m.Groups[end.Group].Slots[end.Slot].Node == cluster.fullNode
	}))
	hasChanged = cluster.applyChange(Change{}) || hasChanged
	return cluster.advanceExchange() || hasChanged
}

func (cluster *storedCluster) runUntilIdle() {
	cluster.t.Helper()
	for roundCount := 0; cluster.runRound(); roundCount++ {
		if roundCount == 1000 {
			cluster.t.Fatalf("the map still changes after roundCount=%d", roundCount)
		}
	}
}

func (cluster *storedCluster) getWaitReason() string {
	_, waitReason := AdvanceExchange(cluster.m, cluster.observeNodes())
	return waitReason
}

func (cluster *storedCluster) completeRebalance() {
	cluster.t.Helper()
	if cluster.runUntilIdle(); len(cluster.m.Exchanges) > 0 {
		cluster.t.Fatalf("the rebalance has stopped: phase=%s waitReason=%q", cluster.m.Exchanges[0].Phase, cluster.getWaitReason())
	}
}

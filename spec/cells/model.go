// Package cells models the move of a placement group to another cell, by a merge, ordinary slot moves and a split.
//
// A starting holder asks only the cell that its own map names, and serves the group unless a node there has a later version of it.
// It must not serve if a write was acknowledged under other holders, because that may be a tombstone.
//
// The fault budget is one machine, for which the starting node itself counts. So both slots must acknowledge a write, and
// the whole cell must answer. A move needs nothing from the previous holder, which may be marked down.
package cells

import (
	"fmt"
	"slices"

	"github.com/coralreel/coralreel/spec/statespace"
)

// Guard names one rule. The empty Guard names none.
type Guard string

// The guards that FindOutdatedHolder can switch off.
const (
	// MergeRaisesVersion gives the group a new version in the map that merges its cell, although no holder changes.
	MergeRaisesVersion Guard = "MergeRaisesVersion"
	// MoveAwaitsMergedMap starts no move until a durable set of the donor's nodes has persisted the merge.
	MoveAwaitsMergedMap Guard = "MoveAwaitsMergedMap"
	// SplitAwaitsMoves splits only once the group has all its slots on one side.
	SplitAwaitsMoves Guard = "SplitAwaitsMoves"
	// StartAsksWholeCell includes the nodes that hold no slot of the group.
	StartAsksWholeCell Guard = "StartAsksWholeCell"
)

// Route names one sequence of maps.
type Route string

// The routes of the group.
const (
	// ThereAndBack moves it to a second cell, within that cell, and back.
	ThereAndBack Route = "ThereAndBack"
	// ThroughThreeCells moves it on to a cell that the maps of its first move do not merge.
	ThroughThreeCells Route = "ThroughThreeCells"
	// CanceledAndRepeated reverses its first move, splits, and then moves it to another cell.
	CanceledAndRepeated Route = "CanceledAndRepeated"
)

const (
	maxNodeCount = 6
	durableCount = 2
)

type clusterMap struct {
	// mergedSides lists the sides that form one cell. Each other side is a cell of its own.
	mergedSides []int
	holders     [durableCount]int
}

type model struct {
	omittedGuard Guard
	sides        []int        // By node.
	maps         []clusterMap // By epoch.
}

func newModel(route Route, omittedGuard Guard) model {
	type holders = [durableCount]int
	first, second, outer := []int{0, 1}, []int{1, 2}, []int{0, 2}
	switch route {
	case ThroughThreeCells:
		return model{omittedGuard, []int{0, 0, 1, 1, 2, 2}, []clusterMap{
			{nil, holders{0, 1}}, {first, holders{0, 1}}, {first, holders{2, 3}}, {nil, holders{2, 3}},
			{second, holders{2, 3}}, {second, holders{4, 5}}, {nil, holders{4, 5}},
		}}
	case CanceledAndRepeated:
		return model{omittedGuard, []int{0, 0, 1, 1, 2, 2}, []clusterMap{
			{nil, holders{0, 1}}, {first, holders{0, 1}}, {first, holders{2, 1}}, {first, holders{0, 1}}, {nil, holders{0, 1}},
			{outer, holders{0, 1}}, {outer, holders{4, 5}},
		}}
	}
	duringMoves := first
	if omittedGuard == SplitAwaitsMoves {
		duringMoves = nil
	}
	return model{omittedGuard, []int{0, 0, 1, 1, 1}, []clusterMap{
		{nil, holders{0, 1}}, {first, holders{0, 1}}, {first, holders{2, 1}}, {duringMoves, holders{2, 1}}, {duringMoves, holders{2, 3}},
		{nil, holders{4, 3}},
		{first, holders{4, 3}}, {first, holders{0, 3}}, {first, holders{0, 1}}, {nil, holders{0, 1}},
	}}
}

type state struct {
	epoch      uint8 // Of the controllers.
	nodeEpochs [maxNodeCount]uint8
	// writeEpoch is that of the last acknowledged write.
	writeEpoch uint8
}

// FindOutdatedHolder searches for a state in which a starting holder would serve under a map that misses a write.
func FindOutdatedHolder(route Route, omittedGuard Guard) statespace.Result {
	model := newModel(route, omittedGuard)
	return model.buildSpace().FindState(model.hasOutdatedHolder)
}

func (model model) buildSpace() statespace.Space[state] {
	space := statespace.Space[state]{Normalize: func(*state) {}, Steps: []statespace.Step[state]{
		statespace.NewStep("the controllers publish the next map", model.canPublish, func(next *state) { next.epoch++ }),
		statespace.NewStep("the holders acknowledge a write", nil, func(next *state) {
			for _, holder := range model.maps[next.epoch].holders {
				next.nodeEpochs[holder] = next.epoch
			}
			next.writeEpoch = next.epoch
		}),
	}}
	for node := range model.sides {
		space.Steps = append(space.Steps, statespace.NewStep(fmt.Sprintf("node %d persists the map", node), nil,
			func(next *state) { next.nodeEpochs[node] = next.epoch }))
	}
	return space
}

func (model model) isMerge(epoch uint8) bool {
	return epoch > 0 && model.maps[epoch].mergedSides != nil && model.maps[epoch-1].mergedSides == nil
}

// getGroupVersion returns the group's version in the map of epoch.
func (model model) getGroupVersion(epoch uint8) uint8 {
	for ; epoch > 0; epoch-- {
		if model.maps[epoch].holders != model.maps[epoch-1].holders || model.isMerge(epoch) && model.omittedGuard != MergeRaisesVersion {
			break
		}
	}
	return epoch
}

func (model model) canPublish(current *state) bool {
	if int(current.epoch)+1 == len(model.maps) {
		return false
	}
	if !model.isMerge(current.epoch) || model.omittedGuard == MoveAwaitsMergedMap {
		return true
	}
	donorSide, informedCount := model.sides[model.maps[current.epoch].holders[0]], 0
	for node, side := range model.sides {
		if side == donorSide && current.nodeEpochs[node] == current.epoch {
			informedCount++
		}
	}
	return informedCount >= durableCount
}

func (model model) hasOutdatedHolder(current *state) bool {
	for node := range model.sides {
		epoch := current.nodeEpochs[node]
		holders := model.maps[epoch].holders
		missesWrite := current.writeEpoch > epoch && model.maps[current.writeEpoch].holders != holders
		if missesWrite && slices.Contains(holders[:], node) && !model.findsLaterVersion(current, node) {
			return true
		}
	}
	return false
}

func (model model) findsLaterVersion(current *state, node int) bool {
	own, ownSide := model.maps[current.nodeEpochs[node]], model.sides[node]
	for other, side := range model.sides {
		isAsked := side == ownSide || slices.Contains(own.mergedSides, side) && slices.Contains(own.mergedSides, ownSide)
		if model.omittedGuard == StartAsksWholeCell {
			isAsked = slices.Contains(own.holders[:], other)
		}
		if isAsked && model.getGroupVersion(current.nodeEpochs[other]) > current.nodeEpochs[node] {
			return true
		}
	}
	return false
}

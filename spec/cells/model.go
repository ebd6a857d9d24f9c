// Package cells models the move of a placement group to another cell, by a merge, ordinary slot moves and a split.
// The product has no split yet: journal/growth.md has the design.
//
// A starting node asks only the cell that its own map names, and confirms that map if no node there has a newer one.
// It must not do so if a write was acknowledged under a later version of its group, because that may be a tombstone.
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

// The guards that FindOutdatedConfirmation can switch off.
const (
	// MoveAwaitsMergedMap starts no move until a durable set of the donor's nodes has persisted the merge.
	MoveAwaitsMergedMap Guard = "MoveAwaitsMergedMap"
	// SplitAwaitsMoves splits only once the group has all its slots on one side.
	SplitAwaitsMoves Guard = "SplitAwaitsMoves"
	// StartAsksWholeCell includes the nodes that hold no slot of the group.
	StartAsksWholeCell Guard = "StartAsksWholeCell"
)

const (
	nodeCount    = 5
	durableCount = 2
)

// getSide returns the cell of node while the two are not merged.
func getSide(node int) int { return min(node/2, 1) }

type clusterMap struct {
	isMerged bool
	holders  [durableCount]int
}

// listMaps returns the maps by epoch. The group moves to the second cell, within that cell, and back.
func listMaps(omittedGuard Guard) []clusterMap {
	return []clusterMap{
		{false, [...]int{0, 1}},
		{true, [...]int{0, 1}},
		{true, [...]int{2, 1}},
		{omittedGuard != SplitAwaitsMoves, [...]int{2, 1}},
		{omittedGuard != SplitAwaitsMoves, [...]int{2, 3}},
		{false, [...]int{4, 3}},
		{true, [...]int{4, 3}},
		{true, [...]int{0, 3}},
		{true, [...]int{0, 1}},
		{false, [...]int{0, 1}},
	}
}

type state struct {
	epoch      uint8 // Of the controllers.
	nodeEpochs [nodeCount]uint8
	// writeEpoch is that of the last acknowledged write.
	writeEpoch uint8
}

type model struct {
	omittedGuard Guard
	maps         []clusterMap
}

// FindOutdatedConfirmation searches for a state in which a starting holder would confirm a map that misses a write.
func FindOutdatedConfirmation(omittedGuard Guard) statespace.Result {
	model := model{omittedGuard: omittedGuard, maps: listMaps(omittedGuard)}
	return model.buildSpace().FindState(model.hasOutdatedConfirmation)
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
	for node := range nodeCount {
		space.Steps = append(space.Steps, statespace.NewStep(fmt.Sprintf("node %d persists the map", node), nil,
			func(next *state) { next.nodeEpochs[node] = next.epoch }))
	}
	return space
}

func (model model) canPublish(current *state) bool {
	epoch := int(current.epoch)
	if epoch+1 == len(model.maps) {
		return false
	}
	isMerge := epoch > 0 && model.maps[epoch].isMerged && !model.maps[epoch-1].isMerged
	if !isMerge || model.omittedGuard == MoveAwaitsMergedMap {
		return true
	}
	informedCount := 0
	for node, nodeEpoch := range current.nodeEpochs {
		if getSide(node) == getSide(model.maps[epoch].holders[0]) && nodeEpoch == current.epoch {
			informedCount++
		}
	}
	return informedCount >= durableCount
}

func (model model) hasOutdatedConfirmation(current *state) bool {
	for node, epoch := range current.nodeEpochs {
		holders := model.maps[epoch].holders
		missesWrite := current.writeEpoch > epoch && model.maps[current.writeEpoch].holders != holders
		if missesWrite && slices.Contains(holders[:], node) && model.confirmsMap(current, node) {
			return true
		}
	}
	return false
}

func (model model) confirmsMap(current *state, node int) bool {
	own := model.maps[current.nodeEpochs[node]]
	for other, otherEpoch := range current.nodeEpochs {
		isAsked := own.isMerged || getSide(other) == getSide(node)
		if model.omittedGuard == StartAsksWholeCell {
			isAsked = slices.Contains(own.holders[:], other)
		}
		if isAsked && otherEpoch > current.nodeEpochs[node] {
			return false
		}
	}
	return true
}

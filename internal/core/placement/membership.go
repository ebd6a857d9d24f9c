package placement

import (
	"fmt"
	"slices"
	"strings"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

const noRegion = -1

// applyMembership applies the node states, weights, additions and growth of change to
// next, which is a clone of current, and rejects a change that cannot succeed.
// It returns the region to rebuild, or noRegion.
func applyMembership(current, next *clustermap.Map, change Change) (rebuiltRegion int, err error) {
	if err := applyStates(current, next, change); err != nil {
		return noRegion, err
	}
	for index, weight := range change.Weights {
		next.Nodes[index].Weight = weight
	}
	rebuiltRegion = noRegion
	if change.RebuildRegion != "" {
		if rebuiltRegion, err = removeRegion(next, change.RebuildRegion); err != nil {
			return noRegion, err
		}
	}
	added, err := addNodes(next, change.Add)
	if err != nil {
		return noRegion, err
	}
	if err := checkAddedHosts(next, len(current.Nodes)); err != nil {
		return noRegion, err
	}
	markJoining(next, added, rebuiltRegion)
	hasDepartures := len(change.Drain) > 0 || len(change.Remove) > 0 || rebuiltRegion != noRegion
	// A change moves no slot between cells, so nodes that a full cell excludes can only fill with new groups.
	var hasFullCell bool
	switch {
	case change.Hold:
		if hasFullCell, err = holdNodes(current, next, added, change); err != nil {
			return noRegion, err
		}
	case change.Cell != nil:
		if err := joinCell(current, next, *change.Cell); err != nil {
			return noRegion, err
		}
		hasFullCell = completesHeldCell(current, next, added, *change.Cell)
	case !hasDepartures && needsNewCells(current, next, added, change.Grow):
		hasFullCell = true
		createCells(next, added, current.GetCellCount())
	default:
		hasFullCell = joinCells(current, next, added, rebuiltRegion)
	}
	if len(change.Drain)+len(change.Remove) > 0 {
		mergeDepartingCells(next, change.FreeBytes)
		if err := dropExchangesOfDepartedCells(current, next, change); err != nil {
			return noRegion, err
		}
		if err := checkMergedCellsRun(current, next, change.IsSilent); err != nil {
			return noRegion, err
		}
	}
	if hasDepartures {
		if err := checkSpareMachines(next); err != nil {
			return noRegion, err
		}
	}
	needsRemovalCheck := len(change.Remove) > 0 && !abandonsSilentCells(current, next, change)
	if needsRemovalCheck || rebuiltRegion != noRegion {
		if err := checkRemovalIsSafe(current, next, change.IsSilent, "drain the node first"); err != nil {
			return noRegion, err
		}
	}
	// Silent nodes may return, so their own removal must stay within the budget too, unless the operator states that they are
	// lost. That does not permit a merge of cells other than by abandonsSilentCells.
	if needsRemovalCheck && (!change.AcceptsDataLoss || next.CountUsedCells() < current.CountUsedCells()) {
		const advice = "bring back or replace the silent nodes, or pass --accept-data-loss if their disks are permanently lost"
		if err := checkRemovalIsSafe(current, next, nil, advice); err != nil {
			return noRegion, err
		}
	}
	if change.UploadWidth != nil {
		if err := raiseUploadWidth(next, *change.UploadWidth); err != nil {
			return noRegion, err
		}
	}
	if change.Grow || hasFullCell {
		if err := addOrDeferGroups(next, change); err != nil {
			return noRegion, err
		}
	}
	return rebuiltRegion, addImportedGroups(next, change.MinGroupCount)
}

func applyStates(current, next *clustermap.Map, change Change) error {
	requestedStates := make(map[clustermap.NodeIndex]clustermap.NodeState)
	for state, names := range [...][]string{
		clustermap.StateActive:   change.MarkUp,
		clustermap.StateDraining: change.Drain,
		clustermap.StateDown:     change.MarkDown,
		clustermap.StateRemoved:  change.Remove,
	} {
		state := clustermap.NodeState(state)
		for _, name := range names {
			index, ok := current.FindNode(strings.TrimSpace(name))
			if !ok {
				return fmt.Errorf("node %q is not in the cluster map", name)
			}
			if other, ok := requestedStates[index]; ok && other != state {
				return fmt.Errorf("node %q cannot become both %s and %s", name, other, state)
			}
			requestedStates[index] = state
			if err := checkTransition(current.Nodes[index], state); err != nil {
				return err
			}
			next.Nodes[index] = changeState(current.Nodes[index], state)
		}
	}
	return nil
}

// changeState returns node in state, except that a drain outlasts a period of being down.
func changeState(node clustermap.Node, state clustermap.NodeState) clustermap.Node {
	if state == clustermap.StateActive && node.ResumesDraining {
		state = clustermap.StateDraining
	}
	node.ResumesDraining = state == clustermap.StateDown && isDraining(node)
	node.State = state
	return node
}

func checkTransition(node clustermap.Node, state clustermap.NodeState) error {
	switch {
	case node.State == clustermap.StateRemoved && state != clustermap.StateRemoved:
		return fmt.Errorf("node %q was removed and cannot become %s: add a node with a new name", node.Name, state)
	case node.State == clustermap.StateDown && state == clustermap.StateDraining:
		return fmt.Errorf("node %q is down and cannot be drained: remove it, or wait until it returns", node.Name)
	}
	return nil
}

func removeRegion(m *clustermap.Map, name string) (int, error) {
	region, err := findRegion(m, name)
	if err != nil {
		return noRegion, fmt.Errorf("rebuild region: %w", err)
	}
	for index := range m.Nodes {
		if m.Nodes[index].Region == region {
			m.Nodes[index] = changeState(m.Nodes[index], clustermap.StateRemoved)
		}
	}
	return region, nil
}

// isStaying reports whether a node belongs to the cluster's long-term capacity.
// A node that is down may return.
func isStaying(node clustermap.Node) bool {
	return node.State == clustermap.StateActive || node.State == clustermap.StateDown && !node.ResumesDraining
}

func isDraining(node clustermap.Node) bool {
	return node.State == clustermap.StateDraining || node.ResumesDraining
}

// checkSpareMachines verifies that every slot of a draining or removed node, or on the other side of
// a split view, can move later. A slot never moves within a machine, so the group's cell needs
// as many other machines in that region as the slot's group is wide.
func checkSpareMachines(m *clustermap.Map) error {
	stayingMachines := make([][clustermap.RegionCount][]int, countCells(m))
	for _, node := range m.Nodes {
		if machines := &stayingMachines[node.Cell][node.Region]; isStaying(node) && !slices.Contains(*machines, node.Machine) {
			*machines = append(*machines, node.Machine)
		}
	}
	for _, group := range slices.Backward(m.Groups) { // The error names the widest.
		for _, slot := range group.Slots {
			for _, holder := range [...]clustermap.NodeIndex{slot.Node, slot.Previous} {
				if holder == clustermap.NoNode {
					continue
				}
				node := m.Nodes[holder]
				// A departing previous holder gets the slot back if the receiver goes down.
				isDeparting := isDraining(node) || isStaying(node) && node.Cell != group.Cell
				if !isDeparting && (holder == slot.Previous || node.State != clustermap.StateRemoved) {
					continue
				}
				machines := stayingMachines[group.Cell][node.Region]
				machineCount := len(machines)
				if slices.Contains(machines, node.Machine) {
					machineCount--
				} else if node.State == clustermap.StateRemoved && slot.Previous != clustermap.NoNode {
					// The previous holder stays listed until a new receiver has the slot, so its machine cannot provide that receiver.
					if previous := m.Nodes[slot.Previous]; !isStaying(previous) && slices.Contains(machines, previous.Machine) {
						machineCount--
					}
				}
				if width := group.GetWidth(); machineCount < width {
					return fmt.Errorf("the slots of node %q could never move: cell %d would keep %d other machines in region %q, "+
						"but stripe width %d needs %d: add %d more to that cell first, or name all its nodes to move its videos to another cell",
						node.Name, group.Cell, machineCount, m.Regions[node.Region], width, width, width-machineCount)
				}
			}
		}
	}
	return nil
}

// checkRemovalIsSafe rejects the removal of a running node, which is serving and not silent, if that
// leaves a group without the data of more than one region plus two machines.
func checkRemovalIsSafe(current, next *clustermap.Map, isSilent map[clustermap.NodeIndex]bool, defaultAdvice string) error {
	for index, group := range current.Groups {
		var missing clustermap.SlotSet
		removedName, advice := "", defaultAdvice
		for slotIndex, slot := range group.Slots {
			for _, holder := range [...]clustermap.NodeIndex{slot.Node, slot.Previous} {
				if holder == clustermap.NoNode || next.Nodes[holder].State.IsServing() && !isSilent[holder] {
					continue
				}
				missing = missing.With(slotIndex)
				node := current.Nodes[holder]
				switch isRemoved := next.Nodes[holder].State == clustermap.StateRemoved; {
				case isRemoved && node.State.IsServing() && !isSilent[holder]:
					removedName = node.Name
				case !isRemoved && isSilent[holder]:
					advice = fmt.Sprintf("first bring back or replace the unreachable nodes, such as %q", node.Name)
				}
			}
		}
		if group.Cell != next.Groups[index].Cell {
			advice = "drain its cell first; a cell in which no node runs is removed only with --accept-data-loss"
		}
		if removedName != "" && !current.IsWithinFaultBudget(uint32(index), missing) {
			return fmt.Errorf("removing node %q could lose videos: group %d would lack %d holders, "+
				"more than one region plus two machines: %s", removedName, index, missing.Count(), advice)
		}
	}
	return nil
}

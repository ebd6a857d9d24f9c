// Package placement plans cluster maps. It is pure and deterministic: the same
// input yields the same map, and the caller stores and distributes it.
//
// Beyond the invariants of package clustermap, every plan upholds these:
//   - Only an active node receives a slot, unless an imported group needs one that is down.
//   - A slot has one move at a time. Its new node is replaced only if that node
//     is down or removed, and the node that held the data stays listed. A move
//     to a node that is out of space may be reversed.
//     A receiver that is out of space may pass on a slot whose source has failed.
//   - A move from a serving node starts on a replica candidate only while no
//     other candidate of that group and region is moving, so that a group's
//     unsynced candidates stay within the fault budget.
//   - In a group that lacks more candidates than the fault budget, no move from a
//     running node starts while a silent node of that region holds a slot.
//   - A joining node receives no slot.
//   - During an exchange, a slot moves to its group's side, unless a move is reversed.
//   - A move that cannot start now is deferred. The planner keeps no state: an
//     empty Change derives the remaining moves from the map.
package placement

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// NodeSpec describes a node to add to a map.
type NodeSpec struct {
	// Machine names the failure domain. Empty means a machine of its own.
	Name, Region, Machine string
	// Weight is the capacity in any unit that all nodes share. Zero means the
	// mean weight of the other nodes.
	Weight uint32
	clustermap.Endpoint
	URL, AdminURL string
}

// ClusterSpec describes a new cluster.
type ClusterSpec struct {
	ClusterID   string
	Width       int
	Regions     [clustermap.RegionCount]string
	Nodes       []NodeSpec
	Controllers []clustermap.Controller
}

// Change is a membership change. A node may appear in one list only.
type Change struct {
	Add []NodeSpec
	// Cell, if set, is the existing cell that the nodes of Add join.
	Cell *int
	// Hold keeps the nodes of Add out of the existing cells, until they and earlier held nodes can form one.
	Hold bool
	// Drain moves the slots of serving nodes away. Remove is final, and leaves
	// any remaining slots to repair. MarkUp cancels the drain of a serving
	// node; one that was marked down while draining goes on draining.
	Drain, Remove, MarkDown, MarkUp []string
	// Weights are the new, positive weights of existing nodes.
	Weights map[clustermap.NodeIndex]uint32
	// RebuildRegion names a lost region. All its nodes are removed, and the
	// nodes in Add take over all its slots.
	RebuildRegion string
	// Grow adds groups as the size warrants. An Add that meets a full cell implies it. Joining nodes bring them when they join.
	Grow bool
	// MinGroupCount adds groups that take no uploads, for the imported IDs of a larger cluster.
	MinGroupCount int
	// UploadWidth, if set, is the width of all later uploads. It adds their groups.
	UploadWidth *int
	// FreeBytes is the free capacity of the nodes that have reported it. A node that is far fuller than the others of its
	// region and cell receives a slot only if no other can.
	FreeBytes map[clustermap.NodeIndex]int64
	// StoredBytes is the size of the records in both tiers of the same nodes. It gives the mean size of a slot.
	StoredBytes map[clustermap.NodeIndex]int64
	// IsSilent has the nodes that send no heartbeats. The map does not show those of a lost region, which stay active.
	IsSilent map[clustermap.NodeIndex]bool
	// PersistedEpochs has the epoch of the map on each node's disks. The groups of a merged cell move only once enough of their
	// holders have the merge. If it is nil, PlanChange assumes that they do, as for a preview.
	PersistedEpochs map[clustermap.NodeIndex]clustermap.Epoch
	// DiskIDs has the joining nodes that have started, each with the disk ID of its heartbeat. They join.
	DiskIDs map[clustermap.NodeIndex]uint64
	// AcceptsDataLoss permits the removal of silent nodes beyond the fault budget, and of a whole cell in which no node runs.
	AcceptsDataLoss bool
	// MassFailureRegions, unless it is empty, restricts the moves to the slots of down or removed nodes of the other regions.
	MassFailureRegions []string
}

// Move is the reassignment of one slot.
type Move struct {
	Group    uint32
	Slot     int
	From, To clustermap.NodeIndex
}

// Plan is the result of a Change.
type Plan struct {
	// Map has the next epoch, even if the plan is empty.
	Map *clustermap.Map
	// Moves start in Map, in ascending order of group and slot.
	Moves []Move
	// ChangedNodeCount counts added nodes, joins, and changes of state or weight.
	ChangedNodeCount                int
	AddedGroupCount, AddedCellCount int
	// DeferredMoveCount counts the moves that wait for another move to end or
	// for a machine to become available. For rebalancing it is an estimate.
	DeferredMoveCount int
	// HasFullNodes means that other values of Change.FreeBytes may start more moves: a node is full, or a receiver may become so.
	HasFullNodes bool
	// AwaitsPersistedMap means that other values of Change.PersistedEpochs may start more moves.
	AwaitsPersistedMap bool
}

// IsEmpty reports whether Map differs from the current map only in its epoch.
func (p Plan) IsEmpty() bool {
	return len(p.Moves) == 0 && p.ChangedNodeCount == 0 && p.AddedGroupCount == 0
}

// MoveEnd reports that a move is complete, as observed at a group version.
type MoveEnd struct {
	Group   uint32
	Slot    int
	Version clustermap.Epoch
}

// CreateMap returns the first map of a cluster, at epoch 1.
func CreateMap(spec ClusterSpec) (*clustermap.Map, error) {
	m, err := createMap(spec)
	if err != nil {
		return nil, fmt.Errorf("create cluster map: %w", err)
	}
	return m, nil
}

func createMap(spec ClusterSpec) (*clustermap.Map, error) {
	m := &clustermap.Map{
		ClusterID: spec.ClusterID, Epoch: clustermap.FirstEpoch, FormatVersion: clustermap.NewestFormatVersion,
		UploadWidth: spec.Width, Controllers: slices.Clone(spec.Controllers),
	}
	if m.UploadWidth < clustermap.MinWidth || m.UploadWidth > clustermap.MaxWidth {
		return nil, fmt.Errorf("stripe width %d is outside [%d, %d]", m.UploadWidth, clustermap.MinWidth, clustermap.MaxWidth)
	}
	for region, name := range spec.Regions {
		name = strings.TrimSpace(name)
		if _, err := findRegion(m, name); err == nil || name == "" {
			return nil, fmt.Errorf("regions %q must be %d distinct, non-empty names", spec.Regions, clustermap.RegionCount)
		}
		m.Regions[region] = name
	}
	added, err := addNodes(m, spec.Nodes)
	if err != nil {
		return nil, err
	}
	for region, nodes := range added {
		if machineCount := countMachines(m, nodes); machineCount < m.UploadWidth {
			advice := "add machines or lower stripe.width"
			if machineCount < clustermap.MinWidth {
				advice = fmt.Sprintf("add machines, because the lowest stripe.width is %d", clustermap.MinWidth)
			}
			return nil, fmt.Errorf("region %q has %d machines, but stripe width %d needs at least %d: %s",
				m.Regions[region], machineCount, m.UploadWidth, m.UploadWidth, advice)
		}
	}
	createCells(m, added, 0)
	addGroups(m, baseUploadWeight)
	interleaveCells(m)
	for _, pool := range buildPools(m) {
		pool.fillGroups(pool.unassignedGroups)
		pool.rebalanceSlots() // Corrects the rounding of quotas; no data exists yet.
	}
	return m, m.Validate()
}

// PlanChange returns the plan that applies change to current. It also starts
// the deferred moves that have become possible, so an empty Change continues
// earlier ones.
func PlanChange(current *clustermap.Map, change Change) (Plan, error) {
	plan, err := planChange(getSplitView(current), change)
	if errors.Is(err, errSideIsAbandoned) {
		// The moves of a lost side never end. Its cell stays merged, as that of any departing cell does.
		merged := current.Clone()
		merged.Exchanges = nil
		plan, err = planChange(merged, change)
	}
	if err != nil {
		return Plan{}, fmt.Errorf("plan membership change: %w", err)
	}
	return plan, nil
}

// planChange takes the split view of the current map.
func planChange(current *clustermap.Map, change Change) (Plan, error) {
	next := current.Clone()
	next.Epoch++
	change.Grow = joinNodes(next, change.DiskIDs) || change.Grow
	rebuiltRegion, err := applyMembership(current, next, change)
	if err != nil {
		return Plan{}, err
	}
	recreateAbandonedGroups(current, next)
	isAwaitingMerge := findGroupsAwaitingMerge(current, next, change.PersistedEpochs)
	plan := Plan{Map: next, AwaitsPersistedMap: len(isAwaitingMerge) > 0}
	for _, pool := range buildPools(next) {
		if pool.region == rebuiltRegion {
			pool.fillGroups(pool.groups)
			continue
		}
		pool.isSilent, pool.isAwaitingMerge = change.IsSilent, isAwaitingMerge
		pool.markFullMembers(change)
		pool.measureSizeSurpluses(change.StoredBytes)
		plan.HasFullNodes = plan.HasFullNodes || pool.hasMoveInProgress() ||
			slices.ContainsFunc(pool.members, func(member *member) bool { return member.isFull })
		if len(change.MassFailureRegions) > 0 {
			if !slices.Contains(change.MassFailureRegions, next.Regions[pool.region]) {
				plan.DeferredMoveCount += pool.evacuateNodes(false)
			}
			continue
		}
		plan.DeferredMoveCount += pool.evacuateSlots()
		pool.relieveReceivers()
		pool.spreadsNewGroups = pool.needsOldMembersForNewGroups(current)
		pool.fillGroups(pool.unassignedGroups)
		plan.DeferredMoveCount += pool.rebalanceSlots()
	}
	if next.UploadWidth != current.UploadWidth {
		if err := checkNewGroupsAreUsable(next, len(current.Groups), change.IsSilent); err != nil {
			return Plan{}, err
		}
	}
	if change.AcceptsDataLoss {
		if err := checkRemovalUnblocksGroups(current, next); err != nil {
			return Plan{}, err
		}
	}
	plan.recordDifferences(current)
	mergeSides(next)
	return plan, next.Validate()
}

// recordDifferences derives the summary of the plan from its map, and advances
// the version of every group with a move.
func (p *Plan) recordDifferences(current *clustermap.Map) {
	next := p.Map
	p.AddedGroupCount = len(next.Groups) - len(current.Groups)
	p.AddedCellCount = max(0, countCells(next)-current.GetCellCount())
	for index, node := range next.Nodes {
		if index >= len(current.Nodes) || node.State != current.Nodes[index].State || node.Weight != current.Nodes[index].Weight ||
			node.IsJoining != current.Nodes[index].IsJoining || node.GrowsOnJoin != current.Nodes[index].GrowsOnJoin {
			p.ChangedNodeCount++
		}
	}
	for index, group := range current.Groups {
		for slot, before := range group.Slots {
			if after := next.Groups[index].Slots[slot]; after.Node != before.Node {
				p.Moves = append(p.Moves, Move{Group: uint32(index), Slot: slot, From: before.Node, To: after.Node})
				next.Groups[index].RaiseVersion(next.Epoch, clustermap.SlotSet(0).With(slot))
			}
		}
	}
}

// EndMoves returns the next map, with Previous cleared in each slot of ends
// whose group still has the reported version. If no end applies, it returns
// current and false.
func EndMoves(current *clustermap.Map, ends []MoveEnd) (*clustermap.Map, bool) {
	next := current
	for _, end := range ends {
		if !isMoveInProgress(current, end) {
			continue
		}
		if next == current {
			next = current.Clone()
			next.Epoch++
		}
		next.Groups[end.Group].Slots[end.Slot].Previous = clustermap.NoNode
	}
	return next, next != current
}

func isMoveInProgress(m *clustermap.Map, end MoveEnd) bool {
	if int(end.Group) >= len(m.Groups) {
		return false
	}
	group := m.Groups[end.Group]
	return group.Version == end.Version && end.Slot >= 0 && end.Slot < len(group.Slots) &&
		group.Slots[end.Slot].Previous != clustermap.NoNode
}

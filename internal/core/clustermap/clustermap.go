// Package clustermap defines the cluster map: the members of a cluster and, for
// each placement group, the node that holds each slot.
//
// Invariants, all checked by Map.Validate:
//   - A group has the same number of slots in each region: its width, which never changes.
//     Slot i holds fragment i, and the first CandidateCount slots of a region are its replica candidates.
//   - Only groups of UploadWidth take uploads, and no group is wider.
//   - The current and previous holders of a group are on distinct machines, in
//     the slot's region and in the group's cell.
//   - A machine belongs to one region. Its nodes may belong to different cells.
//
// A *Map is immutable once it is published or queried, and is then safe for
// concurrent use. To derive a map, modify a Clone.
package clustermap

import (
	"fmt"
	"slices"
	"sync"
)

// Layout constants.
const (
	RegionCount    = 3
	CandidateCount = 3 // replica candidates per region
	PrimaryCount   = 2 // candidates per region that normally hold the replicas
	MinWidth       = 3
	MaxWidth       = 21 // RegionCount*MaxWidth slots fit in a SlotSet
)

// NodeIndex is an index into Map.Nodes. It never changes: a removed node stays
// in the map, with StateRemoved.
type NodeIndex int32

// NoNode is the absence of a node.
const NoNode NodeIndex = -1

// Epoch is generation<<40 | sequence, so plain comparison orders epochs. Every
// change increments the sequence; recovery from a lost controller quorum starts
// a new generation.
type Epoch uint64

// FirstEpoch is the epoch of a new cluster's map.
const FirstEpoch Epoch = 1

const epochSequenceBits = 40

// NewEpoch combines a generation and a sequence number.
func NewEpoch(generation, sequence uint64) Epoch {
	return Epoch(generation<<epochSequenceBits | sequence)
}

// GetGeneration returns the number of quorum recoveries that precede e.
func (e Epoch) GetGeneration() uint64 { return uint64(e) >> epochSequenceBits }

// NodeState is the membership state of a node. It is not liveness: the data
// path detects failures by itself.
type NodeState uint8

// Node states. Only an active node receives slots.
const (
	StateActive   NodeState = iota
	StateDraining           // serves, while its slots move to other nodes
	StateDown               // unreachable for repair.delay; its slots are reassigned
	StateRemoved            // final
)

// String returns the lower-case name of the state.
func (s NodeState) String() string {
	switch s {
	case StateActive:
		return "active"
	case StateDraining:
		return "draining"
	case StateDown:
		return "down"
	case StateRemoved:
		return "removed"
	}
	return fmt.Sprintf("NodeState(%d)", uint8(s))
}

// IsServing reports whether a node in this state is expected to answer.
func (s NodeState) IsServing() bool { return s == StateActive || s == StateDraining }

// Endpoint is the RPC address of a process.
type Endpoint struct {
	Address         string // from inside the region
	ExternalAddress string // from other regions; empty means Address
}

// Node is one storage process.
type Node struct {
	Name                  string
	Region, Machine, Cell int
	Weight                uint32 // capacity, relative to the other nodes
	State                 NodeState
	// ResumesDraining is set only on a node that was draining when it became StateDown.
	ResumesDraining bool
	// IsJoining is set from the change that adds a node until the controllers have its heartbeat. Meanwhile the node receives no slot,
	// and acknowledges no record. It holds slots only in a map that release 0.6.0 has planned.
	IsJoining bool
	// GrowsOnJoin is set only on a joining node, whose join then adds groups. It needs FormatVersion4.
	GrowsOnJoin bool
	// DiskID names the node's disks if DiskEpoch is set. Otherwise it is the ID in that heartbeat, or 0, and no earlier disks
	// of the node have acknowledged a record of a group in which it has an unmoved slot.
	DiskID uint64
	// DiskEpoch is the epoch of the map that committed DiskID, or 0. It needs FormatVersion4.
	DiskEpoch Epoch
	Endpoint
	URL, AdminURL string
}

// JoiningStateName is what DescribeState returns for an active node with IsJoining.
const JoiningStateName = "joining"

// DescribeState returns the name of the node's state for an operator.
func (node *Node) DescribeState() string {
	if node.IsJoining && node.State == StateActive {
		return JoiningStateName
	}
	return node.State.String()
}

// Controller is one control-plane process.
type Controller struct {
	Name   string
	Region int
	Endpoint
	PeerURL string
}

// Slot names the holder of one fragment index of a group.
type Slot struct {
	Node     NodeIndex
	Previous NodeIndex // NoNode unless a move is in progress
}

// Group is a placement group.
type Group struct {
	Cell         int
	UploadWeight uint32 // share of new videos, relative to the other groups
	Created      Epoch
	// Version is the epoch at which any Slot.Node, or the disks of a holder, last changed. Ending a move
	// does not change it.
	Version Epoch
	// UnmovedSlots has slots whose Node is the same since Created, although another one has changed.
	UnmovedSlots SlotSet
	// WasExchanged is set once an exchange has let the slots move. A node of any cell that has been down since may then have records.
	WasExchanged bool
	// Slots is indexed by region*width+position. Successive maps share the
	// backing array of an unchanged group.
	Slots []Slot
}

// GetWidth returns the number of slots per region.
func (g *Group) GetWidth() int { return len(g.Slots) / RegionCount }

// GetUnmovedSlots returns the slots that are known to have had no other holder.
func (g *Group) GetUnmovedSlots() SlotSet {
	if g.Version == g.Created {
		return 1<<len(g.Slots) - 1
	}
	return g.UnmovedSlots
}

// RaiseVersion records that movedSlots get other holders at epoch.
func (g *Group) RaiseVersion(epoch Epoch, movedSlots SlotSet) {
	// Every node of the first map starts with that map. Other first holders may skip the map that creates their group.
	if g.Created != FirstEpoch && g.Created != epoch {
		g.UnmovedSlots = g.GetUnmovedSlots() &^ movedSlots
	}
	g.Version = epoch
}

// GetSlotsInRegion returns the part of Slots that lies in region.
func (g *Group) GetSlotsInRegion(region int) []Slot {
	return g.Slots[region*g.GetWidth():][:g.GetWidth()]
}

// Map is one epoch of the cluster's membership and placement.
type Map struct {
	ClusterID        string
	Epoch            Epoch
	FormatVersion    FormatVersion
	UploadWidth      int // the width of the groups that take uploads; stored videos have that of GetWidth
	Regions          [RegionCount]string
	Machines         []string
	Nodes            []Node
	Controllers      []Controller
	Groups           []Group
	IsDemotionPaused bool
	// GatewayWeights is proportional to the uploads that enter at the nodes of each cell. Later cells have none.
	// If it is empty, every node receives equally many.
	GatewayWeights []uint32
	// Settings are in ascending order of key, then of node.
	Settings []Setting
	// Exchanges are the rest of a rebalance, in their order. All but the first are queued.
	Exchanges []Exchange

	// obsoleteVersion is the encoded version of a map that decoding has raised, or 0. A clone lacks it.
	obsoleteVersion FormatVersion

	// Lookup tables, derived on first use.
	nodeTableOnce   sync.Once
	nodeTable       *nodeTable
	uploadTableOnce sync.Once
	uploadTable     *uploadTable
}

// Clone returns a deep copy that may be modified until its first query.
func (m *Map) Clone() *Map {
	clone := m.cloneSharingSlots()
	slots := make([]Slot, 0, len(m.Groups)*RegionCount*m.UploadWidth)
	for index := range clone.Groups {
		start := len(slots)
		slots = append(slots, clone.Groups[index].Slots...)
		clone.Groups[index].Slots = slices.Clip(slots[start:])
	}
	return clone
}

// cloneSharingSlots copies everything except the elements of Group.Slots.
func (m *Map) cloneSharingSlots() *Map {
	return &Map{
		ClusterID:        m.ClusterID,
		Epoch:            m.Epoch,
		FormatVersion:    m.FormatVersion,
		UploadWidth:      m.UploadWidth,
		Regions:          m.Regions,
		Machines:         slices.Clone(m.Machines),
		Nodes:            slices.Clone(m.Nodes),
		Controllers:      slices.Clone(m.Controllers),
		Groups:           slices.Clone(m.Groups),
		GatewayWeights:   slices.Clone(m.GatewayWeights),
		Settings:         slices.Clone(m.Settings),
		Exchanges:        cloneExchanges(m.Exchanges),
		IsDemotionPaused: m.IsDemotionPaused,
	}
}

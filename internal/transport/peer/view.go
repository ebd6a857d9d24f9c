// Package peer gives the protocol packages typed calls to other nodes, and one consistent view of
// who holds which slot and who is answering.
//
// Every call carries the epoch of the view that it was planned with. The receiver first catches up
// to that epoch, so it can detect whether a group's slot list has changed since.
package peer

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/latency"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/platform/workers"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

// MapSource supplies the cluster map.
type MapSource interface {
	GetMap() *clustermap.Map
	// WithMap runs action, during which no newer map is installed.
	WithMap(action func(*clustermap.Map) error) error
	// CatchUp fetches the map from peer if epoch is newer than the current one.
	CatchUp(ctx context.Context, peer string, epoch clustermap.Epoch) error
}

// Network is one node's access to the others, and its table of handlers.
type Network struct {
	// Workers runs the short tasks of requests.
	Workers workers.Pool

	ctx       context.Context
	self      clustermap.NodeIndex
	maps      MapSource
	directory rpc.Directory
	handlers  [256]handler // Written only before the node serves.
	links     [clustermap.RegionCount]linkState
	// longestDiskBacklog is at least that of each peer.
	longestDiskBacklog health.DiskBacklog
	loops              *eventloop.Group

	codecs        erasure.Codecs
	startedAt     time.Time // The origin of the times of package latency.
	resolverModel latency.Model
	verifier      verifier
	identity      atomic.Pointer[clustermap.DiskIdentity]

	peersMutex sync.Mutex // Serializes the writers of peers, and guards machines.
	machines   map[int]*latency.Machine
	peers      atomic.Pointer[[]atomic.Pointer[peerState]] // By node. An element is nil until its first use.
}

// peerState is what this node knows of another one.
type peerState struct {
	rpc.Peer
	health.Record
	diskBacklog health.DiskBacklog
	name        string
	// source times the calls that the peer answers by itself, and resolver its batched rebuilds.
	source, resolver *latency.Source
}

// NewNetwork returns the network of node self. Calls that it makes to itself end with ctx.
func NewNetwork(ctx context.Context, self clustermap.NodeIndex, maps MapSource, directory rpc.Directory) *Network {
	network := &Network{ctx: ctx, self: self, maps: maps, directory: directory}
	network.peers.Store(new([]atomic.Pointer[peerState]))
	network.initializeModels()
	for region := range network.links {
		network.links[region].watchTrigger = wait.NewTrigger()
	}
	context.AfterFunc(ctx, network.Workers.Close)
	return network
}

// View is one version of the cluster map, seen from one node, with the current health of its peers.
type View struct {
	*clustermap.Map
	Self    clustermap.NodeIndex
	Region  int
	network *Network
	epochs  *epochTracker // Nil unless TrackEpochs returned the view.
}

// GetView returns a view of the current map.
func (network *Network) GetView() View { return network.newView(network.maps.GetMap()) }

// WithView runs action, during which no newer map is installed.
func (network *Network) WithView(action func(View) error) error {
	return network.maps.WithMap(func(current *clustermap.Map) error { return action(network.newView(current)) })
}

func (network *Network) newView(current *clustermap.Map) View {
	return View{Map: current, Self: network.self, Region: current.Nodes[network.self].Region, network: network}
}

func (view View) getPeer(node clustermap.NodeIndex) *peerState {
	if peers := *view.network.peers.Load(); int(node) < len(peers) {
		if known := peers[node].Load(); known != nil && known.name == view.Nodes[node].Name {
			return known
		}
	}
	return view.addPeer(node)
}

func (view View) addPeer(node clustermap.NodeIndex) *peerState {
	network, name := view.network, view.Nodes[node].Name
	added := &peerState{Peer: network.directory.GetPeer(name), name: name}
	network.peersMutex.Lock()
	defer network.peersMutex.Unlock()
	network.addSourcesLocked(added, &view.Nodes[node])
	peers := *network.peers.Load()
	if int(node) >= len(peers) {
		grown := make([]atomic.Pointer[peerState], len(view.Nodes))
		for index := range peers {
			grown[index].Store(peers[index].Load())
		}
		peers = grown
		network.peers.Store(&grown)
	}
	peers[node].Store(added)
	return added
}

// HasGroup reports whether the map has the group. An ID can name a group of a newer map.
func (view View) HasGroup(group uint32) bool { return int(group) < len(view.Groups) }

// GetCodec returns the codec for the stripes of group, whose width is that of Map.GetWidth.
func (view View) GetCodec(group uint32) *erasure.Codec {
	return view.network.codecs.GetCodec(view.GetWidth(group))
}

// GetCodec is View.GetCodec of the current map.
func (network *Network) GetCodec(group uint32) *erasure.Codec {
	return network.codecs.GetCodec(network.maps.GetMap().GetWidth(group))
}

// IsUnchangedSince reports whether the group's slots have the same nodes as at epoch.
func (view View) IsUnchangedSince(group uint32, epoch clustermap.Epoch) bool {
	return view.HasGroup(group) && view.Groups[group].Version <= epoch
}

// GetNode returns the current holder of a slot.
func (view View) GetNode(group uint32, slot int) clustermap.NodeIndex {
	return view.Groups[group].Slots[slot].Node
}

// IsCandidate reports whether node is the current or the previous holder of a candidate slot of group.
func (view View) IsCandidate(group uint32, node clustermap.NodeIndex) bool {
	if !view.HasGroup(group) {
		return false
	}
	for _, slot := range view.Groups[group].GetSlotsInRegion(view.Nodes[node].Region)[:clustermap.CandidateCount] {
		if slot.Node == node || slot.Previous == node {
			return true
		}
	}
	return false
}

// HoldsSlotIn reports whether this node is the current holder of one of slots.
func (view View) HoldsSlotIn(group uint32, slots clustermap.SlotSet) bool {
	if !view.HasGroup(group) {
		return false
	}
	slot, isHolder := view.FindSlot(group, view.Self)
	return isHolder && slots.Has(slot)
}

// GetCrossRegionRoundTrip returns the longer of the round trips to the other regions, or 0 if both are unknown.
func (view View) GetCrossRegionRoundTrip(group uint32) time.Duration {
	var roundTrip time.Duration
	for region := range clustermap.RegionCount {
		if region != view.Region {
			roundTrip = max(roundTrip, view.getRegionRoundTrip(group, region))
		}
	}
	return roundTrip
}

// getRegionRoundTrip falls back on this node's cell, because it has no connection to the remote holders of another.
func (view View) getRegionRoundTrip(group uint32, region int) time.Duration {
	roundTrip := view.GetRoundTrip(view.GetNode(group, region*view.GetWidth(group)))
	for nodes := view.GetCellNodes(view.Nodes[view.Self].Cell, region); roundTrip == 0 && len(nodes) > 0; nodes = nodes[1:] {
		roundTrip = view.GetRoundTrip(nodes[0])
	}
	return roundTrip
}

// SelectSlots returns the first limit of slots whose holders are no worse than health.
func (view View) SelectSlots(group uint32, slots clustermap.SlotSet, peerHealth health.State, limit int) clustermap.SlotSet {
	var selected clustermap.SlotSet
	for slot := range slots.All() {
		if selected.Count() == limit {
			break
		}
		if view.GetHealth(view.GetNode(group, slot)) <= peerHealth {
			selected = selected.With(slot)
		}
	}
	return selected
}

// GetResponsiveSlots returns those of slots whose holders are responsive.
func (view View) GetResponsiveSlots(group uint32, slots clustermap.SlotSet) clustermap.SlotSet {
	return view.SelectSlots(group, slots, health.Suspect, slots.Count())
}

// GetRegionCandidates returns the replica candidate slots of a region.
func (view View) GetRegionCandidates(group uint32, region int) clustermap.SlotSet {
	return view.GetCandidateSlots(group) & view.GetRegionSlots(group, region)
}

// GetOwnerSlot returns the slot of the region's first responsive candidate, or no slot.
func (view View) GetOwnerSlot(group uint32, region int) clustermap.SlotSet {
	return view.SelectSlots(group, view.GetRegionCandidates(group, region), health.Suspect, 1)
}

// GetActingPrimaries returns the slots of the region's first two responsive candidates, which
// track its heat and hold its replicas.
func (view View) GetActingPrimaries(group uint32, region int) clustermap.SlotSet {
	return view.SelectSlots(group, view.GetRegionCandidates(group, region), health.Suspect, clustermap.PrimaryCount)
}

// IsActingPrimary reports whether replicas of the group belong on this node at present.
func (view View) IsActingPrimary(group uint32) bool {
	return view.HasGroup(group) && view.HoldsSlotIn(group, view.GetActingPrimaries(group, view.Region))
}

// GetHolders returns the current holders of slots, and then their previous holders.
func (view View) GetHolders(group uint32, slots clustermap.SlotSet) []clustermap.NodeIndex {
	holders := make([]clustermap.NodeIndex, 0, slots.Count())
	for slot := range slots.All() {
		holders = append(holders, view.GetNode(group, slot))
	}
	for slot := range slots.All() {
		if previous := view.Groups[group].Slots[slot].Previous; previous != clustermap.NoNode {
			holders = append(holders, previous)
		}
	}
	return holders
}

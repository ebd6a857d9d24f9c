package peer

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// LagTimeout is the least time that a node may take beyond the nodes that received the same write and
// suffice for it.
const LagTimeout = time.Second

// GetGracePeriod returns how long to wait for the remaining nodes of a write that began at startedAt
// and has just reached enough of them. It grows with the write's own latency, so that a full link or
// general overload makes no node count as stalled.
func GetGracePeriod(startedAt time.Time) time.Duration { return max(LagTimeout, time.Since(startedAt)) }

// GetHealth returns how a node has been answering. A node that only a newer map has is down.
func (view View) GetHealth(node clustermap.NodeIndex) health.State {
	if node == view.Self {
		return health.Responsive
	}
	if int(node) >= len(view.Nodes) || view.Nodes[node].State == clustermap.StateRemoved {
		return health.Down
	}
	return view.getPeer(node).GetHealth()
}

// IsResponsive reports whether a node is worth waiting for. A node that is only suspect still is.
func (view View) IsResponsive(node clustermap.NodeIndex) bool {
	return view.GetHealth(node) < health.Unresponsive
}

// GetRoundTrip returns the network round trip to a node, or 0 if it is unknown.
func (view View) GetRoundTrip(node clustermap.NodeIndex) time.Duration {
	return view.getPeer(node).GetRoundTrip()
}

// GetSilenceDuration returns the time since any bytes of an answer last arrived from another node.
func (view View) GetSilenceDuration(node clustermap.NodeIndex) time.Duration {
	return view.getPeer(node).GetSilenceDuration()
}

// GetBulkSilenceDuration is GetSilenceDuration for the answers to calls of rpc.ClassBulk.
func (view View) GetBulkSilenceDuration(node clustermap.NodeIndex) time.Duration {
	return view.getPeer(node).GetBulkSilenceDuration()
}

// GetSendIdleDuration returns the time since another node last reported that a large request of this one is arriving.
func (view View) GetSendIdleDuration(node clustermap.NodeIndex) time.Duration {
	return view.getPeer(node).GetSendIdleDuration()
}

// IsConnected reports whether node is this one, or has answered on a connection that is still open.
func (view View) IsConnected(node clustermap.NodeIndex) bool {
	return node == view.Self || view.getPeer(node).IsConnected()
}

// RecordStatus takes the outcome of a disk operation on node, which is wire.StatusStalled if the caller stops
// waiting for it. wire.StatusOK ends a stall. Start records timeouts itself, and Scatter its results.
func (view View) RecordStatus(node clustermap.NodeIndex, status wire.Status) {
	switch status {
	case wire.StatusStalled:
		view.getPeer(node).AddStall(0)
	case wire.StatusDiskStalled:
		view.getPeer(node).AddStall(diskmonitor.StallTimeout)
	case wire.StatusOK:
		view.getPeer(node).EndStall()
	}
}

// IsStalled reports whether writes and background work should avoid node, if others suffice.
func (view View) IsStalled(node clustermap.NodeIndex) bool { return view.getPeer(node).IsStalled() }

// GetStallDuration returns for how long node has been stalled, or 0.
func (view View) GetStallDuration(node clustermap.NodeIndex) time.Duration {
	return view.getPeer(node).GetStallDuration()
}

// GetStalledSlots returns those of slots whose holders are stalled.
func (view View) GetStalledSlots(group uint32, slots clustermap.SlotSet) (stalled clustermap.SlotSet) {
	for slot := range slots.All() {
		if view.IsStalled(view.GetNode(group, slot)) {
			stalled = stalled.With(slot)
		}
	}
	return stalled
}

// SkipStalled removes each slot whose holder is stalled, if the remaining slots are sufficient.
func (view View) SkipStalled(group uint32, slots clustermap.SlotSet, isSufficient func(clustermap.SlotSet) bool) clustermap.SlotSet {
	for slot := range view.GetStalledSlots(group, slots).All() {
		if isSufficient(slots.Without(slot)) {
			slots = slots.Without(slot)
		}
	}
	return slots
}

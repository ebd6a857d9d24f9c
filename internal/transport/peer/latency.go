package peer

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/latency"
	"github.com/coralreel/coralreel/internal/transport/health"
)

const (
	// acceptedLatency is the mean latency, beyond the round trip, up to which no peer is slow. It covers the wait between two
	// polls of an event loop at each end.
	acceptedLatency = 10 * time.Millisecond
	// slowSampleWeight makes a peer slow after two late responses, or while about a fifth are late.
	slowSampleWeight = 0.25
)

func (network *Network) initializeModels() {
	network.startedAt = time.Now()
	network.machines = map[int]*latency.Machine{}
	for region := range network.links {
		network.links[region].model = latency.Model{AcceptedLatency: acceptedLatency, SlowSampleWeight: slowSampleWeight}
	}
	network.resolverModel = latency.Model{AcceptedLatency: acceptedRebuildDelay, HalfLife: resolverHalfLife, SlowSampleWeight: slowSampleWeight}
	network.resolverModel.NewSource(nil, nil).RecordLatency(acceptedRebuildDelay/2, 0) // The first resolver must not define the typical delay.
}

// addSourcesLocked passes no probe, because every call that starts a silence ends it too.
func (network *Network) addSourcesLocked(added *peerState, node *clustermap.Node) {
	if network.machines[node.Machine] == nil {
		network.machines[node.Machine] = new(latency.Machine)
	}
	added.source = network.links[node.Region].model.NewSource(network.machines[node.Machine], nil)
	added.resolver = network.resolverModel.NewSource(nil, nil)
}

func (view View) readClock() time.Duration { return time.Since(view.network.startedAt) }

// RecordRequest takes a small request that node answers by itself. RecordDuration or RecordEnd must follow.
func (view View) RecordRequest(node clustermap.NodeIndex) {
	peer := view.getPeer(node)
	peer.source.RecordRequest(view.readClock() + peer.GetRoundTrip())
}

// RecordEnd takes the end of a call of RecordRequest whose duration says nothing of node.
func (view View) RecordEnd(node clustermap.NodeIndex) {
	view.getPeer(node).source.RecordResponse(view.readClock())
}

// RecordDuration takes a small call that node has answered by itself. If it read a disk, the sample is scaled by the
// usual latency of the region's reads, so that hard disks are not slow beside calls that need only memory.
func (view View) RecordDuration(node clustermap.NodeIndex, duration time.Duration, hasReadDisk bool) {
	if node == view.Self { // Such a call waits for no other process.
		view.RecordEnd(node)
		return
	}
	link := view.GetLink(node)
	sample := duration - link.RoundTrip
	if usual, typical := link.state.latency.Predict(0), link.state.model.GetTypicalLatency(); hasReadDisk && usual > typical {
		sample = time.Duration(float64(sample) * float64(health.GetLatencyLimit(typical)) / float64(health.GetLatencyLimit(usual)))
	}
	view.getPeer(node).source.RecordLatency(sample, view.readClock())
}

// RecordResponse takes the outcome of a read that is too large for RecordDuration, or that has lost against a hedge.
func (view View) RecordResponse(node clustermap.NodeIndex, isLate bool) {
	view.getPeer(node).source.RecordVerdict(isLate, view.readClock())
}

// RecordFailedRead makes node slow at once.
func (view View) RecordFailedRead(node clustermap.NodeIndex) {
	view.getPeer(node).source.MarkSlow(latency.VerdictPeriod, view.readClock())
}

// RecordSlowReport takes a node that its region's summary lists as slow.
func (view View) RecordSlowReport(node clustermap.NodeIndex) {
	if node < 0 || int(node) >= len(view.Nodes) || node == view.Self {
		return
	}
	if view.Nodes[node].Region != view.Region && view.Nodes[node].Cell != view.Nodes[view.Self].Cell { // No read calls it.
		return
	}
	view.getPeer(node).source.MarkSlow(0, view.readClock())
}

// GetSlowLatency returns the expected wait for node if reads should avoid it, and otherwise 0. It reads no clock for a healthy node.
func (view View) GetSlowLatency(node clustermap.NodeIndex) time.Duration {
	switch peer := view.getPeer(node); {
	case peer.IsStalled():
		return LagTimeout
	case peer.source.MayBeSlow():
		return peer.source.GetSlowLatency(view.readClock())
	}
	return 0
}

// IsSlow reports whether reads should avoid node, if others suffice.
func (view View) IsSlow(node clustermap.NodeIndex) bool { return view.GetSlowLatency(node) > 0 }

// GetSlowSlots returns those of slots whose holders are slow.
func (view View) GetSlowSlots(group uint32, slots clustermap.SlotSet) (slow clustermap.SlotSet) {
	for slot := range slots.All() {
		if view.IsSlow(view.GetNode(group, slot)) {
			slow = slow.With(slot)
		}
	}
	return slow
}

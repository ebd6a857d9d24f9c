package peer

import (
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/health"
)

// Link is the path from this node to the peers of one region, with their measured latency.
type Link struct {
	RoundTrip time.Duration
	network   *Network
	state     *linkState
}

type linkState struct {
	latency health.Latency
	// lastReadAt is the time of the latest response to a read, in Unix nanoseconds.
	lastReadAt atomic.Int64
	// outageAt is the latest call of RecordOutage, in Unix nanoseconds.
	outageAt atomic.Int64
}

func (state *linkState) getLastReadTime() time.Time { return time.Unix(0, state.lastReadAt.Load()) }

// GetLink returns the link to the region of node.
func (view View) GetLink(node clustermap.NodeIndex) Link {
	return Link{RoundTrip: view.GetRoundTrip(node), network: view.network, state: &view.network.links[view.Nodes[node].Region]}
}

// PredictLatency returns the usual latency of a read of sizeBytes.
func (link Link) PredictLatency(sizeBytes int64) time.Duration {
	return link.RoundTrip + link.state.latency.Predict(sizeBytes)
}

// GetLatencyLimit returns the latency above which a read of sizeBytes is late, and worth a hedge.
func (link Link) GetLatencyLimit(sizeBytes int64) time.Duration {
	return link.RoundTrip + health.GetLatencyLimit(link.state.latency.Predict(sizeBytes))
}

// GetLastReadTime returns when a peer of the region last answered a read.
func (link Link) GetLastReadTime() time.Time { return link.state.getLastReadTime() }

// RecordResponse takes the response of node to a read that was sent at sentAt, and was late from lateAt.
func (link Link) RecordResponse(node clustermap.NodeIndex, sizeBytes int64, sentAt, lateAt time.Time) {
	now := time.Now()
	link.network.GetView().RecordResponse(node, now.After(lateAt))
	link.state.latency.AddSample(sizeBytes, now.Sub(sentAt)-link.RoundTrip)
	link.state.lastReadAt.Store(now.UnixNano())
}

// RecordOutage takes the observation that the region answers, but that many of its peers cannot read.
func (link Link) RecordOutage() { link.state.outageAt.Store(time.Now().UnixNano()) }

// HasRecentOutage reports whether RecordOutage was called within health.DownTimeout.
func (link Link) HasRecentOutage() bool {
	return time.Since(time.Unix(0, link.state.outageAt.Load())) < health.DownTimeout
}

// RecordLateCall takes a read that was abandoned after its latency limit.
func (view View) RecordLateCall(node clustermap.NodeIndex) { view.RecordResponse(node, true) }

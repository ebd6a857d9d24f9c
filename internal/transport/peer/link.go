package peer

import (
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/latency"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/health"
)

// Link is the path from this node to the peers of one region, with their measured latency.
type Link struct {
	RoundTrip time.Duration
	state     *linkState
}

type linkState struct {
	latency health.Latency
	// model compares the peers of the region. Its samples exclude the round trip.
	model latency.Model
	// lastReadAt is the time of the latest response to a read, in Unix nanoseconds.
	lastReadAt atomic.Int64
	// watchTrigger ends the idle sleep of the link's watcher.
	watchTrigger wait.Trigger
}

func (state *linkState) getLastReadTime() time.Time { return time.Unix(0, state.lastReadAt.Load()) }

// GetLink returns the link to the region of node.
func (view View) GetLink(node clustermap.NodeIndex) Link {
	return Link{RoundTrip: view.GetRoundTrip(node), state: &view.network.links[view.Nodes[node].Region]}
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

// RecordLatency takes the latency of a read of sizeBytes that node has answered from its disks.
func (view View) RecordLatency(node clustermap.NodeIndex, sizeBytes int64, duration time.Duration) {
	link := view.GetLink(node)
	link.state.latency.AddSample(sizeBytes, duration-link.RoundTrip)
	if now := time.Now().UnixNano(); time.Duration(now-link.state.lastReadAt.Swap(now)) >= watchDuration {
		for region := range view.network.links {
			view.network.links[region].watchTrigger.Fire()
		}
	}
}

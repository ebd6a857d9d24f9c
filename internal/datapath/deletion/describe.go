package deletion

import (
	"context"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// minLossSilence is how long a node that answers no ping must have sent nothing to count as stopped. It is just
// below two of the intervals at which a node calls its predecessor.
const minLossSilence = 1800 * time.Millisecond

func (feed *Feed) handleDescribeLog(ctx context.Context, _ peer.Origin, request *wire.DescribeLogRequest) (*wire.LogDescription, error) {
	view := feed.Network.GetView()
	startTimes := fetchStartTimes(ctx, view, request.ProbedNodes)
	reachedNodes := slices.DeleteFunc(slices.Clone(request.ProbedNodes), func(node clustermap.NodeIndex) bool {
		_, hasAnswered := startTimes[node]
		return !hasAnswered && !isBusy(view, node)
	})
	feed.mutex.RLock()
	defer feed.mutex.RUnlock()
	return &wire.LogDescription{UptimeMillis: time.Since(feed.log.createdAt).Milliseconds() + 1, ReachedNodes: reachedNodes}, nil
}

// isBusy reports whether a node that has not answered a call still answers pings, or has lately sent any bytes.
func isBusy(view peer.View, node clustermap.NodeIndex) bool {
	state := view.GetHealth(node)
	return state < health.Unresponsive || state == health.Unresponsive && view.GetSilenceDuration(node) < minLossSilence
}

// fetchStartTimes returns a lower bound of the start of the process of each of nodes that answers.
func fetchStartTimes(ctx context.Context, view peer.View, nodes []clustermap.NodeIndex) map[clustermap.NodeIndex]time.Time {
	requests := map[clustermap.NodeIndex]*wire.DescribeLogRequest{}
	for _, node := range nodes {
		if view.IsResponsive(node) {
			requests[node] = &wire.DescribeLogRequest{}
		}
	}
	sentAt, startTimes := time.Now(), map[clustermap.NodeIndex]time.Time{}
	for reply := range peer.Broadcast(ctx, view, wire.DescribeLog, requests, peer.Options{Timeout: announceTimeout}) {
		if reply.Err == nil {
			startTimes[reply.Node] = sentAt.Add(-time.Duration(reply.Response.UptimeMillis) * time.Millisecond)
		}
	}
	return startTimes
}

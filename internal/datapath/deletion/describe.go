package deletion

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func (feed *Feed) handleDescribeLog(ctx context.Context, _ peer.Origin, request *wire.DescribeLogRequest) (*wire.LogDescription, error) {
	reachedNodes := slices.Collect(maps.Keys(fetchStartTimes(ctx, feed.Network.GetView(), request.ProbedNodes)))
	feed.mutex.RLock()
	defer feed.mutex.RUnlock()
	return &wire.LogDescription{UptimeMillis: time.Since(feed.log.createdAt).Milliseconds() + 1, ReachedNodes: reachedNodes}, nil
}

// fetchStartTimes returns a lower bound of the start of the process of each of nodes that answers. That is
// the zero time for releases up to 0.3.0, which answer with an error.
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
		} else if _, isAnswer := errors.AsType[*rpc.RemoteError](reply.Err); isAnswer {
			startTimes[reply.Node] = time.Time{}
		}
	}
	return startTimes
}

package deletion

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/clock"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// probeInterval leaves time for a few probes within the 5 s in which a deletion must be visible.
const probeInterval = time.Second

// runProbes detects the two ways of missing deletions that no sender reports, until ctx ends.
//
//   - Nobody calls a removed node. The response to a ping carries the neighbor's map epoch, so the
//     node learns of its removal while no controller answers its heartbeats.
//   - A machine that resumes may be a snapshot, whose senders' cursors are ahead of its memory.
func (feed *Feed) runProbes(ctx context.Context) {
	previous := feed.Clock.GetInstant()
	wait.RunOnTicks(ctx, probeInterval, func() {
		now := feed.Clock.GetInstant()
		if clock.GetSuspendedTime(previous, now) > probeInterval {
			feed.PurgeAll()
		}
		previous = now
		if feed.IsMapConfirmed == nil || !feed.IsMapConfirmed() {
			feed.pingNeighbor(feed.Network.GetView())
		}
	})
}

// pingNeighbor pings a random responsive neighbor, preferably of another region: a whole region may
// have been removed.
func (feed *Feed) pingNeighbor(view peer.View) {
	var local, remote []clustermap.NodeIndex
	feed.mutex.RLock()
	for node := range feed.neighbors {
		if view.Nodes[node].Region == view.Region {
			local = append(local, node)
		} else {
			remote = append(remote, node)
		}
	}
	feed.mutex.RUnlock()
	for _, nodes := range [][]clustermap.NodeIndex{remote, local} {
		if nodes = slices.DeleteFunc(nodes, func(node clustermap.NodeIndex) bool { return !view.IsResponsive(node) }); len(nodes) > 0 {
			peer.Notify(view, nodes[rand.N(len(nodes))], wire.Ping, &wire.PingRequest{}, peer.Options{Timeout: announceTimeout})
			return
		}
	}
}

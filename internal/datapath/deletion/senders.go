package deletion

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/durability"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// A node's senders are the nodes that have it as a neighbor. A sender that restarts or leaves the
// cluster takes the deletions that it had not delivered with it. The overlay delivers them anyway if
// the affected senders are within the fault budget. Otherwise the receiver empties its cache.
// The receiver decides, so nothing depends on what a sender persisted before it lost power.

// senderTable is the state of runSenderChecks.
type senderTable struct {
	checkedAt time.Time
	// pulledAt has, for each sender as of checkedAt, a time up to which this node lacks none of its log.
	pulledAt map[clustermap.NodeIndex]time.Time
}

// runSenderChecks checks the senders after each first announcement of a process, until ctx ends.
func (feed *Feed) runSenderChecks(ctx context.Context) {
	view := feed.Network.GetView()
	table := senderTable{checkedAt: feed.startedAt, pulledAt: map[clustermap.NodeIndex]time.Time{}}
	table.addSenders(listSenders(view.Map, view.Self))
	for {
		select {
		case <-feed.checkTrigger:
			feed.checkSenders(ctx, &table)
		case <-ctx.Done():
			return
		}
	}
}

func (table *senderTable) addSenders(senders []clustermap.NodeIndex) {
	for _, sender := range senders {
		if _, isKnown := table.pulledAt[sender]; !isKnown {
			table.pulledAt[sender] = table.checkedAt
		}
	}
}

// checkSenders pulls the undelivered deletions of the current and the former senders. It empties the
// cache if too many of them are silent, or have a log that starts after the previous pull.
func (feed *Feed) checkSenders(ctx context.Context, table *senderTable) {
	view := feed.Network.GetView()
	current := listSenders(view.Map, view.Self)
	table.addSenders(current)
	table.checkedAt = time.Now()
	var missing []durability.Holder
	requests := peer.BuildRequests(slices.Collect(maps.Keys(table.pulledAt)), &wire.Empty{})
	for reply := range peer.Broadcast(ctx, view, wire.PullDeletions, requests, peer.Options{Timeout: announceTimeout}) {
		if reply.Err != nil || time.Duration(reply.Response.UptimeMillis)*time.Millisecond < time.Since(table.pulledAt[reply.Node]) {
			missing = append(missing, durability.Holder{Region: view.Nodes[reply.Node].Region, Machine: view.Nodes[reply.Node].Machine})
		}
		if reply.Err == nil {
			feed.applyAnnouncement(&reply.Response.Pending)
			table.pulledAt[reply.Node] = table.checkedAt
		}
	}
	maps.DeleteFunc(table.pulledAt, func(sender clustermap.NodeIndex, _ time.Time) bool { return !slices.Contains(current, sender) })
	if !durability.IsWithinFaultBudget(missing) {
		feed.PurgeAll()
		for sender := range table.pulledAt {
			table.pulledAt[sender] = table.checkedAt
		}
	}
}

func (feed *Feed) handlePullDeletions(_ context.Context, origin peer.Origin, _ *wire.Empty) (*wire.PulledDeletions, error) {
	view := feed.Network.GetView()
	response := &wire.PulledDeletions{UptimeMillis: time.Since(feed.startedAt).Milliseconds()}
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	feed.followMap(view)
	if caller, isNode := view.FindNode(origin.Name); isNode && feed.neighbors[caller] != nil {
		response.Pending, _ = feed.readLog(feed.neighbors[caller].cursor, logCapacity)
	}
	return response, nil
}

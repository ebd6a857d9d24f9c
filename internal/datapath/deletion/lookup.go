package deletion

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// After its region's isolation, a node can lack deletions for longer than deliveryDeadline: while a backlog crosses a slow link, or
// until repair has pulled the tombstones of a gap. Before it first serves a video, it then looks up the video's tombstone in
// the other regions. Without an answer the read proceeds, because this region may have the last replicas.

const (
	// backlogTimeout is how long the first confirmation after a disconnection may take before reads need a lookup.
	backlogTimeout = 2 * time.Second
	// lookupDuration is how long reads need a lookup.
	lookupDuration = 2 * time.Minute
	// maxLookupWait is how long the reads of a video wait for its lookup. A later answer still purges the video.
	maxLookupWait = time.Second
	// maxLookupCount is how many lookups a node remembers. Beyond it, videos are looked up again.
	maxLookupCount = 1 << 16
	// maxRunningLookupCount keeps lookups from filling a slow link. Beyond it, a read proceeds without one.
	maxRunningLookupCount = 64
)

// lookupTable holds the lookups of one lookupDuration.
type lookupTable struct {
	startedAt    time.Time
	runningCount atomic.Int32

	mutex sync.RWMutex
	waits map[uint64]context.Context // By ID.GetHash. Each ends when the video's reads may proceed.
}

func (feed *Feed) recordIsolation() {
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	feed.isolatedAt = time.Now()
}

// enableLookups applies only if an isolation has outlasted the latest confirmation, so a full link alone delays no read.
// A start seconds before the other regions counts as an isolation. It keeps the current table, because a slow link reports one gap repeatedly.
func (feed *Feed) enableLookups() {
	feed.mutex.RLock()
	defer feed.mutex.RUnlock()
	if confirmedAt := feed.coverage.until; confirmedAt.Equal(feed.log.createdAt) || feed.isolatedAt.Sub(confirmedAt) <= maxConfirmationAge {
		return
	}
	if table := (&lookupTable{startedAt: time.Now(), waits: map[uint64]context.Context{}}); feed.lookups.CompareAndSwap(nil, table) {
		time.AfterFunc(lookupDuration, func() { feed.lookups.Store(nil) })
	}
}

// findLookupTable returns nil unless the video needs a lookup. Usually it costs one atomic load.
func (feed *Feed) findLookupTable(id *videoid.ID) *lookupTable {
	if table := feed.lookups.Load(); table != nil && id.GetCreatedAt().Before(table.startedAt) {
		return table
	}
	return nil
}

// NeedsLookup reports whether a read of the video must call AwaitLookup. It never blocks.
func (feed *Feed) NeedsLookup(id videoid.ID) bool {
	table := feed.findLookupTable(&id)
	if table == nil {
		return false
	}
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	waitContext, isStarted := table.waits[id.GetHash()]
	return !isStarted || waitContext.Err() == nil
}

// AwaitLookup precedes each read of a video, and IsDeleted must follow it. The lookup runs under nodeContext, because
// it serves every read of the video.
func (feed *Feed) AwaitLookup(nodeContext context.Context, id videoid.ID) {
	if table := feed.findLookupTable(&id); table != nil && !feed.IsDeleted(id) {
		if done := feed.joinLookup(nodeContext, table, id); done != nil {
			<-done
		}
	}
}

// joinLookup returns nil if maxRunningLookupCount lookups of other videos are running.
func (feed *Feed) joinLookup(ctx context.Context, table *lookupTable, id videoid.ID) <-chan struct{} {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if waitContext, isStarted := table.waits[id.GetHash()]; isStarted {
		return waitContext.Done()
	}
	if table.runningCount.Load() >= maxRunningLookupCount {
		return nil
	}
	if len(table.waits) == maxLookupCount {
		clear(table.waits)
	}
	waitContext, endWait := context.WithTimeout(ctx, maxLookupWait)
	table.waits[id.GetHash()] = waitContext
	table.runningCount.Add(1)
	go func() {
		defer table.runningCount.Add(-1)
		feed.runLookup(ctx, id, endWait)
	}()
	return waitContext.Done()
}

// runLookup calls endWait after its first attempt. It repeats an unanswered one, because the candidates may reconnect later
// than the source of the first confirmation.
func (feed *Feed) runLookup(ctx context.Context, id videoid.ID, endWait func()) {
	for startedAt := time.Now(); time.Since(startedAt) < deliveryDeadline; {
		status := feed.findTombstone(ctx, id)
		if status == wire.StatusDeleted {
			feed.mutex.Lock()
			feed.foundTombstones.addIDs([]videoid.ID{id}, nil)
			feed.mutex.Unlock()
			feed.Purge(id)
		}
		if endWait(); status != wire.StatusFailed || !wait.Sleep(ctx, pullInterval) {
			return
		}
	}
}

// findTombstone asks through a candidate of this region if the video is in another cell, to whose remote nodes this one has no connections.
func (feed *Feed) findTombstone(ctx context.Context, id videoid.ID) wire.Status {
	view, group := feed.Network.GetView(), id.GetGroup()
	if !view.HasGroup(group) {
		return wire.StatusFailed
	}
	relay := view.Self
	for slot := range view.GetOwnerSlot(group, view.Region).All() {
		if owner := view.GetNode(group, slot); view.Nodes[owner].Cell != view.Nodes[view.Self].Cell {
			relay = owner
		}
	}
	options := peer.Options{Timeout: maxPullDuration + announceTimeout, HandlerTime: maxLookupWait}
	response, err := peer.Call(ctx, view, relay, wire.FindTombstone, &wire.IDList{IDs: []videoid.ID{id}}, options)
	if err != nil || len(response.Statuses) != 1 {
		return wire.StatusFailed
	}
	return response.Statuses[0]
}

// handleFindTombstone asks one candidate of each other region. A delete during this region's isolation needed all of them.
func (feed *Feed) handleFindTombstone(ctx context.Context, _ peer.Origin, request *wire.IDList) (*wire.StatusList, error) {
	view := feed.Network.GetView()
	if len(request.IDs) != 1 || !view.HasGroup(request.IDs[0].GetGroup()) {
		return nil, fmt.Errorf("a tombstone lookup takes exactly one video of a known group: videoCount=%d", len(request.IDs))
	}
	group, requests := request.IDs[0].GetGroup(), map[clustermap.NodeIndex]*wire.InspectRequest{}
	for offset := 1; offset < clustermap.RegionCount; offset++ {
		for slot := range view.GetOwnerSlot(group, (view.Region+offset)%clustermap.RegionCount).All() {
			requests[view.GetNode(group, slot)] = &wire.InspectRequest{IDs: request.IDs}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, maxPullDuration) // Unlike a call's own timeout, it includes the wait behind large messages.
	defer cancel()
	status := wire.StatusFailed
	for reply := range peer.Broadcast(ctx, view, wire.Inspect, requests, peer.Options{Timeout: maxPullDuration}) {
		if reply.Err != nil || len(reply.Response.Holdings) != 1 {
			continue
		}
		if answer := reply.Response.Holdings[0].Status; answer == wire.StatusOK || answer == wire.StatusDeleted {
			status = answer
		}
		if status == wire.StatusDeleted {
			break
		}
	}
	return &wire.StatusList{Statuses: []wire.Status{status}}, nil
}

package deletion

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// logCapacity is ten minutes of deletions at 100 a second. A neighbor that is unreachable for
	// longer is notified of the gap, and empties its cache.
	logCapacity = 65536
	// replayCount is how many earlier deletions a new neighbor gets, to cover the change of neighbors.
	replayCount     = 1024
	maxBatchSize    = 8192
	batchDelay      = 20 * time.Millisecond
	resendInterval  = 250 * time.Millisecond
	announceTimeout = 2 * time.Second
)

// Options are the dependencies of a Feed.
type Options struct {
	Network *peer.Network
	// Purge removes a video from this node's memory, and PurgeAll every video.
	Purge    func(id videoid.ID)
	PurgeAll func()
	// Store persists the tombstones of those videos that this node is a holder of.
	Store func(ids []videoid.ID)
	// Values keeps the set of lagging neighbors across restarts.
	Values ValueStore
}

// Feed floods deletions over an overlay of bounded degree. Each neighbor has a cursor into this
// node's log, so one that was cut off gets what it missed as soon as it answers again.
type Feed struct {
	Options
	trigger wait.Trigger
	// savedLagging is the encoded set of lagging neighbors in Values. Only Run uses it.
	savedLagging []byte

	mutex     sync.RWMutex
	log       []videoid.ID
	logStart  uint64 // The sequence number of log[0].
	logged    map[videoid.ID]struct{}
	epoch     clustermap.Epoch // Of the map from which neighbors was computed.
	neighbors map[clustermap.NodeIndex]*neighbor
}

type neighbor struct {
	cursor       uint64 // The sequence number of the first deletion that it has not acknowledged.
	isSending    bool
	isFormer     bool      // It is forgotten once it has caught up.
	hasGap       bool      // It lacks deletions that an earlier process of this node had logged.
	pendingSince time.Time // Of the first announcement that it has not acknowledged, or zero.
}

// NewFeed returns a Feed, and registers its handlers.
func NewFeed(options Options) *Feed {
	feed := &Feed{
		Options: options, trigger: wait.NewTrigger(),
		logged: map[videoid.ID]struct{}{}, neighbors: map[clustermap.NodeIndex]*neighbor{},
	}
	peer.Handle(options.Network, wire.Announce, feed.handleAnnounce)
	return feed
}

// IsDeleted reports whether the video is among the most recent deletions.
func (feed *Feed) IsDeleted(id videoid.ID) bool {
	feed.mutex.RLock()
	defer feed.mutex.RUnlock()
	_, isDeleted := feed.logged[id]
	return isDeleted
}

// Publish purges deleted videos from this node's memory and announces them. It returns those that
// the feed had not seen.
func (feed *Feed) Publish(ids []videoid.ID) (newIDs []videoid.ID) {
	feed.mutex.Lock()
	for _, id := range ids {
		if _, isLogged := feed.logged[id]; isLogged {
			continue
		}
		if len(feed.log) == logCapacity {
			delete(feed.logged, feed.log[0])
			feed.log, feed.logStart = feed.log[1:], feed.logStart+1
		}
		feed.log, feed.logged[id], newIDs = append(feed.log, id), struct{}{}, append(newIDs, id)
	}
	feed.mutex.Unlock()
	// A video that another goroutine has logged may not be purged yet, so all of them are.
	for _, id := range ids {
		feed.Purge(id)
	}
	if len(newIDs) > 0 {
		feed.trigger.Fire()
	}
	return newIDs
}

func (feed *Feed) handleAnnounce(_ context.Context, _ peer.Origin, announcement *wire.Announcement) (*wire.Empty, error) {
	newIDs := feed.Publish(announcement.IDs)
	if announcement.HasGap {
		feed.PurgeAll()
	}
	feed.Store(newIDs)
	return &wire.Empty{}, nil
}

// Run sends announcements until ctx ends.
func (feed *Feed) Run(ctx context.Context) {
	feed.loadLaggingNeighbors()
	for timeout := time.Duration(0); feed.trigger.Wait(ctx, timeout) && wait.Sleep(ctx, batchDelay); {
		timeout = time.Hour
		if feed.announceDeletions(feed.Network.GetView()) {
			timeout = resendInterval
		}
		feed.saveLaggingNeighbors()
	}
}

// announceDeletions sends each neighbor what it lacks, and reports whether any has not yet acknowledged all.
func (feed *Feed) announceDeletions(view peer.View) (isPending bool) {
	var sends []func()
	feed.mutex.Lock()
	feed.followMap(view)
	logEnd := feed.logStart + uint64(len(feed.log))
	for node, target := range feed.neighbors {
		if target.cursor == logEnd && !target.hasGap {
			if target.isFormer {
				delete(feed.neighbors, node)
			}
			continue
		}
		isPending = true
		if target.isSending {
			continue
		}
		first := max(target.cursor, feed.logStart)
		end := min(logEnd, first+maxBatchSize)
		announcement := &wire.Announcement{IDs: feed.log[first-feed.logStart : end-feed.logStart], HasGap: target.cursor < first || target.hasGap}
		target.isSending = true
		if target.pendingSince.IsZero() {
			target.pendingSince = time.Now()
		}
		sends = append(sends, func() { feed.sendAnnouncement(view, node, target, announcement, end) })
	}
	feed.mutex.Unlock()
	for _, send := range sends {
		send()
	}
	return isPending
}

func (feed *Feed) sendAnnouncement(view peer.View, node clustermap.NodeIndex, target *neighbor, announcement *wire.Announcement, end uint64) {
	peer.Start(view, node, wire.Announce, announcement, peer.Options{Timeout: announceTimeout}, func(_ *wire.Empty, err error) {
		feed.mutex.Lock()
		defer feed.mutex.Unlock()
		target.isSending = false
		if err == nil {
			target.cursor, target.hasGap, target.pendingSince = end, false, time.Time{}
			feed.trigger.Fire()
		}
	})
}

func (feed *Feed) followMap(view peer.View) {
	if feed.epoch == view.Epoch {
		return
	}
	cursor := feed.logStart
	if feed.epoch != 0 {
		cursor += uint64(max(0, len(feed.log)-replayCount))
	}
	feed.epoch = view.Epoch
	current := listNeighbors(view.Map, view.Self)
	for node, target := range feed.neighbors {
		target.isFormer = !slices.Contains(current, node)
		if view.Nodes[node].State == clustermap.StateRemoved {
			delete(feed.neighbors, node)
		}
	}
	for _, node := range current {
		if feed.neighbors[node] == nil {
			feed.neighbors[node] = &neighbor{cursor: cursor}
		}
	}
}

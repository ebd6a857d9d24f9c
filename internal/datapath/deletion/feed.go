package deletion

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/clock"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// logCapacity is ten minutes of deletions at 100 a second. A neighbor that is unreachable for
	// longer is notified of the gap, and empties its cache.
	logCapacity = 65536
	// replayCount is how many earlier deletions a new or restarted neighbor gets. They cover the change
	// of neighbors, and keep it from caching a video whose holder has yet to learn of its deletion.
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
	Clock clock.Clock
	// IsMapConfirmed reports whether the controllers have just confirmed this node's map. It may be nil.
	IsMapConfirmed func() bool
}

// Feed floods deletions over an overlay of bounded degree. Each neighbor has a cursor into this
// node's log, so one that was cut off gets what it missed as soon as it answers again.
type Feed struct {
	Options
	startedAt             time.Time
	trigger, checkTrigger wait.Trigger

	mutex     sync.RWMutex
	log       []videoid.ID
	logStart  uint64 // The sequence number of log[0].
	logged    map[videoid.ID]struct{}
	epoch     clustermap.Epoch // Of the map from which neighbors was computed.
	neighbors map[clustermap.NodeIndex]*neighbor
}

type neighbor struct {
	cursor      uint64 // The sequence number of the first deletion that it has not acknowledged.
	isSending   bool
	isFormer    bool // It is forgotten once it has caught up.
	hasAnswered bool // It has acknowledged an announcement of this process.
	needsReplay bool // It has restarted, so cursor moves back before the next announcement.
}

// NewFeed returns a Feed, and registers its handlers.
func NewFeed(options Options) *Feed {
	feed := &Feed{
		Options: options, startedAt: time.Now(), trigger: wait.NewTrigger(), checkTrigger: wait.NewTrigger(),
		logged: map[videoid.ID]struct{}{}, neighbors: map[clustermap.NodeIndex]*neighbor{},
	}
	// A node without a writable disk installs no map, but still serves its cache.
	peer.HandleWithAnyMap(options.Network, wire.Announce, feed.handleAnnounce)
	peer.Handle(options.Network, wire.PullDeletions, feed.handlePullDeletions)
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

func (feed *Feed) handleAnnounce(_ context.Context, origin peer.Origin, announcement *wire.Announcement) (*wire.Empty, error) {
	if announcement.IsFirst {
		feed.checkTrigger.Fire()
		feed.requestReplay(origin.Name)
	}
	feed.applyAnnouncement(announcement)
	return &wire.Empty{}, nil
}

func (feed *Feed) applyAnnouncement(announcement *wire.Announcement) {
	newIDs := feed.Publish(announcement.IDs)
	if announcement.HasGap {
		feed.PurgeAll()
	}
	feed.Store(newIDs)
}

func (feed *Feed) requestReplay(name string) {
	node, isNode := feed.Network.GetView().FindNode(name)
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	if target := feed.neighbors[node]; isNode && target != nil {
		target.needsReplay = true
		feed.trigger.Fire()
	}
}

// HandleMapChange must be called after each new map is installed.
func (feed *Feed) HandleMapChange() { feed.trigger.Fire() }

// Run sends announcements, and detects missed ones, until ctx ends.
func (feed *Feed) Run(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { feed.runSenderChecks(ctx) })
	loops.Go(func() { feed.runProbes(ctx) })
	for timeout := time.Duration(0); feed.trigger.Wait(ctx, timeout) && wait.Sleep(ctx, batchDelay); {
		timeout = time.Hour
		if feed.announceDeletions(feed.Network.GetView()) {
			timeout = resendInterval
		}
	}
}

// announceDeletions sends each neighbor what it lacks, and reports whether any has not yet acknowledged all.
func (feed *Feed) announceDeletions(view peer.View) (isPending bool) {
	var sends []func()
	feed.mutex.Lock()
	feed.followMap(view)
	logEnd := feed.logStart + uint64(len(feed.log))
	for node, target := range feed.neighbors {
		if target.needsReplay && !target.isSending {
			target.cursor, target.needsReplay = min(target.cursor, feed.getReplayStart()), false
		}
		if target.cursor == logEnd && target.hasAnswered {
			if target.isFormer {
				delete(feed.neighbors, node)
			}
			continue
		}
		isPending = true
		if target.isSending {
			continue
		}
		announcement, end := feed.readLog(target.cursor, maxBatchSize)
		announcement.IsFirst, target.isSending = !target.hasAnswered, true
		sends = append(sends, func() { feed.sendAnnouncement(view, node, target, &announcement, end) })
	}
	feed.mutex.Unlock()
	for _, send := range sends {
		send()
	}
	return isPending
}

// readLog returns at most limit deletions from cursor on, and the cursor that follows them.
func (feed *Feed) readLog(cursor, limit uint64) (announcement wire.Announcement, end uint64) {
	first := max(cursor, feed.logStart)
	end = min(feed.logStart+uint64(len(feed.log)), first+limit)
	return wire.Announcement{IDs: feed.log[first-feed.logStart : end-feed.logStart], HasGap: cursor < first}, end
}

func (feed *Feed) getReplayStart() uint64 {
	return feed.logStart + uint64(max(0, len(feed.log)-replayCount))
}

func (feed *Feed) sendAnnouncement(view peer.View, node clustermap.NodeIndex, target *neighbor, announcement *wire.Announcement, end uint64) {
	peer.Start(view, node, wire.Announce, announcement, peer.Options{Timeout: announceTimeout}, func(_ *wire.Empty, err error) {
		feed.mutex.Lock()
		defer feed.mutex.Unlock()
		target.isSending = false
		if err == nil {
			target.cursor, target.hasAnswered = end, true
			feed.trigger.Fire()
		}
	})
}

func (feed *Feed) followMap(view peer.View) {
	if view.Epoch <= feed.epoch {
		return
	}
	cursor := feed.logStart
	if feed.epoch != 0 {
		cursor = feed.getReplayStart()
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

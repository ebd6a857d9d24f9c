package deletion

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/datapath/freshness"
	"github.com/coralreel/coralreel/internal/platform/clock"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	maxBatchSize    = 8192
	batchDelay      = 20 * time.Millisecond
	resendInterval  = 250 * time.Millisecond
	announceTimeout = 2 * time.Second
	// maxCrossRegionBacklog is the most deletions that a neighbor in another region is sent at once. It pulls the earlier
	// ones from one source. Its six senders would each send a copy, and fill the link that its lookups need.
	maxCrossRegionBacklog = 256
	// Beyond recoveryBurstCount, recoveries start one extra confirmation per recoveryInterval, because congested peers keep flapping.
	recoveryBurstCount = 8
	recoveryInterval   = 5 * time.Second
)

// Options are the dependencies of a Feed.
type Options struct {
	Network   *peer.Network
	Freshness *freshness.Tracker
	// Purge removes a video from this node's memory.
	Purge func(id videoid.ID)
	// OnGap runs when this node's records have become stale.
	OnGap func()
	// Store persists the tombstones of those videos that this node is a holder of.
	Store func(ids []videoid.ID)
	// MergeRecords takes the announced records of the groups in which this node holds a candidate slot. It does not block.
	MergeRecords func(records []visibility.Record)
	Clock        clock.Clock
}

// Feed floods deletions over an overlay of bounded degree. Each neighbor has a cursor into this
// node's log, so one that was cut off gets what it missed as soon as it answers again.
type Feed struct {
	Options
	trigger, pullTrigger, historyTrigger, monitorTrigger wait.Trigger

	recoveryLimiter *rate.Limiter

	mutex        sync.RWMutex
	log          *deletionLog
	coverage     coverage
	history      history
	regionalLogs regionalLogs
	epoch        clustermap.Epoch // Of the map from which neighbors was computed.
	neighbors    map[clustermap.NodeIndex]*neighbor

	foundTombstones *deletionLog // The results of lookups. They are neither announced nor stored.
}

type neighbor struct {
	cursor      uint64 // The sequence number of the first deletion that it has not acknowledged.
	isSending   bool
	hasAnswered bool // It has acknowledged an announcement of this process.
}

// NewFeed returns a Feed, and registers its handlers.
func NewFeed(options Options) *Feed {
	log := newDeletionLog(options.Freshness)
	feed := &Feed{
		Options: options, trigger: wait.NewTrigger(), pullTrigger: wait.NewTrigger(), historyTrigger: wait.NewTrigger(),
		log: log, coverage: coverage{since: log.createdAt, until: log.createdAt}, history: history{copied: newDeletionLog(options.Freshness)},
		neighbors: map[clustermap.NodeIndex]*neighbor{}, recoveryLimiter: rate.NewLimiter(rate.Every(recoveryInterval), recoveryBurstCount),
		foundTombstones: newDeletionLog(options.Freshness), monitorTrigger: wait.NewTrigger(),
	}
	feed.resetHistoryLocked()
	// A node that cannot get its caller's map still serves its cache.
	peer.HandleWithAnyMap(options.Network, wire.Announce, feed.handleAnnounce)
	peer.HandleWithAnyMap(options.Network, wire.PullDeletions, feed.handlePullDeletions)
	peer.HandleWithAnyMap(options.Network, wire.DescribeLog, feed.handleDescribeLog)
	return feed
}

// IsDeleted reports whether the video is among the most recent deletions.
func (feed *Feed) IsDeleted(id videoid.ID) bool {
	feed.mutex.RLock()
	defer feed.mutex.RUnlock()
	return feed.log.containsID(id) || feed.history.copied.containsID(id) || feed.foundTombstones.containsID(id)
}

// Publish purges deleted videos from this node's memory and announces them.
func (feed *Feed) Publish(ids []videoid.ID) { feed.logDeletions(ids, nil) }

// logDeletions is Publish for deletions that have passed hopCounts nodes. It returns those that the feed had not seen.
func (feed *Feed) logDeletions(ids []videoid.ID, hopCounts []byte) (newIDs []videoid.ID) {
	feed.mutex.Lock()
	newIDs = feed.log.addIDs(ids, hopCounts)
	feed.mutex.Unlock()
	// A video that another goroutine has logged may not be purged yet, so all of them are.
	feed.purgeVideos(ids)
	if slices.ContainsFunc(newIDs, isGapMarker) {
		feed.MarkDataStale()
	}
	if len(newIDs) > 0 {
		feed.trigger.Fire()
	}
	return newIDs
}

// recordTombstone takes a deletion that a lookup has found.
func (feed *Feed) recordTombstone(id videoid.ID) {
	feed.mutex.Lock()
	feed.foundTombstones.addIDs([]videoid.ID{id}, nil)
	feed.mutex.Unlock()
	feed.purgeVideos([]videoid.ID{id})
}

// purgeVideos removes deleted videos from this node's memory. IsDeleted must report them already.
func (feed *Feed) purgeVideos(ids []videoid.ID) {
	for _, id := range ids {
		feed.Freshness.UpdateState(func(state *freshness.State) { state.RecordDeletion(id) })
		feed.Purge(id)
	}
}

// MarkDataStale follows each gap. It evicts nothing.
func (feed *Feed) MarkDataStale() {
	feed.Freshness.UpdateState((*freshness.State).RecordGap)
	feed.OnGap()
}

func (feed *Feed) handleAnnounce(_ context.Context, _ peer.Origin, announcement *wire.Announcement) (*wire.Empty, error) {
	if announcement.HasGap {
		feed.handleGap(time.Now())
	}
	feed.applyDeletions(announcement)
	return &wire.Empty{}, nil
}

// applyDeletions publishes deletions and records, and stores the new ones without waiting for a disk.
func (feed *Feed) applyDeletions(announcement *wire.Announcement) {
	feed.logRecords(announcement.Hidden, announcement.HiddenHopCounts)
	if newIDs := feed.logDeletions(announcement.IDs, announcement.HopCounts); len(newIDs) > 0 {
		go feed.Store(newIDs)
	}
}

// HandleRecovery must be called when a peer answers again.
func (feed *Feed) HandleRecovery() {
	feed.monitorTrigger.Fire()
	if feed.recoveryLimiter.Allow() {
		feed.pullTrigger.Fire()
	}
}

// HandleMapChange must be called after each new map is installed.
func (feed *Feed) HandleMapChange() { feed.trigger.Fire() }

// Run sends announcements, and pulls missed ones, until ctx ends.
func (feed *Feed) Run(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { feed.runMonitor(ctx) })
	loops.Go(func() { feed.runConfirmations(ctx) })
	loops.Go(func() { feed.runHistoryCopies(ctx) })
	loops.Go(func() { feed.runAudits(ctx) })
	for timeout := time.Duration(0); feed.trigger.Wait(ctx, timeout) && wait.Sleep(ctx, batchDelay); {
		timeout = time.Hour
		if feed.announceDeletions() {
			timeout = resendInterval
		}
	}
}

// announceDeletions sends each neighbor what it lacks, and reports whether any has not yet acknowledged all.
func (feed *Feed) announceDeletions() (isPending bool) {
	var sends []func()
	feed.mutex.Lock()
	view := feed.followMap()
	for node, target := range feed.neighbors {
		if target.cursor == feed.log.getEnd() && target.hasAnswered {
			continue
		}
		isPending = true
		if target.isSending {
			continue
		}
		if view.Nodes[node].Region != view.Region {
			target.cursor = max(target.cursor, feed.log.findTail(maxCrossRegionBacklog))
		}
		announcement, end := feed.log.buildAnnouncement(target.cursor, maxBatchSize)
		target.isSending = true
		sends = append(sends, func() { feed.sendAnnouncement(view, node, target, &announcement, end) })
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
			target.cursor, target.hasAnswered = end, true
			feed.trigger.Fire()
		}
	})
}

// followMap updates the neighbors, and returns a view that has all of them. The caller holds the mutex.
func (feed *Feed) followMap() peer.View {
	view := feed.Network.GetView()
	if view.Epoch == feed.epoch {
		return view
	}
	cursor := feed.log.start
	if feed.epoch != 0 {
		cursor = feed.log.findCursor(pullInterval) // A new neighbor has pulled the earlier deletions.
	}
	feed.epoch = view.Epoch
	current := listNeighbors(view.Map, view.Self)
	maps.DeleteFunc(feed.neighbors, func(node clustermap.NodeIndex, _ *neighbor) bool { return !slices.Contains(current, node) })
	for _, node := range current {
		if feed.neighbors[node] == nil {
			feed.neighbors[node] = &neighbor{cursor: cursor}
		}
	}
	return view
}

// announceNow sends one deletion to the responsive neighbors without batchDelay, and returns their replies.
func (feed *Feed) announceNow(ctx context.Context, id videoid.ID) iter.Seq[peer.Reply[wire.Empty]] {
	return feed.broadcastAnnouncement(ctx, &wire.Announcement{IDs: []videoid.ID{id}})
}

func (feed *Feed) broadcastAnnouncement(ctx context.Context, announcement *wire.Announcement) iter.Seq[peer.Reply[wire.Empty]] {
	feed.mutex.Lock()
	view := feed.followMap()
	neighbors := slices.Collect(maps.Keys(feed.neighbors))
	feed.mutex.Unlock()
	neighbors = slices.DeleteFunc(neighbors, func(node clustermap.NodeIndex) bool { return !view.IsResponsive(node) })
	requests := peer.BuildRequests(neighbors, announcement)
	return peer.Broadcast(ctx, view, wire.Announce, requests, peer.Options{Timeout: announceTimeout})
}

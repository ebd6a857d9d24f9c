package deletion

import (
	"context"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// A holder that has missed a deletion gives the video to gateways until it catches up. It then announces the
// deletion, but nodes that still have it in their logs do not forward it. So a node that starts, or has a gap,
// copies all that another node remembers: its history.

// history is what a node has copied. The Feed's mutex guards it.
type history struct {
	copied *deletionLog // It is never announced.
	// offers has the sizes of the histories that this node may copy. A source that it has copied is -1.
	offers map[clustermap.NodeIndex]int
	// Since its start or its latest gap, this node has got copiedCount deletions, and those of its log from logCursor on.
	copiedCount int
	logCursor   uint64
	isCopying   bool // A copy is running that began after the latest gap.
}

func (feed *Feed) resetHistoryLocked() {
	feed.history = history{copied: feed.history.copied, offers: map[clustermap.NodeIndex]int{}, logCursor: feed.log.getEnd()}
}

func (feed *Feed) countHistoryLocked() int {
	return min(logCapacity, len(feed.history.copied.entries)+len(feed.log.entries))
}

func (feed *Feed) listHistoryLocked() wire.Announcement {
	var announcement wire.Announcement
	copied := feed.history.copied.entries
	appendEntries(&announcement, copied[len(copied)+len(feed.log.entries)-feed.countHistoryLocked():])
	appendEntries(&announcement, feed.log.entries)
	return wire.Announcement{IDs: announcement.IDs, Hidden: announcement.Hidden} // A history is not forwarded, so it needs no hop counts.
}

// offerHistory records that source has a history of count deletions.
func (feed *Feed) offerHistory(source clustermap.NodeIndex, count int) {
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	if feed.history.offers[source] >= 0 && count > feed.countReceivedLocked() {
		feed.history.offers[source] = count
		feed.historyTrigger.Fire()
	}
}

func (feed *Feed) countReceivedLocked() int {
	return feed.history.copiedCount + int(feed.log.getEnd()-feed.history.logCursor)
}

// takeLargestOffer returns the source of the largest history that exceeds what this node has received, or NoNode.
func (feed *Feed) takeLargestOffer() clustermap.NodeIndex {
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	selected, largestCount := clustermap.NoNode, feed.countReceivedLocked()
	for source, count := range feed.history.offers {
		if count > largestCount {
			selected, largestCount = source, count
		}
	}
	delete(feed.history.offers, selected) // After a failed copy, the next pull offers it again.
	feed.history.isCopying = selected != clustermap.NoNode
	return selected
}

// hasHistory reports whether no copy is running or due.
func (feed *Feed) hasHistory() bool {
	feed.mutex.RLock()
	defer feed.mutex.RUnlock()
	for _, count := range feed.history.offers {
		if count > feed.countReceivedLocked() {
			return false
		}
	}
	return !feed.history.isCopying
}

// runHistoryCopies copies the offered histories until ctx ends. They can be large, so no pull waits for them.
func (feed *Feed) runHistoryCopies(ctx context.Context) {
	for feed.historyTrigger.WaitForRequest(ctx) {
		for source := feed.takeLargestOffer(); source != clustermap.NoNode; source = feed.takeLargestOffer() {
			response, err := peer.Call(ctx, feed.Network.GetView(), source, wire.PullDeletions,
				&wire.PullDeletionsRequest{IsForHistory: true}, peer.Options{Class: rpc.ClassBulk, Timeout: announceTimeout})
			if err == nil {
				feed.addHistory(source, &response.Pending)
			}
		}
	}
}

func (feed *Feed) addHistory(source clustermap.NodeIndex, received *wire.Announcement) {
	feed.applyHistoryRecords(received.Hidden) // Guard: HistoryHasRecords.
	feed.mutex.Lock()
	if feed.history.isCopying {
		feed.history.offers[source] = -1
		feed.history.copiedCount = countEntries(received)
		feed.history.logCursor = feed.log.getEnd()
		feed.history.isCopying = false
	}
	newIDs := feed.history.copied.addIDs(slices.DeleteFunc(received.IDs, feed.log.containsID), nil)
	feed.mutex.Unlock()
	feed.purgeVideos(newIDs)
	if feed.Freshness.IsBehind() {
		feed.pullTrigger.Fire() // Only a confirmation ends that.
	}
}

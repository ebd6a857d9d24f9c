// Package deletion deletes videos, and notifies every cache.
//
// A delete is acknowledged once its tombstone satisfies the durability rule on the group's replica
// candidates. The Feed then carries it to all nodes within seconds. Its log is kept in memory only:
// a node that restarts has an empty cache, and pulls its groups' tombstones before it serves. Each
// node confirms that its log is complete, or records a gap (confirm.go). After a gap, reads
// wait for lookups (lookup.go), as package freshness decides.
package deletion

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	deleteTimeout   = 4 * time.Second
	maxAttemptCount = 4
	neighborTimeout = 250 * time.Millisecond
	retryDelay      = 250 * time.Millisecond
)

// ErrNotDurable reports a delete that too few holders stored. It may still take effect.
var ErrNotDurable = errors.New("too few holders stored the deletion to make it durable, and it may still take effect")

// Delete returns once the video's tombstone is durable.
func (feed *Feed) Delete(ctx context.Context, id videoid.ID) error {
	return feed.deleteVideo(ctx, wire.PutTombstones, id)
}

// DeleteRestorable is Delete for a video that a concurrent request may restore. No such request succeeds after it. It does not count
// the candidates that are catching up, and needs format version 4.
func (feed *Feed) DeleteRestorable(ctx context.Context, id videoid.ID) error {
	return feed.deleteVideo(ctx, wire.PurgeVideos, id)
}

type tombstoneMethod = wire.Method[wire.IDList, wire.StatusList]

func (feed *Feed) deleteVideo(ctx context.Context, method tombstoneMethod, id videoid.ID) error {
	ctx, cancel := context.WithTimeout(ctx, deleteTimeout)
	defer cancel()
	var failures peer.Failures
	for range maxAttemptCount {
		if feed.storeTombstone(ctx, method, id, &failures) {
			// The feed ignores later announcements of id, so this node deletes its own fragment here.
			feed.applyDeletions(&wire.Announcement{IDs: []videoid.ID{id}})
			return nil
		}
		if !wait.Sleep(ctx, retryDelay) {
			break
		}
	}
	view := feed.Network.GetView()
	if view.HasGroup(id.GetGroup()) {
		failures.AddUnresponsive(view, id.GetGroup(), view.GetCandidateSlots(id.GetGroup()))
	}
	return failures.WrapError(view.Map, ErrNotDurable)
}

// storeTombstone writes to every candidate, and reports whether the acknowledgements are durable. It then waits
// for this node's neighbors, so that the announcement outlives a crash of this node and of every holder.
func (feed *Feed) storeTombstone(ctx context.Context, method tombstoneMethod, id videoid.ID, failures *peer.Failures) bool {
	view := feed.Network.GetView()
	var stored clustermap.SlotSet
	var announcements iter.Seq[peer.Reply[wire.Empty]]
	neighborContext, cancel := context.WithTimeout(ctx, neighborTimeout)
	defer cancel()
	for target, status := range peer.WriteFlags(ctx, view, method, []videoid.ID{id}, peer.Options{Timeout: deleteTimeout}) {
		if failures.SetStatus(view.GetNode(id.GetGroup(), target.Slot), status); status == wire.StatusOK {
			if stored == 0 { // The first stored tombstone spreads in any case.
				announcements = feed.announceNow(neighborContext, id)
			}
			stored = stored.With(target.Slot)
		}
		if view.AreReplicasDurable(id.GetGroup(), stored) {
			for range announcements {
			}
			return true
		}
	}
	return false
}

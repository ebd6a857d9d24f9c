package visibilitystore

import (
	"context"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// expiryInterval separates the expiries of two candidates, and the attempts of one.
	expiryInterval = 10 * time.Second
	// cleanupInterval is the period of the removal of obsolete records.
	cleanupInterval = 30 * time.Second
)

// expireDueRecords starts the expiries that are this node's to start. Its own clock only decides when: the voters' clocks decide
// whether a retention has ended.
func (store *Store) expireDueRecords(ctx context.Context) {
	for ctx.Err() == nil {
		ids, isComplete := store.takeDueVideos()
		if len(ids) > 0 {
			store.expireVideos(ctx, ids)
		}
		if isComplete {
			return
		}
	}
}

// takeDueVideos checks at most MaxBatchCount records, schedules their next checks, and returns the videos to expire now.
func (store *Store) takeDueVideos() (ids []videoid.ID, isComplete bool) {
	view, now := store.Network.GetView(), store.getUnixMillis()
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for range MaxBatchCount {
		if len(store.table.retained) == 0 || store.table.retained[0].checkAtUnixMillis > now {
			return ids, true
		}
		next, delay := store.table.retained[0], expiryInterval
		rank, canExpire := getExpiryRank(view, next.record.ID.GetGroup())
		if next.isDeferred = rank > 0 && !next.isDeferred; next.isDeferred {
			delay *= time.Duration(rank)
		} else if canExpire {
			ids = append(ids, next.record.ID)
		}
		store.table.scheduleCheck(next.record.ID, now+delay.Milliseconds())
	}
	return ids, false
}

// getExpiryRank returns the number of responsive candidates of group that precede this node, if it is one and they are a durable set.
func getExpiryRank(view peer.View, group uint32) (rank int, canExpire bool) {
	if !view.HasGroup(group) {
		return 0, false
	}
	responsiveSlots := view.GetResponsiveSlots(group, view.GetCandidateSlots(group))
	for slot := range responsiveSlots.All() {
		if view.GetNode(group, slot) == view.Self {
			return rank, view.AreReplicasDurable(group, responsiveSlots)
		}
		rank++
	}
	return 0, false
}

func (store *Store) expireVideos(ctx context.Context, ids []videoid.ID) {
	ids = slices.DeleteFunc(ids, store.Local.HasTombstone)
	outcomes := store.ChangeRecords(ctx, ids, visibility.Change{Operation: visibility.Expire})
	var lastErr error
	var failedCount int
	now := store.getUnixMillis()
	store.mutex.Lock()
	for index, outcome := range outcomes {
		switch {
		case outcome.Err != nil:
			lastErr, failedCount = outcome.Err, failedCount+1
		case outcome.Record.IsExpired:
			store.expiredCount.Inc()
		case outcome.Record.IsDeleted(): // This node's clock is ahead, or it has missed a later request.
			store.table.scheduleCheck(ids[index], now+outcome.remainingMillis)
		}
	}
	store.mutex.Unlock()
	if lastErr != nil && ctx.Err() == nil {
		store.Logger.Warn("cannot end the retention of deleted videos yet", "videoCount", failedCount, "error", lastErr)
	}
}

// removeObsoleteRecords removes the records of purged videos, and those of groups whose candidate slot has left this node.
// That move has ended only after the new holder had saved them.
func (store *Store) removeObsoleteRecords(ctx context.Context) {
	var purgedIDs []videoid.ID
	for _, group := range store.listGroups() {
		store.removeGroupIfFormer(group)
		for _, id := range store.listIDs(group) {
			if store.Local.HasTombstone(id) {
				purgedIDs = append(purgedIDs, id)
			}
		}
	}
	slices.SortFunc(purgedIDs, videoid.Compare)
	for ids := range slices.Chunk(purgedIDs, MaxBatchCount) {
		store.removePurgedRecords(ctx, ids)
	}
}

func (store *Store) removeGroupIfFormer(group uint32) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	// The view is taken under the mutex, so it is no older than that of any vote that the table has merged.
	if view := store.Network.GetView(); view.HasGroup(group) && !view.IsCandidate(group, view.Self) {
		for record := range store.table.iterateRecords(group) {
			store.table.removeRecord(record.ID)
		}
		store.pulledDigests = map[pullSource]wire.Digest{}
	}
}

// removePurgedRecords removes the records of those of ids whose tombstones every candidate has stored. A round pulls the
// records after the tombstones, so it could miss both if its source had only just replaced the one by the other.
func (store *Store) removePurgedRecords(ctx context.Context, ids []videoid.ID) {
	view := store.Network.GetView()
	storedSlots := make([]clustermap.SlotSet, len(ids))
	inspection := peer.NewInspection(ids, peer.SelectByGroup(ids, view.GetCandidateSlots), false)
	for target, holding := range inspection.Scatter(ctx, view, peer.Options{Timeout: requestTimeout}) {
		if holding.Status == wire.StatusDeleted {
			storedSlots[target.Index] = storedSlots[target.Index].With(target.Slot)
		}
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for index, id := range ids {
		if view.HasGroup(id.GetGroup()) && storedSlots[index] == view.GetCandidateSlots(id.GetGroup()) {
			store.table.removeRecord(id)
		}
	}
}

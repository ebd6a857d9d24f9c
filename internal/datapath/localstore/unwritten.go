package localstore

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// A node that cannot write a tombstone evicts the video's records, which needs no space. Until that succeeds, it hides them.
// Repair writes the tombstone later.

const (
	// maxHiddenCount bounds the memory of a hiddenSet at about 30 MB.
	maxHiddenCount = 1 << 18
	// maxEvictionRetryCount bounds the videos of one retry.
	maxEvictionRetryCount = 4096
)

// hiddenSet holds the deleted videos of which this node may still have records. The zero value is empty.
type hiddenSet struct {
	mutex sync.RWMutex
	ids   map[videoid.ID]struct{}
}

func (set *hiddenSet) hasID(id videoid.ID) bool {
	set.mutex.RLock()
	defer set.mutex.RUnlock()
	_, isHidden := set.ids[id]
	return isHidden
}

func (set *hiddenSet) addID(id videoid.ID) (isHidden bool) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.ids == nil {
		set.ids = map[videoid.ID]struct{}{}
	}
	if len(set.ids) < maxHiddenCount {
		set.ids[id] = struct{}{}
	}
	_, isHidden = set.ids[id]
	return isHidden
}

func (set *hiddenSet) removeIDs(ids []videoid.ID) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for _, id := range ids {
		delete(set.ids, id)
	}
	if len(set.ids) == 0 {
		set.ids = nil // A map does not shrink.
	}
}

// sampleIDs returns up to maxCount of the videos, in random order.
func (set *hiddenSet) sampleIDs(maxCount int) (ids []videoid.ID) {
	set.mutex.RLock()
	defer set.mutex.RUnlock()
	for id := range maps.Keys(set.ids) {
		if ids = append(ids, id); len(ids) == maxCount {
			break
		}
	}
	return ids
}

// PutTombstones stores tombstones that another node has stored. This node serves none of the videos afterwards, whatever the errors.
func (local *Store) PutTombstones(ids []videoid.ID) []error {
	errs, _ := local.putOrHide(ids)
	return errs
}

// PutAnnouncedTombstones is PutTombstones for callers whose number is unbounded. After tombstoneQueueTimeout it only
// hides the videos, and RetryFailedUpdates evicts their records.
func (local *Store) PutAnnouncedTombstones(ids []videoid.ID) {
	if len(ids) > 0 && local.runTombstoneWrite(func() { local.PutTombstones(ids) }) != nil {
		liveIDs, _ := local.hideVideos(ids)
		local.OnDeletion(liveIDs) // Caches may have got these videos from this node since the first announcement.
	}
}

// ApplyPulledTombstones is PutTombstones for a synchronization, and returns nil if that may make the videos' group ready.
// A synced node lacks no tombstone that its slot has acknowledged, so it need not store further ones to stay so.
func (local *Store) ApplyPulledTombstones(ids []videoid.ID) error {
	errs, areHidden := local.putOrHide(ids)
	if err := errors.Join(errs...); err != nil && (!areHidden || !local.Groups.IsSynced(ids[0].GetGroup())) {
		return err
	}
	return nil
}

// putOrHide stops serving the groups of the videos that it can neither delete nor hide.
func (local *Store) putOrHide(ids []videoid.ID) (errs []error, areHidden bool) {
	errs, unannouncedIDs := local.tryWriteTombstones(ids)
	local.OnDeletion(unannouncedIDs) // Caches may have got these videos from this node since the first announcement.
	var failedIDs []videoid.ID
	for index, id := range ids {
		if errs[index] != nil {
			failedIDs = append(failedIDs, id)
		}
	}
	liveIDs, areHidden := local.hideVideos(failedIDs)
	local.evictVideos(liveIDs)
	return errs, areHidden
}

// hideVideos hides those of ids that may have a live record, or else stops serving their groups, and returns them.
func (local *Store) hideVideos(ids []videoid.ID) (liveIDs []videoid.ID, areHidden bool) {
	var exposedGroups []uint32
	for _, id := range ids {
		if entry, err := local.Blobs.GetEntry(id); err == nil && !HasLiveRecord(entry) {
			continue
		}
		if liveIDs = append(liveIDs, id); !local.hidden.addID(id) {
			exposedGroups = append(exposedGroups, id.GetGroup())
		}
	}
	if len(exposedGroups) > 0 {
		local.Groups.withdrawGroups(exposedGroups)
	}
	return liveIDs, len(exposedGroups) == 0
}

// evictVideos removes the records of hidden videos. Those that it fails to remove stay hidden.
func (local *Store) evictVideos(ids []videoid.ID) {
	var keys []blobstore.Key
	ids = slices.DeleteFunc(ids, func(id videoid.ID) bool {
		entry, err := local.Blobs.GetEntry(id)
		if err == nil {
			keys = appendLiveKeys(keys, entry)
		}
		return err != nil
	})
	if len(ids) == 0 {
		return
	}
	if err := local.RunUnlessStalled(func() error {
		if err := local.Blobs.Evict(keys); err != nil {
			return err
		}
		for _, id := range ids {
			local.replicas.refreshVideo(id)
		}
		local.hidden.removeIDs(ids)
		local.logDeletion("unwritten tombstone", ids)
		return nil
	}); err != nil {
		local.retryLog.Do(func() { local.Logger.Warn("cannot remove the records of deleted videos yet", "error", err) })
	}
}

func appendLiveKeys(keys []blobstore.Key, entry blobstore.Entry) []blobstore.Key {
	if entry.HasReplica {
		keys = append(keys, GetReplicaKey(entry.ID))
	}
	if entry.IsCommitted {
		keys = append(keys, blobstore.Key{ID: entry.ID, Kind: blobstore.KindCommitMarker})
	}
	for fragment := range clustermap.SlotSet(entry.Fragments).All() {
		keys = append(keys, GetFragmentKey(entry.ID, fragment))
	}
	return keys
}

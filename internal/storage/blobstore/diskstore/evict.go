package diskstore

import (
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// Evict implements blobstore.Store.
func (store *DiskStore) Evict(keys []blobstore.Key) error {
	ids := make([]videoid.ID, len(keys))
	for index, key := range keys {
		ids[index] = key.ID
	}
	return store.mutateVideos(ids, func(mutation *mutation) error {
		for index, key := range keys {
			for volumeIndex, entry := range mutation.videos[index].entries {
				if record, isFound := entry.FindRecord(key.Kind, key.Fragment); isFound {
					mutation.queueDrop(mutation.videos[index], volumeIndex, record)
				}
			}
		}
		if !mutation.commitForcedDrops() {
			mutation.requestReconciliationOfDrops()
		}
		return nil
	})
}

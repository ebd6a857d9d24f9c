package memorystore

import (
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// isOnDiskOnly selects a quarter of the videos, so that a simulation also runs the blocking reads.
func isOnDiskOnly(id videoid.ID) bool { return id.GetHash()>>8%4 == 0 }

// TryReadPayload implements blobstore.Store.
func (store *Store) TryReadPayload(key blobstore.Key, profile uint32, destination []byte) (isRead bool) {
	stored, err := store.getRecord(key)
	if err != nil || stored.isCorrupt || stored.profile != profile || len(stored.payload) != len(destination) {
		return false
	}
	copy(destination, stored.payload)
	return !isOnDiskOnly(key.ID)
}

// TryGetReplicaEntry implements blobstore.Store.
func (store *Store) TryGetReplicaEntry(id videoid.ID) (entry blobstore.Entry, isKnown bool) {
	entry, err := store.GetReplicaEntry(id)
	return entry, err == nil && !isOnDiskOnly(id)
}

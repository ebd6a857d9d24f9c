package diskstore

import (
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
)

// maxReplayedTombstoneCount bounds a volume's part of ListReplayedTombstones.
const maxReplayedTombstoneCount = 512

// recordReplayedTombstone takes each replayed record, in the order of the log.
func (volume *volume) recordReplayedTombstone(record *logformat.Header) {
	if record.Kind == blobstore.KindTombstone && record.Action == logformat.ActionPut {
		volume.replayedTombstones = append(volume.replayedTombstones, record.ID)
		volume.replayedTombstones = volume.replayedTombstones[max(0, len(volume.replayedTombstones)-maxReplayedTombstoneCount):]
	}
}

// ListReplayedTombstones implements blobstore.Store.
func (store *DiskStore) ListReplayedTombstones() (ids []videoid.ID) {
	for _, volume := range store.volumes.Load().listHealthy() {
		ids = append(ids, volume.replayedTombstones...)
	}
	return ids
}

package localstore

import (
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// WriteUnlessCommitted runs write, which stores a replica of id, or returns wire.ErrCommitted.
//
// An upload or a repair can still be writing when a demotion begins, and a replica that it adds after the release would
// remain. So a write is registered before it checks for the commit marker, and a release, which follows that marker,
// waits for the registered writes. Either the write is refused, or the release finds its replica.
func (local *Store) WriteUnlessCommitted(id videoid.ID, write func() error) error {
	done := make(chan struct{})
	defer close(done)
	local.runningWrites.Store(done, id)
	defer local.runningWrites.Delete(done)
	entry, err := local.Blobs.GetReplicaEntry(id)
	if err == nil && entry.IsCommitted && !entry.HasReplica {
		return wire.ErrCommitted
	}
	return write()
}

// AwaitRunningWrites returns once each earlier WriteUnlessCommitted of ids has ended.
func (local *Store) AwaitRunningWrites(ids []videoid.ID) {
	for done, id := range local.runningWrites.Range {
		if slices.Contains(ids, id.(videoid.ID)) {
			<-done.(chan struct{})
		}
	}
}

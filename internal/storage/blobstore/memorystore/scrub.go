package memorystore

import (
	"bytes"
	"errors"
	"slices"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// CountVolumes implements blobstore.Store.
func (*Store) CountVolumes() int { return VolumeCount }

// ScrubSegment implements blobstore.Store. A volume has one segment.
func (store *Store) ScrubSegment(volumeIndex int, after uint32, maxShare float64) (blobstore.ScrubResult, error) {
	if after > 0 || maxShare < 1 {
		return blobstore.ScrubResult{}, nil
	}
	var keys []blobstore.Key
	store.mutex.RLock()
	for _, videos := range store.groups {
		for id, records := range videos {
			for _, stored := range records {
				if stored.volumeIndex == volumeIndex && stored.kind != blobstore.KindReplica {
					keys = append(keys, blobstore.Key{ID: id, Kind: stored.kind, Fragment: stored.fragment})
				}
			}
		}
	}
	store.mutex.RUnlock()
	slices.SortStableFunc(keys, func(a, b blobstore.Key) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	for _, key := range keys {
		if err := store.Verify(key); errors.Is(err, blobstore.ErrUnavailable) {
			return blobstore.ScrubResult{}, err
		}
	}
	return blobstore.ScrubResult{Cursor: 1, Share: 1, RecordCount: len(keys)}, nil
}

package memorystore

import (
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// AppendPrefixes implements blobstore.Store. It fails during a stall, as the disk store does until its locators are loaded.
func (store *Store) AppendPrefixes(prefixes []videoid.Prefix, group uint32, bucket int, kind blobstore.Kind,
) (_ []videoid.Prefix, digest blobstore.Digest, err error) {
	if slices.Contains(store.listVolumeStates(), volumeStalled) {
		return prefixes, digest, blobstore.ErrStalled
	}
	entries, err := store.ListBucket(group, bucket)
	for _, entry := range entries {
		recordCount := entry.CountRecords(kind)
		prefixes = append(prefixes, slices.Repeat([]videoid.Prefix{entry.ID.GetPrefix()}, recordCount)...)
		if recordCount > 0 {
			digest = blobstore.Digest{Count: digest.Count + 1, Sum: digest.Sum + entry.ID.GetHash()}
		}
	}
	return prefixes, digest, err
}

// FindVideos implements blobstore.Store.
func (store *Store) FindVideos(group uint32, prefixes []videoid.Prefix) (ids []videoid.ID, err error) {
	prefixes = slices.Sorted(slices.Values(prefixes))
	entries, err := store.listMatches([]uint32{group}, func(entry *blobstore.Entry) bool {
		_, isRequested := slices.BinarySearch(prefixes, entry.ID.GetPrefix())
		return isRequested
	})
	for _, entry := range entries {
		ids = append(ids, entry.ID)
	}
	return ids, err
}

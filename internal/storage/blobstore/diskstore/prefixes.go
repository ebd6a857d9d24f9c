package diskstore

import (
	"maps"
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// AppendPrefixes implements blobstore.Store.
func (store *DiskStore) AppendPrefixes(prefixes []videoid.Prefix, group uint32, bucket int, kind blobstore.Kind,
) (_ []videoid.Prefix, total blobstore.Digest, err error) {
	set, err := store.getVolumes()
	if err != nil {
		return prefixes, total, err
	}
	for _, volume := range set.listHealthy() {
		var digest blobstore.Digest
		if prefixes, digest, err = volume.appendPrefixes(prefixes, group, bucket, kind); err != nil {
			break
		}
		total = blobstore.Digest{Count: total.Count + digest.Count, Sum: total.Sum + digest.Sum}
	}
	return prefixes, total, err
}

// FindVideos implements blobstore.Store.
func (store *DiskStore) FindVideos(group uint32, prefixes []videoid.Prefix) (ids []videoid.ID, err error) {
	set, err := store.getVolumes()
	if err != nil {
		return nil, err
	}
	prefixes = slices.Sorted(slices.Values(prefixes))
	for _, volume := range set.listHealthy() {
		found, err := volume.findVideos(group, prefixes)
		if err != nil {
			return nil, err
		}
		ids = append(ids, found...)
	}
	slices.SortFunc(ids, videoid.Compare)
	return slices.Compact(ids), nil
}

// appendPrefixes reads the database only until the group's locatorTable is loaded.
func (volume *volume) appendPrefixes(prefixes []videoid.Prefix, group uint32, bucket int, kind blobstore.Kind,
) (_ []videoid.Prefix, digest blobstore.Digest, err error) {
	if extended, digest, isLoaded := volume.index.appendLoadedPrefixes(prefixes, group, bucket, kind); isLoaded {
		return extended, digest, nil
	}
	entries, err := volume.listEntries(group, videoid.GetBucketStart(group, bucket), getBucketEnd(group, bucket), maxListCount)
	for position := range entries {
		listed := &entries[position]
		for _, record := range listed.entry {
			if record.Kind == kind {
				prefixes = append(prefixes, listed.id.GetPrefix())
			}
		}
		if listed.entry.HasKind(kind) {
			digest = blobstore.Digest{Count: digest.Count + 1, Sum: digest.Sum + listed.id.GetHash()}
		}
	}
	return prefixes, digest, err
}

func (index *index) appendLoadedPrefixes(prefixes []videoid.Prefix, group uint32, bucket int, kind blobstore.Kind,
) (_ []videoid.Prefix, digest blobstore.Digest, isLoaded bool) {
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	switch state := index.groups[group]; {
	case state == nil || state.digests[kind] == nil || state.digests[kind][bucket].Count == 0:
		return prefixes, blobstore.Digest{}, true
	case state.locators == nil:
		return nil, blobstore.Digest{}, false
	default:
		return state.locators.appendPrefixes(prefixes, bucket, kind), state.digests[kind][bucket], true
	}
}

// findVideos returns the videos with one of prefixes, which are sorted.
func (volume *volume) findVideos(group uint32, prefixes []videoid.Prefix) ([]videoid.ID, error) {
	hasRecord, storedPrefixes := volume.index.findChangedVideos(group, prefixes)
	findVideos := func() ([]videoid.ID, error) { return volume.index.mergeStoredVideos(group, hasRecord, storedPrefixes) }
	if len(storedPrefixes) == 0 { // It does not read the database.
		return findVideos()
	}
	return readDatabase(volume, findVideos)
}

// mergeStoredVideos completes the results of findChangedVideos.
func (index *index) mergeStoredVideos(group uint32, hasRecord map[videoid.ID]bool, storedPrefixes []videoid.Prefix) ([]videoid.ID, error) {
	starts := make([][]byte, len(storedPrefixes))
	for position, prefix := range storedPrefixes {
		start := prefix.GetStart(group)
		starts[position] = encodeVideoKey(prefixEntry, &start)
	}
	end := getBucketEnd(group, blobstore.BucketCount-1)
	err := index.database.ScanFromEach(starts, encodeVideoKey(prefixEntry, &end), func(position int, key []byte) bool {
		id := videoid.ID(key[1:])
		if id.GetPrefix() != storedPrefixes[position] {
			return false
		}
		if _, isChanged := hasRecord[id]; !isChanged {
			hasRecord[id] = true
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(hasRecord, func(_ videoid.ID, isPresent bool) bool { return !isPresent })
	return slices.Collect(maps.Keys(hasRecord)), nil
}

// findChangedVideos returns whether each video with one of prefixes that is newer than the database has a record, and
// those of prefixes that the database may have.
func (index *index) findChangedVideos(group uint32, prefixes []videoid.Prefix,
) (hasRecord map[videoid.ID]bool, storedPrefixes []videoid.Prefix) {
	hasRecord = map[videoid.ID]bool{}
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	state := index.groups[group]
	if state == nil {
		return hasRecord, nil
	}
	for position := range state.changes {
		changed := &state.changes[position]
		if _, isRequested := slices.BinarySearch(prefixes, changed.id.GetPrefix()); isRequested {
			hasRecord[changed.id] = len(changed.entry) > 0
		}
	}
	for _, prefix := range prefixes {
		start := prefix.GetStart(group)
		if state.locators == nil || state.locators.hasPrefix(&start) {
			storedPrefixes = append(storedPrefixes, prefix)
		}
	}
	return hasRecord, storedPrefixes
}

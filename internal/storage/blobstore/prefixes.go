package blobstore

import (
	"maps"
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// AppendPrefixes implements Store.
func (store *DiskStore) AppendPrefixes(prefixes []videoid.Prefix, group uint32, bucket int, kind Kind,
) (_ []videoid.Prefix, total Digest, err error) {
	err = store.visitReadableIndexes(func(index *index) error {
		extended, digest, err := index.appendPrefixes(prefixes, group, bucket, kind)
		if err == nil {
			prefixes = extended
			total = Digest{Count: total.Count + digest.Count, Sum: total.Sum + digest.Sum}
		}
		return err
	})
	return prefixes, total, err
}

// FindVideos implements Store.
func (store *DiskStore) FindVideos(group uint32, prefixes []videoid.Prefix) ([]videoid.ID, error) {
	prefixes = slices.Sorted(slices.Values(prefixes))
	var ids []videoid.ID
	err := store.visitReadableIndexes(func(index *index) error {
		found, err := index.findVideos(group, prefixes)
		ids = append(ids, found...)
		return err
	})
	slices.SortFunc(ids, videoid.Compare)
	return slices.Compact(ids), err
}

func (store *DiskStore) visitReadableIndexes(visit func(*index) error) error {
	set, err := store.getVolumes()
	if err != nil {
		return err
	}
	return set.visitReadableIndexes(visit)
}

// visitReadableIndexes visits the index of each healthy volume. It ignores the error of a volume that has failed
// meanwhile, and fails if one is stalled.
func (set *volumeSet) visitReadableIndexes(visit func(*index) error) error {
	for _, volume := range set.listHealthy() {
		if err := volume.checkReadable(); err != nil {
			return err
		}
		if err := visit(volume.index); err != nil {
			if err := volume.ignoreFailure(err); err != nil {
				return err
			}
		}
	}
	return nil
}

// appendPrefixes reads the database only until the group's locatorTable is loaded.
func (index *index) appendPrefixes(prefixes []videoid.Prefix, group uint32, bucket int, kind Kind,
) (_ []videoid.Prefix, digest Digest, err error) {
	if extended, digest, isLoaded := index.appendLoadedPrefixes(prefixes, group, bucket, kind); isLoaded {
		return extended, digest, nil
	}
	entries, err := index.listEntries(group, videoid.GetBucketStart(group, bucket), getBucketEnd(group, bucket), maxListCount)
	for position := range entries {
		listed := &entries[position]
		for _, record := range listed.entry {
			if record.kind == kind {
				prefixes = append(prefixes, listed.id.GetPrefix())
			}
		}
		if listed.entry.hasKind(kind) {
			digest = Digest{Count: digest.Count + 1, Sum: digest.Sum + listed.id.GetHash()}
		}
	}
	return prefixes, digest, err
}

func (index *index) appendLoadedPrefixes(prefixes []videoid.Prefix, group uint32, bucket int, kind Kind,
) (_ []videoid.Prefix, digest Digest, isLoaded bool) {
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	switch state := index.groups[group]; {
	case state == nil || state.digests[kind] == nil || state.digests[kind][bucket].Count == 0:
		return prefixes, Digest{}, true
	case state.locators == nil:
		return nil, Digest{}, false
	default:
		return state.locators.appendPrefixes(prefixes, bucket, kind), state.digests[kind][bucket], true
	}
}

// findVideos returns the videos with one of prefixes, which are sorted.
func (index *index) findVideos(group uint32, prefixes []videoid.Prefix) ([]videoid.ID, error) {
	hasRecord, storedPrefixes := index.findChangedVideos(group, prefixes)
	starts := make([][]byte, len(storedPrefixes))
	for position, prefix := range storedPrefixes {
		start := prefix.GetStart(group)
		starts[position] = encodeVideoKey(prefixEntry, &start)
	}
	end := getBucketEnd(group, BucketCount-1)
	err := index.database.scanFromEach(starts, encodeVideoKey(prefixEntry, &end), func(position int, key []byte) bool {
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

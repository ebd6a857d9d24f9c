package diskstore

import (
	"fmt"
	"math"
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// maxListCount stands for no limit, and cannot overflow in additions.
const maxListCount = math.MaxInt32

// ListEntries implements blobstore.Store.
func (store *DiskStore) ListEntries(group uint32, after videoid.ID, limit int) ([]blobstore.Entry, error) {
	if start := videoid.GetBucketStart(group, 0); compareIDs(&after, &start) < 0 {
		after = start
	}
	return store.listRange(group, after, getBucketEnd(group, blobstore.BucketCount-1), min(max(limit, 0), maxListCount))
}

// ListBucket implements blobstore.Store.
func (store *DiskStore) ListBucket(group uint32, bucket int) ([]blobstore.Entry, error) {
	if bucket < 0 || bucket >= blobstore.BucketCount {
		return nil, fmt.Errorf("%w: bucket=%d bucketCount=%d", blobstore.ErrInvalid, bucket, blobstore.BucketCount)
	}
	return store.listRange(group, videoid.GetBucketStart(group, bucket), getBucketEnd(group, bucket), maxListCount)
}

// getBucketEnd returns a value above every ID of the bucket and below every ID of later ones.
func getBucketEnd(group uint32, bucket int) videoid.ID {
	if group == math.MaxUint32 && bucket == blobstore.BucketCount-1 {
		return videoid.ID{math.MaxUint8}
	}
	return videoid.GetBucketStart(group, bucket+1)
}

func (store *DiskStore) listRange(group uint32, after, before videoid.ID, limit int) ([]blobstore.Entry, error) {
	set, err := store.getVolumes()
	if err != nil || compareIDs(&after, &before) >= 0 {
		return nil, err
	}
	listed, err := set.listEntries(group, after, before, limit)
	if err != nil {
		return nil, err
	}
	entries := slices.Grow([]blobstore.Entry(nil), len(listed))
	for index := range listed {
		if index == 0 || listed[index].id != listed[index-1].id {
			entries = append(entries, blobstore.Entry{ID: listed[index].id})
		}
		listed[index].entry.AddFlags(&entries[len(entries)-1])
	}
	return entries[:min(limit, len(entries))], nil
}

// listEntries returns up to limit entries from each healthy volume, sorted by ID.
func (set *volumeSet) listEntries(group uint32, after, before videoid.ID, limit int) ([]videoEntry, error) {
	var merged []videoEntry
	for _, volume := range set.listHealthy() {
		listed, err := volume.listEntries(group, after, before, limit)
		if err != nil {
			return nil, err
		}
		merged = mergeEntries(merged, listed)
	}
	return merged, nil
}

// listEntries is index.listEntries. It does not read a volume without a record of the group.
func (volume *volume) listEntries(group uint32, after, before videoid.ID, limit int) ([]videoEntry, error) {
	if !volume.index.hasGroup(group) {
		return nil, nil
	}
	return readDatabase(volume, func() ([]videoEntry, error) { return volume.index.listEntries(group, after, before, limit) })
}

func mergeEntries(left, right []videoEntry) []videoEntry {
	if len(left) == 0 {
		return right
	}
	merged := make([]videoEntry, 0, len(left)+len(right))
	for len(left) > 0 && len(right) > 0 {
		if compareIDs(&left[0].id, &right[0].id) > 0 {
			left, right = right, left
		}
		merged, left = append(merged, left[0]), left[1:]
	}
	return append(append(merged, left...), right...)
}

// ListReplicas implements blobstore.Store.
func (store *DiskStore) ListReplicas() (entries []blobstore.Entry, isComplete bool, err error) {
	set, err := store.getVolumes()
	if err != nil {
		return nil, false, err
	}
	var ids []videoid.ID
	healthy := set.listHealthy()
	for _, volume := range healthy {
		ids = volume.index.appendReplicaIDs(ids)
	}
	isComplete = true
	var buffer inlineRecords
	for _, id := range sortUniqueIDs(ids) {
		entry := blobstore.Entry{ID: id, HasReplica: true}
		for _, volume := range healthy {
			records, isKnown := volume.index.appendEntryFromMemory(buffer[:0], &id, 0)
			entry.IsCommitted, isComplete = entry.IsCommitted || records.HasKind(blobstore.KindCommitMarker), isComplete && isKnown
		}
		entries = append(entries, entry)
	}
	return entries, isComplete, nil
}

// ListGroups implements blobstore.Store.
func (store *DiskStore) ListGroups() []uint32 { return store.volumes.Load().listGroups() }

func (set *volumeSet) listGroups() (groups []uint32) {
	for _, volume := range set.listHealthy() {
		groups = append(groups, volume.index.listGroups()...)
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// GetDigests implements blobstore.Store.
func (store *DiskStore) GetDigests(group uint32, kind blobstore.Kind) [blobstore.BucketCount]blobstore.Digest {
	return store.volumes.Load().volumes.GetDigests(group, kind)
}

// GetDigests implements blobstore.Inventory.
func (volumes volumeList) GetDigests(group uint32, kind blobstore.Kind) (digests [blobstore.BucketCount]blobstore.Digest) {
	for _, volume := range volumes {
		if volume.isHealthy() && kind < blobstore.KindCount {
			volume.index.addDigests(&digests, group, kind)
		}
	}
	return digests
}

// ListHealthyDirectories returns the directories of the volumes that are serving.
func (store *DiskStore) ListHealthyDirectories() (paths []string) {
	for _, volume := range store.volumes.Load().listHealthy() {
		paths = append(paths, volume.Path)
	}
	return paths
}

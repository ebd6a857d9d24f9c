package diskstore

import (
	"cmp"
	"errors"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
)

// appendEntry appends the records of a video to destination. It does not check for a stall.
func (index *index) appendEntry(destination indexdb.Locations, id *videoid.ID) (indexdb.Locations, error) {
	if entry, isKnown := index.appendEntryFromMemory(destination, id, allKinds); isKnown {
		return entry, nil
	}
	return index.database.AppendLocations(destination, encodeVideoKey(prefixEntry, id))
}

// appendEntryFromMemory is volume.appendPartialEntry, but reports false if only the database has the entry.
func (index *index) appendEntryFromMemory(destination indexdb.Locations, id *videoid.ID, locatedKinds kindSet) (indexdb.Locations, bool) {
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	return index.appendEntryLocked(destination, id, locatedKinds)
}

func (index *index) appendEntryLocked(destination indexdb.Locations, id *videoid.ID, locatedKinds kindSet) (indexdb.Locations, bool) {
	if entry, isFound := index.entries.appendEntry(destination, id); isFound || index.isResident {
		return entry, true
	}
	group := index.groups[id.GetGroup()]
	if group == nil {
		return destination, true
	}
	if group.locators == nil {
		return destination, group.countBucketVideos(id.GetBucket()) == 0
	}
	kinds := group.locators.findKinds(id)
	if kinds&locatedKinds != 0 {
		return destination, false
	}
	for kind := range blobstore.Kind(blobstore.KindCount) {
		if kinds.has(kind) && isUnlocatedKind(kind) {
			destination = append(destination, indexdb.Location{Kind: kind})
		}
	}
	return destination, true
}

// appendEntry appends the records of a video to destination. A failed volume has none.
func (volume *volume) appendEntry(destination indexdb.Locations, id *videoid.ID) (indexdb.Locations, error) {
	return volume.appendPartialEntry(destination, id, allKinds)
}

// appendPartialEntry reads the database only for a video with a record of one of locatedKinds.
// Otherwise it may append only the records of unlocated kinds, and those without their locations.
func (volume *volume) appendPartialEntry(destination indexdb.Locations, id *videoid.ID, locatedKinds kindSet) (indexdb.Locations, error) {
	if !volume.isHealthy() {
		return destination, nil
	}
	if entry, isKnown := volume.index.appendEntryFromMemory(destination, id, locatedKinds); isKnown {
		return entry, nil
	}
	key := encodeVideoKey(prefixEntry, id)
	stored, err := readDatabase(volume, func() ([]indexdb.Location, error) { return volume.index.database.AppendLocations(nil, key) })
	return append(destination, stored...), err
}

// readDatabase runs read, which uses the database of volume, as callInterruptibly does. It fails if the volume is stalled.
// The result is empty after an error, and for a volume that has failed.
func readDatabase[Element any](volume *volume, read func() ([]Element, error)) ([]Element, error) {
	if err := volume.checkReadable(); err != nil {
		return nil, volume.ignoreFailure(err)
	}
	result, err := callInterruptibly(volume, read)
	if err != nil {
		return nil, volume.ignoreFailure(err)
	}
	return result, nil
}

// findRecord never reports ErrNotFound unless every volume has answered. By invariant 3, a record
// that it finds rules out a tombstone on a volume that has not.
func (store *DiskStore) findRecord(key *blobstore.Key) (*volume, indexdb.Location, error) {
	set, err := store.getVolumes()
	if err != nil {
		return nil, indexdb.Location{}, err
	}
	var buffer inlineRecords
	for rank := range set.volumes {
		volume := set.volumes[set.getVolumeIndex(&key.ID, key.Kind, rank)]
		entry, lookupErr := volume.appendPartialEntry(buffer[:0], &key.ID, 1<<key.Kind)
		if record, isFound := entry.FindRecord(key.Kind, key.Fragment); isFound {
			return volume, record, nil
		}
		if entry.HasKind(blobstore.KindTombstone) {
			return nil, indexdb.Location{}, blobstore.ErrDeleted
		}
		err = cmp.Or(err, lookupErr)
	}
	return nil, indexdb.Location{}, cmp.Or(err, blobstore.ErrNotFound)
}

// withLocator runs read on the probable location of key, which takes no disk read to find. read must
// verify a checksum. If isDone is false, the result says nothing about the record.
func (store *DiskStore) withLocator(key *blobstore.Key, profile uint32, read func(*volume, indexdb.Location) error) (isDone bool, err error) {
	set, err := store.getVolumes()
	if err != nil || isUnlocatedKind(key.Kind) {
		return false, err
	}
	for rank := range set.volumes {
		volume := set.volumes[set.getVolumeIndex(&key.ID, key.Kind, rank)]
		if !volume.isHealthy() {
			continue
		}
		if record, isFound := volume.index.findLocator(key, profile); isFound {
			err = read(volume, record)
			return !errors.Is(err, blobstore.ErrCorrupt) && !errors.Is(err, blobstore.ErrInvalid), err
		}
	}
	return false, nil
}

// GetEntry implements blobstore.Store.
func (store *DiskStore) GetEntry(id videoid.ID) (blobstore.Entry, error) {
	set, err := store.getVolumes()
	if err != nil {
		return blobstore.Entry{ID: id}, err
	}
	return set.volumes.GetEntry(id)
}

// GetReplicaEntry implements blobstore.Store.
func (store *DiskStore) GetReplicaEntry(id videoid.ID) (blobstore.Entry, error) {
	set, err := store.getVolumes()
	if err != nil {
		return blobstore.Entry{ID: id}, err
	}
	return set.volumes.GetReplicaEntry(id)
}

// GetEntry implements blobstore.Inventory.
func (volumes volumeList) GetEntry(id videoid.ID) (blobstore.Entry, error) {
	return volumes.getPartialEntry(&id, 1<<blobstore.KindFragment)
}

// GetReplicaEntry implements blobstore.Inventory.
func (volumes volumeList) GetReplicaEntry(id videoid.ID) (blobstore.Entry, error) {
	entry, err := volumes.getPartialEntry(&id, 0)
	entry.Fragments = 0
	return entry, err
}

func (volumes volumeList) getPartialEntry(id *videoid.ID, locatedKinds kindSet) (blobstore.Entry, error) {
	result := blobstore.Entry{ID: *id}
	var buffer inlineRecords
	for _, volume := range volumes {
		entry, err := volume.appendPartialEntry(buffer[:0], id, locatedKinds)
		if err != nil {
			return blobstore.Entry{ID: *id}, err
		}
		entry.AddFlags(&result)
	}
	return result, nil
}

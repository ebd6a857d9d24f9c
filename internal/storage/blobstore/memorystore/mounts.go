package memorystore

import (
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// UnmountVolumes makes a stopped store start without some volumes, until MountVolumes. It has no effect unless all are healthy.
func (store *Store) UnmountVolumes(volumeIndexes ...int) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if store.volumes != [VolumeCount]volumeState{} {
		return
	}
	for _, volumeIndex := range volumeIndexes {
		store.volumes[volumeIndex] = volumeUnmounted
	}
	isMounted := func(stored record) bool { return store.volumes[stored.volumeIndex] != volumeUnmounted }
	store.unmountedRecords = map[videoid.ID][]record{}
	for _, videos := range store.groups {
		for id, records := range videos {
			store.unmountedRecords[id] = slices.DeleteFunc(slices.Clone(records), isMounted)
		}
	}
	store.removeMatches(func(stored record) bool { return !isMounted(stored) })
	store.values[blobstore.IncompleteValueName] = []byte{1}
}

// MountVolumes joins the unmounted volumes intact, and reports whether there were any. It does not call Options.OnVolumeChange.
func (store *Store) MountVolumes() (hasMounted bool) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for volumeIndex, state := range store.volumes {
		if state == volumeUnmounted {
			store.volumes[volumeIndex], hasMounted = volumeHealthy, true
		}
	}
	if hasMounted {
		for id := range store.unmountedRecords {
			store.setRecords(id, store.mergeUnmountedRecords(id))
		}
		store.unmountedRecords, store.values[blobstore.ReturnedValueName] = nil, []byte{1}
		delete(store.values, blobstore.IncompleteValueName)
	}
	return hasMounted
}

// mergeUnmountedRecords returns a copy of the records that the video has once all volumes are mounted.
func (store *Store) mergeUnmountedRecords(id videoid.ID) []record {
	records := slices.Clone(store.getRecords(id))
	for _, unmounted := range store.unmountedRecords[id] {
		switch {
		case isDeleted(records):
		case unmounted.kind == blobstore.KindTombstone:
			records = []record{unmounted}
		case findRecord(records, blobstore.Key{ID: id, Kind: unmounted.kind, Fragment: unmounted.fragment}) < 0:
			records = append(records, unmounted)
		}
	}
	return records
}

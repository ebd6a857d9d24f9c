package diskstore

import (
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
)

// CountAbortMarkers implements blobstore.Store.
func (store *DiskStore) CountAbortMarkers(group uint32) (markerCount uint32) {
	for _, volume := range store.volumes.Load().volumes {
		if volume.isHealthy() {
			markerCount += volume.index.countAbortMarkers(group)
		}
	}
	return markerCount
}

func (index *index) countAbortMarkers(group uint32) uint32 {
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	if state := index.groups[group]; state != nil {
		return state.abortMarkerCount
	}
	return 0
}

func (group *groupState) updateAbortMarkerCount(old, updated indexdb.Locations) {
	if updated.HasKind(blobstore.KindTombstone) {
		group.abortMarkerCount++
	}
	// Release 0.4.0 does not count the markers that an import gives it.
	if old.HasKind(blobstore.KindTombstone) && group.abortMarkerCount > 0 {
		group.abortMarkerCount--
	}
}

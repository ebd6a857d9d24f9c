package localstore

import (
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// HasReturnedVolume reports whether HandleVolumeChange is due.
func (local *Store) HasReturnedVolume() bool {
	value, _ := local.Blobs.GetValue(blobstore.ReturnedValueName) // Only a closed store fails.
	return value != nil
}

// HandleVolumeChange takes note of a change of the volumes that has cost no tombstone, so the node stays synced.
func (local *Store) HandleVolumeChange() {
	local.lostAt.Store(new(time.Now()))
	local.Groups.recordLostVolume()
	if local.HasReturnedVolume() {
		local.Groups.recheckAll()
	}
	local.reloadReplicas()
}

// recheckAll makes every group pull its tombstones again, because most have only those of the records that they had,
// and makes the handoff scan it.
func (table *GroupTable) recheckAll() {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.generation++
	slots := map[uint32]SlotState{}
	for group, state := range table.stored.Slots {
		state.IsClean = false
		slots[group] = state
	}
	table.stopServing()
	table.stored.Slots = slots
	table.saveAndRemoveValue(blobstore.ReturnedValueName)
}

// saveAndRemoveValue removes a value of the store once the saved table accounts for it. It needs the mutex, so no Observation
// starts before the removal, and the table also accounts for another volume that sets the value meanwhile.
func (table *GroupTable) saveAndRemoveValue(name string) {
	if table.saveLocked() {
		table.saveErr = table.store.SetValue(name, nil)
	}
}

// isStoreIncomplete reports whether the stored flags rely on a volume that is still opening.
func (table *GroupTable) isStoreIncomplete() bool {
	value, err := table.store.GetValue(blobstore.IncompleteValueName)
	return err != nil || value != nil
}

// hasJoinedCopy reports whether the store is incomplete only because a volume that joined late is a copy.
func (table *GroupTable) hasJoinedCopy() bool {
	value, _ := table.store.GetValue(blobstore.IncompleteValueName) // Only a closed store fails.
	return string(value) == blobstore.JoinedCopyValue
}

// releaseLateVolumes ends the reliance on late volumes once the other volumes have the tombstones of every slot. It needs the mutex.
func (table *GroupTable) releaseLateVolumes() {
	if !table.isStoreIncomplete() {
		return
	}
	for group := range table.stored.Slots {
		if !table.IsReady(group) {
			return
		}
	}
	// The late volumes may have a newer map than the others, with slots that this table does not know.
	table.stored.SyncedFormerGroups, table.stored.IsReplaced = nil, true
	table.recordLossLocked()
	table.saveAndRemoveValue(blobstore.IncompleteValueName)
}

// excludeStalledRecords removes the records of stalled volumes from a summary, so that they count as missing. It
// keeps their tombstones, without which the summary must not count toward a quorum.
func (local *Store) excludeStalledRecords(summary *wire.Summary, group uint32, now time.Time) {
	responsive := local.Blobs.GetResponsiveInventory()
	if responsive == nil {
		return
	}
	summary.CommitMarkers = sumDigests(responsive, group, blobstore.KindCommitMarker)
	summary.Fragments = sumDigests(responsive, group, blobstore.KindFragment)
	summary.Hot, summary.HotCount, summary.HasRecentLoss = wire.Digest{}, 0, true
	var replicas []Replica
	local.VisitReplicas(group, func(replica Replica) { replicas = append(replicas, replica) })
	for _, replica := range replicas {
		if entry, err := responsive.GetReplicaEntry(replica.ID); err == nil && entry.HasReplica {
			addReplica(summary, replica, now)
		}
	}
}

// getResponsiveEntry returns wire.ErrDiskStalled, with the other records, if a record of entry is on a stalled volume.
func (local *Store) getResponsiveEntry(entry blobstore.Entry) (blobstore.Entry, error) {
	if responsive := local.Blobs.GetResponsiveInventory(); responsive != nil {
		if remaining, _ := responsive.GetEntry(entry.ID); remaining != entry { // It is empty after an error.
			return remaining, wire.ErrDiskStalled
		}
	}
	return entry, nil
}

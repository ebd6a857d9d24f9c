package localstore

import (
	"context"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

// A slot is complete if each video that was acknowledged from it has a record on its holder, or is durable on the other
// candidates. Only a complete slot counts toward a listing. A loss or a move makes it incomplete, until MarkComplete.

func (stored *storedGroups) hasLoss(group uint32) bool {
	_, isListed := slices.BinarySearch(stored.LossGroups, group)
	return isListed
}

// setMembership returns the ascending groups with or without group.
func setMembership(groups []uint32, group uint32, isMember bool) []uint32 {
	switch index, wasMember := slices.BinarySearch(groups, group); {
	case isMember == wasMember:
		return groups
	case isMember:
		return slices.Insert(groups, index, group)
	default:
		return slices.Delete(groups, index, index+1)
	}
}

// recordLoss records the loss of a record of group.
func (table *GroupTable) recordLoss(group uint32) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.lossCount++
	if index, isListed := slices.BinarySearch(table.stored.LossGroups, group); !isListed && slices.Contains(table.groups, group) {
		table.stored.LossGroups = slices.Insert(table.stored.LossGroups, index, group)
		table.saveLocked()
		table.onIncomplete.Fire()
	}
}

// recordLossLocked records the loss of records of every group, and saves nothing.
func (table *GroupTable) recordLossLocked() {
	table.lossCount++
	table.stored.LossGroups, table.stored.WasIntactWhenCopied = slices.Clone(table.groups), false
	table.onIncomplete.Fire()
}

// hasLostVolume reports whether the store has lost a volume that the table does not account for.
func (table *GroupTable) hasLostVolume() bool {
	value, err := table.store.GetValue(blobstore.LostVolumeValueName)
	return err != nil || value != nil
}

func (table *GroupTable) recordLostVolume() {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.recordLostVolumeLocked()
}

func (table *GroupTable) recordLostVolumeLocked() {
	if table.hasLostVolume() {
		table.recordLossLocked()
		table.saveAndRemoveValue(blobstore.LostVolumeValueName)
	}
}

// IsReplaced reports whether ConfirmMap is due.
func (table *GroupTable) IsReplaced() bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return table.stored.IsReplaced
}

// ConfirmMap records that view has the newest map, so the node has lost nothing of the slots that it gets later.
func (table *GroupTable) ConfirmMap(view peer.View) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.stored.IsReplaced && table.epoch >= view.Epoch {
		table.stored.IsReplaced = false
		// Pending disks acknowledge nothing, so a map that no peer had yet may still register them. Their commit clears the ID.
		if !table.isJoining && view.GetIdentityStatus() != clustermap.IdentityPending {
			table.stored.ReplacedDiskID = 0
		}
		if view.GetIdentityStatus() == clustermap.IdentityPending && table.identity.CommittedAt == 0 && table.identity.ProposedAt == 0 {
			table.identity.ProposedAt = view.Epoch
		}
		// Until the upgrade is finalized, the process at the node's address is the node.
		if !table.isJoining && !view.AllowsFormat(clustermap.FormatVersion4) && table.identity.Origin == clustermap.OriginReplacement {
			table.identity.Origin = clustermap.OriginFirst
		}
		table.network.SetIdentity(table.identity)
		table.saveLocked()
	}
}

// IsIntact reports whether every record of group that the node has not dropped is on a serving volume, or accounted for.
func (table *GroupTable) IsIntact(group uint32) bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return !table.stored.hasLoss(group) && !table.areClaimsSuspendedLocked() && !table.hasLostVolume()
}

// areFailedVolumesRebuilt reports whether the records of group on the volumes that do not serve are accounted for. Unlike
// IsIntact it holds for a copy, whose missing writes are not on those volumes.
func (table *GroupTable) areFailedVolumesRebuilt(group uint32) bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	isVolumeAwaited := table.areClaimsSuspendedLocked() && !table.hasJoinedCopy()
	return (table.stored.WasIntactWhenCopied || !table.stored.hasLoss(group)) && !isVolumeAwaited && !table.hasLostVolume()
}

// isComplete reports whether the node, as the current or the previous holder of a slot, lacks no video of it.
func (table *GroupTable) isComplete(group uint32) bool {
	return table.IsSynced(group) && table.IsIntact(group) && !table.GetState(group).LacksVideos
}

// CountIncompleteSlots returns the number of slots that do not count toward a listing, or would not after a restart.
// It ignores a pending commit, which no repair can end.
func (table *GroupTable) CountIncompleteSlots() (slotCount int) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.saveErr != nil || table.stored.UnregisteredDiskID != 0 || table.isStoreIncomplete() || table.hasLostVolume() {
		return len(table.stored.Slots)
	}
	for group, state := range table.stored.Slots {
		if !state.IsSynced || state.LacksVideos || table.stored.hasLoss(group) {
			slotCount++
		}
	}
	return slotCount
}

// ListIncompleteGroups returns the ready groups that await MarkComplete, ascending.
func (table *GroupTable) ListIncompleteGroups() []uint32 {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(table.groups), func(group uint32) bool {
		state := table.stored.Slots[group]
		return !state.IsSynced || !table.IsReady(group) || !state.LacksVideos && !table.stored.hasLoss(group)
	})
}

// WaitForIncompleteGroup returns after a loss, a synchronization or timeout, and reports whether ctx is still active.
func (table *GroupTable) WaitForIncompleteGroup(ctx context.Context, timeout time.Duration) bool {
	return table.onIncomplete.Wait(ctx, timeout)
}

// MarkComplete records that every video of the groups has a record on this node, or is durable on the other candidates.
func (observation Observation) MarkComplete(groups []uint32) {
	table := observation.table
	observation.updateGroups(groups, false, func(group uint32, state *SlotState) {
		if observation.lossCount != table.lossCount {
			return
		}
		state.LacksVideos = false
		table.stored.LossGroups = setMembership(table.stored.LossGroups, group, false)
	})
}

// HasFailedVolume reports whether a volume has failed or is still opening.
func (local *Store) HasFailedVolume() bool {
	return slices.ContainsFunc(local.Blobs.ListDisks(), func(disk blobstore.Disk) bool { return disk.Failure != nil })
}

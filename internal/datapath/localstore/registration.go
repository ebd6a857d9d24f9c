package localstore

import (
	"cmp"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

// Empty disks cannot tell whether their node is new, or has lost its former disks and starts with its first map again.
// The controllers can: a node acknowledges no record and serves no group while its map calls it unregistered, and they register
// it once, with the disk ID of its heartbeat. So disks that find their own ID in the map have no predecessor with a record of
// the groups that were created with the mark or later. Only those give the node an unmoved slot.
//
// Until then, disks that start under a marked map follow the maps like those of MarkNew, but claim nothing. Others count as
// replaced, and have an ID because their map may predate the mark.

// startRegistration gives the empty stored the ID of its disks, because the node may be new.
func (stored *storedGroups) startRegistration(self *clustermap.Node, diskID uint64) {
	if self.IsJoining {
		*stored = storedGroups{Version: groupStateVersion, UnregisteredDiskID: diskID}
	} else {
		stored.ReplacedDiskID = diskID
	}
}

// followRegistrationLocked ends the wait for the registration, and reports whether that has changed the stored value.
func (table *GroupTable) followRegistrationLocked(view peer.View) (hasChanged bool) {
	self, stored := &view.Nodes[view.Self], &table.stored
	table.isJoining = self.IsJoining
	switch diskID := stored.getDiskID(); {
	case diskID == 0 || self.IsJoining:
		return false
	case diskID == self.DiskID && !self.HasIdentity():
		stored.claimUnmovedSlots(view)
		table.identity.Origin = clustermap.OriginFirst
	case stored.UnregisteredDiskID != 0:
		*stored = storedGroups{Version: groupStateVersion, IsReplaced: true}
	default:
		return false
	}
	return true
}

// claimUnmovedSlots lets FollowMap find the node a first holder. Earlier disks may have had records of its other groups.
func (stored *storedGroups) claimUnmovedSlots(view peer.View) {
	stored.UnregisteredDiskID, stored.ReplacedDiskID, stored.IsReplaced = 0, 0, false
	for _, group := range view.GetNodeGroups(view.Self) {
		isUnmoved := view.HoldsSlotIn(group, view.Groups[group].GetUnmovedSlots())
		if isUnmoved {
			delete(stored.Slots, group)
		}
		stored.LossGroups = setMembership(stored.LossGroups, group, !isUnmoved)
	}
}

func (stored *storedGroups) getDiskID() uint64 {
	return cmp.Or(stored.UnregisteredDiskID, stored.ReplacedDiskID)
}

// areClaimsSuspendedLocked reports whether the stored flags rely on a registration, a commit or a volume that is still awaited.
func (table *GroupTable) areClaimsSuspendedLocked() bool {
	return table.network.GetView().CheckIdentity() != nil || table.isStoreIncomplete()
}

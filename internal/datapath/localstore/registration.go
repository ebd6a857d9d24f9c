package localstore

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Empty disks cannot tell whether their node is new, or has lost its former disks and starts with its first map again.
// The controllers can: a node acknowledges no record and serves no group while its map calls it unregistered, and they register
// it once, with the disk ID of its heartbeat. So disks that find their own ID in the map have no predecessor with a record of
// the groups that were created with the mark or later. Only those give the node an unmoved slot.
//
// Until then, disks that start under a marked map follow the maps like those of MarkNew, but claim nothing. Others count as
// replaced, and have an ID because their map may predate the mark.

// startRegistration gives stored a disk ID if it is empty, and the node may be new.
func (stored *storedGroups) startRegistration(self *clustermap.Node) {
	if !stored.IsReplaced || len(stored.Slots) > 0 || stored.ReplacedDiskID != 0 {
		return
	}
	if diskID := 1 + rand.Uint64N(math.MaxUint64); self.IsUnregistered {
		*stored = storedGroups{Version: groupStateVersion, UnregisteredDiskID: diskID}
	} else {
		stored.ReplacedDiskID = diskID
	}
}

// followRegistrationLocked ends the wait for the registration, and reports whether that has changed the stored value.
func (table *GroupTable) followRegistrationLocked(view peer.View) (hasChanged bool) {
	self, stored := &view.Nodes[view.Self], &table.stored
	table.isUnregistered = self.IsUnregistered
	switch diskID := stored.getDiskID(); {
	case diskID == 0 || self.IsUnregistered:
		return false
	case diskID == self.FirstDiskID:
		stored.claimUnmovedSlots(view)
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

// GetDiskID returns the ID with which the disks may be registered, or 0.
func (table *GroupTable) GetDiskID() uint64 {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return table.stored.getDiskID()
}

// areClaimsSuspendedLocked reports whether the stored flags rely on a registration or a volume that is still awaited.
func (table *GroupTable) areClaimsSuspendedLocked() bool {
	return table.stored.UnregisteredDiskID != 0 || table.isStoreIncomplete()
}

func checkRegistered(view peer.View) error {
	if view.Nodes[view.Self].IsUnregistered {
		return fmt.Errorf("the controllers have not registered this added node yet: epoch=%d: %w", view.Epoch, wire.ErrNotReady)
	}
	return nil
}

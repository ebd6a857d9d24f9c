package localstore

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Empty disks cannot tell whether their node is new, or has lost its former disks and starts with its first map again.
// The controllers can: a node acknowledges no record and serves no group while its map calls it unregistered, and they register
// it once, with the disk ID of its heartbeat. So disks that find their own ID in the map have no predecessor with a record.
// Until then they follow the maps like those of MarkNew, but claim nothing.

// startRegistration gives stored a disk ID if it is empty, and the node may be new.
func (stored *storedGroups) startRegistration(self *clustermap.Node) {
	if self.IsUnregistered && stored.IsReplaced && len(stored.Slots) == 0 {
		*stored = storedGroups{Version: groupStateVersion, UnregisteredDiskID: 1 + rand.Uint64N(math.MaxUint64)}
	}
}

// followRegistrationLocked ends the wait for the registration, and reports whether that has changed the stored value.
func (table *GroupTable) followRegistrationLocked(self *clustermap.Node) (hasChanged bool) {
	table.isUnregistered = self.IsUnregistered
	diskID := table.stored.UnregisteredDiskID
	if diskID == 0 || self.IsUnregistered {
		return false
	}
	table.stored.UnregisteredDiskID = 0
	if diskID != self.FirstDiskID {
		table.stored = storedGroups{Version: groupStateVersion, IsReplaced: true}
	}
	return true
}

// GetDiskID returns the ID with which the disks await their registration, or 0.
func (table *GroupTable) GetDiskID() uint64 {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return table.stored.UnregisteredDiskID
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

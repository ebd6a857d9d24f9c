package localstore

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

// The store keeps the clustermap.DiskIdentity as JSON under blobstore.IdentityValueName, which outlasts the loss of a volume.
// It is saved after the GroupTable, so a restart never finds a commit without the withdrawal of the claims that preceded it.

func drawIdentity(origin clustermap.DiskOrigin) clustermap.DiskIdentity {
	const randomBitCount = 21
	return clustermap.DiskIdentity{ID: uint64(time.Now().UnixMilli())<<randomBitCount | rand.Uint64N(1<<randomBitCount) | 1, Origin: origin}
}

// loadIdentity draws an identity if the disks have none.
func (table *GroupTable) loadIdentity(self *clustermap.Node) error {
	stored, identity := &table.stored, &table.identity
	value, err := table.store.GetValue(blobstore.IdentityValueName)
	table.isIdentitySaved.Store(value != nil)
	switch {
	case err != nil:
	case value != nil:
		err = json.Unmarshal(value, identity)
	case stored.getDiskID() != 0:
		*identity = clustermap.DiskIdentity{ID: stored.getDiskID()}
	case stored.IsReplaced && len(stored.Slots) == 0:
		*identity = drawIdentity(clustermap.OriginReplacement)
		stored.startRegistration(self, identity.ID)
	default:
		*identity = drawIdentity(clustermap.OriginUpgraded)
	}
	if err != nil {
		return fmt.Errorf("load disk identity: %w", err)
	}
	return nil
}

func encodeIdentity(identity clustermap.DiskIdentity) []byte {
	value, _ := json.Marshal(identity) // It has only integers.
	return value
}

// saveIdentityLocked writes nothing if the store has the identity already.
func (table *GroupTable) saveIdentityLocked() error {
	value := encodeIdentity(table.identity)
	storedValue, err := table.store.GetValue(blobstore.IdentityValueName)
	if err == nil && !bytes.Equal(value, storedValue) {
		err = table.store.SetValue(blobstore.IdentityValueName, value)
	}
	if table.isIdentitySaved.Store(err == nil); err != nil {
		return fmt.Errorf("save disk identity: %w", err)
	}
	return nil
}

// MarkReplaced is MarkUnsynced for disks whose identity another process may still have. They get a new identity.
func MarkReplaced(store blobstore.Store) error {
	// After a crash between the steps, neither the former identity nor, without one, the former claims may remain.
	if err := replaceIdentity(store, encodeIdentity(drawIdentity(clustermap.OriginReplacement))); err != nil {
		return err
	}
	if err := MarkUnsynced(store); err != nil {
		return err
	}
	return replaceIdentity(store, nil) // Open draws one with which a joining node can prove its first start.
}

// replaceIdentity stores value as the identity. Without space, it clears the store's values, so that Open draws one.
func replaceIdentity(store blobstore.Store, value []byte) error {
	storedValue, err := store.GetValue(blobstore.IdentityValueName)
	if err == nil && !bytes.Equal(value, storedValue) {
		err = clearValuesIfFull(store, store.SetValue(blobstore.IdentityValueName, value), blobstore.IdentityValueName)
	}
	if err != nil {
		return fmt.Errorf("replace disk identity: %w", err)
	}
	return nil
}

// followIdentityLocked updates the identity for view, and reports whether that has just committed a replacement. The caller then
// withdraws every claim, because the former disks may have acknowledged writes since this node last caught up.
func (table *GroupTable) followIdentityLocked(view peer.View) (isReplacementCommitted bool) {
	self, identity := &view.Nodes[view.Self], &table.identity
	switch {
	case self.DiskEpoch <= identity.CommittedAt:
	case self.DiskID == identity.ID:
		isReplacementCommitted = identity.NeedsCatchUp()
		identity.CommittedAt = self.DiskEpoch
	case identity.Origin == clustermap.OriginFirst && identity.CommittedAt == 0 && identity.ID > self.DiskID:
		*identity = drawIdentity(clustermap.OriginReplacement) // The node was initialized again.
	}
	return isReplacementCommitted
}

// replaceLoadedIdentity gives disks that have counted since this process started a new identity. The caller then resets the table,
// which saves it.
func (table *GroupTable) replaceLoadedIdentity() {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if view := table.network.GetView(); view.AllowsFormat(clustermap.FormatVersion4) && view.CheckIdentity() == nil && table.replacedAt == 0 {
		table.identity = drawIdentity(clustermap.OriginReplacement)
		table.network.SetIdentity(table.identity)
	}
}

// WaitForCommit returns once the map names this process's disks. It fails after the time that a controller quorum needs for that.
func (local *Store) WaitForCommit(ctx context.Context) error {
	const timeout = 3 * time.Second
	for waited := time.Duration(0); ; waited += servingPollInterval {
		if err := local.Network.GetView().CheckIdentity(); err == nil || waited >= timeout || !wait.Sleep(ctx, servingPollInterval) {
			return err
		}
	}
}

// ProposeIdentity returns what this node asks the controllers to commit under current, or nil.
func (local *Store) ProposeIdentity(current *clustermap.Map) *clustermap.IdentityProposal {
	proposal := current.ProposeIdentity(local.Network.GetView().Self, local.Network.GetIdentity())
	// After a restart without their ID, upgraded disks would take the commit of that ID for another process's.
	if proposal != nil && !proposal.IsReplacement && !local.Groups.isIdentitySaved.Load() {
		return nil
	}
	return proposal
}

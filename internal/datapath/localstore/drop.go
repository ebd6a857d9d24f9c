package localstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

var errLeaseExpired = fmt.Errorf("the acknowledgements are older than leaseDuration=%v: %w", leaseDuration, wire.ErrLeaseExpired)

// ReleaseReplicas drops each replica whose verified fragments satisfy the durability rule, if this node has
// the commit marker, the group's slot list is unchanged since epoch, and lease has not expired. Any failed
// check keeps the replica. wire.ErrMissing means that there was none to drop.
func (local *Store) ReleaseReplicas(lease uint64, verified []wire.VerifiedFragments, epoch clustermap.Epoch) []error {
	errs := make([]error, len(verified))
	entries := make([]blobstore.Entry, len(verified))
	for index, item := range verified {
		entries[index], errs[index] = local.getReplicaEntry(item.ID)
	}
	ids, dropErr := local.dropRecords("release", lease, func(view peer.View) (keys []blobstore.Key, err error) {
		for index, item := range verified {
			if errs[index] = cmp.Or(errs[index], checkRelease(view, entries[index], item, epoch)); errs[index] == nil {
				keys = append(keys, GetReplicaKey(item.ID))
			}
		}
		if !local.leases.isValid(lease) {
			return nil, errLeaseExpired
		}
		return keys, nil
	})
	for index := range errs {
		if errs[index] == nil {
			errs[index] = dropErr
		}
	}
	if dropErr == nil {
		local.OnRelease(ids)
	}
	return errs
}

func checkRelease(view peer.View, entry blobstore.Entry, verified wire.VerifiedFragments, epoch clustermap.Epoch) error {
	group := verified.ID.GetGroup()
	switch {
	case !entry.HasReplica:
		return wire.ErrMissing
	case !entry.IsCommitted:
		return wire.ErrNotCommitted
	case !view.IsUnchangedSince(group, epoch):
		return wire.ErrStale
	case !view.IsStripeDurable(group, verified.Slots&view.GetAllSlots(group)):
		return fmt.Errorf("verifiedCount=%d: %w", verified.Slots.Count(), wire.ErrStripeNotDurable)
	}
	return nil
}

// IsLeaseFresh reports whether a drop under lease would be permitted now.
func (local *Store) IsLeaseFresh(lease uint64) bool { return local.leases.isValid(lease) }

// DropHandedOff drops records of one group that their slots' current holders acknowledged under the map
// of epoch. The check of the slot list is atomic with map updates: if a slot has moved back to this
// node meanwhile, its other holder may be dropping the same records on this node's acknowledgement.
// The acknowledgements must be newer than handoffLease, because their senders may lose their disks.
func (local *Store) DropHandedOff(handoffLease uint64, group uint32, keys []blobstore.Key, epoch clustermap.Epoch) error {
	_, err := local.dropRecords("handoff", handoffLease, func(view peer.View) ([]blobstore.Key, error) {
		if !view.IsUnchangedSince(group, epoch) {
			return nil, wire.ErrStale
		}
		if !local.leases.isValid(handoffLease) {
			return nil, errLeaseExpired
		}
		return keys, nil
	})
	return err
}

// ListOverdueDropGroups returns the groups in which a drop has outlasted its lease, as on a frozen machine or disk. Such a drop
// cannot be canceled, so the store still lists records that it will lose whatever has happened to the other copies.
func (local *Store) ListOverdueDropGroups() (groups []uint32) {
	for keys, lease := range local.runningDrops.Range {
		if !local.leases.isValid(lease.(uint64)) {
			for _, key := range *keys.(*[]blobstore.Key) {
				groups = append(groups, key.ID.GetGroup())
			}
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// dropRecords drops the keys that guard returns, and returns their videos. guard holds the map lock, so it must do no I/O.
func (local *Store) dropRecords(reason string, lease uint64, guard func(peer.View) ([]blobstore.Key, error)) (ids []videoid.ID, err error) {
	var keys []blobstore.Key
	var endDrop func()
	err = local.Network.WithView(func(view peer.View) (err error) {
		keys, err = guard(view)
		for _, key := range keys {
			err = cmp.Or(err, local.checkSlotListDurable(view, key.ID.GetGroup()))
		}
		endDrop = local.drops.beginDrop(view, keys)
		return err
	})
	defer endDrop()
	if err != nil || len(keys) == 0 {
		return nil, err
	}
	local.runningDrops.Store(&keys, lease)
	defer local.runningDrops.Delete(&keys)
	if err = translateError(local.Blobs.Drop(keys)); errors.Is(err, wire.ErrDiskFull) {
		err = translateError(local.Blobs.Evict(keys)) // Otherwise nothing would free space.
	}
	for _, key := range keys {
		if ids = append(ids, key.ID); key.Kind != blobstore.KindFragment {
			local.replicas.refreshVideo(key.ID)
		}
	}
	if err == nil {
		local.logDeletion(reason, ids)
	}
	return ids, err
}

package localstore

import (
	"fmt"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

var errLeaseExpired = fmt.Errorf("the acknowledgements are older than leaseDuration=%v: %w", leaseDuration, wire.ErrLeaseExpired)

// Release drops the replicas whose evidence, gathered under the map of epoch, proves a durable
// stripe. Any failed check keeps the replica. wire.ErrMissing means that there was none to drop.
func (local *Store) Release(lease uint64, evidence []wire.Evidence, epoch clustermap.Epoch) []error {
	errs := make([]error, len(evidence))
	var keys []blobstore.Key
	var ids []videoid.ID
	dropErr := local.Network.WithView(func(view peer.View) error {
		for index, item := range evidence {
			if errs[index] = local.checkRelease(view, item, epoch); errs[index] == nil {
				keys, ids = append(keys, GetReplicaKey(item.ID)), append(ids, item.ID)
			}
		}
		if !local.leases.isValid(lease) {
			return errLeaseExpired
		}
		return local.dropRecords("release", keys, ids)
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

func (local *Store) checkRelease(view peer.View, evidence wire.Evidence, epoch clustermap.Epoch) error {
	group := evidence.ID.GetGroup()
	entry, err := local.GetEntry(evidence.ID)
	switch {
	case err != nil:
		return err
	case !entry.HasReplica:
		return wire.ErrMissing
	case !entry.IsCommitted:
		return wire.ErrNotCommitted
	case !view.IsUnchangedSince(group, epoch):
		return wire.ErrStale
	case !view.IsStripeDurable(group, evidence.Slots&view.GetAllSlots()):
		return fmt.Errorf("verifiedCount=%d: %w", evidence.Slots.Count(), wire.ErrStripeNotDurable)
	}
	return nil
}

// DropHandedOff drops records of one group that their slots' current holders acknowledged under the map
// of epoch. The check of the slot list is atomic with map updates: if a slot has moved back to this
// node meanwhile, its other holder may be dropping the same records on this node's acknowledgement.
// The acknowledgements must be newer than handoffLease, because their senders may lose their disks.
func (local *Store) DropHandedOff(handoffLease uint64, group uint32, keys []blobstore.Key, epoch clustermap.Epoch) error {
	return local.Network.WithView(func(view peer.View) error {
		if !view.IsUnchangedSince(group, epoch) {
			return wire.ErrStale
		}
		if !local.leases.isValid(handoffLease) {
			return errLeaseExpired
		}
		ids := make([]videoid.ID, len(keys))
		for index, key := range keys {
			ids[index] = key.ID
		}
		return local.dropRecords("handoff", keys, ids)
	})
}

func (local *Store) dropRecords(reason string, keys []blobstore.Key, ids []videoid.ID) error {
	if len(keys) == 0 {
		return nil
	}
	err := translateError(local.Blobs.Drop(keys))
	for _, key := range keys {
		if key.Kind != blobstore.KindFragment {
			local.replicas.refreshVideo(key.ID)
		}
	}
	if err == nil {
		local.logDeletion(reason, ids)
	}
	return err
}

package holder

import (
	"errors"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// leaseDuration bounds the age of the evidence for a release or a handoff, on the dropping node's own
// clock. A coordinator or a handoff that was paused for longer deletes nothing.
const leaseDuration = 10 * time.Second

var (
	errLeaseExpired     = errors.New("the evidence for the deletion is too old")
	errNotCommitted     = errors.New("the video has no committed mark")
	errStripeNotDurable = errors.New("the stripe is not durable")
)

// leaseTable holds the issue times of unexpired leases.
type leaseTable struct {
	mutex     sync.Mutex
	lastLease uint64
	issuedAt  map[uint64]time.Time
}

func newLeaseTable() *leaseTable {
	// Starting from the clock keeps the leases of an earlier process from matching.
	return &leaseTable{lastLease: uint64(time.Now().UnixNano()), issuedAt: map[uint64]time.Time{}}
}

// IssueLease returns a lease for one Release or DropHandedOff, whose evidence must be gathered afterwards.
func (holder *Holder) IssueLease() uint64 {
	table := holder.leases
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for lease := table.lastLease - uint64(len(table.issuedAt)) + 1; len(table.issuedAt) > 0 && time.Since(table.issuedAt[lease]) > leaseDuration; lease++ {
		delete(table.issuedAt, lease)
	}
	table.lastLease++
	table.issuedAt[table.lastLease] = time.Now()
	return table.lastLease
}

func (table *leaseTable) isValid(lease uint64) bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	issuedAt, isKnown := table.issuedAt[lease]
	return isKnown && time.Since(issuedAt) <= leaseDuration
}

// Release drops the replicas whose evidence, gathered under the map of epoch, proves a durable
// stripe. Any failed check keeps the replica. wire.ErrMissing means that there was none to drop.
func (holder *Holder) Release(lease uint64, evidence []wire.Evidence, epoch clustermap.Epoch) []error {
	errs := make([]error, len(evidence))
	var keys []blobstore.Key
	var ids []videoid.ID
	dropErr := holder.Network.WithView(func(view peer.View) error {
		for index, item := range evidence {
			if errs[index] = holder.checkRelease(view, item, epoch); errs[index] == nil {
				keys, ids = append(keys, GetReplicaKey(item.ID)), append(ids, item.ID)
			}
		}
		if !holder.leases.isValid(lease) {
			return errLeaseExpired
		}
		return holder.dropRecords("release", keys, ids)
	})
	for index := range errs {
		if errs[index] == nil {
			errs[index] = dropErr
		}
	}
	if dropErr == nil {
		holder.OnRelease(ids)
	}
	return errs
}

func (holder *Holder) checkRelease(view peer.View, evidence wire.Evidence, epoch clustermap.Epoch) error {
	group := evidence.ID.GetGroup()
	entry, err := holder.GetEntry(evidence.ID)
	switch {
	case err != nil:
		return err
	case !entry.HasReplica:
		return wire.ErrMissing
	case !entry.IsCommitted:
		return errNotCommitted
	case !view.IsUnchangedSince(group, epoch):
		return wire.ErrStale
	case !view.IsStripeDurable(group, evidence.Slots&view.GetAllSlots()):
		return errStripeNotDurable
	}
	return nil
}

// DropHandedOff drops records of one group that their slots' current holders acknowledged under the map
// of epoch. The check of the slot list is atomic with map updates: if a slot has moved back to this
// node meanwhile, its other holder may be dropping the same records on this node's acknowledgement.
// The acknowledgements must be newer than handoffLease, because their senders may lose their disks.
func (holder *Holder) DropHandedOff(handoffLease uint64, group uint32, keys []blobstore.Key, epoch clustermap.Epoch) error {
	return holder.Network.WithView(func(view peer.View) error {
		if !view.IsUnchangedSince(group, epoch) {
			return wire.ErrStale
		}
		if !holder.leases.isValid(handoffLease) {
			return errLeaseExpired
		}
		ids := make([]videoid.ID, len(keys))
		for index, key := range keys {
			ids[index] = key.ID
		}
		return holder.dropRecords("handoff", keys, ids)
	})
}

func (holder *Holder) dropRecords(reason string, keys []blobstore.Key, ids []videoid.ID) error {
	if len(keys) == 0 {
		return nil
	}
	err := holder.Store.Drop(keys)
	for _, key := range keys {
		if key.Kind != blobstore.KindFragment {
			holder.replicas.refreshVideo(key.ID)
		}
	}
	if err == nil {
		holder.logDeletion(reason, ids)
	}
	return err
}

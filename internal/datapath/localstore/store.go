// Package localstore keeps one node's records, and is the only package that writes or deletes them.
//
// Invariants:
//   - A write is acknowledged only once it is fsynced, and only if the group's slot list is the one
//     that the caller planned with, so that the caller's durability count has one version.
//   - No acknowledgement, and no answer of a read quorum, counts unless the map names this process's disks.
//   - No video bytes are served for a group until its tombstones are synchronized.
//   - A record is deleted for four reasons only: a release (ReleaseReplicas), a tombstone or an aborted
//     upload (PutTombstones), and a handoff (DropHandedOff). A record proved corrupt counts as missing.
package localstore

import (
	"cmp"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/platform/clock"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Options are the dependencies of a Store.
type Options struct {
	Blobs   blobstore.Store
	Network *peer.Network
	Clock   clock.Clock
	Logger  *slog.Logger
	// HeadLayout applies until SetHeadLayout.
	HeadLayout head.Layout
	// GetDurableEpoch returns the epoch of the map that a restart would load. If it is nil, that is the installed map.
	GetDurableEpoch func() clustermap.Epoch
	// CheckFence, if set, fails while this process is not the one at the node's address.
	CheckFence func() error
	// AreRecordsCurrent reports whether this node has every deletion of a group's records. If it is nil, they count as stale.
	AreRecordsCurrent func(group uint32) bool
	// GetVisibility returns this node's record of a video as its candidate, and does not block. If it is nil, there are none.
	GetVisibility func(id videoid.ID) visibility.Record
	// ListVisibility is visibilitystore.Store.ListRecords. It may be nil too.
	ListVisibility func(group uint32, after videoid.ID, maxCount int) []visibility.Record
	// OnDeletion runs for videos whose tombstones this node has just learned of.
	OnDeletion func(ids []videoid.ID)
	// OnRelease runs for videos whose replicas this node has just released.
	OnRelease func(ids []videoid.ID)
	// OnSuperseded runs when this node learns that other disks have served as its own while it was running.
	OnSuperseded func()
	// GetPinDigest returns wire.Summary.Pins.
	GetPinDigest func(group uint32) wire.Digest
	// GetVisibilityDigest returns wire.Summary.Visibility.
	GetVisibilityDigest func(group uint32) wire.Digest
}

// Store guards the records of one node. It is safe for concurrent use.
type Store struct {
	Options
	// Groups tracks which groups this node may serve and vote for.
	Groups    *GroupTable
	Sequences *SequenceTable
	// TrailerBacklog holds the groups in which a fragment may have an outdated trailer.
	TrailerBacklog GroupSet

	replicas *replicaTable
	uploads  *uploadTable
	leases   *leaseTable
	drops    *dropFence

	headLayout      atomic.Pointer[head.Layout]
	tombstoneWrites *semaphore.Weighted
	loads           chan struct{} // It has an element for each running loadShards.
	fragmentIndexes fragmentIndexTable
	runningDrops    sync.Map // The lease of each drop in progress, by a pointer to its keys.
	runningWrites   sync.Map // The ID of each WriteUnlessCommitted in progress, by a channel that its end closes.
	// lostAt is when this node may last have lost records: at a loss, a change of its volumes, or its start.
	lostAt   atomic.Pointer[time.Time]
	hidden   hiddenSet
	buffers  buffer.Pool
	retryLog rate.Sometimes
}

// Open loads the holder's state from the store, and registers its handlers.
func Open(options Options) (*Store, error) {
	local := &Store{Options: options, uploads: newUploadTable(), leases: newLeaseTable(options.Clock)}
	local.drops = &dropFence{epochs: map[uint32][]clustermap.Epoch{}}
	local.tombstoneWrites = semaphore.NewWeighted(maxTombstoneWriteCount)
	local.loads = make(chan struct{}, maxLoadCount)
	local.lostAt.Store(new(time.Now()))
	local.SetHeadLayout(options.HeadLayout)
	local.retryLog.Interval = time.Minute
	var err error
	if local.Groups, err = openGroupTable(options.Blobs, local.drops, options.Network); err != nil {
		return nil, err
	}
	if local.Sequences, err = openSequenceTable(options.Blobs); err != nil {
		return nil, err
	}
	local.replicas = newReplicaTable(options.Blobs)
	if err := local.replicas.reload(); err != nil {
		return nil, err
	}
	peer.HandleOnLoop(options.Network, wire.ReadShards, local.dispatchShardRead)
	peer.Handle(options.Network, wire.ReadShards, local.handleReadShards)
	peer.Handle(options.Network, wire.ReportBadShard, local.handleBadShardReport)
	peer.Handle(options.Network, wire.ReportBadHead, local.handleBadHeadReport)
	peer.Handle(options.Network, wire.FindHeads, local.handleFindHeads)
	peer.Handle(options.Network, wire.PutFragments, local.handlePutFragments)
	peer.Handle(options.Network, wire.PutCommitMarkers, local.handlePutCommitMarkers)
	peer.Handle(options.Network, wire.PutTombstones, local.handlePutTombstones)
	peer.Handle(options.Network, wire.PurgeVideos, local.handlePurgeVideos)
	peer.Handle(options.Network, wire.FindBytes, local.handleFindBytes)
	peer.Handle(options.Network, wire.Inspect, local.handleInspect)
	peer.Handle(options.Network, wire.ReadTombstones, local.handleReadTombstones)
	peer.Handle(options.Network, wire.Summarize, local.handleSummarize)
	peer.Handle(options.Network, wire.DigestBuckets, local.handleDigestBuckets)
	peer.Handle(options.Network, wire.SketchInventories, local.handleSketchInventories)
	peer.Handle(options.Network, wire.FindVideos, local.handleFindVideos)
	peer.Handle(options.Network, wire.ListRecords, local.handleListRecords)
	peer.Handle(options.Network, wire.ListVideos, local.handleListVideos)
	peer.Handle(options.Network, wire.CrossCheck, local.handleCrossCheck)
	return local, nil
}

// HandleLoss takes note of records that the store has lost. Nil keys stand for a whole volume.
func (local *Store) HandleLoss(keys []blobstore.Key) {
	local.lostAt.Store(new(time.Now()))
	requiresFullSync := keys == nil
	for _, key := range keys {
		local.Logger.Warn("record is corrupt and counts as missing", "video", key.ID.GetLabel(), "kind", key.Kind)
		local.replicas.refreshVideo(key.ID)
		requiresFullSync = requiresFullSync || key.Kind == blobstore.KindTombstone
		if key.Kind != blobstore.KindFragment {
			local.Groups.recordLoss(key.ID.GetGroup())
		}
	}
	if requiresFullSync {
		local.Groups.reset(false)
		local.Groups.recordLostVolume()
		local.reloadReplicas()
	}
}

func (local *Store) reloadReplicas() {
	if err := local.replicas.reload(); err != nil {
		local.retryLog.Do(func() { local.Logger.Warn("cannot reload the replica table yet", "error", err) })
	}
}

// RetryFailedUpdates repeats the failed updates of this node's own tables. It does no I/O unless there is one.
func (local *Store) RetryFailedUpdates() {
	if err := local.Groups.retrySave(); err != nil {
		local.retryLog.Do(func() { local.Logger.Warn("cannot save the state of the slots yet", "error", err) })
	}
	local.evictVideos(local.hidden.sampleIDs(maxEvictionRetryCount))
	if local.replicas.isStale.Load() {
		local.reloadReplicas()
	}
}

// CheckVersion decides whether this node's record of a video counts for a caller whose map had epoch. A write calls it after its fsync.
func (local *Store) CheckVersion(id videoid.ID, epoch clustermap.Epoch) error {
	// The identity comes first: a commit in between raises the group's version.
	identityErr := local.checkIdentity()
	return cmp.Or(local.CheckSlotList(id, epoch), identityErr)
}

// CheckSlotList returns wire.ErrStale if the slot list of the video's group has changed since epoch. It suffices to store a record.
func (local *Store) CheckSlotList(id videoid.ID, epoch clustermap.Epoch) error {
	if err := local.checkSlotListDurable(local.Network.GetView(), id.GetGroup()); err != nil {
		return err
	}
	return local.checkGroupVersion(id.GetGroup(), epoch)
}

// checkIdentity also fails for the disks in the map while the node's address has moved away from them, because no peer reads them.
func (local *Store) checkIdentity() error {
	if err := local.Network.GetView().CheckIdentity(); err != nil || local.CheckFence == nil {
		return err
	}
	return local.CheckFence()
}

// checkSlotListDurable precedes each acknowledgement and each drop. After a restart with an older slot list, this node
// would let others form a quorum that misses the write, or would count for records that it has dropped.
func (local *Store) checkSlotListDurable(view peer.View, group uint32) error {
	if local.GetDurableEpoch != nil && view.HasGroup(group) && !view.IsUnchangedSince(group, local.GetDurableEpoch()) {
		return fmt.Errorf("no disk has the map yet: group=%d version=%d: %w", group, view.Groups[group].Version, wire.ErrNotReady)
	}
	return nil
}

func (local *Store) checkGroupVersion(group uint32, epoch clustermap.Epoch) error {
	if !local.Network.GetView().IsUnchangedSince(group, epoch) {
		return fmt.Errorf("group=%d epoch=%d: %w", group, epoch, wire.ErrStale)
	}
	return nil
}

// GetEntry returns what this node has on disk for a video, or videoid.ErrDeleted.
func (local *Store) GetEntry(id videoid.ID) (blobstore.Entry, error) {
	if err := local.checkDropFence(id.GetGroup()); err != nil {
		return blobstore.Entry{ID: id}, err
	}
	if local.hidden.hasID(id) {
		return blobstore.Entry{ID: id}, wire.ErrNotReady // videoid.ErrDeleted would count as a stored tombstone.
	}
	return translateEntry(local.Blobs.GetEntry(id))
}

// getReplicaEntry is GetEntry without Entry.Fragments, and without I/O. Its result must not justify another
// node's drop.
func (local *Store) getReplicaEntry(id videoid.ID) (blobstore.Entry, error) {
	return translateEntry(local.Blobs.GetReplicaEntry(id))
}

// HasTombstone reports whether this node has stored a video's tombstone. It does no I/O.
func (local *Store) HasTombstone(id videoid.ID) bool {
	entry, err := local.Blobs.GetReplicaEntry(id)
	return err == nil && entry.IsDeleted
}

// GetFragmentKey returns the store key of a fragment.
func GetFragmentKey(id videoid.ID, fragment int) blobstore.Key {
	return blobstore.Key{ID: id, Kind: blobstore.KindFragment, Fragment: uint8(fragment)}
}

// GetReplicaKey returns the store key of a replica.
func GetReplicaKey(id videoid.ID) blobstore.Key {
	return blobstore.Key{ID: id, Kind: blobstore.KindReplica}
}

func (local *Store) logDeletion(reason string, ids []videoid.ID) {
	if len(ids) == 0 {
		return
	}
	labels := make([]string, len(ids))
	for index, id := range ids {
		labels[index] = id.GetLabel()
	}
	local.Logger.Info("deleted records", "reason", reason, "videos", labels)
}

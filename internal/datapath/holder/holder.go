// Package holder keeps one node's records, and is the only package that writes or deletes them.
//
// Invariants:
//   - A write is acknowledged only once it is fsynced, and only if the group's slot list is the one
//     that the caller planned with, so that the caller's durability count has one version.
//   - No video bytes are served for a group until its tombstones are synchronized.
//   - A record is deleted for four reasons only: a release (Release), a tombstone or an aborted
//     upload (PutTombstones), and a handoff (DropHandedOff). A record proved corrupt counts as missing.
package holder

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Options are the dependencies of a Holder.
type Options struct {
	Store   blobstore.Store
	Network *peer.Network
	Codec   *erasure.Codec
	Logger  *slog.Logger
	// OnDeletion runs for videos whose tombstones this node has just learned of.
	OnDeletion func(ids []videoid.ID)
	// OnRelease runs for videos whose replicas this node has just released.
	OnRelease func(ids []videoid.ID)
}

// Holder guards the records of one node. It is safe for concurrent use.
type Holder struct {
	Options
	// Groups tracks which groups this node may serve and vote for.
	Groups *GroupTable

	replicas *replicaTable
	uploads  *stagingTable
	leases   *leaseTable
}

// Open loads the holder's state from the store, and registers its handlers.
func Open(options Options) (*Holder, error) {
	holder := &Holder{Options: options, uploads: newStagingTable(), leases: newLeaseTable()}
	var err error
	if holder.Groups, err = openGroupTable(options.Store, options.Network.GetView()); err != nil {
		return nil, err
	}
	holder.replicas = &replicaTable{store: options.Store}
	if err := holder.replicas.reload(); err != nil {
		return nil, err
	}
	peer.Handle(options.Network, wire.ReadCells, holder.handleReadCells)
	peer.Handle(options.Network, wire.ReportBadCell, holder.handleBadCellReport)
	peer.Handle(options.Network, wire.PutFragments, holder.handlePutFragments)
	peer.Handle(options.Network, wire.PutMarks, holder.handlePutMarks)
	peer.Handle(options.Network, wire.PutTombstones, holder.handlePutTombstones)
	peer.Handle(options.Network, wire.Inspect, holder.handleInspect)
	peer.Handle(options.Network, wire.Summarize, holder.handleSummarize)
	peer.Handle(options.Network, wire.DigestBuckets, holder.handleDigestBuckets)
	peer.Handle(options.Network, wire.ListRecords, holder.handleListRecords)
	peer.Handle(options.Network, wire.ListVideos, holder.handleListVideos)
	return holder, nil
}

// HandleLoss takes note of records that the store has lost. Nil keys stand for a whole volume.
func (holder *Holder) HandleLoss(keys []blobstore.Key) {
	requiresFullSync := keys == nil
	for _, key := range keys {
		holder.Logger.Warn("record is corrupt and counts as missing", "video", key.ID.GetLabel(), "kind", key.Kind)
		holder.replicas.refreshVideo(key.ID)
		requiresFullSync = requiresFullSync || key.Kind == blobstore.KindTombstone
	}
	if requiresFullSync {
		holder.Groups.reset()
		if err := holder.replicas.reload(); err != nil {
			holder.Logger.Error("reload the replica table", "error", err)
		}
	}
}

// CheckVersion returns wire.ErrStale if the slot list of the video's group has changed since epoch.
// A write calls it after its fsync.
func (holder *Holder) CheckVersion(id videoid.ID, epoch clustermap.Epoch) error {
	return holder.checkGroupVersion(id.GetGroup(), epoch)
}

func (holder *Holder) checkGroupVersion(group uint32, epoch clustermap.Epoch) error {
	if !holder.Network.GetView().IsUnchangedSince(group, epoch) {
		return fmt.Errorf("group=%d epoch=%d: %w", group, epoch, wire.ErrStale)
	}
	return nil
}

// GetEntry returns what this node has on disk for a video, or videoid.ErrDeleted.
func (holder *Holder) GetEntry(id videoid.ID) (blobstore.Entry, error) {
	entry, err := holder.Store.GetEntry(id)
	if err == nil && entry.IsDeleted {
		return entry, videoid.ErrDeleted
	}
	return entry, err
}

func (holder *Holder) handleInspect(_ context.Context, origin peer.Origin, request *wire.InspectRequest) (*wire.InspectResponse, error) {
	holdings := make([]wire.Holding, len(request.IDs))
	holder.Store.Prefetch(request.IDs)
	for index, id := range request.IDs {
		entry, err := holder.GetEntry(id)
		holdings[index] = wire.Holding{Status: wire.GetStatus(err), HasReplica: entry.HasReplica, IsCommitted: entry.IsCommitted, Fragments: clustermap.SlotSet(entry.Fragments)}
	}
	if request.VerifyFragments {
		holder.excludeUnverifiedFragments(request.IDs, holdings)
	}
	for index, id := range request.IDs {
		if holdings[index].Status == wire.StatusOK {
			holdings[index].Status = wire.GetStatus(holder.CheckVersion(id, origin.Epoch))
		}
	}
	return &wire.InspectResponse{Holdings: holdings}, nil
}

// excludeUnverifiedFragments reads each fragment of holdings back, and removes those that fail.
func (holder *Holder) excludeUnverifiedFragments(ids []videoid.ID, holdings []wire.Holding) {
	keys, indexes := make([]blobstore.Key, 0, len(ids)), make([]int, 0, len(ids))
	for index, id := range ids {
		for fragment := range holdings[index].Fragments.All() {
			keys, indexes = append(keys, GetFragmentKey(id, fragment)), append(indexes, index)
		}
	}
	for position, err := range holder.Store.VerifyAll(keys) {
		if holding := &holdings[indexes[position]]; err != nil {
			holding.Fragments = holding.Fragments.Without(int(keys[position].Fragment))
		}
	}
}

// GetFragmentKey returns the store key of a fragment.
func GetFragmentKey(id videoid.ID, fragment int) blobstore.Key {
	return blobstore.Key{ID: id, Kind: blobstore.KindFragment, Fragment: uint8(fragment)}
}

// GetReplicaKey returns the store key of a replica.
func GetReplicaKey(id videoid.ID) blobstore.Key {
	return blobstore.Key{ID: id, Kind: blobstore.KindReplica}
}

// translateError maps the store's errors to those that peers understand.
func translateError(err error) error {
	switch {
	case errors.Is(err, blobstore.ErrDeleted):
		return videoid.ErrDeleted
	case errors.Is(err, blobstore.ErrNotFound), errors.Is(err, blobstore.ErrCorrupt):
		return wire.ErrMissing
	}
	return err
}

func (holder *Holder) logDeletion(reason string, ids []videoid.ID) {
	if len(ids) == 0 {
		return
	}
	labels := make([]string, len(ids))
	for index, id := range ids {
		labels[index] = id.GetLabel()
	}
	holder.Logger.Info("deleted records", "reason", reason, "videos", labels)
}

package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/inventory"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	listTimeout = 20 * time.Second
	// maxConcurrentGroups hides the round trips of comparisons.
	maxConcurrentGroups = 32
	// maxFlagBatch bounds one write of commit markers or tombstones.
	maxFlagBatch = 4096
	// A listing of up to maxCheapListedCount videos costs less than the second round trip of a reconciliation.
	maxCheapListedCount = 64
	// Listing listedPerReconciledCount videos costs about as much as finding one by its prefix.
	listedPerReconciledCount = 4
)

// comparison finds the videos of a peer's inventory that this node lacks.
type comparison struct {
	group     uint32
	node      clustermap.NodeIndex
	inventory wire.Inventory // The peer's.
	own       wire.Inventory // This node's inventory that should have the same videos.
	isMissing func(entry blobstore.Entry) bool
	// needsListing is set if isMissing may be true for a video of own.
	needsListing bool
}

// newRecordComparison returns the comparison, without its node, for the replicas or the fragments of
// ownSlot. A video needs fragments if a peer has its commit marker.
func newRecordComparison(group uint32, kind blobstore.Kind, ownSlot int) comparison {
	isMissing := func(entry blobstore.Entry) bool { return isRecordMissing(entry, kind, ownSlot) }
	if kind == blobstore.KindReplica {
		return comparison{group: group, inventory: wire.InventoryHot, own: wire.InventoryHot, isMissing: isMissing}
	}
	return comparison{group: group, inventory: wire.InventoryCommitMarkers, own: wire.InventoryFragments, isMissing: isMissing}
}

func isRecordMissing(entry blobstore.Entry, kind blobstore.Kind, ownSlot int) bool {
	if kind == blobstore.KindReplica {
		return !entry.HasReplica && !entry.IsCommitted
	}
	return !clustermap.SlotSet(entry.Fragments).Has(ownSlot)
}

// compareInventories lists only the buckets whose digests differ, and passes the missing videos to found.
// It returns the digest of the peer's inventory as compared, which may differ from an earlier summary.
func (repairer *Repairer) compareInventories(ctx context.Context, view peer.View, comparison comparison, found func(ids []videoid.ID) error) (compared wire.Digest, err error) {
	digests, err := fetchBucketDigests(ctx, view, comparison)
	if err != nil {
		return wire.Digest{}, err
	}
	var buckets inventory.BucketSet
	for index, ownDigest := range repairer.Local.DigestBuckets(comparison.group, comparison.own) {
		if digest := digests[index]; needsComparison(ownDigest, digest) {
			buckets |= 1 << index
		} else {
			compared.Count, compared.Sum = compared.Count+digest.Count, compared.Sum+digest.Sum
		}
	}
	listed, err := repairer.findMissing(ctx, view, comparison, digests, buckets, found)
	return wire.Digest{Count: compared.Count + listed.Count, Sum: compared.Sum + listed.Sum}, err
}

func newInventoryReader(view peer.View, group uint32) inventory.Reader {
	return inventory.Reader{View: view, Group: group, Options: peer.Options{Class: rpc.ClassBulk, Timeout: listTimeout}}
}

func (comparison comparison) getSource() inventory.Source {
	return inventory.Source{Node: comparison.node, Inventory: comparison.inventory}
}

func fetchBucketDigests(ctx context.Context, view peer.View, comparison comparison) ([]wire.Digest, error) {
	return newInventoryReader(view, comparison.group).FetchBucketDigests(ctx, comparison.getSource())
}

// findMissing passes the missing videos of buckets to found. digests are the peer's recent ones, by bucket. It returns the
// digest of all the peer's videos that it has compared.
func (repairer *Repairer) findMissing(ctx context.Context, view peer.View, comparison comparison, digests []wire.Digest,
	buckets inventory.BucketSet, found func(ids []videoid.ID) error,
) (wire.Digest, error) {
	difference, compared, err := repairer.reconcileBuckets(ctx, view, comparison, digests, buckets)
	switch {
	case err != nil && !errors.Is(err, blobstore.ErrStalled):
		return wire.Digest{}, err
	case err != nil || !difference.IsExact: // A listing needs only the peer's disks.
		return repairer.listMissing(ctx, view, comparison, buckets, found)
	}
	return compared, repairer.selectMissing(comparison, difference.Missing, found)
}

// reconcileBuckets returns the difference of this node's inventory from the peer's, and the digest of the peer's buckets.
// The difference is not exact where a listing is cheaper, or is the only way.
func (repairer *Repairer) reconcileBuckets(ctx context.Context, view peer.View, comparison comparison, digests []wire.Digest,
	buckets inventory.BucketSet,
) (*inventory.Difference, wire.Digest, error) {
	reader := newInventoryReader(view, comparison.group)
	videoCount := 0
	for bucket := range buckets.All() {
		videoCount += int(digests[bucket].Count)
	}
	if comparison.needsListing || videoCount <= maxCheapListedCount {
		return &inventory.Difference{}, wire.Digest{}, nil
	}
	minCount := inventory.BoundDifference(digests, repairer.Local.DigestBuckets(comparison.group, comparison.own), buckets)
	maxCount := videoCount / listedPerReconciledCount
	if minCount > maxCount {
		return &inventory.Difference{}, wire.Digest{}, nil
	}
	reference, own := comparison.getSource(), inventory.Source{Node: view.Self, Inventory: comparison.own}
	differences, err := reader.Reconcile(ctx, inventory.Query{
		Buckets: buckets, Families: [][]inventory.Source{{reference, own}}, ExpectedCount: minCount + minCount/4, MaxCount: maxCount,
	})
	if err != nil {
		return nil, wire.Digest{}, err
	}
	return differences[own], wire.SumDigests(differences[reference].Digests[:]), nil
}

// listMissing is findMissing by a listing of every video of buckets.
func (repairer *Repairer) listMissing(ctx context.Context, view peer.View, comparison comparison, buckets inventory.BucketSet,
	found func(ids []videoid.ID) error,
) (listed wire.Digest, err error) {
	request := wire.ListRecordsRequest{Inventory: comparison.inventory, Buckets: uint64(buckets)}
	err = newInventoryReader(view, comparison.group).ListVideos(ctx, comparison.node, request, func(ids []videoid.ID) error {
		for _, id := range ids {
			listed.AddVideo(id)
		}
		return repairer.selectMissing(comparison, ids, found)
	})
	return listed, err
}

// selectMissing passes those of ids that are missing and not deleted to found. It modifies ids.
func (repairer *Repairer) selectMissing(comparison comparison, ids []videoid.ID, found func(ids []videoid.ID) error) (err error) {
	missingIDs := slices.DeleteFunc(ids, func(id videoid.ID) bool {
		entry, lookupErr := repairer.Local.Blobs.GetEntry(id)
		err = errors.Join(err, lookupErr)
		return lookupErr != nil || entry.IsDeleted || !comparison.isMissing(entry)
	})
	for batch := range slices.Chunk(missingIDs, maxFlagBatch) {
		if err == nil {
			err = found(batch)
		}
	}
	return err
}

func needsComparison(own, other wire.Digest) bool { return other.Count > 0 && other != own }

// callAny calls nodes in order, but the stalled ones last, until a call succeeds.
func callAny(view peer.View, nodes []clustermap.NodeIndex, call func(clustermap.NodeIndex) error) error {
	var timely, stalled []clustermap.NodeIndex
	for _, node := range nodes {
		if view.IsStalled(node) {
			stalled = append(stalled, node)
		} else {
			timely = append(timely, node)
		}
	}
	err := wire.ErrFailed
	for _, node := range slices.Concat(timely, stalled) {
		if err = call(node); err == nil {
			break
		}
	}
	return err
}

// selectTimelySlots returns those of slots whose holders are responsive and not stalled. It is for the steps that
// need no particular holder.
func selectTimelySlots(view peer.View, group uint32, slots clustermap.SlotSet) clustermap.SlotSet {
	return view.GetResponsiveSlots(group, slots) &^ view.GetStalledSlots(group, slots)
}

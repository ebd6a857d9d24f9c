package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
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
)

// comparison finds the videos of a peer's inventory that this node lacks.
type comparison struct {
	group     uint32
	node      clustermap.NodeIndex
	inventory wire.Inventory // The peer's.
	own       wire.Inventory // This node's inventory that should have the same videos.
	isMissing func(entry blobstore.Entry) bool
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
	var buckets uint64
	for index, ownDigest := range repairer.Local.DigestBuckets(comparison.group, comparison.own) {
		if digest := digests[index]; needsComparison(ownDigest, digest) {
			buckets |= 1 << index
		} else {
			compared.Count, compared.Sum = compared.Count+digest.Count, compared.Sum+digest.Sum
		}
	}
	listed, err := repairer.listMissing(ctx, view, comparison, buckets, found)
	return wire.Digest{Count: compared.Count + listed.Count, Sum: compared.Sum + listed.Sum}, err
}

func fetchBucketDigests(ctx context.Context, view peer.View, comparison comparison) ([]wire.Digest, error) {
	request := &wire.DigestBucketsRequest{Group: comparison.group, Inventory: comparison.inventory}
	response, err := peer.Call(ctx, view, comparison.node, wire.DigestBuckets, request, peer.Options{Class: rpc.ClassBulk, Timeout: listTimeout})
	if err != nil {
		return nil, err
	}
	if len(response.Digests) != videoid.BucketCount {
		return nil, fmt.Errorf("compare inventories: bucketCount=%d expectedBucketCount=%d", len(response.Digests), videoid.BucketCount)
	}
	return response.Digests, nil
}

// listMissing lists the peer's buckets whose bits are set, and passes the missing videos to found. It
// returns the digest of all listed videos.
func (repairer *Repairer) listMissing(ctx context.Context, view peer.View, comparison comparison, buckets uint64, found func(ids []videoid.ID) error) (listed wire.Digest, err error) {
	for buckets != 0 {
		request := &wire.ListRecordsRequest{Group: comparison.group, Inventory: comparison.inventory, Buckets: buckets}
		list, err := peer.Call(ctx, view, comparison.node, wire.ListRecords, request, peer.Options{Class: rpc.ClassBulk, Timeout: listTimeout})
		if err != nil {
			return wire.Digest{}, err
		}
		for _, id := range list.IDs {
			listed.Count, listed.Sum = listed.Count+1, listed.Sum+id.GetHash()
		}
		missingIDs := slices.DeleteFunc(list.IDs, func(id videoid.ID) bool {
			entry, lookupErr := repairer.Local.Blobs.GetEntry(id)
			err = errors.Join(err, lookupErr)
			return lookupErr != nil || entry.IsDeleted || !comparison.isMissing(entry)
		})
		for batch := range slices.Chunk(missingIDs, maxFlagBatch) {
			if err == nil {
				err = found(batch)
			}
		}
		if err != nil {
			return wire.Digest{}, err
		}
		buckets &= list.RemainingBuckets
	}
	return listed, nil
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

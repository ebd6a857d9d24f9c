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
	// maxFlagBatch bounds one write of marks or tombstones.
	maxFlagBatch = 4096
)

// errEnoughFound stops a comparison that has found as much work as one round takes.
var errEnoughFound = errors.New("enough missing records were found")

// comparison finds the videos of a peer's inventory that this node lacks.
type comparison struct {
	group     uint32
	node      clustermap.NodeIndex
	inventory wire.Inventory // The peer's.
	own       wire.Inventory // This node's inventory that should have the same videos.
	isMissing func(entry blobstore.Entry) bool
}

// compareInventories lists only the buckets whose digests differ, and passes the missing videos to found.
// It returns the digest of the peer's inventory as compared, which may differ from an earlier summary.
func (repairer *Repairer) compareInventories(ctx context.Context, view peer.View, comparison comparison, found func(ids []videoid.ID) error) (compared wire.Digest, err error) {
	options := peer.Options{Class: rpc.ClassBulk, Timeout: listTimeout}
	response, err := peer.Call(ctx, view, comparison.node, wire.DigestBuckets, &wire.DigestBucketsRequest{Group: comparison.group, Inventory: comparison.inventory}, options)
	if err != nil {
		return wire.Digest{}, err
	}
	if len(response.Digests) != videoid.BucketCount {
		return wire.Digest{}, fmt.Errorf("compare inventories: bucketCount=%d expectedBucketCount=%d", len(response.Digests), videoid.BucketCount)
	}
	var buckets uint64
	for bucket, ownDigest := range repairer.Local.DigestBuckets(comparison.group, comparison.own) {
		if digest := response.Digests[bucket]; needsComparison(ownDigest, digest) {
			buckets |= 1 << bucket
		} else {
			compared.Count, compared.Sum = compared.Count+digest.Count, compared.Sum+digest.Sum
		}
	}
	for buckets != 0 {
		list, err := peer.Call(ctx, view, comparison.node, wire.ListRecords, &wire.ListRecordsRequest{Group: comparison.group, Inventory: comparison.inventory, Buckets: buckets}, options)
		if err != nil {
			return wire.Digest{}, err
		}
		for _, id := range list.IDs {
			compared.Count, compared.Sum = compared.Count+1, compared.Sum+id.GetHash()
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
	return compared, nil
}

func needsComparison(own, other wire.Digest) bool { return other.Count > 0 && other != own }

package localstore

import (
	"context"
	"fmt"
	"math/bits"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// InFlightWindow is how long after its creation an upload may still be reaching its holders.
	InFlightWindow = time.Second
	// maxListedRecords bounds a ListRecords response. The next comparison finds the remainder.
	maxListedRecords = 100_000
)

// SummarizeGroup describes this node's inventories of a group, without I/O.
func (local *Store) SummarizeGroup(group uint32, now time.Time) wire.Summary {
	summary := wire.Summary{
		// A reset clears IsSynced before it raises DiskSequence, so they are read in the other order.
		DiskSequence:  local.Sequences.GetOwn(),
		IsSynced:      local.Groups.IsSynced(group),
		Tombstones:    local.GetDigest(group, blobstore.KindTombstone),
		CommitMarkers: local.GetDigest(group, blobstore.KindCommitMarker),
		Fragments:     local.GetDigest(group, blobstore.KindFragment),
		Pins:          local.GetPinDigest(group),
		Visibility:    local.GetVisibilityDigest(group),
		HasRecentLoss: now.Sub(*local.lostAt.Load()) < InFlightWindow,
	}
	if summary.Tombstones.Count > 0 {
		summary.AbortMarkerCount = local.Blobs.CountAbortMarkers(group)
	}
	summary.FragmentIndexes, _ = local.getFragmentIndexes(group)
	local.VisitReplicas(group, func(replica Replica) { addReplica(&summary, replica, now) })
	return summary
}

func addReplica(summary *wire.Summary, replica Replica, now time.Time) {
	if replica.IsCommitted {
		return
	}
	summary.HotCount++
	if !IsInFlight(replica.ID, now) {
		summary.Hot.Count++
		summary.Hot.Sum += replica.ID.GetHash()
	}
}

// IsInFlight reports whether a video's upload may still be in progress. The window is symmetric, so
// that a gateway whose clock runs ahead cannot hide videos from repair.
func IsInFlight(id videoid.ID, now time.Time) bool {
	return now.Sub(id.GetCreatedAt()).Abs() < InFlightWindow
}

// GetDigest returns the digest of this node's records of one kind in a group, without I/O.
func (local *Store) GetDigest(group uint32, kind blobstore.Kind) wire.Digest {
	return sumDigests(local.Blobs, group, kind)
}

func sumDigests(inventory blobstore.Inventory, group uint32, kind blobstore.Kind) (total wire.Digest) {
	for _, digest := range inventory.GetDigests(group, kind) {
		total.Count += digest.Count
		total.Sum += digest.Sum
	}
	return total
}

// DigestBuckets returns one digest per bucket of an inventory, without I/O.
func (local *Store) DigestBuckets(group uint32, inventory wire.Inventory) []wire.Digest {
	digests := make([]wire.Digest, videoid.BucketCount)
	if inventory == wire.InventoryHot {
		local.visitHotVideos(group, func(id videoid.ID) { digests[id.GetBucket()].AddVideo(id) })
		return digests
	}
	for bucket, digest := range local.Blobs.GetDigests(group, getStoredKind(inventory)) {
		digests[bucket] = wire.Digest{Count: digest.Count, Sum: digest.Sum}
	}
	return digests
}

func (local *Store) visitHotVideos(group uint32, visit func(videoid.ID)) {
	local.VisitReplicas(group, func(replica Replica) {
		if !replica.IsCommitted {
			visit(replica.ID)
		}
	})
}

// IsInInventory reports whether an entry belongs to an inventory.
func IsInInventory(entry blobstore.Entry, inventory wire.Inventory) bool {
	switch inventory {
	case wire.InventoryTombstones:
		return entry.IsDeleted
	case wire.InventoryCommitMarkers:
		return entry.IsCommitted
	case wire.InventoryFragments:
		return entry.Fragments != 0
	default:
		return entry.HasReplica && !entry.IsCommitted
	}
}

func (local *Store) handleSummarize(_ context.Context, origin peer.Origin, request *wire.SummarizeRequest) (*wire.SummarizeResponse, error) {
	summaries, hasFailedVolume := make([]wire.Summary, len(request.Groups)), local.HasFailedVolume()
	for index, group := range request.Groups {
		wasComplete := local.Groups.isComplete(group)
		isFenced := local.checkDropFence(group) != nil
		summaries[index] = local.SummarizeGroup(group, time.UnixMilli(request.UnixMillis))
		local.excludeStalledRecords(&summaries[index], group, time.UnixMilli(request.UnixMillis))
		summaries[index].HasAllVolumes = !hasFailedVolume || local.Groups.areFailedVolumesRebuilt(group)
		isComplete := local.Groups.isComplete(group)
		summaries[index].LacksVideos = !wasComplete || !isComplete || local.Blobs.GetResponsiveInventory() != nil
		summaries[index].IsVerified = true
		summaries[index].IsStale = isFenced || !local.Network.GetView().IsUnchangedSince(group, origin.Epoch)
	}
	return &wire.SummarizeResponse{
		Summaries: summaries, HasUnsavedState: local.Groups.HasUnsavedState(), CallerSequence: local.getCallerSequence(origin),
	}, nil
}

func (local *Store) handleDigestBuckets(_ context.Context, origin peer.Origin, request *wire.DigestBucketsRequest) (*wire.DigestList, error) {
	if err := local.checkDropFence(request.Group); err != nil {
		return nil, err
	}
	digests := local.DigestBuckets(request.Group, request.Inventory)
	return &wire.DigestList{Digests: digests}, local.checkGroupVersion(request.Group, origin.Epoch)
}

func (local *Store) handleListRecords(_ context.Context, origin peer.Origin, request *wire.ListRecordsRequest) (*wire.RecordList, error) {
	if err := local.checkDropFence(request.Group); err != nil {
		return nil, err
	}
	response := &wire.RecordList{}
	if request.Inventory == wire.InventoryHot {
		local.VisitReplicas(request.Group, func(replica Replica) {
			isRequested := request.Buckets&(1<<replica.ID.GetBucket()) != 0 && (!replica.IsCommitted || request.IncludesPromoted)
			if isRequested && len(response.IDs) < maxListedRecords {
				response.IDs = append(response.IDs, replica.ID)
			}
		})
		return response, nil
	}
	response.RemainingBuckets = request.Buckets
	for response.RemainingBuckets != 0 && len(response.IDs) < maxListedRecords {
		bucket := bits.TrailingZeros64(response.RemainingBuckets)
		entries, err := local.Blobs.ListBucket(request.Group, bucket)
		if err != nil {
			return nil, fmt.Errorf("list records: group=%d bucket=%d: %w", request.Group, bucket, err)
		}
		for _, entry := range entries {
			if IsInInventory(entry, request.Inventory) {
				response.IDs = append(response.IDs, entry.ID)
			}
		}
		response.RemainingBuckets &^= 1 << bucket
	}
	// Under a newer slot list, this node may have handed off what the caller expects it to hold.
	return response, local.checkGroupVersion(request.Group, origin.Epoch)
}

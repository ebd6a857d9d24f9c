package repair

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/inventory"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Only a group's candidates keep its tombstones. Any other node stores one to delete its own records of the video, and
// drops it again. If such a record reappears, through a delayed write or a returning volume, the next round deletes it.

const (
	// tombstoneRetention is the least time for which a fragment holder keeps a tombstone, and so refuses delayed writes.
	tombstoneRetention = 30 * time.Second
	// maxExpiringCount bounds the tombstones that a node drops per tombstoneRetention.
	maxExpiringCount = 16 << 10
)

// pullAllTombstones stores each tombstone of a peer, and returns the digest of those that it compared.
func (repairer *Repairer) pullAllTombstones(ctx context.Context, view peer.View, group uint32, source answer) (wire.Digest, error) {
	tombstones := comparison{
		group: group, node: source.node, inventory: wire.InventoryTombstones, own: wire.InventoryTombstones,
		isMissing: func(blobstore.Entry) bool { return true },
	}
	return repairer.compareInventories(ctx, view, tombstones, repairer.Local.ApplyPulledTombstones)
}

// pullTombstonesOfLiveRecords is pullAllTombstones for the videos of which this node has a live record. A video
// whose commit marker the peer has cannot have a tombstone there, so usually no ID is listed.
func (repairer *Repairer) pullTombstonesOfLiveRecords(ctx context.Context, view peer.View, group uint32, source answer,
) (wire.Digest, error) {
	local := repairer.Local
	hasOnlyFragments := local.GetDigest(group, blobstore.KindReplica).Count+local.GetDigest(group, blobstore.KindCommitMarker).Count == 0
	isUndeleted := func(fragments, markers wire.Digest) bool {
		return hasOnlyFragments && (fragments.Count == 0 || fragments == markers)
	}
	if isUndeleted(local.GetDigest(group, blobstore.KindFragment), source.summary.CommitMarkers) {
		return source.summary.Tombstones, nil
	}
	markers := comparison{group: group, node: source.node, inventory: wire.InventoryCommitMarkers, own: wire.InventoryFragments}
	markers.needsListing = !hasOnlyFragments
	tombstones := comparison{group: group, node: source.node, inventory: wire.InventoryTombstones, isMissing: localstore.HasLiveRecord}
	tombstoneDigests, err := fetchBucketDigests(ctx, view, tombstones)
	if err != nil {
		return wire.Digest{}, err
	}
	markerDigests, err := fetchBucketDigests(ctx, view, markers)
	if err != nil {
		return wire.Digest{}, err
	}
	var skippedDigests []wire.Digest
	var buckets inventory.BucketSet
	for index, fragments := range local.DigestBuckets(group, wire.InventoryFragments) {
		if tombstoneDigests[index].Count == 0 || isUndeleted(fragments, markerDigests[index]) {
			skippedDigests = append(skippedDigests, tombstoneDigests[index])
		} else {
			buckets = buckets.With(index)
		}
	}
	difference, _, err := repairer.reconcileBuckets(ctx, view, markers, markerDigests, buckets)
	if err != nil {
		return wire.Digest{}, err
	}
	if difference.IsExact {
		return repairer.pullTombstonesOfVideos(ctx, view, tombstones, difference.Surplus, wire.SumDigests(tombstoneDigests))
	}
	listed, err := repairer.listMissing(ctx, view, tombstones, buckets, local.ApplyPulledTombstones)
	return wire.SumDigests(append(skippedDigests, listed)), err
}

// pullTombstonesOfVideos stores the peer's tombstones of ids. It returns earlier, the digest of the peer's tombstones
// from before ids were selected, because a later tombstone was not compared. It returns an empty digest if the peer may
// have handed off or lost any meanwhile.
func (repairer *Repairer) pullTombstonesOfVideos(ctx context.Context, view peer.View, tombstones comparison, ids []videoid.ID,
	earlier wire.Digest,
) (wire.Digest, error) {
	options := newInventoryReader(view, tombstones.group).Options
	for batch := range slices.Chunk(ids, maxFlagBatch) {
		response, err := peer.Call(ctx, view, tombstones.node, wire.ReadTombstones, &wire.IDList{IDs: batch}, options)
		if err != nil {
			return wire.Digest{}, err
		}
		if len(response.Answers) != len(batch) {
			return wire.Digest{}, fmt.Errorf("pull tombstones: answerCount=%d videoCount=%d", len(response.Answers), len(batch))
		}
		var deletedIDs []videoid.ID
		for index, answer := range response.Answers {
			if answer.Status == wire.StatusDeleted {
				deletedIDs = append(deletedIDs, batch[index])
			} else if answer.Status != wire.StatusOK {
				return wire.Digest{}, fmt.Errorf("pull tombstones: video=%s status=%s", batch[index].GetLabel(), answer.Status)
			}
		}
		if err := repairer.selectMissing(tombstones, deletedIDs, repairer.Local.ApplyPulledTombstones); err != nil {
			return wire.Digest{}, err
		}
	}
	digests, err := fetchBucketDigests(ctx, view, tombstones)
	later := wire.SumDigests(digests)
	_, isCurrentHolder := view.FindSlot(tombstones.group, tombstones.node)
	if later == earlier || isCurrentHolder && later.Count > earlier.Count {
		return earlier, err
	}
	return wire.Digest{}, err
}

// runTombstoneExpiry drops the tombstones of the slots that are no candidates.
func (repairer *Repairer) runTombstoneExpiry(ctx context.Context) {
	var expiring map[uint32][]videoid.ID
	for wait.Sleep(ctx, tombstoneRetention) {
		for group, ids := range expiring {
			for batch := range slices.Chunk(ids, replicate.MaxBatchCount) {
				repairer.dropTombstones(ctx, group, batch)
			}
		}
		expiring = repairer.listExpiringTombstones(repairer.Network.GetView())
	}
}

// canDropTombstones reports whether this node holds a slot that is no candidate, and could ask all candidates.
func canDropTombstones(view peer.View, group uint32) bool {
	candidates := view.GetCandidateSlots(group)
	return view.HoldsSlotIn(group, view.GetAllSlots(group)&^candidates) && view.GetResponsiveSlots(group, candidates) == candidates
}

func (repairer *Repairer) listExpiringTombstones(view peer.View) map[uint32][]videoid.ID {
	expiring, expiringCount := map[uint32][]videoid.ID{}, 0
	for _, group := range view.GetNodeGroups(view.Self) {
		for bucket, digest := range repairer.Local.Blobs.GetDigests(group, blobstore.KindTombstone) {
			if digest.Count == 0 || expiringCount >= maxExpiringCount || !canDropTombstones(view, group) {
				continue
			}
			entries, _ := repairer.Local.Blobs.ListBucket(group, bucket) // After an error, the next listing has the bucket.
			for _, entry := range entries {
				if entry.IsDeleted {
					expiring[group], expiringCount = append(expiring[group], entry.ID), expiringCount+1
				}
			}
		}
	}
	return expiring
}

// dropTombstones drops the tombstones of those of ids that every candidate has.
func (repairer *Repairer) dropTombstones(ctx context.Context, group uint32, ids []videoid.ID) {
	view := repairer.Network.GetView()
	if !canDropTombstones(view, group) {
		return
	}
	batch := peer.Batch[wire.InspectRequest, wire.InspectResponse, wire.Holding]{
		Method: wire.Inspect, IDs: ids, GetSlots: peer.SelectByGroup(ids, view.GetCandidateSlots),
		BuildRequest: func(_ clustermap.NodeIndex, ids []videoid.ID, _ []peer.Target) *wire.InspectRequest {
			return &wire.InspectRequest{IDs: ids}
		},
		GetResults: func(_ clustermap.NodeIndex, response *wire.InspectResponse) []wire.Holding { return response.Holdings },
	}
	lease, stored := repairer.Local.IssueLease(), make([]clustermap.SlotSet, len(ids))
	for target, holding := range batch.Scatter(ctx, view, peer.Options{Timeout: callTimeout}) {
		if holding.Status == wire.StatusDeleted {
			stored[target.Index] = stored[target.Index].With(target.Slot)
		}
	}
	var keys []blobstore.Key
	for index, id := range ids {
		if stored[index] == view.GetCandidateSlots(group) {
			keys = append(keys, blobstore.Key{ID: id, Kind: blobstore.KindTombstone})
		}
	}
	_ = repairer.Local.DropHandedOff(lease, group, keys, view.Epoch) // After a failure, they are listed again.
}

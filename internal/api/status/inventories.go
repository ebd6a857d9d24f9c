package status

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// maxInspectedPerCall keeps an inspection on a cold index well within inventoryTimeout.
const maxInspectedPerCall = 4096

// bucketSet has bit i set if it includes inventory bucket i.
type bucketSet = clustermap.SlotSet

// bucketDigests has the digests of a group by bucket, and then by holder.
type bucketDigests [videoid.BucketCount][]holderDigests

// inventoryReader asks the holders of a group that gave a summary for the details of their inventories.
type inventoryReader struct {
	*groupHolders
	view          peer.View
	roundDuration time.Duration // Of the latest fetchBucketDigests.
}

// hasSpareRound reports whether the deadline of ctx leaves time for a round of calls that only saves inspections.
func (reader *inventoryReader) hasSpareRound(ctx context.Context) bool {
	// A comparison needs up to nine rounds after its first, and one that inspects takes longer than one of digests.
	const reservedRoundCount = 24
	deadline, _ := ctx.Deadline()
	return time.Until(deadline) > reservedRoundCount*reader.roundDuration
}

// callHolders runs call for each holder that gave a summary, concurrently.
func (reader *inventoryReader) callHolders(ctx context.Context, call func(index int, member holder) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	var calls errgroup.Group
	for index, member := range reader.holders {
		if member.summary != nil {
			calls.Go(func() error { return call(index, member) })
		}
	}
	return calls.Wait()
}

// fetchBucketDigests returns the digests of the kinds of record in records.
func (reader *inventoryReader) fetchBucketDigests(ctx context.Context, records recordSet) (digests bucketDigests, err error) {
	defer func(startedAt time.Time) { reader.roundDuration = time.Since(startedAt) }(time.Now())
	for bucket := range digests {
		digests[bucket] = make([]holderDigests, len(reader.holders))
	}
	inventories := map[recordSet]wire.Inventory{
		replicaRecord: wire.InventoryHot, markerRecord: wire.InventoryCommitMarkers, fragmentRecord: wire.InventoryFragments,
	}
	return digests, reader.callHolders(ctx, func(index int, member holder) error {
		var unreliable recordSet
		if member.hasStalledDisk { // Unlike a summary, these digests include the records of that disk.
			unreliable = records
		} else if reader.mayHaveOtherFragments(member) {
			unreliable = fragmentRecord
		}
		for bucket := range digests {
			digests[bucket][index].unreliable = unreliable
		}
		var calls errgroup.Group
		for record, inventory := range inventories {
			if records&record == 0 || record != fragmentRecord && !reader.canListVideos(member) {
				continue
			}
			calls.Go(func() error {
				request := &wire.DigestBucketsRequest{Group: reader.number, Inventory: inventory}
				response, err := peer.Call(ctx, reader.view, member.node, wire.DigestBuckets, request, getInventoryOptions())
				if err != nil {
					return err
				}
				if len(response.Digests) != len(digests) {
					return fmt.Errorf("fetch digests: bucketCount=%d expectedBucketCount=%d", len(response.Digests), len(digests))
				}
				for bucket, digest := range response.Digests {
					*digests[bucket][index].getDigest(record) = digest
				}
				return nil
			})
		}
		return calls.Wait()
	})
}

// canListVideos reports whether a holder may have replicas or commit markers.
func (reader *inventoryReader) canListVideos(member holder) bool {
	return reader.clusterMap.GetCandidateSlots(reader.number).Has(member.slot) || member.summary.HotCount+member.summary.CommitMarkers.Count > 0
}

// listing is a request for the holders of a group.
type listing struct {
	request        wire.ListRecordsRequest
	skipsPrimaries bool
}

func (reader *inventoryReader) isListedBy(current listing, member holder) bool {
	if current.request.Inventory == wire.InventoryHot {
		return reader.canListVideos(member) && (!current.skipsPrimaries || member.hotTarget == 0)
	}
	// Only replicas are listed from memory.
	return !member.hasStalledDisk && (current.request.Inventory == wire.InventoryFragments || reader.canListVideos(member))
}

// listVideos returns the videos that any holder lists for any of listings, except those of excluded.
func (reader *inventoryReader) listVideos(ctx context.Context, excluded []inspectedVideo, listings ...listing) ([]videoid.ID, error) {
	var mutex sync.Mutex
	isListed := map[videoid.ID]bool{}
	addVideos := func(ids []videoid.ID) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, id := range ids {
			isListed[id] = true
		}
	}
	err := reader.callHolders(ctx, func(_ int, member holder) error {
		for _, current := range listings {
			if !reader.isListedBy(current, member) {
				continue
			}
			for buckets := current.request.Buckets; buckets != 0; {
				page := current.request
				page.Group, page.Buckets = reader.number, buckets
				list, err := peer.Call(ctx, reader.view, member.node, wire.ListRecords, &page, getInventoryOptions())
				if err != nil {
					return err
				}
				addVideos(list.IDs)
				buckets &= list.RemainingBuckets
			}
		}
		return nil
	})
	for _, video := range excluded {
		delete(isListed, video.id)
	}
	return slices.Collect(maps.Keys(isListed)), err
}

// inspectedVideo is what each holder has of a video.
type inspectedVideo struct {
	id       videoid.ID
	holdings []wire.Holding
}

func (reader *inventoryReader) inspectVideos(ctx context.Context, ids []videoid.ID) ([]inspectedVideo, error) {
	videos := make([]inspectedVideo, len(ids))
	for position, id := range ids {
		videos[position] = inspectedVideo{id: id, holdings: make([]wire.Holding, len(reader.holders))}
	}
	return videos, reader.callHolders(ctx, func(index int, member holder) error {
		position := 0
		for batch := range slices.Chunk(ids, maxInspectedPerCall) {
			response, err := peer.Call(ctx, reader.view, member.node, wire.Inspect, &wire.InspectRequest{IDs: batch}, getInventoryOptions())
			if err != nil {
				return err
			}
			if len(response.Holdings) != len(batch) {
				return fmt.Errorf("inspect videos: holdingCount=%d videoCount=%d", len(response.Holdings), len(batch))
			}
			for _, holding := range response.Holdings {
				if holding.Status == wire.StatusStale {
					return wire.ErrStale
				}
				videos[position].holdings[index] = holding
				position++
			}
		}
		return nil
	})
}

// getLayout returns nil for a video that is deleted, or that has neither a replica nor a commit marker.
func (group *groupHolders) getLayout(video inspectedVideo) videoLayout {
	layout := make(videoLayout, len(group.holders))
	for index, holding := range video.holdings {
		if holding.Status == wire.StatusDeleted {
			return nil
		}
		if holding.HasReplica {
			layout[index] |= replicaRecord
		}
		if holding.IsCommitted {
			layout[index] |= markerRecord
		}
		if holding.Fragments.Has(group.holders[index].slot) {
			layout[index] |= fragmentRecord
		}
	}
	if !layout.hasRecord(replicaRecord | markerRecord) {
		return nil
	}
	return layout
}

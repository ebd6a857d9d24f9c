package status

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/inventory"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// maxInspectedPerCall keeps an inspection on a cold index well within inventoryTimeout.
const maxInspectedPerCall = 4096

type bucketSet = inventory.BucketSet

// bucketDigests has the digests of a group by bucket, and then by holder.
type bucketDigests [videoid.BucketCount][]holderDigests

// removeVideos subtracts videos from the digests of records.
func (digests *bucketDigests) removeVideos(videos []inspectedVideo, records recordSet) {
	for _, video := range videos {
		for index, holding := range video.holdings {
			digests[video.id.GetBucket()][index].removeVideo(video.id, holding, records)
		}
	}
}

// inventoryReader asks the holders of a group that gave a summary for the details of their inventories.
type inventoryReader struct {
	*groupHolders
	view          peer.View
	roundDuration time.Duration // Of the latest fetchBucketDigests.
}

func (reader *inventoryReader) getReader() inventory.Reader {
	return inventory.Reader{View: reader.view, Group: reader.number, Options: getInventoryOptions()}
}

func (reader *inventoryReader) getSource(held holderRecord) inventory.Source {
	inventories := map[recordSet]wire.Inventory{
		replicaRecord: wire.InventoryHot, markerRecord: wire.InventoryCommitMarkers, fragmentRecord: wire.InventoryFragments,
	}
	return inventory.Source{Node: reader.holders[held.holderIndex].node, Inventory: inventories[held.record]}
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
		for _, record := range []recordSet{replicaRecord, markerRecord, fragmentRecord} {
			if records&record == 0 || record != fragmentRecord && !reader.canListVideos(member) {
				continue
			}
			calls.Go(func() error {
				column, err := reader.getReader().FetchBucketDigests(ctx, reader.getSource(holderRecord{index, record}))
				for bucket, digest := range column {
					*digests[bucket][index].getDigest(record) = digest
				}
				return err
			})
		}
		return calls.Wait()
	})
}

// canListVideos reports whether a holder may have replicas or commit markers.
func (reader *inventoryReader) canListVideos(member holder) bool {
	return reader.clusterMap.GetCandidateSlots(reader.number).Has(member.slot) || member.summary.HotCount+member.summary.CommitMarkers.Count > 0
}

// listVideos returns the videos that any of the selected holders lists for request.
func (reader *inventoryReader) listVideos(ctx context.Context, request wire.ListRecordsRequest, isSelected func(holderIndex int) bool,
) ([]videoid.ID, error) {
	var mutex sync.Mutex
	isListed := map[videoid.ID]bool{}
	addVideos := func(ids []videoid.ID) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, id := range ids {
			isListed[id] = true
		}
		return nil
	}
	err := reader.callHolders(ctx, func(index int, member holder) error {
		if !isSelected(index) {
			return nil
		}
		return reader.getReader().ListVideos(ctx, member.node, request, addVideos)
	})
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
	return videos, reader.callHolders(ctx, func(index int, _ holder) error { return reader.fetchHoldings(ctx, index, videos) })
}

// reinspectVideos updates videos. A holder that has stopped keeps its last answer, as its digests do.
func (reader *inventoryReader) reinspectVideos(ctx context.Context, videos []inspectedVideo) error {
	return reader.callHolders(ctx, func(index int, member holder) error {
		err := reader.fetchHoldings(ctx, index, videos)
		if ctx.Err() == nil && !reader.view.IsResponsive(member.node) && wire.GetStatus(err) != wire.StatusStale {
			return nil
		}
		return err
	})
}

// fetchHoldings sets the holdings of one holder in videos.
func (reader *inventoryReader) fetchHoldings(ctx context.Context, holderIndex int, videos []inspectedVideo) error {
	for batch := range slices.Chunk(videos, maxInspectedPerCall) {
		request := &wire.InspectRequest{IDs: make([]videoid.ID, len(batch))}
		for position := range batch {
			request.IDs[position] = batch[position].id
		}
		response, err := peer.Call(ctx, reader.view, reader.holders[holderIndex].node, wire.Inspect, request, getInventoryOptions())
		if err != nil {
			return err
		}
		if len(response.Holdings) != len(batch) {
			return fmt.Errorf("inspect videos: holdingCount=%d videoCount=%d", len(response.Holdings), len(batch))
		}
		for position, holding := range response.Holdings {
			if holding.Status == wire.StatusStale {
				return wire.ErrStale
			}
			batch[position].holdings[holderIndex] = holding
		}
	}
	return nil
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

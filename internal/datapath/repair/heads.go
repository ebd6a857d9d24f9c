package repair

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// HeadsCompleteName has the result of EncodeHeadLayout while every fragment is known to have the trailer of that
	// layout. Without it, a node searches all of its groups.
	HeadsCompleteName = "heads_complete"
	// startShardsCompleteName keeps release 0.6.0 from searching for fragments without start shards, which partial sums leave.
	startShardsCompleteName = "start_shards_complete"
	// maxTrailerBatchCount keeps each burst of disk operations short beside client reads.
	maxTrailerBatchCount = 8
	// entryCostBytes is charged for each index entry that a search reads, so it reads 40,000 a second at the default rate.
	entryCostBytes = 4096
)

// EncodeHeadLayout returns the value of HeadsCompleteName for layout.
func EncodeHeadLayout(layout head.Layout) []byte {
	return fmt.Append(nil, layout.ListChunkCounts(videoid.ChunkBytes*wire.MaxRangeChunks))
}

// runHeadBackfill rewrites the fragments whose trailers differ from the layout: those of releases up to 0.6.0, those
// that were stored without their heads, and all heads after a change of the layout. It keeps no cursor, because the
// length of a record shows its trailer, so after a crash only the search is repeated.
func (repairer *Repairer) runHeadBackfill(ctx context.Context) {
	store, backlog := repairer.Local.Blobs, &repairer.Local.TrailerBacklog
	if value, _ := store.GetValue(startShardsCompleteName); value != nil {
		_ = store.SetValue(startShardsCompleteName, nil) // After a failure, the scrubber of release 0.6.0 finds them.
	}
	recordedLayout, _ := store.GetValue(HeadsCompleteName)
	searchedLayout := recordedLayout
	for wait.SleepUntilTick(ctx, retryDelay) {
		if !repairer.Network.GetView().AllowsFormat(clustermap.FormatVersion4) {
			continue
		}
		if layout := EncodeHeadLayout(repairer.Local.GetHeadLayout()); !slices.Equal(layout, searchedLayout) {
			searchedLayout = layout
			for _, group := range store.ListGroups() {
				backlog.AddGroup(group)
			}
		}
		groups, completeLayout := backlog.TakeGroups(), searchedLayout
		if repairer.headBacklogGroupCount.Set(float64(len(groups))); len(groups) > 0 {
			completeLayout = nil
		}
		// After a failed write, or a crash before this one, the value is wrong until the scrubber meets such a fragment.
		if !slices.Equal(completeLayout, recordedLayout) {
			recordedLayout = completeLayout
			_ = store.SetValue(HeadsCompleteName, completeLayout)
		}
		if startedAt := time.Now(); !repairer.updateTrailers(ctx, groups) {
			wait.Sleep(ctx, max(roundInterval, time.Since(startedAt))) // A retry lists the groups again.
		}
	}
}

// updateTrailers returns the groups that it cannot complete to the backlog. It writes all heads first, which take a
// ninth of the writes, and only then removes start shards.
func (repairer *Repairer) updateTrailers(ctx context.Context, groups []uint32) (isComplete bool) {
	isComplete = true
	for _, writesHeads := range [...]bool{true, false} {
		for _, group := range groups {
			if !repairer.updateGroupTrailers(ctx, group, writesHeads) {
				repairer.Local.TrailerBacklog.AddGroup(group)
				isComplete = false
			}
		}
	}
	return isComplete
}

// updateGroupTrailers updates the fragments of this node's slot that need a head, or else those that need none.
func (repairer *Repairer) updateGroupTrailers(ctx context.Context, group uint32, writesHeads bool) (isComplete bool) {
	view := repairer.Network.GetView()
	slot, isHolder := view.FindSlot(group, view.Self)
	if !isHolder || writesHeads && !view.GetPrimarySlots(group).Has(slot) {
		return true // A new holder finds what the handoff leaves outdated.
	}
	isComplete = true
	for after := (videoid.ID{}); ctx.Err() == nil; {
		entries, err := repairer.Local.Blobs.ListEntries(group, after, replicate.MaxBatchCount)
		if err != nil || len(entries) == 0 {
			return isComplete && err == nil
		}
		after = entries[len(entries)-1].ID
		repairer.waitForEmptyBacklog(ctx)
		repairer.waitForBudget(ctx, 0, int64(len(entries))*entryCostBytes)
		var ids []videoid.ID
		for _, entry := range entries {
			if head.IsHeadSlot(entry.ID, view.GetWidth(group), slot) == writesHeads && repairer.Local.IsTrailerOutdated(entry.ID, slot) {
				ids = append(ids, entry.ID)
			}
		}
		for batch := range slices.Chunk(ids, maxTrailerBatchCount) {
			storedCount, err := repairer.rewriteTrailers(ctx, view, slot, batch, writesHeads)
			if err != nil {
				return false
			}
			isComplete = isComplete && storedCount == len(batch)
		}
	}
	return false
}

// rewriteTrailers yields to every other repair, and then pauses for as long as its disk has worked. An error applies to
// the rest of the group too.
func (repairer *Repairer) rewriteTrailers(
	ctx context.Context, view peer.View, slot int, ids []videoid.ID, writesHeads bool,
) (storedCount int, err error) {
	repairer.waitForEmptyBacklog(ctx)
	local, group := repairer.Local, ids[0].GetGroup()
	layout := local.GetHeadLayout()
	var batchBytes int64
	for _, id := range ids {
		batchBytes += view.GetCodec(group).GetRecordBytes(id, layout.GetSlotChunkCount(id, view.GetWidth(group), slot))
	}
	if batchBytes > local.Blobs.GetUsage().Capacity.AvailableBytes {
		return 0, blobstore.ErrFull // The reserve is for demotion.
	}
	readyIDs, heads, counter := ids, make([][]byte, len(ids)), repairer.removedStartShardCount
	if writesHeads {
		readyIDs, heads = repairer.fetchHeads(ctx, layout, view.Region, ids)
		counter = repairer.backfilledHeadCount
	} else {
		readyIDs = selectVideosWithLocalHeads(ctx, view, readyIDs)
	}
	if err := local.CheckSlotList(ids[0], view.Epoch); err != nil {
		return 0, err
	}
	startedAt := time.Now()
	for _, err := range local.ReplaceTrailers(readyIDs, slot, heads) {
		if err == nil {
			storedCount++
		}
	}
	counter.Add(float64(storedCount))
	wait.Sleep(ctx, time.Since(startedAt))
	repairer.waitForBudget(ctx, storedCount, batchBytes*int64(storedCount)/int64(len(ids)))
	return storedCount, nil
}

// fetchHeads returns those of ids whose first chunks are readable, with their heads for region.
func (repairer *Repairer) fetchHeads(ctx context.Context, layout head.Layout, region int, ids []videoid.ID) (foundIDs []videoid.ID, heads [][]byte) {
	payloads := make([][]byte, len(ids))
	var fetches sync.WaitGroup
	for index, id := range ids {
		fetches.Go(func() { payloads[index], _ = repairer.Replicator.FetchHead(ctx, id, layout.GetChunkCount(id, region)) })
	}
	fetches.Wait()
	for index, payload := range payloads {
		if payload != nil {
			foundIDs, heads = append(foundIDs, ids[index]), append(heads, payload)
		}
	}
	return foundIDs, heads
}

// selectVideosWithLocalHeads returns those of ids whose heads are stored in this region. Until then, only its start
// shards let an isolated region serve a video's first chunk.
func selectVideosWithLocalHeads(ctx context.Context, view peer.View, ids []videoid.ID) (selectedIDs []videoid.ID) {
	group := ids[0].GetGroup()
	for position := range clustermap.PrimaryCount {
		request := &wire.IDList{IDs: slices.DeleteFunc(slices.Clone(ids), func(id videoid.ID) bool { return head.GetPosition(id) != position })}
		holder := view.GetNode(group, view.Region*view.GetWidth(group)+position)
		if len(request.IDs) == 0 || !view.IsResponsive(holder) {
			continue
		}
		response, err := peer.Call(ctx, view, holder, wire.FindHeads, request, replicate.GetBulkOptions())
		for index, id := range request.IDs {
			if err == nil && index < len(response.Statuses) && response.Statuses[index] == wire.StatusOK {
				selectedIDs = append(selectedIDs, id)
			}
		}
	}
	return selectedIDs
}

func (repairer *Repairer) waitForEmptyBacklog(ctx context.Context) {
	for repairer.isBackfilling.Load() && wait.Sleep(ctx, retryDelay) {
	}
}

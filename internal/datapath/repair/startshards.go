package repair

import (
	"context"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// StartShardsCompleteName has a value while no fragment is known to lack its start shard. Without it,
	// a starting node searches all of its groups.
	StartShardsCompleteName = "start_shards_complete"
	// maxStartShardBatchCount keeps each burst of disk operations short beside client reads.
	maxStartShardBatchCount = 8
	// entryCostBytes is charged for each index entry that a search reads, so it reads 40,000 a second at the default rate.
	entryCostBytes = 4096
)

// runStartShardCopying adds the start shards of the fragments that were stored without one, by release
// 0.1.0. Every other fragment is written, rebuilt and handed off with its own.
func (repairer *Repairer) runStartShardCopying(ctx context.Context) {
	store, backlog := repairer.Local.Blobs, &repairer.Local.StartShardBacklog
	value, _ := store.GetValue(StartShardsCompleteName)
	isRecordedComplete := value != nil
	if !isRecordedComplete {
		for _, group := range store.ListGroups() {
			backlog.AddGroup(group)
		}
	}
	for wait.SleepUntilTick(ctx, retryDelay) {
		groups := backlog.TakeGroups()
		// After a failed write, or a crash before this one, the value is wrong until the scrubber meets such a fragment.
		if isComplete := len(groups) == 0; isComplete != isRecordedComplete {
			if isRecordedComplete, value = isComplete, nil; isComplete {
				value = []byte{1}
			}
			_ = store.SetValue(StartShardsCompleteName, value)
		}
		startedAt := time.Now()
		var delay time.Duration
		for _, group := range groups {
			if !repairer.copyGroupStartShards(ctx, group) {
				backlog.AddGroup(group)
				delay = max(roundInterval, time.Since(startedAt)) // A retry lists the group again.
			}
		}
		if delay > 0 {
			wait.Sleep(ctx, delay)
		}
	}
}

// copyGroupStartShards reports whether every fragment of this node's slot now has its start shard.
func (repairer *Repairer) copyGroupStartShards(ctx context.Context, group uint32) (isComplete bool) {
	view := repairer.Network.GetView()
	slot, isHolder := view.FindSlot(group, view.Self)
	if !isHolder {
		return true // The new holder finds what the handoff leaves missing.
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
			if repairer.Local.IsStartShardMissing(entry.ID, slot) {
				ids = append(ids, entry.ID)
			}
		}
		for batch := range slices.Chunk(ids, maxStartShardBatchCount) {
			storedCount, err := repairer.copyStartShards(ctx, view, slot, batch)
			if err != nil {
				return false
			}
			isComplete = isComplete && storedCount == len(batch)
		}
	}
	return false
}

// copyStartShards copies the start shards of slot from their source's holder. That is one disk read each,
// where decoding the chunk would take one per data fragment. It yields to every other repair.
// An error applies to the rest of the group too.
func (repairer *Repairer) copyStartShards(ctx context.Context, view peer.View, slot int, ids []videoid.ID) (storedCount int, err error) {
	repairer.waitForEmptyBacklog(ctx)
	local := repairer.Local
	var batchBytes int64
	for _, id := range ids {
		batchBytes += local.Network.GetCodec(id.GetGroup()).GetFragmentBytes(id)
	}
	if batchBytes > local.Blobs.GetUsage().Capacity.AvailableBytes {
		return 0, blobstore.ErrFull // The reserve is for demotion.
	}
	if err := local.CheckVersion(ids[0], view.Epoch); err != nil {
		return 0, err
	}
	foundIDs, startShards, err := repairer.fetchStartShards(ctx, view, slot, ids)
	if err != nil {
		return 0, err
	}
	for _, err := range local.ReplaceStartShards(foundIDs, slot, startShards) {
		if err == nil {
			storedCount++
		}
	}
	repairer.startShardCount.Add(float64(storedCount))
	repairer.waitForBudget(ctx, storedCount, batchBytes*int64(storedCount)/int64(len(ids)))
	return storedCount, nil
}

// fetchStartShards returns those of ids, which are in one group, whose start shards the source has.
func (repairer *Repairer) fetchStartShards(ctx context.Context, view peer.View, slot int, ids []videoid.ID) (foundIDs []videoid.ID, startShards [][]byte, err error) {
	source, _ := view.GetCodec(ids[0].GetGroup()).FindStartShard(ids[0], slot)
	request := &wire.ReadShardsRequest{Priority: wire.PriorityBackground}
	for _, id := range ids {
		request.Ranges = append(request.Ranges, wire.ShardRange{Range: wire.ChunkRange{ID: id, Count: 1}, Fragment: source})
	}
	node := view.GetNode(ids[0].GetGroup(), source)
	if !view.IsResponsive(node) {
		return nil, nil, wire.ErrFailed
	}
	response, err := peer.Call(ctx, view, node, wire.ReadShards, request, peer.Options{Class: rpc.ClassBulk, Timeout: callTimeout})
	if err != nil {
		return nil, nil, err
	}
	for index, result := range response.Results[:min(len(ids), len(response.Results))] {
		if result.Status == wire.StatusOK {
			foundIDs, startShards = append(foundIDs, ids[index]), append(startShards, result.Shards)
		}
	}
	return foundIDs, startShards, nil
}

func (repairer *Repairer) waitForEmptyBacklog(ctx context.Context) {
	for repairer.isBackfilling.Load() && wait.Sleep(ctx, retryDelay) {
	}
}

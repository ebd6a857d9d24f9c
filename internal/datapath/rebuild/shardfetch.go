package rebuild

import (
	"context"
	"fmt"
	"math/bits"
	"time"

	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/chunkfetch"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// initialCongestionWindowBytes is what Linux sends in the first round trip of a new or idle connection.
const initialCongestionWindowBytes = 10 * 1400

// slowNeighborLimit delays the hedge of a slow local holder for a range of several chunks. One short pause makes a holder
// slow, and each hedge sends a shard of the range across regions.
const slowNeighborLimit = 20 * time.Millisecond

// computeSlowStartLatency returns the latency of a response on such a connection, which doubles its bytes in each round trip.
func computeSlowStartLatency(sizeBytes int64, roundTrip time.Duration) time.Duration {
	return roundTrip * time.Duration(bits.Len64(uint64(sizeBytes/initialCongestionWindowBytes+1)))
}

// shardFetch is the exchange that reads the shards of one range straight from their holders.
type shardFetch struct {
	chunkfetch.Exchange
	shardSet
}

// fetchShards returns the shards of requiredCount fragments, and the manifest. If it runs out of holders
// first, it returns what it has, and erasure.ErrTooFewFragments. The caller releases the set in any case.
func (search *search) fetchShards(ctx context.Context, requiredCount int) (*shardSet, error) {
	view := search.view
	fetch := &shardFetch{shardSet: newShardSet(search.chunkRange, requiredCount, view.GetAllSlots(search.chunkRange.ID.GetGroup()).Count())}
	fetch.View, fetch.Timer, fetch.IsFromDisk = view, search.Timer, true
	fetch.generation = search.generation
	run := search.runDirectly
	if search.priority != wire.PriorityBackground && search.Batcher.IsBatched(view, search.chunkRange.ID) {
		run = search.runInBatches
	}
	err := run(ctx, fetch)
	if extraCount := fetch.Plan.RemoteRequestCount - max(requiredCount-view.GetWidth(search.chunkRange.ID.GetGroup()), 0); extraCount > 0 {
		search.extraShardBytes.Add(float64(int64(extraCount) * search.getShardBytes()))
	}
	switch {
	case err != nil:
		return &fetch.shardSet, err
	case fetch.isDeleted:
		return &fetch.shardSet, videoid.ErrDeleted
	case !fetch.Plan.IsComplete():
		err = erasure.ErrTooFewFragments
		return &fetch.shardSet, fmt.Errorf("fragmentCount=%d requiredCount=%d: %w", fetch.fragments.Count(), requiredCount, err)
	}
	return &fetch.shardSet, nil
}

// planShards returns the plan for requests that each wait for waitTime before they leave. Between equal
// remote regions, seed decides.
func (search *search) planShards(requiredCount int, seed uint64, waitTime time.Duration) chunkfetch.Plan {
	view, group, shardBytes := search.view, search.chunkRange.ID.GetGroup(), search.getShardBytes()
	remoteRegions := search.orderRemoteRegions(seed)
	plan := chunkfetch.Plan{
		Sources:       listShardSources(view.Groups[group].Slots, [...]int{view.Region, remoteRegions[0], remoteRegions[1]}),
		RequiredCount: requiredCount, FailedHealth: health.Down,
	}
	for region := range plan.Latencies {
		link := view.GetLink(view.GetNode(group, region*view.GetWidth(group)))
		latency := chunkfetch.EstimateLatency(link, shardBytes, waitTime)
		// The limit follows the median, but this request's connection may be in slow start.
		if slowStartLimit := computeSlowStartLatency(shardBytes, link.RoundTrip) - link.RoundTrip; slowStartLimit > latency.Limit {
			latency.Limit, latency.AllowsSlowStart = slowStartLimit, search.priority != wire.PriorityBackground && region != view.Region
		}
		plan.Latencies[region] = latency
	}
	if search.chunkRange.Count > 1 {
		plan.Latencies[view.Region].SlowNodeLimit = slowNeighborLimit
	}
	return plan
}

func (search *search) runDirectly(ctx context.Context, fetch *shardFetch) error {
	view, chunkRange := search.view, search.chunkRange
	fetch.Plan = search.planShards(fetch.requiredCount, chunkRange.ID.GetHash(), 0)
	if search.isLocalStart(chunkRange, search.priority) && fetch.requiredCount == view.GetDataFragmentCount(chunkRange.ID.GetGroup()) {
		addStartShards(fetch.Plan.Sources, search.view.GetCodec(chunkRange.ID.GetGroup()), chunkRange.ID)
	} else if search.priority == wire.PriorityNew && chunkRange.Count == 1 && fetch.requiredCount > view.GetWidth(chunkRange.ID.GetGroup()) {
		fetch.Plan.SpareCount = 1 // A client waits for its first chunk, so a shard is worth hiding a lost packet or a slow disk.
	}
	return fetch.Run(ctx, func(index int) (cancel func()) {
		source := &fetch.Plan.Sources[index]
		request, shardBytes := &wire.ReadShardsRequest{Ranges: fetch.appendRanges(nil, source)}, search.getShardBytes()
		request.IsPrefetch = search.isPrefetch && chunkRange.GetEnd() == 1
		options := search.getCallOptions(int(source.Region) != view.Region)
		cancel = peer.Start(view, source.Node, wire.ReadShards, request, options, func(response *wire.ReadShardsResponse, err error) {
			if err != nil {
				fetch.ReceiveShards(index, request.Ranges, nil)
				return
			}
			fetch.View.RecordLatency(source.Node, shardBytes, fetch.ReceiveShards(index, request.Ranges, response.Results))
			response.Release()
		})
		if chunkRange.Count <= 1 {
			return nil // A single shard costs less than the message that would cancel it.
		}
		return cancel
	})
}

// runInBatches uses one remote region for all of this node's rebuilds, so that they share their messages.
func (search *search) runInBatches(ctx context.Context, fetch *shardFetch) error {
	view := search.view
	fetch.Plan = search.planShards(fetch.requiredCount, uint64(view.Self), search.Batcher.OpenBatch(view, search.chunkRange.ID))
	return fetch.Run(ctx, func(index int) (cancel func()) {
		source := &fetch.Plan.Sources[index]
		search.Batcher.AddRead(view, source.Node, wire.ShardRange{Range: search.chunkRange, Fragment: int(source.Slot)}, fetch, index)
		return nil
	})
}

// ReceiveShards implements ShardReceiver.
func (fetch *shardFetch) ReceiveShards(index int, ranges []wire.ShardRange, results []wire.ShardResult) (latency time.Duration) {
	fragments := checkResults(ranges, results)
	return fetch.Receive(index, fragments, func() {
		fetch.addResults(ranges, results, fragments)
		if fragments == 0 && (len(results) == 0 || results[0].Status != wire.StatusMissing) {
			fetch.View.RecordFailedRead(fetch.Plan.Sources[index].Node)
		}
	})
}

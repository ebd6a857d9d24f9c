package rebuild

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// maxQueueingDelay is the latency of a rebuild, beyond its round trips, that signals congestion. A
// rebuild crosses about six run queues and a hot read one or two, so hot reads are then waiting too.
const maxQueueingDelay = 120 * time.Millisecond

// rebuildRange decodes the range from fragments, once the window admits it.
func (search *search) rebuildRange(ctx context.Context) (span localstore.Span, err error) {
	err = search.runInWindow(ctx, func() (err error) {
		span, err = search.fetchAndDecode(ctx)
		return err
	})
	switch {
	case search.priority == wire.PriorityBackground || search.chunkRange.Count == 0:
	case errors.Is(err, wire.ErrOverloaded):
		search.ShedCount.Inc()
	case search.isHedge && search.isLocalStart(search.chunkRange, search.priority): // Another node remains the video's resolver.
	case err == nil && !search.flights.Contains(search.chunkRange.ID, search.chunkRange.First-1): // Consecutive ranges count once.
		search.rebuildCount.Inc()
	}
	return span, err
}

func (resolver *Resolver) selectWindow(isHot bool) *admission.Window {
	if isHot {
		return resolver.hotWindow
	}
	return resolver.window
}

// runInWindow calls fetch once it is admitted. It moves to the hot window if a hot read joins its flight before then.
func (search *search) runInWindow(ctx context.Context, fetch func() error) error {
	if !search.isHot && search.flight != nil {
		queueCtx, cancel := search.flight.CancelWhenHot(ctx)
		defer cancel()
		if err := search.window.Run(queueCtx, search.describeOperation(), fetch); !errors.Is(err, context.Canceled) || ctx.Err() != nil {
			return err
		}
		search.isHot, search.priority = true, wire.PriorityStarted
	}
	return search.selectWindow(search.isHot).Run(ctx, search.describeOperation(), fetch)
}

// isLocalStart reports whether a client waits for chunk 0 of a video whose start shards put it in this region.
func (resolver *Resolver) isLocalStart(chunkRange wire.ChunkRange, priority wire.Priority) bool {
	return chunkRange.First == 0 && chunkRange.Count == 1 && priority != wire.PriorityBackground &&
		resolver.Network.GetCodec(chunkRange.ID.GetGroup()).HasStartShards(chunkRange.ID)
}

func (search *search) describeOperation() admission.Operation {
	chunkRange := search.chunkRange
	roundTrip := search.view.GetCrossRegionRoundTrip(chunkRange.ID.GetGroup())
	operation := admission.Operation{
		Priority: search.priority, SizeBytes: chunkRange.GetSizeBytes(), IsLocal: search.isLocalStart(chunkRange, search.priority),
		TargetLatency: computeSlowStartLatency(search.getShardBytes(), roundTrip) + maxQueueingDelay,
	}
	if search.priority == wire.PriorityNew && chunkRange.Count == 1 {
		operation.FollowingBytes = max(chunkRange.ID.GetSizeBytes()-int64(chunkRange.GetEnd())*videoid.ChunkBytes, 0)
	}
	// Small rebuilds are slow for lack of cores, for which the gateways shed. A queue here would add to that load,
	// because it splits their batches, and its readers would hold the connections that hot reads need.
	if chunkRange.ID.GetSizeBytes() <= videoid.SmallBytes && search.Shedder.IsArmed(time.Now()) {
		operation.TargetLatency += time.Second
	}
	return operation
}

func (search *search) fetchAndDecode(ctx context.Context) (span localstore.Span, err error) {
	view, chunkRange, id := search.view, search.chunkRange, search.chunkRange.ID
	if chunkRange.Count == 0 {
		requiredCount := 1
		if search.isProbe {
			requiredCount = view.GetDataFragmentCount(id.GetGroup())
		}
		fetched, err := search.fetchShards(ctx, requiredCount)
		return localstore.Span{Manifest: fetched.manifest, Generation: fetched.generation}, err
	}
	fetched, err := search.fetchShards(ctx, view.GetDataFragmentCount(id.GetGroup()))
	defer fetched.release()
	if err != nil {
		return localstore.Span{}, fmt.Errorf("rebuild video=%s: %w", id.GetLabel(), err)
	}
	span.Manifest, span.Chunks, span.Owners = fetched.manifest, make([][]byte, chunkRange.Count), make([]*buffer.Buffer, chunkRange.Count)
	span.Generation = fetched.generation
	for position := range span.Chunks {
		span.Owners[position] = search.buffers.Get(id.GetChunkBytes(chunkRange.First + position))
		span.Chunks[position] = span.Owners[position].Bytes()
	}
	badShards, err := search.view.GetCodec(id.GetGroup()).Decode(id, span.Manifest, chunkRange.First, span.Chunks, fetched.shards)
	if errors.Is(err, videoid.ErrDigestMismatch) {
		// A fragment passed its own checksum and is wrong all the same. Any further ones help to identify it.
		var refetched *shardSet
		if refetched, err = search.fetchShards(ctx, view.GetAllSlots(id.GetGroup()).Count()); err == nil || errors.Is(err, erasure.ErrTooFewFragments) {
			_, err = search.view.GetCodec(id.GetGroup()).Decode(id, span.Manifest, chunkRange.First, span.Chunks, refetched.shards)
		}
		if refetched.release(); err == nil { // The second decode may have avoided the wrong shard, and has no start shards.
			badShards = search.view.GetCodec(id.GetGroup()).FindBadShards(id, chunkRange.First, span.Chunks, fetched.shards)
		}
	}
	if err != nil {
		span.Release()
		return localstore.Span{}, fmt.Errorf("rebuild video=%s: %w", id.GetLabel(), err)
	}
	search.reportBadShards(badShards)
	return span, nil
}

func (search *search) reportBadShards(badShards []erasure.BadShard) {
	id := search.chunkRange.ID
	for _, bad := range badShards {
		search.Logger.Warn("fragment differs from its stripe", "video", id.GetLabel(), "fragment", bad.Fragment)
		report := &wire.BadShardReport{ID: id, Fragment: bad.Fragment, Chunk: bad.Chunk, ExpectedDigest: bad.ExpectedDigest}
		slots := clustermap.SlotSet(0).With(bad.Fragment)
		if holder, exists := search.view.GetCodec(id.GetGroup()).FindStartShardHolder(id, bad.Fragment); exists && bad.Chunk == 0 {
			slots = slots.With(holder)
		}
		for _, node := range search.view.GetHolders(id.GetGroup(), slots) {
			peer.Notify(search.view, node, wire.ReportBadShard, report, peer.Options{Class: rpc.ClassBulk, Timeout: backgroundTimeout})
		}
	}
}

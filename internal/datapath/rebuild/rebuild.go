package rebuild

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// maxQueueingDelay is the latency of a rebuild, beyond its round trips, that signals congestion. A
	// rebuild crosses about six run queues and a hot read one or two, so hot reads are then waiting too.
	maxQueueingDelay = 120 * time.Millisecond
	// initialCongestionWindowBytes is what Linux sends in the first round trip of a new or idle connection.
	initialCongestionWindowBytes = 10 * 1400
)

// rebuildRange decodes the range from fragments, once the window admits it.
func (search *search) rebuildRange(ctx context.Context) (span localstore.Span, err error) {
	err = search.window.Run(ctx, search.describeOperation(), func() (err error) {
		span, err = search.fetchAndDecode(ctx)
		return err
	})
	switch {
	case search.priority == wire.PriorityBackground || search.chunkRange.Count == 0:
	case errors.Is(err, wire.ErrOverloaded):
		search.shedCount.Inc()
	case err == nil && !search.continuesRebuild():
		search.rebuildCount.Inc()
	}
	return span, err
}

// continuesRebuild reports whether the preceding chunk was rebuilt too. Consecutive ranges count as one rebuild.
func (search *search) continuesRebuild() bool {
	preceding := search.flights.Find(search.chunkRange.ID, search.chunkRange.First-1)
	if preceding != nil {
		preceding.Leave()
	}
	return preceding != nil
}

// isLocalStart reports whether a client waits for chunk 0 of a video whose start shards put it in this region.
func (search *search) isLocalStart() bool {
	chunkRange := search.chunkRange
	return chunkRange.First == 0 && chunkRange.Count == 1 && search.priority != wire.PriorityBackground && search.Codec.HasStartShards(chunkRange.ID)
}

func (search *search) describeOperation() admission.Operation {
	chunkRange := search.chunkRange
	// A connection in slow start doubles its bytes in each round trip.
	shardBytes := chunkRange.GetSizeBytes() / int64(search.view.GetDataFragmentCount())
	roundTripCount := bits.Len64(uint64(shardBytes/initialCongestionWindowBytes + 1))
	operation := admission.Operation{
		Priority: search.priority, SizeBytes: chunkRange.GetSizeBytes(), IsLocal: search.isLocalStart(),
		TargetLatency: time.Duration(roundTripCount)*search.view.GetCrossRegionRoundTrip(chunkRange.ID.GetGroup()) + maxQueueingDelay,
	}
	if search.priority == wire.PriorityNew && chunkRange.Count == 1 {
		operation.FollowingBytes = max(chunkRange.ID.GetSizeBytes()-int64(chunkRange.GetEnd())*videoid.ChunkBytes, 0)
	}
	return operation
}

func (search *search) fetchAndDecode(ctx context.Context) (localstore.Span, error) {
	view, chunkRange, id := search.view, search.chunkRange, search.chunkRange.ID
	if chunkRange.Count == 0 {
		fetched, err := search.fetchShards(ctx, view.GetAllSlots(), 1)
		return localstore.Span{Manifest: fetched.manifest}, err
	}
	fetched, err := search.fetchShards(ctx, view.GetAllSlots(), view.GetDataFragmentCount())
	if err != nil {
		return localstore.Span{}, fmt.Errorf("rebuild video=%s: %w", id.GetLabel(), err)
	}
	manifest := fetched.manifest
	chunks, badShards, err := search.Codec.Decode(id, manifest, chunkRange.First, chunkRange.Count, fetched.shards)
	if errors.Is(err, videoid.ErrDigestMismatch) {
		// A fragment passed its own checksum and is wrong all the same. Any further ones help to identify it.
		var refetched fetchedShards
		if refetched, err = search.fetchShards(ctx, view.GetAllSlots(), view.GetAllSlots().Count()); err == nil || errors.Is(err, erasure.ErrTooFewFragments) {
			chunks, _, err = search.Codec.Decode(id, manifest, chunkRange.First, chunkRange.Count, refetched.shards)
		}
		if err == nil { // The second decode may have avoided the wrong shard, and has no start shards.
			badShards = search.Codec.FindBadShards(id, chunkRange.First, chunks, fetched.shards)
		}
	}
	if err != nil {
		return localstore.Span{}, fmt.Errorf("rebuild video=%s: %w", id.GetLabel(), err)
	}
	search.reportBadShards(badShards)
	return localstore.Span{Manifest: manifest, Chunks: chunks}, nil
}

func (search *search) reportBadShards(badShards []erasure.BadShard) {
	id := search.chunkRange.ID
	for _, bad := range badShards {
		search.Logger.Warn("fragment differs from its stripe", "video", id.GetLabel(), "fragment", bad.Fragment)
		report := &wire.BadShardReport{ID: id, Fragment: bad.Fragment, Chunk: bad.Chunk, ExpectedDigest: bad.ExpectedDigest}
		slots := clustermap.SlotSet(0).With(bad.Fragment)
		if holder, exists := search.Codec.FindStartShardHolder(id, bad.Fragment); exists && bad.Chunk == 0 {
			slots = slots.With(holder)
		}
		for _, node := range search.view.GetHolders(id.GetGroup(), slots) {
			peer.Notify(search.view, node, wire.ReportBadShard, report, peer.Options{Class: rpc.ClassBulk, Timeout: backgroundTimeout})
		}
	}
}

package read

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// firstHealthCheck is the earliest time at which the transport can suspect a silent local peer.
	firstHealthCheck    = 45 * time.Millisecond
	healthCheckInterval = 100 * time.Millisecond
	firstRetryDelay     = 100 * time.Millisecond
	maxAttemptCount     = 4
)

func (reader *Reader) runFetch(started *flight) {
	span, err := reader.fetchRange(reader.fetchTimeout.GetContext(), started.chunkRange)
	if err == nil {
		reader.addToCache(started.chunkRange, span)
	}
	reader.fetches.finishFlight(started, span, err, false)
}

// Fetch reads a range as a gateway does on a cache miss: from its own replica, or through the owner.
func (reader *Reader) Fetch(ctx context.Context, chunkRange wire.ChunkRange) (localstore.Span, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	return reader.fetchRange(ctx, chunkRange)
}

// fetchRange is Fetch under a context that has a deadline.
func (reader *Reader) fetchRange(ctx context.Context, chunkRange wire.ChunkRange) (localstore.Span, error) {
	if reader.Local.HasReplica(chunkRange.ID) {
		if span, err := reader.Local.ReadReplica(chunkRange); isFinal(err) {
			return span, err
		}
	}
	return reader.retryFetch(ctx, chunkRange.ID, func(ctx context.Context, view peer.View) (localstore.Span, error) {
		return reader.askCandidates(ctx, view, chunkRange)
	})
}

// retryFetch repeats fetch under a fresh view, which outlasts a restart, a move or a failover.
func (reader *Reader) retryFetch(ctx context.Context, id videoid.ID, fetch func(context.Context, peer.View) (localstore.Span, error)) (localstore.Span, error) {
	for attemptCount, delay := 1, firstRetryDelay; ; attemptCount, delay = attemptCount+1, 3*delay {
		if reader.IsDeleted(id) {
			return localstore.Span{}, videoid.ErrDeleted
		}
		span, err := localstore.Span{}, wire.ErrStale
		if view := reader.Network.GetView(); view.HasGroup(id.GetGroup()) {
			span, err = fetch(ctx, view)
		}
		if isFinal(err) {
			return span, err
		}
		if attemptCount == maxAttemptCount || !wait.Sleep(ctx, delay) {
			return localstore.Span{}, fmt.Errorf("no source has the video's bytes: attemptCount=%d: %w", attemptCount, err)
		}
	}
}

// askCandidates asks each responsive local candidate in turn to act as the owner, and acts as the
// owner itself if none can.
func (reader *Reader) askCandidates(ctx context.Context, view peer.View, chunkRange wire.ChunkRange) (localstore.Span, error) {
	group := chunkRange.ID.GetGroup()
	candidates := view.GetRegionCandidates(view.Region)
	for slot := range candidates.All() {
		owner := view.GetNode(group, slot)
		if !view.IsResponsive(owner) {
			continue
		}
		var span localstore.Span
		var err error
		if owner == view.Self {
			span, err = reader.readAsOwner(ctx, chunkRange)
		} else {
			span, err = reader.askOwner(ctx, view, chunkRange, owner, candidates.Without(slot))
		}
		if isFinal(err) || ctx.Err() != nil {
			return span, err
		}
	}
	return reader.resolveRange(ctx, chunkRange, false)
}

// getSlowTransferTime returns how long the bytes of a range may take before their sender counts as slow.
func getSlowTransferTime(chunkRange wire.ChunkRange) time.Duration {
	return time.Duration(chunkRange.GetSizeBytes()) * time.Second / slowBytesPerSecond
}

// verifyResponse returns the span of a response, once it has passed verification.
func verifyResponse(chunkRange wire.ChunkRange, response *wire.ReadChunksResponse, err error) (localstore.Span, error) {
	if err != nil {
		return localstore.Span{}, err
	}
	if err := response.Status.GetError(); err != nil {
		return localstore.Span{}, err
	}
	span := localstore.Span{Manifest: response.Manifest, Chunks: response.Chunks}
	if err := span.Verify(chunkRange); err != nil {
		return localstore.Span{}, err
	}
	return span, nil
}

// askInTurn sends a request that is never forwarded to each responsive node until one has the
// answer. Otherwise it returns wire.ErrCommitted if any node did, or else the last error.
func askInTurn(ctx context.Context, view peer.View, nodes []clustermap.NodeIndex, request *wire.ReadChunksRequest, purpose purpose) (localstore.Span, error) {
	lastErr := wire.ErrFailed
	// Suspect nodes go last.
	nodes = slices.Clone(nodes)
	slices.SortStableFunc(nodes, func(left, right clustermap.NodeIndex) int {
		return int(view.GetHealth(left)) - int(view.GetHealth(right))
	})
	for _, node := range nodes {
		if !view.IsResponsive(node) || ctx.Err() != nil {
			continue
		}
		response, err := peer.Call(ctx, view, node, wire.ReadChunks, request, purpose.getOptions())
		if err == nil && request.Mode == wire.ReadModeStatus && response.Status == wire.StatusOK {
			return localstore.Span{}, nil
		}
		span, err := verifyResponse(request.Range, response, err)
		if isFinal(err) {
			return span, err
		}
		if !errors.Is(lastErr, wire.ErrCommitted) {
			lastErr = err
		}
	}
	return localstore.Span{}, lastErr
}

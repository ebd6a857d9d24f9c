package read

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const backgroundTimeout = 30 * time.Second

// purpose separates the fetches that a client waits for from those of repair and demotion.
type purpose bool

const (
	foreground purpose = true
	background purpose = false
)

func (purpose purpose) getOptions() peer.Options {
	if purpose == foreground {
		return peer.Options{Class: rpc.ClassInteractive, Timeout: callTimeout}
	}
	return peer.Options{Class: rpc.ClassBulk, Timeout: backgroundTimeout}
}

// readAsOwner serves a range from this node's replica, or else resolves it for the whole region.
func (reader *Reader) readAsOwner(ctx context.Context, chunkRange wire.ChunkRange) (localstore.Span, error) {
	span, err := reader.Local.ReadReplica(chunkRange)
	if isFinal(err) || errors.Is(err, wire.ErrNotReady) {
		return span, err
	}
	return reader.resolveRange(ctx, chunkRange, errors.Is(err, wire.ErrCommitted))
}

// resolveRange coalesces the searches for a range, and retains their results.
func (reader *Reader) resolveRange(ctx context.Context, chunkRange wire.ChunkRange, isCommitted bool) (localstore.Span, error) {
	if span, isCached := reader.copyFromCache(chunkRange); isCached {
		return span, nil
	}
	if chunkRange.Count == 0 {
		return reader.searchSources(ctx, chunkRange, isCommitted, clustermap.NoNode, foreground)
	}
	return reader.rebuilds.collectRange(ctx, chunkRange, func(started *flight) {
		span, err := reader.searchSources(reader.rebuildTimeout.GetContext(), started.chunkRange, isCommitted, clustermap.NoNode, foreground)
		reader.rebuilds.finishFlight(started, span, err, true)
	})
}

// FetchInBackground reads a range for repair or demotion, from any source. hint is a node that is
// known to have a replica, or clustermap.NoNode.
func (reader *Reader) FetchInBackground(ctx context.Context, chunkRange wire.ChunkRange, hint clustermap.NodeIndex) (localstore.Span, error) {
	span, err := reader.Local.ReadReplica(chunkRange)
	if err == nil || errors.Is(err, videoid.ErrDeleted) {
		return span, err
	}
	return reader.searchSources(ctx, chunkRange, errors.Is(err, wire.ErrCommitted), hint, background)
}

// searchSources tries the other nodes' replicas and the fragments, the most likely source first: it
// rebuilds once, as soon as the stripe is known to be committed, or else after the last replica source.
// Replicas are released only after the stripe is committed, so a move between tiers cannot hide both.
func (reader *Reader) searchSources(ctx context.Context, chunkRange wire.ChunkRange, isCommitted bool, hint clustermap.NodeIndex, purpose purpose) (localstore.Span, error) {
	view, group := reader.Network.GetView(), chunkRange.ID.GetGroup()
	if !view.HasGroup(group) {
		return localstore.Span{}, wire.ErrStale
	}
	var sources [][]clustermap.NodeIndex
	if !isCommitted {
		sources = listReplicaSources(view, group, hint)
	}
	askReplicas := func(nodes []clustermap.NodeIndex) (localstore.Span, error) {
		return askInTurn(ctx, view, nodes, &wire.ReadChunksRequest{Range: chunkRange, Mode: wire.ReadModeReplica}, purpose)
	}
	for ; !isCommitted && len(sources) > 0; sources = sources[1:] {
		span, err := askReplicas(sources[0])
		if isFinal(err) {
			return span, err
		}
		isCommitted = errors.Is(err, wire.ErrCommitted)
	}
	span, rebuildErr := reader.rebuildRange(ctx, view, chunkRange, purpose)
	if isFinal(rebuildErr) {
		return span, rebuildErr
	}
	if sources == nil { // Most rebuilds succeed, and never need the list.
		sources = listReplicaSources(view, group, hint)
	}
	for _, nodes := range sources {
		if span, err := askReplicas(nodes); isFinal(err) {
			return span, err
		}
	}
	return localstore.Span{}, rebuildErr
}

// listReplicaSources returns the other nodes that may have a replica, in batches of rising cost:
// the whole local region, then one remote node at a time, alternating between the regions.
func listReplicaSources(view peer.View, group uint32, hint clustermap.NodeIndex) [][]clustermap.NodeIndex {
	isSelf := func(node clustermap.NodeIndex) bool { return node == view.Self }
	sources := [][]clustermap.NodeIndex{slices.DeleteFunc(view.GetHolders(group, view.GetRegionCandidates(view.Region)), isSelf)}
	if hint != clustermap.NoNode && int(hint) < len(view.Nodes) {
		sources = append(sources, []clustermap.NodeIndex{hint})
	}
	var remoteHolders [][]clustermap.NodeIndex
	for _, region := range orderRemoteRegions(view, group, uint64(group)) {
		remoteHolders = append(remoteHolders, view.GetHolders(group, view.GetRegionCandidates(region)))
	}
	for position := range 2 * clustermap.CandidateCount {
		for _, holders := range remoteHolders {
			if position < len(holders) {
				sources = append(sources, holders[position:position+1])
			}
		}
	}
	return sources
}

// orderRemoteRegions returns the other two regions: first the one with more responsive holders, and
// between equals as seed decides, which spreads the traffic over both links.
func orderRemoteRegions(view peer.View, group uint32, seed uint64) [2]int {
	first := (view.Region + 1 + int(seed%2)) % clustermap.RegionCount
	second := clustermap.RegionCount - view.Region - first
	countUsable := func(region int) int {
		// A region needs only enough holders for its share of a rebuild, and one to spare.
		return view.SelectSlots(group, view.GetRegionSlots(region), rpc.HealthResponsive, view.Width-2).Count()
	}
	if firstCount := countUsable(first); firstCount < view.Width-2 && countUsable(second) > firstCount {
		return [2]int{second, first}
	}
	return [2]int{first, second}
}

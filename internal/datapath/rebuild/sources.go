package rebuild

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/datapath/chunkfetch"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// backgroundTimeout replaces chunkfetch.DiskTimeout for the fetches that no client waits for.
const backgroundTimeout = 30 * time.Second

// search finds one range among the replicas and the fragments of all nodes.
type search struct {
	*Resolver
	priority    wire.Priority
	isCommitted bool                 // A candidate of this region has the commit marker and no replica.
	hint        clustermap.NodeIndex // A node that has a replica, or clustermap.NoNode.

	// Set by findRange.
	view       peer.View
	chunkRange wire.ChunkRange
}

// findRange tries the most likely source first. It rebuilds once: as soon as the stripe is known to be
// committed, or else after the last replica source. Replicas are released only after the stripe is
// committed, so a move between tiers cannot hide both.
func (search search) findRange(ctx context.Context, chunkRange wire.ChunkRange) (span localstore.Span, err error) {
	search.view, search.chunkRange = search.Network.GetView(), chunkRange
	if !search.view.HasGroup(chunkRange.ID.GetGroup()) {
		return localstore.Span{}, wire.ErrStale
	}
	if !search.isCommitted {
		if span, err = search.Local.ReadReplica(chunkRange); chunkfetch.IsFinal(err) {
			return span, err
		}
		if !errors.Is(err, wire.ErrCommitted) {
			if span, err = search.askReplicas(ctx, true); chunkfetch.IsFinal(err) {
				return span, err
			}
		}
	}
	span, rebuildErr := search.rebuildRange(ctx)
	if chunkfetch.IsFinal(rebuildErr) || ctx.Err() != nil {
		return span, rebuildErr
	}
	if span, err = search.askReplicas(ctx, false); chunkfetch.IsFinal(err) {
		return span, err
	}
	return localstore.Span{}, rebuildErr
}

// askReplicas asks the other nodes that may have a replica, this region's first. With stopsIfCommitted it
// gives up once one of them has released its own.
func (search *search) askReplicas(ctx context.Context, stopsIfCommitted bool) (span localstore.Span, err error) {
	view, group := search.view, search.chunkRange.ID.GetGroup()
	ask := func(nodes []clustermap.NodeIndex, isRemote bool, isDecisive func(error) bool) error {
		call := chunkfetch.Call{
			View: view, Nodes: nodes, Request: wire.ReadChunksRequest{Range: search.chunkRange, Mode: wire.ReadModeReplica},
			Options: search.getCallOptions(isRemote), Hedges: &search.hedges, IsDecisive: isDecisive,
		}
		answer := call.Run(ctx)
		span = answer.Span
		return answer.Err
	}
	isDecisive := func(err error) bool {
		return chunkfetch.IsFinal(err) || stopsIfCommitted && errors.Is(err, wire.ErrCommitted)
	}
	local := slices.DeleteFunc(view.GetHolders(group, view.GetRegionCandidates(view.Region)), func(node clustermap.NodeIndex) bool { return node == view.Self })
	if err := ask(local, false, chunkfetch.IsFinal); isDecisive(err) {
		return span, err
	}
	remote := search.listRemoteSources(local)
	if search.priority != wire.PriorityBackground {
		// A video with replicas is new or hot, and so goes ahead of every rebuild.
		err = ask(remote, true, isDecisive)
	} else {
		err = search.window.Run(ctx, search.describeOperation(), func() error { return ask(remote, true, isDecisive) })
	}
	return span, err
}

// listRemoteSources returns the hint and then the other regions' candidates, alternating between the regions.
func (search *search) listRemoteSources(asked []clustermap.NodeIndex) (sources []clustermap.NodeIndex) {
	view, group := search.view, search.chunkRange.ID.GetGroup()
	addSource := func(node clustermap.NodeIndex) {
		if node >= 0 && int(node) < len(view.Nodes) && !slices.Contains(asked, node) && !slices.Contains(sources, node) {
			sources = append(sources, node)
		}
	}
	addSource(search.hint)
	regions := orderRemoteRegions(view, search.chunkRange, uint64(group))
	holders := [...][]clustermap.NodeIndex{view.GetHolders(group, view.GetRegionCandidates(regions[0])), view.GetHolders(group, view.GetRegionCandidates(regions[1]))}
	for position := range 2 * clustermap.CandidateCount {
		for _, regional := range holders {
			if position < len(regional) {
				addSource(regional[position])
			}
		}
	}
	return sources
}

// getCallOptions puts background work, and read-ahead between regions, on the bulk connections. On the
// others they would fill TCP's congestion window ahead of the single chunks that clients wait for.
func (search *search) getCallOptions(isRemote bool) peer.Options {
	switch {
	case search.priority == wire.PriorityBackground:
		return peer.Options{Class: rpc.ClassBulk, Timeout: backgroundTimeout}
	case search.chunkRange.Count > 1 && isRemote:
		return peer.Options{Class: rpc.ClassBulk, Timeout: chunkfetch.DiskTimeout}
	}
	return peer.Options{Timeout: chunkfetch.DiskTimeout}
}

// orderRemoteRegions returns the other two regions, the better one first. Between equals seed decides,
// which spreads the traffic over both links.
func orderRemoteRegions(view peer.View, chunkRange wire.ChunkRange, seed uint64) [2]int {
	group := chunkRange.ID.GetGroup()
	first := (view.Region + 1 + int(seed%2)) % clustermap.RegionCount
	second := clustermap.RegionCount - view.Region - first
	// A region needs only enough holders for its share of a rebuild, and one to spare.
	neededCount := view.Width - 2
	countUsable := func(region int) int {
		return view.SelectSlots(group, view.GetRegionSlots(region), health.Responsive, neededCount).Count()
	}
	firstCount := countUsable(first)
	if firstCount < neededCount {
		if countUsable(second) > firstCount {
			return [2]int{second, first}
		}
		return [2]int{first, second}
	}
	firstLink, secondLink := view.GetLink(view.GetNode(group, first*view.Width)), view.GetLink(view.GetNode(group, second*view.Width))
	shardBytes := chunkRange.GetSizeBytes() / int64(view.GetDataFragmentCount())
	// A link that is avoided yields no measurements, so it is tried again once they are old.
	isFirstFull := firstLink.PredictLatency(shardBytes) > secondLink.GetLatencyLimit(shardBytes)+secondLink.RoundTrip &&
		time.Since(firstLink.GetLastReadTime()) < health.DownTimeout
	if (isFirstFull || firstLink.HasRecentOutage()) && !secondLink.HasRecentOutage() && countUsable(second) == neededCount {
		return [2]int{second, first}
	}
	return [2]int{first, second}
}

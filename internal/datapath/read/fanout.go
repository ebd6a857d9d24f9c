package read

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// maxChildCount is how many gateways get a range from its owner, and from each parent. A region of
	// 800 nodes is a tree of depth six.
	maxChildCount = 3
	// minRedirectedBytes leaves small ranges with the owner: a redirect would cost about as much.
	minRedirectedBytes = 128 << 10
	// treeLifetime is how long after its last request a tree's members are assumed to have the range.
	treeLifetime = 5 * time.Second
	maxTreeCount = 16384
	maxTreeSize  = 4096
)

// fanOutTable arranges the gateways that ask an owner for the same range into a tree, in order of
// arrival. A gateway only ever waits for an earlier one, so there is no cycle. Each range has its
// own tree, which pipelines a video through the levels.
type fanOutTable struct {
	mutex sync.Mutex
	trees map[wire.ChunkRange]*fanOutTree
}

type fanOutTree struct {
	members []clustermap.NodeIndex
	usedAt  time.Time
}

func newFanOutTable() *fanOutTable { return &fanOutTable{trees: map[wire.ChunkRange]*fanOutTree{}} }

// addMember appends gateway to the range's tree, and returns its parent, or NoNode for the owner.
func (table *fanOutTable) addMember(chunkRange wire.ChunkRange, gateway clustermap.NodeIndex, now time.Time) clustermap.NodeIndex {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	tree := table.trees[chunkRange]
	if tree == nil || len(tree.members) == maxTreeSize {
		if len(table.trees) >= maxTreeCount {
			return clustermap.NoNode
		}
		tree = &fanOutTree{}
		table.trees[chunkRange] = tree
	}
	if slices.Contains(tree.members, gateway) {
		// It has evicted the range, so the tree is older than the caches: start another.
		tree.members = tree.members[:0]
	}
	position := len(tree.members)
	tree.members, tree.usedAt = append(tree.members, gateway), now
	if position < maxChildCount {
		return clustermap.NoNode
	}
	return tree.members[position/maxChildCount-1]
}

func (table *fanOutTable) expire(now time.Time) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for chunkRange, tree := range table.trees {
		if now.Sub(tree.usedAt) > treeLifetime {
			delete(table.trees, chunkRange)
		}
	}
}

// chooseParent returns the gateway that should serve the request instead of this owner.
func (reader *Reader) chooseParent(origin peer.Origin, request *wire.ReadChunksRequest) (clustermap.NodeIndex, bool) {
	if !request.CanJoinTree || request.Range.GetSizeBytes() < minRedirectedBytes {
		return clustermap.NoNode, false
	}
	view := reader.Network.GetView()
	gateway, isNode := view.FindNode(origin.Name)
	if !isNode {
		return clustermap.NoNode, false
	}
	parent := reader.fanOut.addMember(request.Range, gateway, time.Now())
	if parent == clustermap.NoNode || !view.IsResponsive(parent) {
		return clustermap.NoNode, false
	}
	reader.redirectCount.Inc()
	return parent, true
}

// readAsParent serves a range that this gateway has cached or is fetching. It starts no fetch.
func (reader *Reader) readAsParent(ctx context.Context, chunkRange wire.ChunkRange) (localstore.Span, error) {
	if current := reader.fetches.findFlight(chunkRange.ID, chunkRange.First); current != nil && current.chunkRange == chunkRange {
		if err := current.wait(ctx); err != nil {
			return localstore.Span{}, err
		}
		return current.span, nil
	}
	if span, isCached := reader.copyFromCache(chunkRange); isCached {
		return span, nil
	}
	return localstore.Span{}, wire.ErrMissing
}

func askParent(ctx context.Context, view peer.View, parent clustermap.NodeIndex, chunkRange wire.ChunkRange) (localstore.Span, error) {
	if parent < 0 || int(parent) >= len(view.Nodes) {
		return localstore.Span{}, wire.ErrStale
	}
	// Half of the time is left for asking the owner again.
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout/2)
	defer cancel()
	return askInTurn(ctx, view, []clustermap.NodeIndex{parent}, &wire.ReadChunksRequest{Range: chunkRange, Mode: wire.ReadModeParent}, foreground)
}

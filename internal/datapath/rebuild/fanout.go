package rebuild

import (
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// maxChildCount is how many gateways get a range from its source, and from each parent. A region of
	// 800 nodes is a tree of depth six.
	maxChildCount = 3
	maxTreeCount  = 16384
	maxTreeSize   = 4096
)

// fanOutTable arranges the gateways that ask this node for the same range into a tree, in order of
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

// addMember appends gateway to the range's tree, and returns its parent, or NoNode for this node.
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

// expire drops the trees that were last joined before usedAt, whose members may have evicted the range.
func (table *fanOutTable) expire(usedAt time.Time) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for chunkRange, tree := range table.trees {
		if tree.usedAt.Before(usedAt) {
			delete(table.trees, chunkRange)
		}
	}
}

// chooseParent returns the gateway that should serve the request instead of this node, or NoNode. A small
// range costs no more than its redirect would.
func (resolver *Resolver) chooseParent(origin peer.Origin, request *wire.ReadChunksRequest) clustermap.NodeIndex {
	if !request.CanJoinTree || request.Range.GetSizeBytes() <= videoid.SmallBytes ||
		request.Mode == wire.ReadModeReplica && !resolver.Local.HasReplica(request.Range.ID) {
		return clustermap.NoNode
	}
	view := resolver.Network.GetView()
	gateway, isNode := view.FindNode(origin.Name)
	if !isNode {
		return clustermap.NoNode
	}
	parent := resolver.trees.addMember(request.Range, gateway, time.Now())
	if parent == clustermap.NoNode || !view.IsResponsive(parent) {
		return clustermap.NoNode
	}
	resolver.redirectCount.Inc()
	return parent
}

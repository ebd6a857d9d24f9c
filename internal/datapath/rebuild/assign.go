package rebuild

import (
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

// assignmentCount is far more than the cold videos that one candidate sees within RetentionPeriod.
const assignmentCount = 1 << 13

// assignmentTable remembers the resolver of recently read videos, which retains their bytes. It is
// direct-mapped: a collision costs one more rebuild.
type assignmentTable struct {
	mutex   sync.Mutex
	entries [assignmentCount]assignment
}

type assignment struct {
	hash      uint64
	expiresAt int64 // In Unix nanoseconds.
	resolver  clustermap.NodeIndex
}

// assignResolver returns the node that rebuilds a cold video for this region. Concurrent readers get the
// same node, so a viral video is rebuilt once.
func (resolver *Resolver) assignResolver(origin peer.Origin, id videoid.ID) clustermap.NodeIndex {
	view, table, now := resolver.Network.GetView(), &resolver.assignments, time.Now()
	table.mutex.Lock()
	defer table.mutex.Unlock()
	entry := &table.entries[id.GetHash()%assignmentCount]
	if entry.hash != id.GetHash() || entry.expiresAt < now.UnixNano() || !view.IsResponsive(entry.resolver) {
		entry.hash, entry.resolver = id.GetHash(), resolver.selectResolver(view, origin, id)
	}
	entry.expiresAt = now.Add(RetentionPeriod).UnixNano()
	return entry.resolver
}

// selectResolver prefers the first gateway that asks, which saves a transfer and a digest of every byte.
// A gateway of another cell has no connections to the remote holders, so this node resolves for it.
func (resolver *Resolver) selectResolver(view peer.View, origin peer.Origin, id videoid.ID) clustermap.NodeIndex {
	if resolver.Batcher.IsBatched(view, id) {
		return resolver.Batcher.SelectResolver(view, id)
	}
	if gateway, isNode := view.FindNode(origin.Name); isNode && view.Nodes[gateway].Cell == view.Nodes[view.Self].Cell {
		return gateway
	}
	return view.Self
}

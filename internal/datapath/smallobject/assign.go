package smallobject

import (
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/rebuild"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

const (
	// rotationPeriod is how long one node of a cell is given all of its region's small rebuilds. It is short,
	// so that the work is even at the time scale of the kernel's scheduler. Nodes whose clocks disagree
	// only batch less.
	rotationPeriod = 64 * time.Millisecond
	// assignmentCount is far more than the videos that one candidate sees within rebuild.RetentionPeriod.
	assignmentCount = 1 << 13
)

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

// AssignResolver implements rebuild.Batcher. Concurrent readers of a video get the same node.
func (batcher *Batcher) AssignResolver(view peer.View, id videoid.ID) clustermap.NodeIndex {
	table, now := &batcher.assignments, time.Now()
	table.mutex.Lock()
	defer table.mutex.Unlock()
	entry := &table.entries[id.GetHash()%assignmentCount]
	if entry.hash != id.GetHash() || entry.expiresAt < now.UnixNano() || !view.IsResponsive(entry.resolver) {
		entry.hash, entry.resolver = id.GetHash(), selectResolver(view, view.Groups[id.GetGroup()].Cell, now)
	}
	entry.expiresAt = now.Add(rebuild.RetentionPeriod).UnixNano()
	return entry.resolver
}

// selectResolver returns the first healthy node of the cell, starting from the one whose period it is.
func selectResolver(view peer.View, cell int, now time.Time) clustermap.NodeIndex {
	period := int(now.UnixNano() / int64(rotationPeriod))
	for offset := range view.GetCellNodes(cell, view.Region) {
		if node := view.SelectCellNode(cell, view.Region, period+offset); view.GetHealth(node) == health.Responsive {
			return node
		}
	}
	return view.Self
}

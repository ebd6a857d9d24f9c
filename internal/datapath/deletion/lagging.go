package deletion

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// laggingName is the value that lists the neighbors which have left an announcement unacknowledged
// for resendInterval, as ascending big-endian 32-bit node indexes. Without it, a node that is cut off
// while all its informed neighbors restart would serve deleted videos from its cache indefinitely.
const laggingName = "lagging"

// ValueStore keeps small durable values.
type ValueStore interface {
	GetValue(name string) ([]byte, error)
	SetValue(name string, value []byte) error
}

// loadLaggingNeighbors marks the neighbors that missed part of the previous process's log.
func (feed *Feed) loadLaggingNeighbors() {
	// An unreadable value is like a replaced disk: each neighbor is on the lists of other nodes too.
	feed.savedLagging, _ = feed.Values.GetValue(laggingName)
	nodeCount := len(feed.Network.GetView().Nodes)
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	for rest := feed.savedLagging; len(rest) >= 4; rest = rest[4:] {
		if index := binary.BigEndian.Uint32(rest); uint64(index) < uint64(nodeCount) {
			feed.neighbors[clustermap.NodeIndex(index)] = &neighbor{cursor: feed.logStart, hasGap: true}
		}
	}
}

// saveLaggingNeighbors writes only when the set changes, which is twice per outage of a neighbor.
func (feed *Feed) saveLaggingNeighbors() {
	var nodes []clustermap.NodeIndex
	feed.mutex.RLock()
	for node, target := range feed.neighbors {
		if target.hasGap || !target.pendingSince.IsZero() && time.Since(target.pendingSince) >= resendInterval {
			nodes = append(nodes, node)
		}
	}
	feed.mutex.RUnlock()
	slices.Sort(nodes)
	var value []byte
	for _, node := range nodes {
		value = binary.BigEndian.AppendUint32(value, uint32(node))
	}
	// After a failure, the next round of announcements tries again.
	if !bytes.Equal(value, feed.savedLagging) && feed.Values.SetValue(laggingName, value) == nil {
		feed.savedLagging = value
	}
}

package peer

import (
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// LagTimeout is how long a node may take beyond the nodes that received the same write and suffice
// for it. Unlike a call's timeout it is relative, so neither a full link nor general overload reaches it.
const LagTimeout = time.Second

// lagTable counts, for each node, the outstanding calls that have exceeded LagTimeout. A stalled disk
// answers pings, so the failure detector does not see it.
type lagTable struct {
	mutex      sync.Mutex
	callCounts map[clustermap.NodeIndex]int
}

func (table *lagTable) addCalls(node clustermap.NodeIndex, callCount int) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.callCounts == nil {
		table.callCounts = map[clustermap.NodeIndex]int{}
	}
	table.callCounts[node] += callCount
}

// BeginLag records that a call to node has exceeded LagTimeout. EndLag must follow when that call ends.
func (view View) BeginLag(node clustermap.NodeIndex) { view.network.lags.addCalls(node, 1) }

// EndLag undoes one BeginLag.
func (view View) EndLag(node clustermap.NodeIndex) { view.network.lags.addCalls(node, -1) }

// GetLaggingSlots returns those of slots whose holders have an outstanding call that exceeded
// LagTimeout. Writes avoid them wherever the other holders suffice.
func (view View) GetLaggingSlots(group uint32, slots clustermap.SlotSet) (lagging clustermap.SlotSet) {
	table := &view.network.lags
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for slot := range slots.All() {
		if table.callCounts[view.GetNode(group, slot)] > 0 {
			lagging = lagging.With(slot)
		}
	}
	return lagging
}

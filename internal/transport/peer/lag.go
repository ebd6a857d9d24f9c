package peer

import (
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// lagTable holds the nodes with outstanding calls that have exceeded LagTimeout. A stalled disk
// answers pings, so the failure detector does not see it.
type lagTable struct {
	mutex sync.Mutex
	nodes map[clustermap.NodeIndex]*lag
}

type lag struct {
	callCount int
	startedAt time.Time
}

// BeginLag records that a call to node has exceeded LagTimeout. EndLag must follow when that call ends.
func (view View) BeginLag(node clustermap.NodeIndex) {
	table := &view.network.lags
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.nodes == nil {
		table.nodes = map[clustermap.NodeIndex]*lag{}
	}
	if table.nodes[node] == nil {
		table.nodes[node] = &lag{startedAt: time.Now()}
	}
	table.nodes[node].callCount++
}

// EndLag undoes one BeginLag.
func (view View) EndLag(node clustermap.NodeIndex) {
	table := &view.network.lags
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.nodes[node].callCount--; table.nodes[node].callCount == 0 {
		delete(table.nodes, node)
	}
}

// GetLaggingSlots returns those of slots whose holders have an outstanding call that exceeded
// LagTimeout. Writes avoid them wherever the other holders suffice.
func (view View) GetLaggingSlots(group uint32, slots clustermap.SlotSet) clustermap.SlotSet {
	return view.GetSlotsLaggingFor(group, slots, 0)
}

// GetSlotsLaggingFor returns those of slots whose holders have been lagging for at least minDuration.
func (view View) GetSlotsLaggingFor(group uint32, slots clustermap.SlotSet, minDuration time.Duration) (lagging clustermap.SlotSet) {
	table := &view.network.lags
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for slot := range slots.All() {
		if found := table.nodes[view.GetNode(group, slot)]; found != nil && time.Since(found.startedAt) >= minDuration {
			lagging = lagging.With(slot)
		}
	}
	return lagging
}

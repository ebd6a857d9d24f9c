package peer

import (
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/health"
)

const (
	// rotationPeriod is how long one node of a cell is given all of its region's batched rebuilds. It is short, so that
	// the work is even at the time scale of the kernel's scheduler. Nodes whose clocks disagree only batch less.
	rotationPeriod = 64 * time.Millisecond
	// minLateEventGap makes the late answers of one period, or of one pause, count once.
	minLateEventGap = 400 * time.Millisecond
	// lateTimeConstant gives a node that stays slow one more period about every 25 s.
	lateTimeConstant = time.Minute
	// A node is skipped while its late events exceed minLateCount plus lateMeanFactor times the mean of its cell. So fewer
	// than a third of the nodes are skipped, and none if all are late.
	minLateCount   = 1.5
	lateMeanFactor = 3
)

// lateResolvers counts, by node, the times at which this node's batched reads were answered late or refused.
type lateResolvers struct {
	mutex    sync.Mutex
	counters map[clustermap.NodeIndex]health.DecayingCounter
}

// RecordLateResolver takes a batched rebuild that node has answered late or refused.
func (view View) RecordLateResolver(node clustermap.NodeIndex) {
	late := &view.network.lateResolvers
	now := time.Now()
	late.mutex.Lock()
	defer late.mutex.Unlock()
	if counter := late.counters[node]; counter.GetAge(now).Abs() >= minLateEventGap {
		counter.AddEvent(now, lateTimeConstant)
		late.counters[node] = counter
	}
}

func (late *lateResolvers) isOutlier(node clustermap.NodeIndex, cellNodes []clustermap.NodeIndex, now time.Time) bool {
	late.mutex.Lock()
	defer late.mutex.Unlock()
	counter := late.counters[node]
	if counter.Count <= minLateCount {
		return false
	}
	limit := minLateCount
	for _, other := range cellNodes {
		otherCounter := late.counters[other]
		limit += lateMeanFactor * otherCounter.GetCount(now, lateTimeConstant) / float64(len(cellNodes))
	}
	return counter.GetCount(now, lateTimeConstant) > limit
}

// SelectRotatingResolver returns the node whose batches a new rebuild should join: the first healthy one of the group's
// cell in this region, starting from the one whose period it is.
func (view View) SelectRotatingResolver(group uint32) clustermap.NodeIndex {
	cell := view.Groups[group].Cell
	cellNodes := view.GetCellNodes(cell, view.Region)
	now := time.Now()
	period := int(now.UnixNano() / int64(rotationPeriod))
	for offset := range cellNodes {
		node := view.SelectCellNode(cell, view.Region, period+offset)
		isHealthy := view.GetHealth(node) == health.Responsive && !view.IsSlow(node)
		if isHealthy && !view.network.lateResolvers.isOutlier(node, cellNodes, now) {
			return node
		}
	}
	return view.Self
}

package summary

import (
	"cmp"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/latency"
	"github.com/coralreel/coralreel/internal/core/routing"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// maxDelayFactor bounds one delay, as a multiple of the limit. So one late answer makes no node slow, and two in a row can.
	maxDelayFactor = 5
	// At most one node in maxSlowDivisor is avoided as slow, because the others get its load.
	maxSlowDivisor = 3
)

// delayTracker decides which nodes of a region are slow. Its zero value is ready.
type delayTracker struct {
	model   latency.Model
	sources map[clustermap.NodeIndex]*latency.Source
}

// listAvoidedNodes takes the reports of one round, which follows previous. now must be at least roundInterval.
func (tracker *delayTracker) listAvoidedNodes(reports []wire.NodeReport, previous *wire.RegionSummary, now time.Duration) []wire.AvoidedNode {
	delayLimit := latency.GetLateLimit(0)
	var avoided []wire.AvoidedNode
	var slow []wire.NodeReport
	for _, report := range reports {
		if report.Condition > routing.Slow {
			avoided = append(avoided, wire.AvoidedNode{Node: report.Node, Condition: report.Condition})
			delete(tracker.sources, report.Node)
			continue
		}
		wasSlow := findCondition(previous, report.Node) == routing.Slow
		source := tracker.sources[report.Node]
		if source == nil {
			source = tracker.addSource(report.Node, wasSlow, now)
		}
		if report.IsTimed {
			source.RecordLatency(min(report.Delay, maxDelayFactor*delayLimit), now)
		}
		// An avoided node has no load and soon answers in time, so it has to fall further.
		if report.Delay = source.PredictLatency(now); report.Delay > delayLimit || wasSlow && report.Delay > delayLimit/2 {
			slow = append(slow, report)
		}
	}
	slices.SortFunc(slow, func(left, right wire.NodeReport) int { return cmp.Compare(right.Delay, left.Delay) })
	for _, report := range slow[:min(len(slow), (len(reports)-len(avoided))/maxSlowDivisor)] {
		avoided = append(avoided, wire.AvoidedNode{Node: report.Node, Condition: routing.Slow})
	}
	slices.SortFunc(avoided, func(left, right wire.AvoidedNode) int { return cmp.Compare(left.Node, right.Node) })
	return avoided
}

// wasLate reports whether node has recently answered late, if only once.
func (tracker *delayTracker) wasLate(node clustermap.NodeIndex, now time.Duration) bool {
	source := tracker.sources[node]
	return source != nil && source.PredictLatency(now) > latency.GetLateLimit(0)/2
}

// addSource starts an estimate with the verdict of the previous root, so that its first sample does not decide alone.
func (tracker *delayTracker) addSource(node clustermap.NodeIndex, wasSlow bool, now time.Duration) *latency.Source {
	if tracker.sources == nil {
		tracker.sources = map[clustermap.NodeIndex]*latency.Source{}
		tracker.model.AcceptedLatency = maxDelayFactor * latency.GetLateLimit(0) // The model then bounds no sample further.
		tracker.model.NewSource(nil, nil).RecordLatency(0, now)                  // The typical delay is 0.
	}
	source, delay := tracker.model.NewSource(nil, nil), time.Duration(0)
	if wasSlow {
		delay = latency.GetLateLimit(0)
	}
	source.RecordLatency(delay, now-roundInterval)
	tracker.sources[node] = source
	return source
}

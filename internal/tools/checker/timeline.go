package checker

import (
	"maps"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/tools/checker/visibilityhistory"
)

const never = visibilityhistory.Never

type interval struct{ start, end time.Duration }

// timeline holds the intervals of the faults. A fault takes effect at some time during its command,
// so each rule uses the bounds that cannot produce a false violation.
type timeline struct {
	// disconnected holds, by node, the widest intervals in which it was down, paused or isolated.
	disconnected map[string][]interval
	// isolated holds, by region, the narrowest intervals in which both of its links were cut.
	isolated map[string][]interval
	// impaired holds the intervals from each fault to the end of the next repair.
	impaired []interval
	// regions holds the region of every node, added ones included.
	regions map[string]string
	// removedAt holds, by node, the start of its removal. It stays connected, so its deletes keep their deadline.
	removedAt map[string]time.Duration
}

// buildTimeline expects the schedule's events in the order in which they happened.
func buildTimeline(record Record) timeline {
	result := timeline{
		disconnected: map[string][]interval{}, isolated: map[string][]interval{},
		regions: map[string]string{}, removedAt: map[string]time.Duration{},
	}
	maps.Copy(result.regions, record.Regions)
	for _, event := range record.Events {
		isWholeRegion := len(event.Targets) == 1
		switch event.Operation {
		case OperationKill, OperationWipe, OperationPause, OperationRestart, OperationCut:
			result.impaired = openInterval(result.impaired, event.Start)
			if event.Operation == OperationCut && !isWholeRegion {
				continue // Both ends still reach each other through the third region.
			}
			for _, node := range expandTargets(result.regions, event.Targets) {
				result.disconnected[node] = openInterval(result.disconnected[node], event.Start)
			}
		case OperationDisk, OperationLimit: // Every node stays connected.
			result.impaired = openInterval(result.impaired, event.Start)
		case OperationAdd:
			for _, region := range event.Targets {
				result.regions[event.Node] = region
			}
		case OperationRemove:
			for _, node := range event.Targets {
				result.removedAt[node] = event.Start
			}
		case OperationRepair:
			closeInterval(result.impaired, event.End)
		}
		switch {
		case event.Operation == OperationCut && isWholeRegion:
			result.isolated[event.Targets[0]] = openInterval(result.isolated[event.Targets[0]], event.End)
		case event.Operation == OperationHeal && isWholeRegion:
			closeInterval(result.isolated[event.Targets[0]], event.Start)
			fallthrough
		case event.Operation == OperationRestart || event.Operation == OperationResume:
			for _, node := range expandTargets(result.regions, event.Targets) {
				closeInterval(result.disconnected[node], event.End)
			}
		}
	}
	return result
}

// expandTargets returns the nodes that targets name, directly or by their region.
func expandTargets(regions map[string]string, targets []string) (nodes []string) {
	for node, region := range regions {
		if slices.Contains(targets, node) || slices.Contains(targets, region) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func openInterval(intervals []interval, start time.Duration) []interval {
	if len(intervals) > 0 && intervals[len(intervals)-1].end == never {
		return intervals
	}
	return append(intervals, interval{start: start, end: never})
}

func closeInterval(intervals []interval, end time.Duration) {
	if len(intervals) > 0 && intervals[len(intervals)-1].end == never {
		intervals[len(intervals)-1].end = end
	}
}

// getDeleteDeadline returns the end of the first deleteTimeout after deletedAt for which node was connected.
func (t timeline) getDeleteDeadline(node string, deletedAt time.Duration) time.Duration {
	connectedAt := deletedAt
	for _, outage := range t.disconnected[node] {
		if outage.start < connectedAt+deleteTimeout && outage.end > connectedAt {
			if connectedAt = outage.end; connectedAt == never {
				return never
			}
		}
	}
	return connectedAt + deleteTimeout
}

func (t timeline) isIsolatedThroughout(region string, event Event) bool {
	return slices.ContainsFunc(t.isolated[region], func(cut interval) bool { return cut.start <= event.Start && event.End <= cut.end })
}

func (t timeline) isImpairedDuring(event Event) bool {
	return slices.ContainsFunc(t.impaired, func(fault interval) bool { return fault.start <= event.End && event.Start <= fault.end })
}

// isAtRemovedNode reports whether the removal of the event's node began before the event ended.
func (t timeline) isAtRemovedNode(event Event) bool {
	removedAt, isRemoved := t.removedAt[event.Node]
	return isRemoved && removedAt <= event.End
}

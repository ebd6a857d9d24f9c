package status

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// maxRoundCount bounds the repeated summaries of a group that appears degraded. See summaryRounds.
	maxRoundCount      = 3
	maxAssessmentCount = 3
	reassessmentDelay  = 750 * time.Millisecond
)

// getCollectOptions waits for an overloaded node, whose records are not lost.
func getCollectOptions() peer.Options {
	return peer.Options{Timeout: callTimeout, WaitsUntilDown: true}
}

// nodeReports has the reports of the reachable nodes.
type nodeReports map[clustermap.NodeIndex]nodeReport

// countPromoted returns the most replicas of committed videos that one candidate of group has.
func (reports nodeReports) countPromoted(clusterMap *clustermap.Map, group uint32) (promotedCount int) {
	for slot := range clusterMap.GetCandidateSlots().All() {
		promotedCount = max(promotedCount, reports[clusterMap.Groups[group].Slots[slot].Node].PromotedCounts[group])
	}
	return promotedCount
}

// collectReports asks the silent members twice: the first call to a node of another cell opens a
// connection, and among thousands of simultaneous handshakes one to a healthy node can fail.
func collectReports(ctx context.Context, view peer.View, members []clustermap.NodeIndex) nodeReports {
	reports := nodeReports{}
	requests := peer.BuildRequests(members, &wire.Empty{})
	for range 2 {
		for reply := range peer.Broadcast(ctx, view, wire.DescribeNode, maps.Clone(requests), getCollectOptions()) {
			report := nodeReport{Version: unreportedVersion}
			if reply.Err == nil && json.Unmarshal(reply.Response.JSON, &report) == nil {
				reports[reply.Node] = report
				delete(requests, reply.Node)
			}
		}
	}
	return reports
}

// assessGroups returns the health of each group, by the reachable nodes' summaries. A group that appears degraded for
// no visible cause is assessed anew after a delay, because an upload or a demotion may be waiting for its last holder.
func assessGroups(ctx context.Context, view peer.View, reachable nodeReports) []groupHealth {
	healths, groups := make([]groupHealth, len(view.Groups)), make([]uint32, len(view.Groups))
	for group := range groups {
		groups[group] = uint32(group)
	}
	for attemptCount := 1; ; attemptCount++ {
		groups = slices.DeleteFunc(runRounds(ctx, view, groups, reachable, healths), func(group uint32) bool {
			return reachable.hasVisibleFault(view.Groups[group].Slots)
		})
		if len(groups) == 0 || attemptCount == maxAssessmentCount || !wait.Sleep(ctx, reassessmentDelay) {
			return healths
		}
	}
}

// hasVisibleFault reports whether one of slots is moving, or has a holder that is known to lack records.
func (reports nodeReports) hasVisibleFault(slots []clustermap.Slot) bool {
	return slices.ContainsFunc(slots, func(slot clustermap.Slot) bool {
		report, isReachable := reports[slot.Node]
		return slot.Previous != clustermap.NoNode || !isReachable || report.RepairQueue+report.UnreadyGroups > 0 || report.hasStalledDisk()
	})
}

// runRounds sets the healths of groups, and returns those that appear degraded. Each round repeats only those.
func runRounds(ctx context.Context, view peer.View, groups []uint32, reachable nodeReports, healths []groupHealth) []uint32 {
	summaries := make([]groupSummaries, len(view.Groups))
	for range maxRoundCount {
		collectRound(ctx, view, groups, reachable, summaries)
		for _, group := range groups {
			summaries[group].blocked = findBlockedSlots(view.Map, group, summaries[group], reachable)
			healths[group] = assessGroup(view.Map, group, summaries[group])
		}
		groups = slices.DeleteFunc(groups, func(group uint32) bool { return healths[group].degradedCount == 0 })
	}
	return groups
}

// collectRound appends one round to the summaries of each of groups.
func collectRound(ctx context.Context, view peer.View, groups []uint32, reachable nodeReports, summaries []groupSummaries) {
	groupsByNode, destinations := map[clustermap.NodeIndex][]uint32{}, map[clustermap.NodeIndex][]**wire.Summary{}
	for _, group := range groups {
		addRequest := func(node clustermap.NodeIndex, destination **wire.Summary) {
			if _, isReachable := reachable[node]; isReachable {
				groupsByNode[node], destinations[node] = append(groupsByNode[node], group), append(destinations[node], destination)
			}
		}
		slots := view.Groups[group].Slots
		current, previous := make([]*wire.Summary, len(slots)), make([]*wire.Summary, len(slots))
		for slot, holders := range slots {
			addRequest(holders.Node, &current[slot])
			if hasIndependentPreviousHolder(view.Map, slots, slot) {
				addRequest(holders.Previous, &previous[slot])
			}
		}
		summaries[group] = groupSummaries{current: append(summaries[group].current, current), previous: append(summaries[group].previous, previous)}
	}
	for node, answers := range peer.FetchSummaries(ctx, view, groupsByNode, time.Now(), getCollectOptions()) {
		for index, destination := range destinations[node] {
			*destination = &answers[index]
		}
	}
}

// hasIndependentPreviousHolder reports whether a slot is moving from a machine that has no part in
// the group's other slots. Only then does the loss of that machine cost no more than the slot.
func hasIndependentPreviousHolder(clusterMap *clustermap.Map, slots []clustermap.Slot, slot int) bool {
	previous := slots[slot].Previous
	if previous == clustermap.NoNode {
		return false
	}
	isOnSameMachine := func(node clustermap.NodeIndex) bool {
		return node != clustermap.NoNode && clusterMap.Nodes[node].Machine == clusterMap.Nodes[previous].Machine
	}
	for otherSlot, holders := range slots {
		if otherSlot != slot && (isOnSameMachine(holders.Node) || isOnSameMachine(holders.Previous)) {
			return false
		}
	}
	return true
}

package status

import (
	"context"
	"encoding/json"
	"maps"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// getCollectOptions waits for an overloaded node, whose records are not lost.
func getCollectOptions() peer.Options {
	return peer.Options{Timeout: callTimeout, WaitsUntilDown: true}
}

// inventoryTimeout applies to a node that has just sent its report. If it counted as silent, its videos could seem at risk.
const inventoryTimeout = 2 * callTimeout

func getInventoryOptions() peer.Options {
	return peer.Options{Timeout: inventoryTimeout, WaitsUntilDown: true}
}

// nodeReports has the reports of the reachable nodes.
type nodeReports map[clustermap.NodeIndex]nodeReport

// countPromoted returns the most replicas of committed videos that one candidate of group has.
func (reports nodeReports) countPromoted(clusterMap *clustermap.Map, group uint32) (promotedCount int) {
	for slot := range clusterMap.GetCandidateSlots(group).All() {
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
			var report nodeReport
			if reply.Err == nil && json.Unmarshal(reply.Response.JSON, &report) == nil {
				reports[reply.Node] = report
				delete(requests, reply.Node)
			}
		}
	}
	return reports
}

// collectHolders returns the holders of each of groups, with the summaries of the reachable ones.
func collectHolders(ctx context.Context, view peer.View, groups []uint32, reports nodeReports) map[uint32]*groupHolders {
	holdersByGroup := map[uint32]*groupHolders{}
	groupsByNode, destinations := map[clustermap.NodeIndex][]uint32{}, map[clustermap.NodeIndex][]*holder{}
	for _, group := range groups {
		holdersByGroup[group] = listHolders(view.Map, group)
		for index, member := range holdersByGroup[group].holders {
			if _, isReachable := reports[member.node]; isReachable {
				groupsByNode[member.node] = append(groupsByNode[member.node], group)
				destinations[member.node] = append(destinations[member.node], &holdersByGroup[group].holders[index])
			}
		}
	}
	// No upload is in flight at the zero time, so the summaries leave none out.
	for node, summaries := range peer.FetchSummaries(ctx, view, groupsByNode, time.Time{}, getInventoryOptions()) {
		for index, destination := range destinations[node] {
			destination.summary = &summaries[index]
		}
	}
	return holdersByGroup
}

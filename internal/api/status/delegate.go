package status

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// delegateComparisons has the records of each group compared by one of its holders, so that no node's work grows with the
// cluster. It returns the assessments by group number, without those of a delegate that failed.
func delegateComparisons(ctx context.Context, view peer.View, reports nodeReports, groups []wire.ComparedGroup,
	timeout time.Duration,
) map[uint32]wire.GroupAssessment {
	requests, groupCounts := map[clustermap.NodeIndex]*wire.CompareGroupsRequest{}, map[clustermap.NodeIndex]int{}
	for _, group := range groups {
		delegate := selectDelegate(view, reports, group, groupCounts)
		if groupCounts[delegate]++; requests[delegate] == nil {
			requests[delegate] = &wire.CompareGroupsRequest{TimeoutMillis: timeout.Milliseconds()}
		}
		requests[delegate].Groups = append(requests[delegate].Groups, group)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go monitorHolders(ctx, view, groups)
	assessments := map[uint32]wire.GroupAssessment{}
	options := peer.Options{Timeout: timeout + callTimeout, HandlerTime: rpc.BackgroundHandlerTime, WaitsUntilDown: true}
	for reply := range peer.Broadcast(ctx, view, wire.CompareGroups, requests, options) {
		if requested := requests[reply.Node].Groups; reply.Err == nil && len(reply.Response.Assessments) == len(requested) {
			for index, group := range requested {
				assessments[group.Group] = reply.Response.Assessments[index]
			}
		}
	}
	return assessments
}

// monitorHolders pings the holders of groups until ctx ends. If one stops during a comparison, this node so finds that
// out when the delegate does, and its own attempt does not wait for that holder again.
func monitorHolders(ctx context.Context, view peer.View, groups []wire.ComparedGroup) {
	const pingInterval = 250 * time.Millisecond
	requests := map[clustermap.NodeIndex]*wire.PingRequest{}
	for _, group := range groups {
		for _, member := range group.Holders {
			if member.Summary != nil {
				requests[member.Node] = &wire.PingRequest{}
			}
		}
	}
	for wait.Sleep(ctx, pingInterval) {
		for range peer.Broadcast(ctx, view, wire.Ping, requests, getCollectOptions()) {
		}
	}
}

// selectDelegate returns the holder with the lowest of groupCounts, or this node if no holder qualifies.
// Only the holders of this region that are in reports do, because they reach the same regions.
func selectDelegate(view peer.View, reports nodeReports, group wire.ComparedGroup, groupCounts map[clustermap.NodeIndex]int) clustermap.NodeIndex {
	var nodes []clustermap.NodeIndex
	for _, member := range group.Holders {
		_, hasReport := reports[member.Node]
		if hasReport && member.Summary != nil && view.Nodes[member.Node].Region == view.Nodes[view.Self].Region {
			nodes = append(nodes, member.Node)
		}
	}
	if len(nodes) == 0 {
		return view.Self
	}
	return slices.MinFunc(nodes, func(left, right clustermap.NodeIndex) int { return groupCounts[left] - groupCounts[right] })
}

// compareGroups serves wire.CompareGroups.
func compareGroups(ctx context.Context, view peer.View, callerEpoch clustermap.Epoch, request *wire.CompareGroupsRequest) (*wire.CompareGroupsResponse, error) {
	shared, comparisons := newAssessment(), make([]*comparison, len(request.Groups))
	for index, group := range request.Groups {
		holders, err := decodeHolders(view.Map, group)
		if err != nil {
			return nil, err
		}
		comparisons[index] = &comparison{assessment: shared, inventoryReader: inventoryReader{groupHolders: holders, view: view}, promotedCount: group.PromotedCount}
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(request.TimeoutMillis)*time.Millisecond)
	defer cancel()
	response := &wire.CompareGroupsResponse{Assessments: make([]wire.GroupAssessment, len(comparisons))}
	var running sync.WaitGroup
	for index, current := range comparisons {
		running.Go(func() {
			health, err := current.assessGroup(ctx, callerEpoch)
			response.Assessments[index] = encodeHealth(health, err != nil)
		})
	}
	running.Wait()
	return response, nil
}

func encodeHolders(group *groupHolders) wire.ComparedGroup {
	encoded := wire.ComparedGroup{Group: group.number}
	for _, member := range group.holders {
		encoded.Holders = append(encoded.Holders, wire.ComparedHolder{
			Node: member.node, Slot: member.slot, IsPrevious: member.isPrevious, Summary: member.summary,
			IsServing: member.served != 0, HasVisibleFault: member.hasVisibleFault, HasStalledDisk: member.hasStalledDisk,
		})
	}
	return encoded
}

func decodeHolders(clusterMap *clustermap.Map, encoded wire.ComparedGroup) (*groupHolders, error) {
	if int(encoded.Group) >= len(clusterMap.Groups) {
		return nil, fmt.Errorf("compare groups: group=%d is not in the map of epoch=%d", encoded.Group, clusterMap.Epoch)
	}
	group := &groupHolders{clusterMap: clusterMap, number: encoded.Group, healths: map[string]groupHealth{}}
	for _, described := range encoded.Holders {
		if uint(described.Node) >= uint(len(clusterMap.Nodes)) || uint(described.Slot) >= uint(clusterMap.GetAllSlots(group.number).Count()) {
			return nil, fmt.Errorf("compare groups: node=%d slot=%d is not in the map of epoch=%d", described.Node, described.Slot, clusterMap.Epoch)
		}
		member := newHolder(clusterMap, encoded.Group, described.Node, described.Slot, described.IsPrevious)
		member.summary, member.hasVisibleFault, member.hasStalledDisk = described.Summary, described.HasVisibleFault, described.HasStalledDisk
		if !described.IsServing {
			member.served = 0
		}
		group.holders = append(group.holders, member)
	}
	return group, nil
}

func encodeHealth(health groupHealth, hasFailed bool) wire.GroupAssessment {
	return wire.GroupAssessment{
		HotCount: health.hotCount, CommittedCount: health.committedCount,
		DegradedCount: health.degradedCount, AtRiskCount: health.atRiskCount, UnreadableCount: health.unreadableCount,
		PossiblyAtRiskCount: health.possiblyAtRiskCount, PossiblyLostCount: health.possiblyLostCount,
		CriticalMachines: health.criticalMachines, SilentCandidates: health.silentCandidates,
		IsUnproved: health.isUnproved, HasUninspectedReplicas: health.hasUninspectedReplicas, HasFailed: hasFailed,
		DeletedCount: health.deletedCount, Blocked: health.blocked, LacksVideoQuorum: health.lacksVideoQuorum,
	}
}

func decodeHealth(encoded wire.GroupAssessment) groupHealth {
	return groupHealth{
		hotCount: encoded.HotCount, committedCount: encoded.CommittedCount,
		degradedCount: encoded.DegradedCount, atRiskCount: encoded.AtRiskCount, unreadableCount: encoded.UnreadableCount,
		possiblyAtRiskCount: encoded.PossiblyAtRiskCount, possiblyLostCount: encoded.PossiblyLostCount,
		criticalMachines: encoded.CriticalMachines, silentCandidates: encoded.SilentCandidates,
		isUnproved: encoded.IsUnproved, hasUninspectedReplicas: encoded.HasUninspectedReplicas,
		deletedCount: encoded.DeletedCount, blocked: encoded.Blocked, lacksVideoQuorum: encoded.LacksVideoQuorum,
	}
}

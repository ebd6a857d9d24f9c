package status

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

const (
	// maxObservationAge is the time after its last read for which a node's view of slow peers counts.
	maxObservationAge = 10 * time.Second
	// A neighbor is reported once it has been slow in slowSampleCount consecutive samples, which outlast one burst of late answers.
	slowSampleCount    = 3
	slowSampleInterval = 5 * time.Second
)

// NeighborSampler tells a node's persistently slow neighbors from those that were late just now.
type NeighborSampler struct {
	listSlow   func() []clustermap.NodeIndex
	mutex      sync.Mutex
	slowCounts map[clustermap.NodeIndex]int // Consecutive samples.
}

// Run samples until ctx ends.
func (sampler *NeighborSampler) Run(ctx context.Context) {
	for wait.Sleep(ctx, slowSampleInterval) {
		sampler.addSample()
	}
}

func (sampler *NeighborSampler) addSample() {
	sampler.mutex.Lock()
	defer sampler.mutex.Unlock()
	slowCounts := map[clustermap.NodeIndex]int{}
	for _, node := range sampler.listSlow() {
		slowCounts[node] = sampler.slowCounts[node] + 1
	}
	sampler.slowCounts = slowCounts
}

func (sampler *NeighborSampler) listPersistentlySlow() []clustermap.NodeIndex {
	sampler.mutex.Lock()
	defer sampler.mutex.Unlock()
	return slices.DeleteFunc(sampler.listSlow(), func(node clustermap.NodeIndex) bool { return sampler.slowCounts[node] < slowSampleCount })
}

// areNeighbors reports whether two nodes read fragments from each other without crossing regions.
func areNeighbors(clusterMap *clustermap.Map, left, right clustermap.NodeIndex) bool {
	return left != right && clusterMap.Nodes[left].Region == clusterMap.Nodes[right].Region &&
		clusterMap.Nodes[left].Cell == clusterMap.Nodes[right].Cell
}

// listSlowNeighbors returns nil if this node has not read from its region lately.
func listSlowNeighbors(view peer.View) (slow []clustermap.NodeIndex) {
	if time.Since(view.GetLink(view.Self).GetLastReadTime()) > maxObservationAge {
		return nil
	}
	for index := range view.Nodes {
		if node := clustermap.NodeIndex(index); areNeighbors(view.Map, view.Self, node) && view.IsSlow(node) {
			slow = append(slow, node)
		}
	}
	return slow
}

// findSlowNodes applies isSlow only to the nodes that some report names, because each call visits every report.
func (reports nodeReports) findSlowNodes(clusterMap *clustermap.Map) map[clustermap.NodeIndex]bool {
	isSlow := map[clustermap.NodeIndex]bool{}
	for _, report := range reports {
		for _, node := range report.SlowNeighbors {
			_, isReachable := reports[node]
			if _, isJudged := isSlow[node]; isReachable && !isJudged {
				isSlow[node] = reports.isSlow(clusterMap, node)
			}
		}
	}
	return isSlow
}

// isSlow reports whether most of the reachable neighbors of node get late answers from it. One
// observer does not suffice, because all peers of a slow machine seem late to it. They also avoid a node that
// refuses reads until it has caught up, which is not slow.
func (reports nodeReports) isSlow(clusterMap *clustermap.Map, node clustermap.NodeIndex) bool {
	neighborCount, observerCount := 0, 0
	for other, report := range reports {
		if areNeighbors(clusterMap, node, other) {
			if neighborCount++; slices.Contains(report.SlowNeighbors, node) {
				observerCount++
			}
		}
	}
	return 2*observerCount > neighborCount && reports[node].UnreadyGroups == 0
}

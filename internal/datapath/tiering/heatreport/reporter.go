// Package heatreport carries read counts from gateways to the nodes that decide on tiers.
//
// A gateway counts every read, cached or not, and reports once per interval to the two acting
// primaries of the video's group in its own region. In a cluster of several cells, a report goes
// through an aggregator of the gateway's cell, and then through one of the video's cell if that is
// another. So a node sends and receives about one report per interval, whatever the cluster's size.
// Reports are best effort: a lost one only delays a move.
package heatreport

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/policy"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	reportTimeout = 2 * time.Second
	// aggregatorEntryCount is the number of entries per interval for which a cell takes a further aggregator. An aggregator gets
	// as many from other cells, and their sum must stay well below maxEntryCount.
	aggregatorEntryCount = maxEntryCount / 8
)

// Reporter counts reads and routes reports. It is safe for concurrent use.
type Reporter struct {
	network   *peer.Network
	deliver   func(entries []wire.Heat)
	startedAt time.Time
	// reads has the heat of this node's clients, and relayed what it has received as an aggregator.
	reads, relayed counter
	// reportLengths are those of the previous interval. Only Run uses them.
	reportLengths map[destination]int
}

// NewReporter returns a Reporter that passes reports addressed to this node to deliver.
func NewReporter(network *peer.Network, deliver func(entries []wire.Heat)) *Reporter {
	reporter := &Reporter{network: network, deliver: deliver, startedAt: time.Now()}
	reporter.reads.firstEntries = wait.NewTrigger()
	reporter.relayed.firstEntries = reporter.reads.firstEntries
	peer.Handle(network, wire.ReportHeat, reporter.handleReport)
	return reporter
}

// RecordRead counts the bytes of a video from start to end.
func (reporter *Reporter) RecordRead(id videoid.ID, start, end int64) {
	reporter.reads.addEntry(&entry{id, float32(policy.ComputeViews(id.GetSizeBytes(), start, end)), time.Since(reporter.startedAt)})
}

func (reporter *Reporter) handleReport(_ context.Context, _ peer.Origin, report *wire.HeatReport) (*wire.Empty, error) {
	if report.IsFinal {
		reporter.deliver(report.Entries)
		return &wire.Empty{}, nil
	}
	now := time.Since(reporter.startedAt)
	for _, heat := range report.Entries {
		reporter.relayed.addEntry(&entry{heat.ID, heat.Views, now - time.Duration(heat.AgeMillis)*time.Millisecond})
	}
	return &wire.Empty{}, nil
}

// Run reports at the end of each interval that had a read, until ctx ends.
func (reporter *Reporter) Run(ctx context.Context, interval time.Duration) {
	phase := rand.N(interval) // Nodes that start together must not report together.
	for reporter.reads.firstEntries.WaitForRequest(ctx) && wait.Sleep(ctx, interval-(time.Since(reporter.startedAt)+phase)%interval) {
		reporter.flushReports()
	}
}

type destination struct {
	node    clustermap.NodeIndex
	isFinal bool
}

func (reporter *Reporter) flushReports() {
	view, now := reporter.network.GetView(), time.Since(reporter.startedAt)
	// This node's own load stands for that of its cell's other nodes.
	aggregatorCount := 1 + reporter.reads.countEntries()*len(view.GetCellNodes(view.Nodes[view.Self].Cell, view.Region))/aggregatorEntryCount
	reports := map[destination][]wire.Heat{}
	for _, source := range [...]*counter{&reporter.reads, &reporter.relayed} {
		routes := map[uint32][]destination{}
		source.drainEntries(func(counted *entry) {
			group := counted.id.GetGroup()
			route, isRouted := routes[group]
			if !isRouted {
				route = findRoute(view, group, aggregatorCount, source == &reporter.relayed)
				routes[group] = route
			}
			heat := wire.Heat{ID: counted.id, Views: counted.views, AgeMillis: uint32(max(0, now-counted.firstReadAt).Milliseconds())}
			for _, next := range route {
				if reports[next] == nil {
					reports[next] = make([]wire.Heat, 0, reporter.reportLengths[next]*5/4+1)
				}
				reports[next] = append(reports[next], heat)
			}
		})
	}
	reporter.reportLengths = map[destination]int{}
	for next, entries := range reports {
		reporter.reportLengths[next] = len(entries)
		report := &wire.HeatReport{Entries: entries, IsFinal: next.isFinal}
		peer.Notify(view, next.node, wire.ReportHeat, report, peer.Options{Timeout: reportTimeout, IsTimed: true})
	}
}

// findRoute returns the next hops of a group's heat. Relayed heat goes only to the group's cell, or from there to its primaries,
// so it never travels in a circle, even if nodes choose different aggregators.
func findRoute(view peer.View, group uint32, aggregatorCount int, isRelayed bool) (route []destination) {
	if !view.HasGroup(group) {
		return nil
	}
	ownCell, targetCell := view.Nodes[view.Self].Cell, view.Groups[group].Cell
	// The groups of a cell can be evenly spaced, so their numbers are mixed first.
	position := int(group * 2654435761 >> 16 % uint32(aggregatorCount))
	if !isRelayed && view.GetCellCount() > 1 {
		if aggregator := findAggregator(view, ownCell, position); aggregator != view.Self && aggregator != clustermap.NoNode {
			return []destination{{node: aggregator}}
		}
	}
	if ownCell != targetCell {
		if aggregator := findAggregator(view, targetCell, position); aggregator != clustermap.NoNode {
			return []destination{{node: aggregator}}
		}
		return nil
	}
	for slot := range view.GetActingPrimaries(group, view.Region).All() {
		route = append(route, destination{node: view.GetNode(group, slot), isFinal: true})
	}
	return route
}

// findAggregator returns the first responsive node of cell in this region, from position on.
func findAggregator(view peer.View, cell, position int) clustermap.NodeIndex {
	for offset := range view.GetCellNodes(cell, view.Region) {
		if node := view.SelectCellNode(cell, view.Region, position+offset); view.IsResponsive(node) {
			return node
		}
	}
	return clustermap.NoNode
}

// Package heatreport carries read counts from gateways to the nodes that decide on tiers.
//
// A gateway counts every read, cached or not, and reports once per interval to the two acting
// primaries of the video's group in its own region. A report for another cell goes through one
// aggregator in each of the two cells, so a node's reporting peers do not grow with the cluster.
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

const reportTimeout = 2 * time.Second

// Reporter counts reads and routes reports. It is safe for concurrent use.
type Reporter struct {
	network   *peer.Network
	deliver   func(entries []wire.Heat)
	startedAt time.Time
	counter   counter
	// reportLengths are those of the previous interval. Only Run uses them.
	reportLengths map[destination]int
}

// NewReporter returns a Reporter that passes reports addressed to this node to deliver.
func NewReporter(network *peer.Network, deliver func(entries []wire.Heat)) *Reporter {
	reporter := &Reporter{network: network, deliver: deliver, startedAt: time.Now(), counter: counter{firstEntries: wait.NewTrigger()}}
	peer.Handle(network, wire.ReportHeat, reporter.handleReport)
	return reporter
}

// RecordRead counts the bytes of a video from start to end.
func (reporter *Reporter) RecordRead(id videoid.ID, start, end int64) {
	reporter.counter.addEntry(&entry{id, float32(policy.ComputeViews(id.GetSizeBytes(), start, end)), time.Since(reporter.startedAt)})
}

func (reporter *Reporter) handleReport(_ context.Context, _ peer.Origin, report *wire.HeatReport) (*wire.Empty, error) {
	if report.IsFinal {
		reporter.deliver(report.Entries)
		return &wire.Empty{}, nil
	}
	now := time.Since(reporter.startedAt)
	for _, heat := range report.Entries {
		reporter.counter.addEntry(&entry{heat.ID, heat.Views, now - time.Duration(heat.AgeMillis)*time.Millisecond})
	}
	return &wire.Empty{}, nil
}

// Run reports at the end of each interval that had a read, until ctx ends.
func (reporter *Reporter) Run(ctx context.Context, interval time.Duration) {
	phase := rand.N(interval) // Nodes that start together must not report together.
	for reporter.counter.firstEntries.WaitForRequest(ctx) && wait.Sleep(ctx, interval-(time.Since(reporter.startedAt)+phase)%interval) {
		reporter.flushReports()
	}
}

type destination struct {
	node    clustermap.NodeIndex
	isFinal bool
}

func (reporter *Reporter) flushReports() {
	view, now := reporter.network.GetView(), time.Since(reporter.startedAt)
	routes := map[uint32][]destination{}
	reports := map[destination][]wire.Heat{}
	reporter.counter.drainEntries(func(counted *entry) {
		group := counted.id.GetGroup()
		route, isRouted := routes[group]
		if !isRouted {
			route = findRoute(view, group)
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
	reporter.reportLengths = map[destination]int{}
	for next, entries := range reports {
		reporter.reportLengths[next] = len(entries)
		report := &wire.HeatReport{Entries: entries, IsFinal: next.isFinal}
		peer.Notify(view, next.node, wire.ReportHeat, report, peer.Options{Timeout: reportTimeout, IsTimed: true})
	}
}

// findRoute returns the next hops of a group's heat.
func findRoute(view peer.View, group uint32) (route []destination) {
	if !view.HasGroup(group) {
		return nil
	}
	ownCell, targetCell := view.Nodes[view.Self].Cell, view.Groups[group].Cell
	if ownCell != targetCell {
		aggregator := findAggregator(view, ownCell, targetCell)
		if aggregator == view.Self || aggregator == clustermap.NoNode {
			aggregator = findAggregator(view, targetCell, ownCell)
		}
		if aggregator == clustermap.NoNode {
			return nil
		}
		return []destination{{node: aggregator}}
	}
	for slot := range view.GetActingPrimaries(group, view.Region).All() {
		route = append(route, destination{node: view.GetNode(group, slot), isFinal: true})
	}
	return route
}

// findAggregator returns the node of cell that exchanges reports with otherCell. All nodes search in
// the same order and count themselves as responsive, so a report never travels in a circle.
func findAggregator(view peer.View, cell, otherCell int) clustermap.NodeIndex {
	for offset := range view.GetCellNodes(cell, view.Region) {
		if node := view.SelectCellNode(cell, view.Region, otherCell+offset); view.IsResponsive(node) {
			return node
		}
	}
	return clustermap.NoNode
}

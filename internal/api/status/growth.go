package status

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/datapath"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	growthMetricName = "coralreel_fragment_growth_bytes_per_second"
	growthInterval   = 10 * time.Minute
	// The rate needs an hour of intervals, and covers a day of them, so that it does not follow the daily peak.
	minGrowthIntervalCount = 6
	maxGrowthIntervalCount = 144
	secondsPerDay          = 24 * 60 * 60
)

// growthSample is a node's state at the end of an interval.
type growthSample struct {
	Report
	clusterMap *clustermap.Map
}

// growthWindow has the change of a node's fragment bytes in each of its latest intervals without repairs and moves.
type growthWindow struct {
	self          clustermap.NodeIndex
	previous      *growthSample
	intervalBytes []int64
}

// RunGrowthSampler exports the rate at which the library fills this node, until ctx ends.
func RunGrowthSampler(ctx context.Context, node *datapath.Node, metrics *prometheus.Registry) {
	var bytesPerSecond atomic.Int64
	promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: growthMetricName, Help: "Net growth of this node's fragments over the last day without repairs and moves, or 0 in the first hour.",
	}, func() float64 { return float64(bytesPerSecond.Load()) })
	window := growthWindow{self: node.Network.GetView().Self}
	for wait.Sleep(ctx, growthInterval) {
		report, err := describeNode(node, metrics)
		if err != nil {
			window.previous = nil
			continue
		}
		window.addSample(growthSample{Report: report.Report, clusterMap: node.Network.GetView().Map})
		bytesPerSecond.Store(window.computeBytesPerSecond())
	}
}

func (window *growthWindow) addSample(sample growthSample) {
	if previous := window.previous; previous != nil && !isRepairInterval(previous, &sample) && !window.isMoveInterval(previous, &sample) {
		window.intervalBytes = append(window.intervalBytes, sample.FragmentBytes-previous.FragmentBytes)
		window.intervalBytes = window.intervalBytes[max(0, len(window.intervalBytes)-maxGrowthIntervalCount):]
	}
	window.previous = &sample
}

// isRepairInterval reports whether a volume has failed or returned, or repairs and handoffs explain most of the change.
func isRepairInterval(first, last *growthSample) bool {
	copiedCount := last.RepairedRecords - first.RepairedRecords + last.HandedOffRecords - first.HandedOffRecords
	changedCount := max(last.Fragments-first.Fragments, first.Fragments-last.Fragments)
	return last.FailedVolumes != first.FailedVolumes || 2*copiedCount > changedCount
}

// isMoveInterval reports whether this node may have received records for a slot that has moved to it.
func (window *growthWindow) isMoveInterval(first, last *growthSample) bool {
	isReceiving := func(slot clustermap.Slot) bool { return slot.Node == window.self && slot.Previous != clustermap.NoNode }
	return slices.ContainsFunc(last.clusterMap.GetNodeGroups(window.self), func(group uint32) bool {
		// The version of a new group is the epoch of its creation.
		return last.clusterMap.Groups[group].Version > first.clusterMap.Epoch || slices.ContainsFunc(first.clusterMap.Groups[group].Slots, isReceiving)
	})
}

func (window *growthWindow) computeBytesPerSecond() int64 {
	if len(window.intervalBytes) < minGrowthIntervalCount {
		return 0
	}
	var totalBytes int64
	for _, sizeBytes := range window.intervalBytes {
		totalBytes += sizeBytes
	}
	return totalBytes / int64(len(window.intervalBytes)) / int64(growthInterval/time.Second)
}

// computeDaysUntilFull returns the time until the capacity tier of the first region is full, or nil if none grows.
// A held node stores nothing, so its space does not count. The fragments of a draining node need space on the others.
func computeDaysUntilFull(clusterMap *clustermap.Map, reports nodeReports) (minDayCount *float64) {
	hasGroups := make([]bool, clusterMap.GetCellCount())
	for index := range clusterMap.Groups {
		hasGroups[clusterMap.Groups[index].Cell] = true
	}
	var regions [clustermap.RegionCount]struct{ availableBytes, bytesPerSecond int64 }
	for index := range clusterMap.Nodes {
		node, report := &clusterMap.Nodes[index], reports[clustermap.NodeIndex(index)]
		region := &regions[node.Region]
		switch {
		case node.State == clustermap.StateRemoved || !hasGroups[node.Cell]:
			continue
		case node.State == clustermap.StateDraining || node.ResumesDraining:
			region.availableBytes -= report.FragmentBytes
		default:
			region.availableBytes += report.CapacityAvailableBytes
		}
		region.bytesPerSecond += report.FragmentGrowthBytesPerSecond
	}
	for _, region := range regions {
		if region.bytesPerSecond <= 0 {
			continue
		}
		dayCount := float64(max(0, region.availableBytes)) / float64(region.bytesPerSecond) / secondsPerDay
		if minDayCount == nil || dayCount < *minDayCount {
			minDayCount = &dayCount
		}
	}
	return minDayCount
}

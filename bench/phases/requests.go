//go:build linux

package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/coralreel/coralreel/internal/tools/loadgen"
)

// formatRequests renders the generator's view of a phase.
func formatRequests(result *loadgen.Result) string {
	summary, seconds := &result.Summary, result.Workload.Duration.Seconds()
	var text strings.Builder
	fmt.Fprintf(&text, " ok=%t steady=%t reads=%.0f/s good=%.0f/s %.2fGB/s %.1fus/read rebuilt=%.1f%% demoted=%.0f/%d gen=%.1fcores lag=%.0fms wrong=%d",
		summary.IsWithinLimits, summary.IsSteady, summary.ReadsPerSecond, summary.Goodput.InTimePerSecond, float64(summary.ReadBytes)/seconds/1e9,
		summary.MicrosecondsPerRead, 100*summary.RebuildShare, summary.Servers.DemotionCount, summary.UploadCount,
		result.Client.CPUSeconds/seconds, summary.LagP99, result.Client.WrongResponseCount+result.Client.NotFoundCount)
	for _, cause := range slices.Sorted(maps.Keys(result.Failures)) {
		fmt.Fprintf(&text, " [%.10s]=%d", cause, result.Failures[cause].Count)
	}
	text.WriteString("\n")
	for _, kind := range []loadgen.Kind{loadgen.KindHot, loadgen.KindCold, loadgen.KindViral, loadgen.KindUpload} {
		requests, isPresent := summary.Kinds[kind.String()]
		if !isPresent {
			continue
		}
		text.WriteString(formatLatency(kind, requests))
		if requests.FailureCount > 0 {
			fmt.Fprintf(&text, " failed=%.2f%%", 100*float64(requests.FailureCount)/float64(requests.RequestCount))
		}
		text.WriteString(formatMeanWaits(requests.Waits[:]))
	}
	if exclusion := result.WithoutSteal; exclusion != nil {
		fmt.Fprintf(&text, "\n stolen_windows=%d/%d counts=%t", exclusion.ExcludedCount, exclusion.WindowCount, exclusion.Kinds != nil)
		for _, kind := range []loadgen.Kind{loadgen.KindHot, loadgen.KindCold, loadgen.KindViral} {
			if requests, isPresent := exclusion.Kinds[kind.String()]; isPresent {
				text.WriteString(formatLatency(kind, requests))
			}
		}
	}
	return text.String() + "\n"
}

func formatLatency(kind loadgen.Kind, requests loadgen.KindSummary) string {
	worstP99 := requests.P99
	for _, window := range requests.Windows {
		worstP99 = max(worstP99, window.P99)
	}
	return fmt.Sprintf(" %s=%.1f/%.0f/%.0f", kind, requests.P50, requests.P99, worstP99)
}

// formatMeanWaits returns the mean waits of the traced reads, or nothing without any.
func formatMeanWaits(buckets []loadgen.Waits) string {
	var readCount loadgen.Milliseconds
	var sums [5]loadgen.Milliseconds
	for _, waits := range buckets {
		readCount += loadgen.Milliseconds(waits.ReadCount)
		for index, sum := range [...]loadgen.Milliseconds{waits.Generator, waits.Network, waits.Queue, waits.Peer, waits.Disk} {
			sums[index] += sum
		}
	}
	if readCount == 0 {
		return ""
	}
	return fmt.Sprintf("(g%.1f n%.1f q%.1f p%.1f d%.1f)", sums[0]/readCount, sums[1]/readCount, sums[2]/readCount, sums[3]/readCount, sums[4]/readCount)
}

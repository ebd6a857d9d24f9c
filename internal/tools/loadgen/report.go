package loadgen

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
)

// FormatReport renders a result as text.
func FormatReport(result *Result) string {
	var text strings.Builder
	summary := &result.Summary
	fmt.Fprintf(&text, "Workload %s, %s videos, measured for %s after a warm-up of %s, %d generator instance(s)\n",
		result.Workload.Pattern, result.Size, result.Workload.Duration, result.Workload.WarmUp, result.InstanceCount)
	fmt.Fprintf(&text, "%s verified reads/s (%s/s), %.1f uploads/s\n", formatCount(summary.ReadsPerSecond),
		humanize.Bytes(uint64(float64(summary.ReadBytes)/result.Workload.Duration.Seconds())), summary.UploadsPerSecond)
	if workload := result.Workload; workload.Pattern.IsTransient() {
		fmt.Fprintf(&text, "The load changes from %s reads/s after %s; no read is hot in the first %s\n", formatCount(workload.BaseRate), QuietLength, HotAge)
	}
	text.WriteString(formatGoodput(result))
	if fault := result.Fault; fault != nil {
		fmt.Fprintf(&text, "Fault: %s %s at %s; it held %d hot videos, whose reads in its region are listed as \"held\"\n",
			fault.Name, fault.Node, time.Duration(fault.WindowIndex)*WindowLength, fault.HeldVideoCount)
	}
	if result.SlowShare > 0 {
		fmt.Fprintf(&text, "Slow machines: a changing %g%% of the nodes was starved\n", 100*result.SlowShare)
	}
	tables := [][]string{formatKindRows(summary), formatBreakdownRows("p99", summary.Kinds)}
	if result.WithoutSteal != nil && result.WithoutSteal.Kinds != nil {
		tables = append(tables, formatBreakdownRows("p99 without steal time", result.WithoutSteal.Kinds))
	}
	if rows := formatWaitRows(result); rows != nil {
		tables = append(tables, rows)
	}
	for _, rows := range append(tables, formatUsageRows(result)) {
		table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		_, _ = fmt.Fprintf(table, "\n%s\n", strings.Join(rows, "\n")) // a strings.Builder never fails
		_ = table.Flush()
	}
	text.WriteString("\n")
	for _, cause := range slices.Sorted(maps.Keys(result.Failures)) {
		fmt.Fprintf(&text, "Failed: %d with %s, such as %s\n", result.Failures[cause].Count, cause, result.Failures[cause].Example)
	}
	for _, warning := range summary.Warnings {
		fmt.Fprintf(&text, "Warning: %s\n", warning)
	}
	for _, violation := range summary.Violations {
		fmt.Fprintf(&text, "Limit exceeded: %s\n", violation)
	}
	if summary.IsWithinLimits {
		text.WriteString("All limits hold, and every byte matched.\n")
	}
	return text.String()
}

// FormatBriefReport renders a result as one line, with the hot p99 of each window's worst region.
func FormatBriefReport(result *Result) string {
	summary, outcome := &result.Summary, "PASS"
	if !summary.IsWithinLimits {
		outcome = "FAIL"
	}
	line := fmt.Sprintf("%s %s %s rate=%g hot_p99_ms:", outcome, result.Workload.Pattern, result.Size, result.Workload.Rate)
	for _, window := range summary.Kinds[KindHot.String()].Windows {
		line += fmt.Sprintf(" %.0fs=%.1f", (time.Duration(window.WindowIndex) * WindowLength).Seconds(), window.P99)
	}
	var failureCount uint64
	for _, failure := range result.Failures {
		failureCount += failure.Count
	}
	line += fmt.Sprintf(" | cold_p99_ms=%.0f failed=%d cpu_us_per_read=%.0f lag_p99_ms=%.1f",
		summary.Kinds[KindCold.String()].GetWorstRegionP99(), failureCount, summary.MicrosecondsPerRead, summary.LagP99)
	line += fmt.Sprintf(" hot_hedged=%.2f%% cold_hedged=%.2f%%",
		summary.Kinds[KindHot.String()].GetHedgedPercent(), summary.Kinds[KindCold.String()].GetHedgedPercent())
	if result.SlowShare > 0 {
		line += fmt.Sprintf(" slow_share=%g", result.SlowShare)
	}
	if result.Workload.IsPlain {
		line += " plain_client=true"
	}
	if result.Workload.IsCapped {
		line += " capped=true"
	}
	if result.Workload.IsSteered {
		line += fmt.Sprintf(" steered=true connections_per_view=%.2f", result.computeCountPerView(result.Client.DialCount))
	}
	if result.Workload.HasRetries {
		line += formatBriefGoodput(result)
	}
	if result.Workload.IsRouted {
		line += " routed=true"
	}
	if result.Workload.Pattern == PatternMix {
		line += fmt.Sprintf(" steady=%t", summary.IsSteady)
	}
	return strings.Join(append([]string{line}, summary.Violations...), " | ") + "\n"
}

func formatKindRows(summary *Summary) []string {
	rows := []string{"kind\trequests\tfailed\thedged\tp50\tp99\tp99.9\tmax"}
	for kind := range kindCount {
		if requests, ok := summary.Kinds[kind.String()]; ok {
			rows = append(rows, fmt.Sprintf("%s\t%s\t%d\t%.2f%%\t%s\t%s\t%s\t%s", kind, formatCount(float64(requests.RequestCount)),
				requests.FailureCount, requests.GetHedgedPercent(), requests.P50, requests.P99, requests.P999, requests.Max))
		}
	}
	return rows
}

// formatBreakdownRows has a column of p99 per kind, and a row per region and per window.
func formatBreakdownRows(header string, summaries map[string]KindSummary) []string {
	var kinds []KindSummary
	regionNames, windowIndexes := map[string]bool{}, map[int]bool{}
	for kind := range kindCount {
		if requests, ok := summaries[kind.String()]; ok {
			header, kinds = header+"\t"+kind.String(), append(kinds, requests)
			for name := range requests.Regions {
				regionNames[name] = true
			}
			for _, window := range requests.Windows {
				windowIndexes[window.WindowIndex] = true
			}
		}
	}
	rows := []string{header}
	for _, name := range slices.Sorted(maps.Keys(regionNames)) {
		row := name
		for _, kind := range kinds {
			row += formatP99Column(kind.Regions[name])
		}
		rows = append(rows, row)
	}
	for _, windowIndex := range slices.Sorted(maps.Keys(windowIndexes)) {
		row := fmt.Sprintf("from %s, worst region", time.Duration(windowIndex)*WindowLength)
		for _, kind := range kinds {
			var distribution Distribution
			if index := slices.IndexFunc(kind.Windows, func(window WindowSummary) bool { return window.WindowIndex == windowIndex }); index >= 0 {
				distribution = kind.Windows[index].Distribution
			}
			row += formatP99Column(distribution)
		}
		rows = append(rows, row)
	}
	return rows
}

func formatP99Column(distribution Distribution) string {
	if distribution.RequestCount == 0 {
		return "\t-"
	}
	return "\t" + distribution.P99.String()
}

func formatUsageRows(result *Result) []string {
	summary, servers, client := &result.Summary, result.Summary.Servers, &result.Client
	seconds := (result.SampleLead + result.Workload.Duration).Seconds()
	rows := []string{fmt.Sprintf("Server CPU\t%.2f cores in %d processes, the largest with %s resident",
		servers.CPUSeconds/seconds, len(result.Processes), humanize.Bytes(uint64(servers.MaxResidentBytes)))}
	if summary.ReadCount > 0 {
		scale := mixReadCount / float64(summary.ReadCount)
		rows = append(rows,
			fmt.Sprintf("Cost\t%.1f CPU µs per read: %s reads or %s per CPU-second",
				summary.MicrosecondsPerRead, formatCount(summary.ReadsPerCPUSecond), humanize.Bytes(uint64(summary.BytesPerCPUSecond))),
			fmt.Sprintf("Rebuilds\t%s, for %.2f%% of reads", formatCount(servers.RebuildCount), 100*summary.RebuildShare),
			fmt.Sprintf("Per 600,000 reads\t%s uploads, %s demotions, %s promotions",
				formatCount(float64(summary.UploadCount)*scale), formatCount(servers.DemotionCount*scale), formatCount(servers.PromotionCount*scale)))
	} else if summary.UploadCount > 0 {
		rows = append(rows, fmt.Sprintf("Cost\t%.1f CPU µs per upload", summary.MicrosecondsPerUpload))
	}
	crossRegion := fmt.Sprintf("Cross-region\t%s/s", humanize.Bytes(uint64(servers.CrossRegionBytes/seconds)))
	if coldBytes := summary.Kinds[KindCold.String()].Bytes; result.Workload.Pattern == PatternCold && coldBytes > 0 {
		crossRegion += fmt.Sprintf(", %.3f bytes per cold byte served", servers.CrossRegionBytes/float64(coldBytes))
	}
	if result.Workload.Pattern == PatternMix && !result.IsPartial {
		rows = append(rows, fmt.Sprintf("Steady state\t%t: %s demotions for %s uploads in %s", summary.IsSteady,
			formatCount(servers.DemotionCount), formatCount(float64(client.Completed.UploadCount)), result.Workload.Duration))
	}
	if result.Workload.IsSteered {
		rows = append(rows, fmt.Sprintf("Connections\t%.2f opened per view; new viewers, of ten reads each, need at least %.2f",
			result.computeCountPerView(client.DialCount), result.computeCountPerView(client.PageNodeCount)))
	}
	if result.LaggingCount > 0 {
		rows = append(rows, fmt.Sprintf("Lagging instances\t%d of %d had over %s of lag at p99", result.LaggingCount, result.InstanceCount, maxLag))
	}
	if exclusion := result.WithoutSteal; exclusion != nil {
		row := fmt.Sprintf("Steal time\tover %g%% of a generator's cores in %d of %d windows", 100*maxStealShare, exclusion.ExcludedCount, exclusion.WindowCount)
		if exclusion.Kinds == nil {
			row += "; this run does not count, because that affected most generators of a region at once"
		}
		rows = append(rows, row)
	}
	return append(rows, crossRegion,
		fmt.Sprintf("Moves\t%s demotions, %s promotions, %s repaired records",
			formatCount(servers.DemotionCount), formatCount(servers.PromotionCount), formatCount(servers.RepairCount)),
		fmt.Sprintf("Demotion queue\t%s at the start, %s at the end", formatCount(servers.QueueLength-servers.QueueGrowth), formatCount(servers.QueueLength)),
		fmt.Sprintf("Generator\t%.2f cores, lag %s at p99, %d failovers, %d hedges (%d lost), %d health probes, %d redirects, %d retries",
			client.CPUSeconds/seconds, summary.LagP99, client.FailoverCount, client.HedgeCount, client.LostHedgeCount,
			client.ProbeCount, client.RedirectCount, client.RetryCount))
}

// computeCountPerView takes every read as a view, except in the feed.
func (result *Result) computeCountPerView(count uint64) float64 {
	viewCount := result.Summary.ReadCount
	if result.Workload.Pattern == PatternFeed {
		viewCount = result.Summary.Kinds[KindView.String()].RequestCount
	}
	return divideOrZero(float64(count), float64(viewCount))
}

func formatCount(count float64) string { return humanize.Comma(int64(count + 0.5)) }

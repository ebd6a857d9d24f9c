package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/coralreel/coralreel/internal/api/admin"
	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// maxListedRowCount bounds the cells, and the nodes of one version, in the summary.
const maxListedRowCount = 6

// formatStatus returns a summary whose length does not depend on the size of the cluster.
func formatStatus(current admin.Status) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	printHealth(table, current.Health)
	fmt.Fprintf(table, "Safe to stop\t%s\n", formatSafeToStop(current))
	qualifier := ""
	if current.UnassessedGroups > 0 {
		qualifier = "at least "
	}
	fmt.Fprintf(table, "Videos\t%s%s: %s hot, %s cold or promoted; %s deleted\n",
		qualifier, formatInteger(current.Videos),
		formatInteger(current.HotVideos), formatInteger(current.CommittedVideos), formatInteger(current.DeletedVideos))
	fmt.Fprintf(table, "Storage\t%s without the index, %.2f bytes per byte of video\n",
		formatSize(current.Totals.FastBytes+current.Totals.CapacityBytes), current.StorageRatio)
	if dayCount := current.DaysUntilFull; dayCount != nil {
		fmt.Fprintf(table, "Days until full\t%.1f, as the fragments grow by %s a day\n", *dayCount,
			formatSize(max(0, current.Totals.FragmentGrowthBytesPerSecond)*int64(24*time.Hour/time.Second)))
	}
	if width := current.RecommendedStripeWidth; width > current.StripeWidth {
		fmt.Fprintf(table, "Stripe width\t%d; 'coralreel cluster set stripe.width=%d' would save %.0f%% of new stripes' bytes\n",
			current.StripeWidth, width, 100-100*clustermap.ComputeCodeRatio(width)/clustermap.ComputeCodeRatio(current.StripeWidth))
	}
	printProgress(table, current.Totals, current.IsDemotionPaused)
	fmt.Fprintf(table, "Slot moves\t%s in progress; %s records handed off\n", formatInteger(current.MovingSlots),
		formatInteger(current.Totals.HandedOffRecords))
	if current.Rebalance != nil {
		fmt.Fprintf(table, "Rebalance\t%s\n", formatRebalance(current.Rebalance, current.ControlPlane))
	}
	fmt.Fprintf(table, "Versions\t%s\n", formatVersions(current.Nodes))
	fmt.Fprintf(table, "Controllers\t%s\n", formatControlPlane(current))
	table.Flush()

	fmt.Fprintln(table, "\nREGION\tNODES UP\tFAST TIER\tCAPACITY TIER\tREPLICAS\tFRAGMENTS")
	for _, region := range current.Regions {
		figures := "unknown\tunknown\tunknown\tunknown"
		if region.ReachableNodes > 0 {
			figures = strings.Join([]string{
				formatUsage(region.FastBytes, region.FastAvailableBytes), formatUsage(region.CapacityBytes, region.CapacityAvailableBytes),
				formatInteger(region.Replicas), formatInteger(region.Fragments),
			}, "\t")
		}
		fmt.Fprintf(table, "%s\t%d/%d\t%s\n", region.Name, region.ReachableNodes, region.Nodes, figures)
	}
	table.Flush()
	printCells(table, current.Cells)
	table.Flush()
	fmt.Fprintf(&text, "\nAs seen from %s at map epoch %d. Totals cover the nodes that answer, since each one's start.", current.ReportedBy,
		current.Epoch)
	return text.String()
}

func formatNodeStatus(current admin.Status, node status.Node) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Node\t%s, on machine %s in %s, cell %d\n", node.Name, node.Machine, node.Region, node.Cell)
	if node.IsReachable {
		fmt.Fprintf(table, "State\t%s, reachable, %d failed volumes\n", node.State, node.FailedVolumes)
		fmt.Fprintf(table, "Version\t%s\n", node.Version)
		fmt.Fprintf(table, "Fast tier\t%s\nCapacity tier\t%s\n", formatUsage(node.FastBytes, node.FastAvailableBytes),
			formatUsage(node.CapacityBytes, node.CapacityAvailableBytes))
		fmt.Fprintf(table, "Records\t%s replicas, %s fragments\n", formatInteger(node.Replicas), formatInteger(node.Fragments))
		fmt.Fprintf(table, "Resumable\t%s unfinished uploads, %s callbacks pending\n", formatInteger(node.UnfinishedUploads),
			formatInteger(node.PendingCallbacks))
		printProgress(table, node.Report, current.IsDemotionPaused)
	} else {
		fmt.Fprintf(table, "State\t%s, unreachable from %s\n", node.State, current.ReportedBy)
	}
	fmt.Fprintf(table, "Cluster\t%s\n", formatVerdict(current.Health))
	if node.IsSafeToStop {
		fmt.Fprint(table, "Safe to stop\tyes")
	} else {
		fmt.Fprint(table, "Safe to stop\tNO")
	}
	table.Flush()
	if node.IsReachable {
		text.WriteString("\n\n" + formatDisks([]status.Node{node}))
	}
	return text.String()
}

func formatVerdict(health status.Health) string {
	return strings.ToUpper(strings.ReplaceAll(string(health.Verdict), "_", " ")) + ": " + health.Summary
}

// printHealth prints the verdict, the first step and every finding.
func printHealth(table io.Writer, health status.Health) {
	fmt.Fprintln(table, formatVerdict(health))
	if health.FirstStep != "" {
		fmt.Fprintln(table, "First step:", health.FirstStep)
	}
	fmt.Fprintln(table)
	for _, finding := range health.Findings {
		fmt.Fprintf(table, "%s\t%s\n", finding.Label, finding.Summary)
	}
	if len(health.Findings) > 0 {
		fmt.Fprintln(table)
	}
}

func printProgress(table io.Writer, report status.Report, isDemotionPaused bool) {
	remaining := ""
	if report.RepairRemainingSeconds > 0 {
		remaining = "; done in about " + formatSeconds(report.RepairRemainingSeconds)
	}
	fmt.Fprintf(table, "Repair\t%s records queued, %s repaired; %s groups catching up%s\n",
		formatInteger(report.RepairQueue), formatInteger(report.RepairedRecords), formatInteger(report.UnreadyGroups), remaining)
	fmt.Fprintf(table, "Migration\tdemotion %s; %s replicas queued; %s demoted, %s promoted\n",
		formatDemotion(isDemotionPaused), formatInteger(report.DemotionQueue), formatInteger(report.Demotions), formatInteger(report.Promotions))
}

func formatControlPlane(current admin.Status) string {
	controlPlane := current.ControlPlane
	summary := fmt.Sprintf("%d/%d reachable; ", controlPlane.ReachableCount, len(controlPlane.Controllers))
	if !controlPlane.HasQuorum {
		return summary + "none of them has a quorum"
	}
	return summary + "leader " + controlPlane.Leader
}

// formatVersions counts the reachable nodes of each version, and names those of a version that few have.
func formatVersions(nodes []status.Node) string {
	namesByVersion := map[string][]string{}
	for _, node := range nodes {
		if node.IsReachable {
			namesByVersion[node.Version] = append(namesByVersion[node.Version], node.Name)
		}
	}
	var parts []string
	for _, version := range slices.Sorted(maps.Keys(namesByVersion)) {
		if names := namesByVersion[version]; len(names) <= maxListedRowCount {
			parts = append(parts, version+" on "+strings.Join(names, ", "))
		} else {
			parts = append(parts, version+" on "+formatQuantity(len(names), "node"))
		}
	}
	return strings.Join(parts, "; ")
}

// printCells prints the fullest cells.
func printCells(table io.Writer, cells []status.Cell) {
	if len(cells) == 0 {
		return
	}
	cells = slices.Clone(cells)
	slices.SortStableFunc(cells, func(left, right status.Cell) int { return cmp.Compare(right.CapacityFill, left.CapacityFill) })
	fmt.Fprintln(table, "\nCELL\tNODES UP\tFAST TIER\tCAPACITY TIER\tNEW VIDEOS")
	for _, cell := range cells[:min(len(cells), maxListedRowCount)] {
		fmt.Fprintf(table, "%d\t%d/%d\t%.0f%% full\t%.0f%% full\t%.1f%%\n",
			cell.Index, cell.ReachableNodes, cell.Nodes, 100*cell.FastFill, 100*cell.CapacityFill, 100*cell.UploadShare)
	}
	if len(cells) > maxListedRowCount {
		fmt.Fprintf(table, "and %d emptier cells; --json lists all\n", len(cells)-maxListedRowCount)
	}
}

func formatUsage(usedBytes, availableBytes int64) string {
	return formatSize(usedBytes) + ", " + formatSize(availableBytes) + " free"
}

func formatSize(sizeBytes int64) string { return humanize.Bytes(uint64(sizeBytes)) }

func formatSeconds(seconds int64) string {
	return strings.TrimSpace(humanize.RelTime(time.Unix(0, 0), time.Unix(seconds, 0), "", ""))
}

func formatInteger[Integer int | int64](count Integer) string { return humanize.Comma(int64(count)) }

func formatQuantity(count int, noun string) string {
	return formatInteger(count) + " " + english.PluralWord(count, noun, "")
}

package main

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/coralreel/coralreel/internal/api/admin"
	"github.com/coralreel/coralreel/internal/api/status"
)

// formatStatus returns a summary whose length does not depend on the size of the cluster.
func formatStatus(current admin.Status) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s\n\n", formatHealth(current.Cluster))
	fmt.Fprintf(table, "Safe to stop\t%s\n", formatSafeNodes(current.Cluster))
	fmt.Fprintf(table, "Videos\t%s: %s hot, %s cold or promoted; %s deleted\n", formatInteger(current.Videos),
		formatInteger(current.HotVideos), formatInteger(current.CommittedVideos), formatInteger(current.DeletedVideos))
	fmt.Fprintf(table, "Storage\t%s without the index, %.2f bytes per byte of video\n",
		formatSize(current.Totals.FastBytes+current.Totals.CapacityBytes), current.StorageRatio)
	printProgress(table, current.Totals, current.IsDemotionPaused)
	fmt.Fprintf(table, "Slot moves\t%s in progress; %s records handed off\n", formatInteger(current.MovingSlots), formatInteger(current.Totals.HandedOffRecords))
	fmt.Fprintf(table, "Controllers\t%s\n", formatControlPlane(current))
	printNodeConditions(table, current.Nodes)
	table.Flush()

	fmt.Fprintln(table, "\nREGION\tNODES UP\tFAST TIER\tCAPACITY TIER\tREPLICAS\tFRAGMENTS")
	for _, region := range current.Regions {
		fmt.Fprintf(table, "%s\t%d/%d\t%s\t%s\t%s\t%s\n", region.Name, region.ReachableNodes, region.Nodes,
			formatUsage(region.FastBytes, region.FastLimitBytes), formatUsage(region.CapacityBytes, region.CapacityLimitBytes),
			formatInteger(region.Replicas), formatInteger(region.Fragments))
	}
	table.Flush()
	fmt.Fprintf(&text, "\nAs seen from %s at map epoch %d. Totals count since each node's start.", current.ReportedBy, current.Epoch)
	return text.String()
}

func formatNodeStatus(current admin.Status, node status.Node) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Node\t%s, on machine %s in %s\n", node.Name, node.Machine, node.Region)
	if node.IsReachable {
		fmt.Fprintf(table, "State\t%s, reachable, %d failed volumes\n", node.State, node.FailedVolumes)
		fmt.Fprintf(table, "Fast tier\t%s\nCapacity tier\t%s\n", formatUsage(node.FastBytes, node.FastLimitBytes), formatUsage(node.CapacityBytes, node.CapacityLimitBytes))
		fmt.Fprintf(table, "Records\t%s replicas, %s fragments\n", formatInteger(node.Replicas), formatInteger(node.Fragments))
		printProgress(table, node.Report, current.IsDemotionPaused)
	} else {
		fmt.Fprintf(table, "State\t%s, unreachable from %s\n", node.State, current.ReportedBy)
	}
	fmt.Fprintf(table, "Cluster\t%s\n", formatHealth(current.Cluster))
	if node.IsSafeToStop {
		fmt.Fprint(table, "Safe to stop\tyes")
	} else {
		fmt.Fprint(table, "Safe to stop\tNO")
	}
	table.Flush()
	return text.String()
}

func formatHealth(cluster status.Cluster) string {
	switch {
	case cluster.UnassessedGroups > 0:
		return fmt.Sprintf("UNKNOWN: %s reaches too few holders of %s. At least %s at risk. If that node is cut off, ask another with --admin-endpoint.",
			cluster.ReportedBy, formatQuantity(cluster.UnassessedGroups, "group"), formatQuantity(cluster.AtRiskVideos, "video"))
	case cluster.AtRiskVideos > 0:
		return fmt.Sprintf("AT RISK: %s (of %s degraded) would not survive the further loss of a region plus two machines.",
			formatQuantity(cluster.AtRiskVideos, "video"), formatInteger(cluster.DegradedVideos))
	case cluster.DegradedVideos > 0:
		return fmt.Sprintf("DEGRADED: %s below the target layout. None is at risk.", formatQuantity(cluster.DegradedVideos, "video"))
	}
	return "HEALTHY: no video is degraded or at risk."
}

func explainUnsafeStop(cluster status.Cluster) string {
	switch {
	case cluster.UnassessedGroups > 0:
		return "the state of " + formatQuantity(cluster.UnassessedGroups, "group") + " is unknown"
	case cluster.AtRiskVideos > 0:
		return formatQuantity(cluster.AtRiskVideos, "video") + " already at risk"
	}
	return "degraded videos would be at risk without its machine; wait for repair"
}

func formatSafeNodes(cluster status.Cluster) string {
	safe := selectNodeNames(cluster.Nodes, func(node status.Node) bool { return node.IsReachable && node.IsSafeToStop })
	unsafe := selectNodeNames(cluster.Nodes, func(node status.Node) bool { return node.IsReachable && !node.IsSafeToStop })
	switch {
	case len(unsafe) == 0:
		return "any one machine"
	case len(safe) == 0:
		return "no node"
	case len(safe) < len(unsafe):
		return "only one of " + formatNodeNames(safe)
	}
	return "any one machine except " + formatNodeNames(unsafe)
}

func printProgress(table io.Writer, report status.Report, isDemotionPaused bool) {
	fmt.Fprintf(table, "Repair\t%s records queued, %s repaired; %s groups catching up\n",
		formatInteger(report.RepairQueue), formatInteger(report.RepairedRecords), formatInteger(report.UnreadyGroups))
	fmt.Fprintf(table, "Migration\tdemotion %s; %s replicas queued; %s demoted, %s promoted\n",
		formatDemotion(isDemotionPaused), formatInteger(report.DemotionQueue), formatInteger(report.Demotions), formatInteger(report.Promotions))
}

func formatControlPlane(current admin.Status) string {
	controlPlane := current.ControlPlane
	summary := fmt.Sprintf("%d/%d reachable; ", controlPlane.ReachableCount, len(controlPlane.Controllers))
	if !controlPlane.HasQuorum {
		return summary + "NO QUORUM, so membership changes wait"
	}
	return summary + "leader " + controlPlane.Leader
}

func printNodeConditions(table io.Writer, nodes []status.Node) {
	const nearlyFullFraction = 0.9
	isNearlyFull := func(usedBytes, limitBytes int64) bool {
		return float64(usedBytes) > nearlyFullFraction*float64(limitBytes)
	}
	for _, condition := range []struct {
		label   string
		matches func(status.Node) bool
	}{
		{"Unreachable", func(node status.Node) bool { return !node.IsReachable }},
		{"Failed volumes", func(node status.Node) bool { return node.FailedVolumes > 0 }},
		{"Over 90% full", func(node status.Node) bool {
			return isNearlyFull(node.FastBytes, node.FastLimitBytes) || isNearlyFull(node.CapacityBytes, node.CapacityLimitBytes)
		}},
		{"Repairing", func(node status.Node) bool { return node.RepairQueue+node.UnreadyGroups > 0 }},
		{"Draining", func(node status.Node) bool { return node.State == "draining" }},
	} {
		if names := selectNodeNames(nodes, condition.matches); len(names) > 0 {
			fmt.Fprintf(table, "%s\t%s\n", condition.label, formatNodeNames(names))
		}
	}
}

func selectNodeNames(nodes []status.Node, matches func(status.Node) bool) (names []string) {
	for _, node := range nodes {
		if matches(node) {
			names = append(names, node.Name)
		}
	}
	return names
}

func formatUsage(usedBytes, limitBytes int64) string {
	if limitBytes == 0 {
		return "-"
	}
	return fmt.Sprintf("%s (%.0f%%)", formatSize(usedBytes), 100*float64(usedBytes)/float64(limitBytes))
}

func formatSize(sizeBytes int64) string { return humanize.Bytes(uint64(sizeBytes)) }

func formatInteger[Integer int | int64](count Integer) string { return humanize.Comma(int64(count)) }

func formatQuantity(count int, noun string) string {
	return formatInteger(count) + " " + english.PluralWord(count, noun, "")
}

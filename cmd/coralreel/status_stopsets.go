package main

import (
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/api/admin"
)

func runStopSets(command *cobra.Command, flags *clientFlags) error {
	if command.Flags().Changed("node") || command.Flags().Changed("disks") {
		return newUsageError("--stop-sets cannot be combined with --node or --disks")
	}
	cluster, err := flags.connectAdmin(command)
	if err != nil {
		return err
	}
	current, err := cluster.FetchStatus(command.Context())
	if err != nil {
		return err
	}
	if current.StopSets == nil {
		return fmt.Errorf("node=%s runs a release without stop sets: ask an upgraded node with --admin-endpoint", current.ReportedBy)
	}
	return flags.printLine(command.OutOrStdout(), current, formatStopSets(current))
}

// formatSafeToStop mentions the stop sets only if one of them has several running machines.
func formatSafeToStop(current admin.Status) string {
	isRunning := map[string]bool{}
	for index := range current.Nodes {
		if node := &current.Nodes[index]; node.IsReachable {
			isRunning[node.Machine] = true
		}
	}
	maxMachineCount := 0
	for _, set := range current.StopSets {
		running := slices.DeleteFunc(slices.Clone(set.Machines), func(machine string) bool { return !isRunning[machine] })
		maxMachineCount = max(maxMachineCount, len(running))
	}
	if maxMachineCount < 2 {
		return current.Health.SafeToStop
	}
	return fmt.Sprintf("%s; or up to %d together, see --stop-sets", current.Health.SafeToStop, maxMachineCount)
}

// formatStopSets lists every stop set, and explains why machines are missing.
func formatStopSets(current admin.Status) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "REGION\tMACHINES THAT CAN STOP TOGETHER")
	omittedNodeCount := len(current.Nodes)
	for _, set := range current.StopSets {
		fmt.Fprintf(table, "%s\t%s\n", set.Region, strings.Join(set.Machines, " "))
		omittedNodeCount -= len(set.Nodes)
	}
	table.Flush()
	fmt.Fprintf(&text, "\n%s. Stop the machines of one line at most, and ask again before the next.", english.Plural(len(current.StopSets), "set", ""))
	if omittedNodeCount > 0 {
		fmt.Fprintf(&text, "\nIn no set: %s.", english.Plural(omittedNodeCount, "node", ""))
	}
	if reason := current.Health.UnsafeToStopReason; reason != "" {
		fmt.Fprintf(&text, "\nNot safe to stop: %s.", reason)
	}
	if regions := current.ListRegionsNeededForQuorum(); len(regions) > 0 {
		fmt.Fprintf(&text, "\nNo set in %s: the working controllers of the other regions are no quorum.", english.WordSeries(regions, "or"))
	}
	return text.String()
}

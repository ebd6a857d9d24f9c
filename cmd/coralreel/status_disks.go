package main

import (
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/coralreel/coralreel/internal/api/status"
)

// formatDisks returns one row per disk, and then the error of each failed one.
func formatDisks(nodes []status.Node) string {
	var text, failures strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tDIRECTORY\tCLASS\tSTATE\tUSED\tFREE\tREAD\tWRITE")
	for _, node := range nodes {
		if !node.IsReachable {
			fmt.Fprintf(table, "%s\t-\t-\tunreachable\t-\t-\t-\t-\n", node.Name)
		}
		for _, disk := range node.Disks {
			figures := "-\t-\t-\t-"
			if disk.LimitBytes > 0 {
				figures = fmt.Sprintf("%s\t%s\t%.1f ms\t%.1f ms", formatSize(disk.AllocatedBytes), formatSize(disk.AvailableBytes),
					1000*disk.ReadLatencySeconds, 1000*disk.WriteLatencySeconds)
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", node.Name, disk.Directory, disk.Class,
				strings.ReplaceAll(string(disk.State), "_", " "), figures)
			if disk.Failure != "" {
				fmt.Fprintf(&failures, "\n%s: %s", node.Name, disk.Failure)
			}
		}
	}
	table.Flush()
	return strings.TrimSpace(text.String() + failures.String())
}

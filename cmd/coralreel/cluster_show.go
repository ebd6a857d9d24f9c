package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/control/membership"
)

func (flags *clusterFlags) newShowCommand() *cobra.Command {
	var mapPath string
	command := &cobra.Command{
		Use:     "show",
		Short:   "Show the controllers, the nodes and the moves in progress",
		Example: "  coralreel cluster show\n  coralreel cluster show --json\n  coralreel cluster show --output-map bootstrap.map",
		Args:    cobra.NoArgs,
	}
	command.Flags().StringVar(&mapPath, "output-map", "", "also write the map to `FILE`, for use as a node's map_file")
	command.RunE = func(command *cobra.Command, _ []string) error {
		client, err := flags.connect(command)
		if err != nil {
			return err
		}
		current, err := client.FetchMap(command.Context())
		if err != nil {
			return err
		}
		if mapPath != "" {
			if err := os.WriteFile(mapPath, current.Encode(), 0o644); err != nil {
				return err
			}
		}
		overview := membership.DescribeMap(current)
		if flags.isJSON {
			return printClusterJSON(command, struct {
				membership.Overview
				membership.ControllerStatus
			}{overview, client.Controllers})
		}
		printOverview(command.OutOrStdout(), overview, client.Controllers)
		return nil
	}
	return command
}

func printOverview(output io.Writer, overview membership.Overview, status membership.ControllerStatus) {
	fmt.Fprintf(output, "Cluster %s, epoch %d\n", overview.ClusterID, overview.Epoch)
	fmt.Fprintf(output, "Stripe width: %d. Groups: %d. Cells: %d. Moves in progress: %d. Demotion: %s. Format version: %d.\n",
		overview.StripeWidth, overview.GroupCount, overview.CellCount, overview.MoveCount, formatDemotion(overview.IsDemotionPaused),
		overview.FormatVersion)
	if len(overview.GroupWidths) > 1 {
		fmt.Fprintf(output, "Older videos keep their widths: %v.\n", overview.GroupWidths[:len(overview.GroupWidths)-1])
	}
	if overview.Rebalance != nil {
		fmt.Fprintf(output, "Rebalance: %s.\n", formatRebalance(overview.Rebalance, status))
	}
	if !status.HasQuorum {
		fmt.Fprintln(output, "The controllers have no working quorum: membership changes wait; reads, uploads and deletes do not.")
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	printClusterSettings(table, overview.Settings)
	fmt.Fprintln(table, "\nCONTROLLER\tREGION\tROLE\tPROBLEM")
	isSilent := map[string]bool{}
	var massFailureRegions []string
	for _, report := range status.Controllers {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", report.Name, report.Region, cmp.Or(string(report.Role), "unreachable"),
			cmp.Or(report.Problem, "-"))
		massFailureRegions = append(massFailureRegions, report.MassFailureRegions...)
		for _, name := range report.SilentNodes {
			isSilent[name] = true
		}
	}
	fmt.Fprintln(table, "\nNODE\tREGION\tMACHINE\tCELL\tWEIGHT\tSTATE\tSLOTS\tMOVING IN\tMOVING OUT")
	for _, node := range overview.Nodes {
		if isSilent[node.Name] {
			node.State += " (no heartbeat)"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%s\t%d\t%d\t%d\n",
			node.Name, node.Region, node.Machine, node.Cell, node.Weight, node.State, node.SlotCount, node.IncomingMoveCount, node.OutgoingMoveCount)
	}
	table.Flush()
	if len(massFailureRegions) > 0 {
		fmt.Fprintf(output, "\nMass failure in %s: slots there are not reassigned automatically.\n"+
			"Restart the nodes, or use 'coralreel cluster remove' or 'coralreel cluster rebuild-region'.\n", strings.Join(massFailureRegions, ", "))
	}
}

func formatDemotion(isPaused bool) string {
	if isPaused {
		return "paused"
	}
	return "enabled"
}

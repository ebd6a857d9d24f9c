package main

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/datapath/repair"
)

func (flags *clusterFlags) newRebalanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "rebalance", Short: "Move old videos from the fullest cells to the emptiest ones", Args: cobra.NoArgs,
		Long: `Move old videos from the fullest cells to the emptiest ones.

Run it once a new cell has joined. That cell otherwise attracts the new videos,
which are the most watched. The controllers move whole placement groups, from
one cell at a time. IDs stay the same, and videos stay readable.
'coralreel status' shows the progress.`,
		Example: "  coralreel cluster rebalance\n  coralreel cluster rebalance --yes\n  coralreel cluster rebalance --cancel --yes",
	}
	donorCount := command.Flags().Int("donors", placement.DefaultDonorCount, "fill each empty cell from at most `N` of the fullest cells")
	shouldCancel := command.Flags().Bool("cancel", false, "end the rebalance: groups that have arrived stay, and the others return")
	return flags.newChangeCommand(command, func([]string) (protocol.ChangeRequest, error) {
		request := &protocol.RebalanceRequest{Cancel: *shouldCancel}
		if command.Flags().Changed("donors") {
			request.DonorCount = donorCount
		}
		return protocol.ChangeRequest{Rebalance: request}, nil
	})
}

// describeRebalancePlan is describeChange for a request with Rebalance.
func describeRebalancePlan(request protocol.RebalanceRequest, plan protocol.ChangePlan) string {
	var text strings.Builder
	fmt.Fprintf(&text, "Plan for epoch %d:\n", plan.Epoch)
	switch rebalance := plan.Rebalance; {
	case request.Cancel && rebalance == nil:
		text.WriteString("  The rebalance ends. No further data moves.\n")
	case request.Cancel:
		fmt.Fprintf(&text, "  The rebalance ends once %s have returned to cell %d.\n",
			formatQuantity(rebalance.Exchanges[0].RemainingSlotCount, "slot"), rebalance.Exchanges[0].Donor)
	case rebalance == nil:
		return fmt.Sprintf("Nothing to change at epoch %d: no cell is much emptier than the others.\n", plan.Epoch)
	default:
		fmt.Fprintf(&text, "  About %s move within the regions, from one cell at a time.\n", formatSize(rebalance.SizeBytes))
		fmt.Fprintf(&text, "  That takes at least %s at the default repair.bytes_per_second.\n",
			formatSeconds(max(1, rebalance.NodeBytes/repair.DefaultBytesPerSecond)))
		printExchanges(&text, rebalance.Exchanges)
	}
	return text.String()
}

func printExchanges(output io.Writer, exchanges []protocol.Exchange) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\n  FROM CELL\tTO CELL\tGROUPS\tSIZE")
	for _, exchange := range exchanges[:min(len(exchanges), maxListedNodeCount)] {
		fmt.Fprintf(table, "  %d\t%d\t%d\t%s\n", exchange.Donor, exchange.Receiver, exchange.GroupCount, formatSize(exchange.SizeBytes))
	}
	table.Flush()
	if len(exchanges) > maxListedNodeCount {
		fmt.Fprintf(output, "  and %d more; --json lists all\n", len(exchanges)-maxListedNodeCount)
	}
}

// formatRebalance returns one line with the progress of rebalance, and with the leader's reason if its moves have yet to start.
func formatRebalance(rebalance *protocol.Rebalance, controlPlane membership.ControllerStatus) string {
	first := rebalance.Exchanges[0]
	slots := formatQuantity(first.RemainingSlotCount, "slot")
	if first.IsCanceled {
		return fmt.Sprintf("canceled; %s left to return from cell %d to cell %d", slots, first.Receiver, first.Donor)
	}
	text := fmt.Sprintf("%s left to move from cell %d to cell %d", slots, first.Donor, first.Receiver)
	if laterCount := len(rebalance.Exchanges) - 1; laterCount > 0 {
		text += fmt.Sprintf(", then about %s in %s", formatSize(rebalance.SizeBytes-first.SizeBytes), formatQuantity(laterCount, "more exchange"))
	}
	for _, report := range controlPlane.Controllers {
		if report.RebalanceWaitReason != "" && first.Phase != clustermap.ExchangeMoving.String() {
			return text + "; waiting, because " + report.RebalanceWaitReason
		}
	}
	return text
}

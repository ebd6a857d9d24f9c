package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// maxListedNodeCount bounds the nodes in text output; --json lists all.
const maxListedNodeCount = 40

// newChangeCommand completes command, whose arguments parseRequest turns into a change of the map.
func (flags *clusterFlags) newChangeCommand(command *cobra.Command,
	parseRequest func(arguments []string) (protocol.ChangeRequest, error)) *cobra.Command {
	apply := flags.addApplyFlags(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		request, err := parseRequest(arguments)
		if err != nil {
			return err
		}
		return apply.run(arguments, func(ctx context.Context, client *membership.Client, epoch *clustermap.Epoch) (stagedPlan, error) {
			return apply.submitChange(ctx, client, request, epoch)
		})
	}
	return command
}

// submitChange is the submitPlan of request.
func (flags *applyFlags) submitChange(ctx context.Context, client *membership.Client, request protocol.ChangeRequest,
	epoch *clustermap.Epoch,
) (stagedPlan, error) {
	request.Apply, request.Epoch = epoch != nil, epoch
	// While moves end, the map changes faster than a plan can be applied. --yes accepts any plan.
	if flags.isConfirmed {
		request.Epoch = nil
	}
	plan, err := client.SubmitChange(ctx, request)
	return stagedPlan{
		value: plan, epoch: plan.Epoch, nextEpoch: plan.NextEpoch, isEmpty: plan.NextEpoch == plan.Epoch,
		description: describeChange(request, plan),
	}, err
}

// newRemovalCommand is newChangeCommand for a change that removes nodes.
func (flags *clusterFlags) newRemovalCommand(command *cobra.Command,
	parseRequest func(arguments []string) (protocol.ChangeRequest, error)) *cobra.Command {
	acceptsDataLoss := command.Flags().Bool("accept-data-loss", false, "remove dead nodes even if videos are unreadable without them")
	return flags.newChangeCommand(command, func(arguments []string) (protocol.ChangeRequest, error) {
		request, err := parseRequest(arguments)
		request.AcceptDataLoss = *acceptsDataLoss
		return request, err
	})
}

func describeChange(request protocol.ChangeRequest, plan protocol.ChangePlan) string {
	if request.Rebalance != nil {
		return describeRebalancePlan(*request.Rebalance, plan)
	}
	if plan.NextEpoch == plan.Epoch {
		return fmt.Sprintf("Nothing to change at epoch %d.\n", plan.Epoch)
	}
	var text strings.Builder
	fmt.Fprintf(&text, "Plan for epoch %d:\n", plan.Epoch)
	if len(plan.ChangedURLs) > 0 {
		printChangedURLs(&text, plan.ChangedURLs)
		return text.String()
	}
	if request.CountMemberChanges() > 0 {
		fmt.Fprintf(&text, "  %s\n", describeMemberChange(request.MemberChange))
		printChangedFields(&text, plan.ChangedFields)
		for _, warning := range plan.Warnings {
			fmt.Fprintf(&text, "\n  Warning: %s.\n", warning)
		}
		return text.String()
	}
	if isPaused := request.IsDemotionPaused; isPaused != nil {
		fmt.Fprintf(&text, "  Demotion becomes %s. No data moves.\n", formatDemotion(*isPaused))
		return text.String()
	}
	printChangedSettings(&text, plan.ChangedSettings)
	if request.Settings.HasLiveKeys() {
		return text.String()
	}
	fmt.Fprintf(&text, "  %d slots move now and %d later: about %.1f%% of the stored data.\n", plan.MoveCount, plan.DeferredMoveCount,
		100*plan.MovedShare)
	if plan.AddedGroupCount > 0 {
		fmt.Fprintf(&text, "  %d placement groups are added.\n", plan.AddedGroupCount)
	}
	if plan.NewCellCount > 0 {
		text.WriteString("  A new cell attracts the new videos and their reads. Once it has joined, 'coralreel cluster rebalance' gives it old ones instead.\n")
	}
	printHoldChoice(&text, request, plan)
	for _, cell := range slices.Sorted(maps.Keys(plan.MergedCells)) {
		fmt.Fprintf(&text, "  Cell %d merges into cell %d for good, which needs the space for all its videos.\n", cell, plan.MergedCells[cell])
	}
	if names := listUndrainedRemovals(plan); len(request.Remove) > 0 && len(names) > 0 {
		fmt.Fprintf(&text, "  Not drained: %s. Their videos are degraded until repair has rebuilt the records.\n", formatNodeNames(names))
		text.WriteString("  For a node that still works, run 'coralreel cluster drain' first.\n")
	}
	printChangedFields(&text, plan.ChangedFields)
	if len(plan.Nodes) > 0 {
		printNodeChanges(&text, plan.Nodes)
	}
	return text.String()
}

// printHoldChoice compares an addition with the same one with or without --hold.
func printHoldChoice(output io.Writer, request protocol.ChangeRequest, plan protocol.ChangePlan) {
	hold := plan.Hold
	if hold == nil {
		if len(request.Add) > 0 && request.RebuildRegion == "" && request.Cell == nil && plan.MovedShare > 0 {
			fmt.Fprintln(output, "  With --hold no data would move, and the nodes would store nothing until they form a cell.")
		}
		return
	}
	if hold.HeldNodeCount > 0 {
		fmt.Fprintf(output, "  Held nodes: %d. They form a cell once every region has %d of them, on more than stripe.width machines.\n",
			hold.HeldNodeCount, hold.MinCellSize)
	}
	fmt.Fprintf(output, "  Without --hold about %.1f%% of the stored data would move.\n", 100*hold.MovedShareWithoutHold)
}

func listUndrainedRemovals(plan protocol.ChangePlan) (names []string) {
	for _, node := range plan.Nodes {
		if node.OldState == clustermap.StateActive.String() && node.NewState == clustermap.StateRemoved.String() {
			names = append(names, node.Name)
		}
	}
	return names
}

func printNodeChanges(output io.Writer, nodes []protocol.NodeChange) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\n  NODE\tSTATE\tSLOTS GAINED\tSLOTS LOST")
	for _, node := range nodes[:min(len(nodes), maxListedNodeCount)] {
		state := node.NewState
		if node.OldState != node.NewState {
			state = cmp.Or(node.OldState, "new") + " -> " + node.NewState
		}
		fmt.Fprintf(table, "  %s\t%s\t%d\t%d\n", node.Name, state, node.GainedSlotCount, node.LostSlotCount)
	}
	table.Flush()
	if len(nodes) > maxListedNodeCount {
		fmt.Fprintf(output, "  and %d more nodes; --json lists all\n", len(nodes)-maxListedNodeCount)
	}
}

func (flags *clusterFlags) newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Rebuild the controllers after the loss of their quorum",
		Long: `Rebuild the controllers from the newest map that the nodes hold.

At least one controller must be running; start it with --replace if its disk is
lost. The others discard their state and join it when they come back. No video
moves, and reads and uploads continue. The command refuses while a quorum exists.`,
		Example: "  coralreel cluster recover\n  coralreel cluster recover --yes",
		Args:    cobra.NoArgs,
	}
	apply := flags.addApplyFlags(command)
	acceptsMinority := command.Flags().Bool("accept-minority", false, "recover although many nodes do not answer, because they are stopped or lost")
	command.RunE = func(*cobra.Command, []string) error {
		return apply.run(nil, func(ctx context.Context, client *membership.Client, epoch *clustermap.Epoch) (stagedPlan, error) {
			plan, err := client.SubmitRecovery(ctx, membership.RecoveryRequest{Apply: epoch != nil, Epoch: epoch, AcceptsMinority: *acceptsMinority})
			description := fmt.Sprintf("Plan for epoch %d, the newest map on %d reachable nodes:\n  %s starts a new generation, and the other controllers join it. No data moves.\n",
				plan.Epoch, plan.ReachableNodeCount, plan.Founder)
			if len(plan.UnreachableNodes) > 0 {
				description += "  A newer map on these unreachable nodes would be discarded: " + formatNodeNames(plan.UnreachableNodes) + "\n"
			}
			return stagedPlan{value: plan, epoch: plan.Epoch, nextEpoch: plan.NextEpoch, description: description}, err
		})
	}
	return command
}

func formatNodeNames(names []string) string {
	if len(names) > maxListedNodeCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNodeCount], ", "), len(names)-maxListedNodeCount)
	}
	return strings.Join(names, ", ")
}

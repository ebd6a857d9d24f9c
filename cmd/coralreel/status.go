package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/api/status"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show whether any video is at risk, and which nodes can be stopped",
		Long: `Show the cluster's health with its reasons and the first step, which nodes can be
stopped, and the progress of repair and migration. It needs the admin token.

The first word is HEALTHY, DEGRADED (something has failed, and every video is
durable), AT RISK, UNKNOWN, or UNAVAILABLE (reads or uploads fail).

A video is degraded if its reachable holders fall short of the target layout, and
at risk if it would not survive the further loss of a region plus two machines.
A node is safe to stop if no video is at risk without its machine, and its
certificates allow a restart; the answer holds for one machine at a time.
--stop-sets lists sets of machines for which it holds together.

The exit code is 0 whenever the cluster answers, however unhealthy it is. With
--node it is 0 only if that node is safe to stop.`,
		Example: `  coralreel status
  coralreel status --disks
  coralreel status --stop-sets
  coralreel status --json | jq .degraded_videos
  coralreel status --node east-3 && ssh east-3 systemctl restart coralreel-node`,
		Args: cobra.NoArgs,
	}
	flags := addReportFlags(command)
	nodeName := command.Flags().String("node", "", "show one `NODE`, and fail unless it is safe to stop")
	listsDisks := command.Flags().Bool("disks", false, "list every disk with its state and free space")
	listsStopSets := command.Flags().Bool("stop-sets", false, "list the sets of machines that can stop together")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *listsStopSets {
			return runStopSets(command, flags)
		}
		return runStatus(command, flags, strings.TrimSpace(*nodeName), *listsDisks)
	}
	return command
}

func runStatus(command *cobra.Command, flags *clientFlags, nodeName string, listsDisks bool) error {
	if nodeName == "" && command.Flags().Changed("node") {
		return newUsageError("--node is empty: name the node to stop")
	}
	cluster, err := flags.connectAdmin(command)
	if err != nil {
		return err
	}
	current, err := cluster.FetchStatus(command.Context())
	if err != nil {
		return err
	}
	if nodeName == "" && listsDisks {
		return flags.printLine(command.OutOrStdout(), current, formatDisks(current.Nodes))
	}
	if nodeName == "" {
		return flags.printLine(command.OutOrStdout(), current, formatStatus(current))
	}
	index := slices.IndexFunc(current.Nodes, func(node status.Node) bool { return strings.EqualFold(node.Name, nodeName) })
	if index < 0 {
		return fmt.Errorf("--node=%q is not one of the cluster's %d nodes; 'coralreel cluster show' lists them", nodeName, len(current.Nodes))
	}
	node := current.Nodes[index]
	current.Nodes = []status.Node{node}
	if err := flags.printLine(command.OutOrStdout(), current, formatNodeStatus(current, node)); err != nil || node.IsSafeToStop {
		return err
	}
	return fmt.Errorf("node %s is not safe to stop: %s", node.Name, cmp.Or(node.UnsafeToStopReason, current.Health.UnsafeToStopReason))
}

package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
)

func (flags *clusterFlags) newSetCommand() *cobra.Command {
	return flags.newSettingChangeCommand(protocol.ParseSettings, &cobra.Command{
		Use:   "set KEY=VALUE...",
		Short: "Change a setting on every node, without a restart",
		Long: `Change a setting on every node, without a restart. The cluster map holds the
value, so it survives restarts, and overrides each process's file, environment
and --set until 'coralreel cluster unset'. If one value is invalid, nothing
changes. It needs a quorum of controllers, and a finalized upgrade.

Keys:
  cache.memory_bytes       Memory for cached video bytes per node; 0 disables it
  delete.retention         How long a deleted video can be restored; 0s purges it
  http.cache_max_age       How long a CDN may serve a video
  http.drain_period        How long a node still serves after SIGTERM
  http.redirect_reads      Whether an uncached read may get a 307 to its holder
  log.level                debug, info, warn or error
  repair.bytes_per_second  Limit on the bytes that repair writes on one node, or auto
  repair.delay             How long a node may be down before its slots move
  scrub.interval           Period in which every stored byte is verified
  upload.callback_url      Where nodes post the ID of an upload with a reference
  upload.max_bytes         Largest accepted upload
  stripe.width             Raises the fragments per region of all later uploads,
                           permanently. Stored videos keep their width and their
                           IDs. Every region of every cell needs that many machines

Every other key needs a restart.`,
		Example: `  coralreel cluster set repair.bytes_per_second=40MiB scrub.interval=30d
  coralreel cluster set upload.max_bytes=64MiB --yes
  coralreel cluster set log.level=debug --node east-3 --yes`,
	})
}

func (flags *clusterFlags) newUnsetCommand() *cobra.Command {
	return flags.newSettingChangeCommand(protocol.ParseUnsetKeys, &cobra.Command{
		Use:   "unset KEY...",
		Short: "Remove a value of 'cluster set', so that each process uses its own again",
		Long: `Remove a value of 'coralreel cluster set'. Each process returns to the value with
which it has started. A value that was set with --node is removed with --node.`,
		Example: "  coralreel cluster unset upload.max_bytes --yes\n  coralreel cluster unset log.level --node east-3 --yes",
	})
}

func (flags *clusterFlags) newSettingChangeCommand(parseSettings func([]string) (protocol.Settings, error), command *cobra.Command) *cobra.Command {
	apply := flags.addApplyFlags(command)
	nodeNames := command.Flags().StringSlice("node", nil, "only for the node `NAME`, over the value for all (repeatable)")
	command.Args = cobra.MinimumNArgs(1)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		settings, err := parseSettings(arguments)
		if err != nil {
			return newUsageError("%v", err)
		}
		if command.Flags().Changed("node") && len(*nodeNames) == 0 {
			return newUsageError("--node is empty: name a node, or omit the flag to change every node")
		}
		request := protocol.ChangeRequest{Settings: settings, SettingsNodes: *nodeNames}
		return apply.changeSettings(arguments, request)
	}
	return command
}

func (flags *applyFlags) changeSettings(arguments []string, request protocol.ChangeRequest) error {
	var plan protocol.ChangePlan
	// Each request waits for silent controllers, which an incident is likely to have.
	flags.skipsPlanRequest = flags.isConfirmed
	err := flags.run(arguments, func(ctx context.Context, client *membership.Client, epoch *clustermap.Epoch) (stagedPlan, error) {
		staged, err := flags.submitChange(ctx, client, request, epoch)
		plan = staged.value.(protocol.ChangePlan)
		for _, warning := range plan.Warnings {
			staged.description += "  Warning: " + warning + ".\n"
		}
		return staged, err
	})
	if err != nil || plan.Rollout == nil {
		return err
	}
	return flags.reportRollout(plan.Rollout)
}

// reportRollout fails if a process has rejected a value.
func (flags *applyFlags) reportRollout(rollout *protocol.Rollout) error {
	processCount := rollout.ConfirmedCount + len(rollout.Unconfirmed) + len(rollout.Rejected)
	flags.printText(fmt.Sprintf("Confirmed by %s of %s.\n", humanize.Comma(int64(rollout.ConfirmedCount)), english.Plural(processCount, "process", "")))
	if len(rollout.Unconfirmed) > 0 {
		flags.printText(fmt.Sprintf("No answer from %s. Each applies the change as soon as it receives the map.\n", formatNodeNames(rollout.Unconfirmed)))
	}
	names := slices.Sorted(maps.Keys(rollout.Rejected))
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("the change is applied, but rejected by %s (%s: %s)", formatNodeNames(names), names[0], rollout.Rejected[names[0]])
}

func printChangedSettings(output io.Writer, changes []protocol.SettingChange) {
	for _, change := range changes {
		subject, unsetValue := change.Key, "each process's own value"
		if change.Node != "" {
			subject, unsetValue = change.Key+" of "+change.Node, "the cluster's or its own value"
		}
		fmt.Fprintf(output, "  %s changes from %s to %s.\n", subject, cmp.Or(change.OldValue, unsetValue), cmp.Or(change.NewValue, unsetValue))
		if len(change.Effects) > 0 {
			fmt.Fprintf(output, "    %s\n", strings.Join(change.Effects, "\n    "))
		}
	}
}

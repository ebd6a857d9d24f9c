package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/core/clustermap"
)

func (flags *clusterFlags) newUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "upgrade",
		Short: "Finalize an upgrade: enable the new release's formats, and give up the rollback",
		Long: `Raise the cluster's format version, once every node and controller runs the new
release. Until then the cluster uses only the stored formats and protocols of the
previous release, to which it can roll back. Afterwards that release cannot start.

The command fails, names them and changes nothing while any member runs an older
release or does not answer. It is safe to repeat. 'coralreel status' says when
it is due.`,
		Example: "  coralreel cluster upgrade\n  coralreel cluster upgrade --yes",
		Args:    cobra.NoArgs,
	}
	apply := flags.addApplyFlags(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		flags.minFormatVersion = clustermap.NewestFormatVersion
		return apply.run(arguments, func(ctx context.Context, client *membership.Client, epoch *clustermap.Epoch) (stagedPlan, error) {
			plan, err := client.SubmitUpgrade(ctx, membership.UpgradeRequest{Apply: epoch != nil, Epoch: epoch})
			if len(plan.LaggingMembers) > 0 {
				fmt.Fprintf(command.ErrOrStderr(), "The new map has not yet reached %s.\n", formatNodeNames(plan.LaggingMembers))
			}
			return stagedPlan{
				value: plan, epoch: plan.Epoch, nextEpoch: plan.NextEpoch,
				isEmpty: plan.FormatVersion == plan.NextFormatVersion, description: describeUpgrade(plan),
			}, err
		})
	}
	return command
}

func describeUpgrade(plan membership.UpgradePlan) string {
	if plan.FormatVersion == plan.NextFormatVersion {
		return fmt.Sprintf("Nothing to do: the cluster already has format version %d.\n", plan.FormatVersion)
	}
	return fmt.Sprintf("Plan for epoch %d:\n"+
		"  The format version rises from %d to %d, which all %s and %s support.\n"+
		"  This is permanent: no process can be rolled back to an earlier release afterwards.\n",
		plan.Epoch, plan.FormatVersion, plan.NextFormatVersion,
		formatQuantity(plan.NodeCount, "node"), formatQuantity(plan.ControllerCount, "controller"))
}

package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
)

func (flags *clusterFlags) newSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set KEY=VALUE...",
		Short: "Change a setting on every node, without a restart",
		Long: `Change a setting on every node, without a restart. The cluster map holds the
value, so no configuration file changes. An upgrade must be finalized first.

Keys:
  stripe.width  Raises the fragments per region of all later uploads. Stored
                videos keep their width and their IDs. Every region of every
                cell needs that many machines.`,
		Example: "  coralreel cluster set stripe.width=12\n  coralreel cluster set stripe.width=12 --yes",
		Args:    cobra.MinimumNArgs(1),
	}
	return flags.newChangeCommand(command, func(assignments []string) (protocol.ChangeRequest, error) {
		flags.minFormatVersion = clustermap.FormatVersion2
		settings, err := protocol.ParseSettings(assignments)
		if err != nil {
			return protocol.ChangeRequest{}, newUsageError("%v", err)
		}
		return protocol.ChangeRequest{Settings: settings}, nil
	})
}

func printChangedSettings(output io.Writer, changes []protocol.SettingChange) {
	for _, change := range changes {
		fmt.Fprintf(output, "  %s changes from %s to %s.\n", change.Key, change.OldValue, change.NewValue)
		for _, effect := range change.Effects {
			fmt.Fprintf(output, "  %s\n", effect)
		}
	}
}

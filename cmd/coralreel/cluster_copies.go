package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func (flags *clusterFlags) newConfirmCopiesCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "confirm-copies",
		Short: "State that the nodes' copied storage directories are current",
		Long: `State that the copied storage directories of the running nodes are current.

A node cannot tell a current copy of its directories from an old one, which may
lack deletions. If too many nodes are copies or unreachable, they serve nothing,
and 'coralreel status' names this command.

Run it only if each copy was made after its node had stopped for the last time.
Otherwise a deleted video may be served until the unreachable nodes return,
and removing those nodes may lose the videos that are newer than the copies.
It needs no controller, and has no effect on a copy that a peer knows to be old.`,
		Example: "  coralreel cluster confirm-copies",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := (&clientFlags{target: flags.target}).connectAdmin(command)
			if err != nil {
				return err
			}
			confirmation, err := cluster.ConfirmCopies(command.Context())
			if err != nil {
				return err
			}
			if flags.isJSON {
				return printClusterJSON(command, confirmation)
			}
			fmt.Fprintln(command.OutOrStdout(), "The nodes that answered count their copies as current.")
			if len(confirmation.UnreachableNodes) > 0 {
				fmt.Fprintf(command.OutOrStdout(), "No confirmation from %s: they are unreachable, or their copies await a controller quorum.\n", formatNodeNames(confirmation.UnreachableNodes))
			}
			return nil
		},
	}
}

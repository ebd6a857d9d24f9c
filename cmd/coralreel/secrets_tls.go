package main

import (
	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/control/provision"
)

func newEnableTLSCommand(flags *secretsFlags) *cobra.Command {
	return &cobra.Command{
		Use: "enable-tls TOPOLOGY_FILE", Short: "Give the HTTP listeners of existing nodes certificates under the cluster's CA",
		Args: cobra.ExactArgs(1),
		Long: `Give each node of TOPOLOGY_FILE a certificate for its host and the hosts of its URLs, and
rewrite its coralreel.toml with the same settings plus the certificate's paths. A listener
that has another certificate keeps it. Repeat the command after changing a URL's host.`,
		Example: "  coralreel secrets enable-tls topology.toml --output deployment",
		RunE: func(command *cobra.Command, arguments []string) error {
			topology, err := provision.ReadTopology(arguments[0])
			if err != nil {
				return err
			}
			issued, err := provision.EnableTLS(topology, flags.outputDirectory)
			if err != nil {
				return err
			}
			return flags.printWritten(command.OutOrStdout(), issued, "One node at a time: copy its directory to its machine, restart it, and run\n"+
				"  coralreel cluster set-urls "+quoteShellWord(arguments[0])+" NODE --yes")
		},
	}
}

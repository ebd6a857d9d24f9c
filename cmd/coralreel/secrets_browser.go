package main

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/control/provision"
)

func newBrowserCACommand(flags *secretsFlags) *cobra.Command {
	return &cobra.Command{
		Use: "browser-ca", Short: "Print a CA certificate that is valid only for the cluster's nodes", Args: cobra.NoArgs,
		Long: `Print a certificate of the cluster's CA for import into a browser that opens the dashboard.
Unlike authority/ca.crt, it is valid only for the names and addresses of the present nodes.
Repeat the import after adding nodes, changing their hosts, or 'secrets switch-ca'. Nothing is written.`,
		Example: "  coralreel secrets browser-ca > coralreel-browser-ca.crt",
		RunE: func(command *cobra.Command, _ []string) error {
			certificatePEM, err := provision.CreateBrowserCA(flags.outputDirectory)
			if err != nil {
				return err
			}
			if flags.isJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(map[string]string{"certificate": string(certificatePEM)})
			}
			_, err = command.OutOrStdout().Write(certificatePEM)
			return err
		},
	}
}

package main

import (
	"encoding/json"
	"fmt"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/control/provision"
	"github.com/coralreel/coralreel/internal/platform/secrets"
)

func newIssueTokenCommand(flags *secretsFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "issue-token NAME --kind KIND", Short: "Generate a token whose name appears in audit lines", Args: cobra.ExactArgs(1),
		Long: `Generate a token for one person or service, and print it. Audit lines name it
as their caller. It is valid on each node that has reloaded its credentials.`,
		Example: "  coralreel secrets issue-token moderation --kind delete > moderation.token",
	}
	kind := command.Flags().String("kind", "", "the `KIND` of token: admin, upload, delete, gateway or list")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if *kind == "" {
			return newUsageError("--kind is required: admin, upload, delete, gateway or list")
		}
		var token string
		issued, err := provision.RotateSecrets(flags.outputDirectory, func(authority *secrets.Authority) (err error) {
			token, err = authority.IssueToken(*kind, arguments[0])
			return err
		})
		if err != nil {
			return err
		}
		if flags.isJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(map[string]any{"token": token, "processes": issued})
		}
		fmt.Fprintf(command.ErrOrStderr(), "Back up %s. Copy each process's credentials directory to its machine, and send the process SIGHUP.\n",
			provision.GetAuthorityDirectory(flags.outputDirectory))
		_, err = fmt.Fprintln(command.OutOrStdout(), token)
		return err
	}
	return command
}

func newRevokeTokenCommand(flags *secretsFlags) *cobra.Command {
	return &cobra.Command{
		Use: "revoke-token NAME", Short: "Invalidate the tokens of one name", Args: cobra.ExactArgs(1),
		Example: "  coralreel secrets revoke-token moderation",
		RunE: func(command *cobra.Command, arguments []string) error {
			revokeToken := func(authority *secrets.Authority) error { return authority.RevokeToken(arguments[0]) }
			return runRotationStep(command, rotationStep{apply: revokeToken}, *flags)
		},
	}
}

func newListTokensCommand(flags *secretsFlags) *cobra.Command {
	return &cobra.Command{
		Use: "list-tokens", Short: "Print the name and the kind of each valid token", Args: cobra.NoArgs,
		Example: "  coralreel secrets list-tokens",
		RunE: func(command *cobra.Command, _ []string) error {
			authority, err := secrets.LoadAuthority(provision.GetAuthorityDirectory(flags.outputDirectory))
			if err != nil {
				return err
			}
			if flags.isJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(map[string]any{"tokens": authority.ListTokens()})
			}
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "NAME\tKIND")
			for _, token := range authority.ListTokens() {
				fmt.Fprintf(table, "%s\t%s\n", token.Name, token.Kind)
			}
			return table.Flush()
		},
	}
}

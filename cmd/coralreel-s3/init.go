package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/s3/index"
)

func newIndexCommands(flags *globalFlags) []*cobra.Command {
	return []*cobra.Command{newInitCommand(flags)}
}

func newInitCommand(flags *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "init",
		Short:   "Create the index, names.key and root.secret",
		Example: `  coralreel-s3 init --config s3.toml --token "$(head -n 1 deployment/authority/admin.tokens)"`,
		Args:    cobra.NoArgs,
	}
	flags.requireAdminToken(command)
	allowsExisting := command.Flags().Bool("if-absent", false, "succeed if the database already has an index")
	command.RunE = func(command *cobra.Command, _ []string) error {
		loaded, err := flags.loadSettings()
		if err != nil {
			return err
		}
		if err := loaded.CreateMissingSecrets(); err != nil {
			return err
		}
		options, err := flags.buildIndexOptions(command, loaded)
		if err != nil {
			return err
		}
		err = index.Initialize(command.Context(), options)
		if errors.Is(err, index.ErrInitialized) && *allowsExisting {
			return nil
		}
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Created the index. Back up names.key in %s: no name can be recovered without it.\n",
				loaded.SecretsDirectory)
		}
		return err
	}
	return command
}

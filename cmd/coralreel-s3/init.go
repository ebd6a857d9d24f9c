package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/s3/index"
	"github.com/coralreel/coralreel/internal/s3/settings"
)

func newIndexCommands(flags *globalFlags) []*cobra.Command {
	return []*cobra.Command{
		newInitCommand(flags),
		newRebuildCommand(flags),
		newReplaceMarkersCommand(flags),
		newFsckCommand(flags),
		newCheckpointCommand(flags),
		newCollectionCommand(flags),
	}
}

func newInitCommand(flags *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "init",
		Short:   "Create the index, names.key and root.secret",
		Example: `  coralreel-s3 init --config s3.toml --token "$(grep -m1 '^[^#]' deployment/authority/admin.tokens)"`,
		Args:    cobra.NoArgs,
	}
	flags.requireAdminToken(command)
	allowsExisting := command.Flags().Bool("if-absent", false, "succeed if the database already has an index")
	command.RunE = func(command *cobra.Command, _ []string) error {
		loaded, err := flags.loadSettings()
		if err != nil {
			return err
		}
		generatedPaths := listMissingSecrets(loaded)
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
		if errors.Is(err, index.ErrWrongKey) || errors.Is(err, index.ErrJournalExists) {
			// The existing index has other secrets, which the generated files would be mistaken for.
			for _, path := range generatedPaths {
				err = errors.Join(err, os.Remove(path), fmt.Errorf("restore path=%q from a backup or another gateway", path))
			}
		}
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Created the index. Back up names.key in %s: no name can be recovered without it.\n",
				loaded.SecretsDirectory)
		}
		return err
	}
	return command
}

func listMissingSecrets(loaded *settings.Settings) (paths []string) {
	for _, fileName := range []string{settings.NamesKeyFile, settings.RootSecretFile} {
		path := filepath.Join(loaded.SecretsDirectory, fileName)
		if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
			paths = append(paths, path)
		}
	}
	return paths
}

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
		if err := flags.generateSecrets(command, loaded); err != nil {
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

// generateSecrets creates the missing files, unless an existing index has other secrets, which they would be mistaken
// for. It checks that first: to delete them afterwards could take the key of an index that a concurrent init has created.
func (flags *globalFlags) generateSecrets(command *cobra.Command, loaded *settings.Settings) error {
	if len(listMissingSecrets(loaded)) == 0 {
		return nil
	}
	options, err := flags.buildOptionsWithoutKey(command, loaded)
	if err != nil {
		return err
	}
	namesKey, err := loaded.ReadSecret(settings.NamesKeyFile)
	if errors.Is(err, fs.ErrNotExist) {
		namesKey = settings.GenerateSecret() // It matches no index.
	} else if err != nil {
		return err
	}
	options.NamesKey = []byte(namesKey)
	switch err = index.CheckUninitialized(command.Context(), options); {
	case err == nil || errors.Is(err, index.ErrInitialized):
		return loaded.CreateMissingSecrets()
	case errors.Is(err, index.ErrWrongKey) || errors.Is(err, index.ErrJournalExists):
		if paths := listMissingSecrets(loaded); len(paths) > 0 {
			return errors.Join(err, fmt.Errorf("restore paths=%q from a backup or another gateway", paths))
		}
		return nil // A concurrent init has created them.
	default:
		return err
	}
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

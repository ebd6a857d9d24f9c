package main

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/api/admin"
	"github.com/coralreel/coralreel/internal/archive"
)

// defaultImportConcurrency covers the cross-region round trips of each video's upload and demotion.
const defaultImportConcurrency = 64

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import DIRECTORY",
		Short: "Store the videos of an export under their original IDs",
		Long: `Store the videos of an export under their original IDs, each as durably as an
upload and then demoted, and delete those that were deleted before the export.
A video that was blocked is blocked before it is stored. It needs the admin token.

The cluster must have the cluster key of the exported one ('coralreel init
--authority'), and the space; its size and stripe width may differ. Videos that
it has already, or has deleted, are skipped without a transfer, so running the
command again resumes it. An import undoes no deletion: if it stores no video and
skips a deleted one, it fails. Use 'coralreel restore' for that.`,
		Example: `  coralreel import /backup/library
  coralreel import /backup/library --endpoint https://east-0.example.com:7000 --json`,
	}
	flags := addArchiveFlags(command, defaultImportConcurrency)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		manifest, err := archive.ReadManifest(arguments[0])
		if err != nil {
			return err
		}
		resolved, err := flags.resolveAdminTarget()
		if err != nil {
			return err
		}
		// An unreachable cluster fails here once, instead of for each video.
		if _, err := admin.Connect(command.Context(), resolved.AdminEndpoints, resolved.Token); err != nil {
			return err
		}
		return flags.runTransfer(command, arguments[0], cmp.Or(manifest.SizeBytes, unknownTotalBytes),
			func(options archive.Options) (archive.Summary, error) {
				return archive.Import(command.Context(), admin.NewImporter(resolved.AdminEndpoints, resolved.Token), options)
			})
	}
	return command
}

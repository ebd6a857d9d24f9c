package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/archive"
)

// unknownTotalBytes makes the progress bar a spinner.
const unknownTotalBytes = -1

// archiveFlags are the flags of export and import.
type archiveFlags struct {
	*clientFlags
	concurrency int
	part        *client.Part
}

func addArchiveFlags(command *cobra.Command, defaultConcurrency int) *archiveFlags {
	flags := &archiveFlags{clientFlags: addReportFlags(command), part: addPartFlag(command)}
	command.Flags().IntVarP(&flags.concurrency, "concurrency", "j", defaultConcurrency, "number of simultaneous transfers")
	command.Args = cobra.ExactArgs(1)
	command.PreRunE = func(*cobra.Command, []string) error {
		if flags.concurrency < 1 {
			return newUsageError("--concurrency=%d must be at least 1", flags.concurrency)
		}
		return nil
	}
	return flags
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export DIRECTORY",
		Short: "Copy every video to a directory, for backup or for import",
		Long: `Copy every video to DIRECTORY, as one verified file named after its ID, and record
the ID of every deleted and every blocked video. It needs a list or admin token,
and the admin token to copy a blocked video.

Run it again to resume or to update the export: it verifies the files that exist,
downloads the missing and the damaged ones, and moves those of deleted videos to
DIRECTORY/deleted, which may be emptied, once their delete.retention has ended.
The export is complete only if the exit code is 0. It does not hold the cluster
key: back up the authority directory too.

With an S3 gateway, run 'coralreel-s3 collection pause' a minute earlier: the export
fails if an S3 video is collected before it is copied. Part 0 has all S3 videos.`,
		Example: `  coralreel export /backup/library
  coralreel export /backup/library --concurrency 64 --json
  coralreel export /backup/part-3 --part 3/16`,
	}
	flags := addArchiveFlags(command, defaultBatchConcurrency)
	flags.isBatch = true
	command.RunE = func(command *cobra.Command, arguments []string) error {
		cluster, err := flags.newClient(true)
		if err != nil {
			return err
		}
		defer cluster.Close()
		return flags.runTransfer(command, arguments[0], unknownTotalBytes, func(options archive.Options) (archive.Summary, error) {
			return archive.Export(command.Context(), cluster, options)
		})
	}
	return command
}

// runTransfer shows the progress of transfer, and prints its summary even if it fails midway.
func (flags *archiveFlags) runTransfer(command *cobra.Command, directory string, totalBytes int64,
	transfer func(archive.Options) (archive.Summary, error)) error {
	progress := newTransferProgress(command.ErrOrStderr(), flags.isJSON, command.Name(), totalBytes)
	summary, err := transfer(archive.Options{
		Directory: directory, Part: *flags.part, Concurrency: flags.concurrency, OnProgress: progress.addBytes,
		OnFailure: func(failure error) { fmt.Fprintln(progress.wrapOutput(command.ErrOrStderr()), "coralreel:", failure) },
	})
	progress.Close()
	if err != nil && summary == (archive.Summary{}) {
		return err
	}
	text := fmt.Sprintf("%s copied (%s), %s already present, %s deleted in the cluster, %s tombstones, %s failed.",
		formatInteger(summary.Copied), formatSize(summary.CopiedBytes), formatInteger(summary.Present), formatInteger(summary.Deleted),
		formatInteger(summary.Tombstones), formatInteger(summary.Failed))
	if summary.Blocks+summary.Retained > 0 {
		text += fmt.Sprintf("\n%s blocked, %s deleted but kept in the export for a restore.",
			formatInteger(summary.Blocks), formatInteger(summary.Retained))
	}
	if !summary.S3Time.IsZero() {
		text += "\nAfter an import, restore the S3 names with: coralreel-s3 rebuild --manifest " + quoteShellWord(archive.GetManifestPath(directory))
	}
	return errors.Join(err, flags.printLine(command.OutOrStdout(), summary, text))
}

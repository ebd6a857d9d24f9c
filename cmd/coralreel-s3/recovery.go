package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/archive"
	"github.com/coralreel/coralreel/internal/platform/commandline"
	"github.com/coralreel/coralreel/internal/s3/index"
)

func newRebuildCommand(flags *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "rebuild",
		Short: "Restore a lost or outdated database from the journal in the store",
		Long: `Restore a lost or outdated database from the journal in the store.

Stop every gateway first. The command deletes nothing from the store, and changes the database only if it succeeds.`,
		Example: "  CORALREEL_TOKEN=ADMIN_TOKEN coralreel-s3 rebuild --config s3.toml",
		Args:    cobra.NoArgs,
	}
	flags.requireAdminToken(command)
	var rebuildOptions index.RebuildOptions
	command.Flags().BoolVar(&rebuildOptions.ShouldReplace, "replace", false, "also replace an index that is not outdated")
	command.Flags().BoolVar(&rebuildOptions.SkipsUnreadableMarkers, "skip-unreadable-markers", false,
		"continue although the cluster has lost a marker")
	command.Flags().BoolVar(&rebuildOptions.AllowsMissingExtents, "allow-missing-extents", false,
		"continue although the cluster lacks the bytes of some objects or parts")
	command.Flags().StringVar(&rebuildOptions.KeptBranch, "keep-branch", "",
		"restore this `BRANCH` of a journal that has several, and discard the others")
	command.Flags().TimeVar(&rebuildOptions.Until, "until", time.Time{}, []string{time.RFC3339},
		"discard the changes after this RFC 3339 `TIME`, on the clock of the gateway that wrote them")
	manifestPath := command.Flags().String("manifest", "",
		"after an import, restore the names of the export with this manifest.json `FILE`; - is standard input")
	command.MarkFlagsMutuallyExclusive("until", "manifest")
	command.RunE = func(command *cobra.Command, _ []string) error {
		options, err := flags.loadIndexOptions(command)
		if err == nil && command.Flags().Changed("manifest") {
			rebuildOptions.ExportedIDs, err = readExportedIDs(*manifestPath, command.InOrStdin())
		}
		if err != nil {
			return err
		}
		report, err := index.Rebuild(command.Context(), options, rebuildOptions)
		if err != nil {
			return err
		}
		if report.ForeignCount > 0 {
			command.PrintErrf("Ignored journal videos of another names.key: %d\n", report.ForeignCount)
		}
		if report.MissingExtentCount > 0 {
			command.PrintErrf("Missing extents: %d. `coralreel-s3 fsck` names their objects, which you should delete.\n",
				report.MissingExtentCount)
		}
		if report.IsOutdated {
			command.PrintErrln("Another database has written during the rebuild, so this one is already outdated. No gateway accepts it.")
		}
		fmt.Fprintf(command.OutOrStdout(), "Rebuilt the index up to batch %d of %s.\nObjects: %d\nPages: %d\nSegments: %d\n",
			report.Sequence, report.LastBatchAt.Format(time.RFC3339), report.ObjectCount, report.PageCount, report.SegmentCount)
		return nil
	}
	return command
}

func readExportedIDs(manifestPath string, standardInput io.Reader) (map[string]bool, error) {
	if manifestPath == "-" {
		return archive.ReadS3JournalIDs(standardInput)
	}
	file, err := os.Open(manifestPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return archive.ReadS3JournalIDs(file)
}

func newReplaceMarkersCommand(flags *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "replace-markers",
		Short: "Unblock the index after the cluster has lost one of its markers",
		Long: `Unblock the index after the cluster has lost one of its markers.

It lists the cluster to verify that the database is not outdated, and changes nothing if all markers are readable.`,
		Example: "  CORALREEL_TOKEN=ADMIN_TOKEN coralreel-s3 replace-markers --config s3.toml",
		Args:    cobra.NoArgs,
	}
	flags.requireAdminToken(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		options, err := flags.loadIndexOptions(command)
		if err != nil {
			return err
		}
		replacedCount, err := index.ReplaceMarkers(command.Context(), options)
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Replaced markers: %d\n", replacedCount)
		}
		return err
	}
	return command
}

func newFsckCommand(flags *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "fsck",
		Short: "Compare the index with the store, and find orphaned videos",
		Long: `Compare the index with the store, and find orphaned videos.

It runs beside the gateways. It fails if an extent is missing or the journal does not reproduce the rows, but not for orphans.`,
		Example: "  CORALREEL_TOKEN=ADMIN_TOKEN coralreel-s3 fsck --config s3.toml --delete-orphans",
		Args:    cobra.NoArgs,
	}
	flags.requireAdminToken(command)
	var options index.CheckOptions
	command.Flags().BoolVar(&options.ShouldDeleteOrphans, "delete-orphans", false, "delete the orphans")
	command.Flags().DurationVar(&options.OrphanAge, "min-age", index.DefaultOrphanAge,
		"age from which a video without a row is an orphan; --delete-orphans fails older uploads in progress")
	isJSON := command.Flags().Bool("json", false, "print the report as JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if options.OrphanAge < 0 {
			return commandline.NewUsageError("--min-age=%s is negative", options.OrphanAge)
		}
		return flags.runWithIndex(command, func(names *index.Index) error {
			report, err := names.Check(command.Context(), options)
			if err != nil {
				return err
			}
			if *isJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(report)
			} else {
				printCheckReport(command.OutOrStdout(), report)
			}
			if len(report.MissingExtents)+len(report.Problems) > 0 {
				return fmt.Errorf("the index is inconsistent: missingExtentCount=%d problemCount=%d",
					len(report.MissingExtents), len(report.Problems))
			}
			return err
		})
	}
	return command
}

func printCheckReport(output io.Writer, report index.CheckReport) {
	for _, extent := range report.MissingExtents {
		fmt.Fprintf(output, "missing extent: bucket=%q key=%q uploadID=%q videoID=%s\n",
			extent.Bucket, extent.Key, extent.UploadID, extent.VideoID)
	}
	for _, problem := range report.Problems {
		fmt.Fprintln(output, "problem:", problem)
	}
	fmt.Fprintf(output, "Objects: %d\nExtents: %d\nMissing extents: %d\nOrphans: %d (%s)\nDeleted orphans: %d\n",
		report.ObjectCount, report.ExtentCount, len(report.MissingExtents),
		report.OrphanCount, humanize.Bytes(uint64(report.OrphanBytes)), report.DeletedOrphanCount)
}

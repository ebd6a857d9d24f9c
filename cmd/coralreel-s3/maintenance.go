package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/platform/commandline"
	"github.com/coralreel/coralreel/internal/s3/index"
)

func newCheckpointCommand(flags *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "checkpoint",
		Short:   "Copy all names to the store now, and release the older journal",
		Example: "  coralreel-s3 checkpoint --config s3.toml",
		Args:    cobra.NoArgs,
	}
	trustsDatabase := command.Flags().Bool("trust-database", false, "continue although the journal has other rows than the database")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runWithIndex(command, func(names *index.Index) error {
			if *trustsDatabase {
				return names.OverwriteJournal(command.Context())
			}
			return names.WriteCheckpoint(command.Context())
		})
	}
	return command
}

func newCollectionCommand(flags *globalFlags) *cobra.Command {
	pauseUntil := func(command *cobra.Command, until time.Time) error {
		return flags.runWithIndex(command, func(names *index.Index) error {
			return names.PauseCollection(command.Context(), until)
		})
	}
	pause := &cobra.Command{
		Use:     "pause",
		Short:   "Keep unreferenced videos in the store, as an export needs",
		Example: "  coralreel-s3 collection pause --for 48h",
		Args:    cobra.NoArgs,
	}
	duration := pause.Flags().Duration("for", 24*time.Hour, "time after which collection resumes")
	pause.RunE = func(command *cobra.Command, _ []string) error {
		if *duration <= 0 {
			return commandline.NewUsageError("--for=%s is not positive", *duration)
		}
		until := time.Now().Add(*duration)
		if err := pauseUntil(command, until); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Collection is paused until %s.\n", until.UTC().Format(time.RFC3339))
		return nil
	}
	resume := &cobra.Command{
		Use:     "resume",
		Short:   "End a pause",
		Example: "  coralreel-s3 collection resume",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return pauseUntil(command, time.UnixMilli(0)) },
	}
	return commandline.NewGroupCommand("collection", "Pause and resume garbage collection", pause, resume)
}

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/tools/checker"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

const (
	maxCheckRate         = 10_000
	maxPrintedViolations = 20
)

type checkFlags struct {
	directory, outputPath, recordPath string
	options                           checker.Options
	isJSON                            bool
}

func newCheckCommand() *cobra.Command {
	flags := &checkFlags{}
	command := &cobra.Command{
		Use:   "check",
		Short: "Check a local cluster's promises under load and random faults",
		Long: `Upload, read, block, delete, list and demote videos while a seeded schedule impairs up to a region
plus two machines at a time: it kills, pauses, wipes and cuts them off, fills their disks and injects I/O
errors. It also replaces nodes, leaves failed disks in place once they are repaired, and restarts the
surviving nodes during an outage. Then read every video back, save the record of all requests, and check
it against each promise. The exit code is 1 if any was violated.

Start the cluster with a heat.half_life of a few seconds, so that videos change tiers during the run.
With a delete.retention, such as 20s, the run also restores videos, and lets others expire.`,
		Example: "  coralreel dev up --detach --set heat.half_life=3s\n  coralreel check --seed 7 --duration 5m\n  coralreel check --record .coralreel/history-7.jsonl",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return flags.run(command) },
	}
	addDirectoryFlag(command, &flags.directory)
	flagSet := command.Flags()
	flagSet.Uint64Var(&flags.options.Seed, "seed", 1, "seed of the fault schedule and the videos")
	flagSet.DurationVar(&flags.options.Duration, "duration", time.Minute, "time after which no round of faults starts")
	flagSet.IntVar(&flags.options.MinRoundCount, "rounds", 1, "rounds of faults that run even after --duration")
	flagSet.IntVar(&flags.options.Rate, "rate", 200, "requests per second")
	flagSet.StringVar(&flags.outputPath, "output", "", "`FILE` for the record (default DIR/history-SEED.jsonl)")
	flagSet.StringVar(&flags.recordPath, "record", "", "check the saved record in `FILE`, and use no cluster")
	flagSet.BoolVar(&flags.isJSON, "json", false, "print the report as JSON, and no progress")
	for _, name := range []string{"seed", "duration", "rounds", "rate", "output"} {
		command.MarkFlagsMutuallyExclusive("record", name)
	}
	return command
}

func (flags *checkFlags) run(command *cobra.Command) error {
	if flags.options.Rate < 1 || flags.options.Rate > maxCheckRate || flags.options.Duration <= 0 {
		return newUsageError("--rate=%d --duration=%v: expected 1 to %d, and a positive duration", flags.options.Rate, flags.options.Duration,
			maxCheckRate)
	}
	if flags.recordPath == "" {
		if flags.options.Progress = command.ErrOrStderr(); flags.isJSON {
			flags.options.Progress = io.Discard
		}
		if err := flags.recordHistory(command.Context()); err != nil {
			return err
		}
	}
	file, err := os.Open(flags.recordPath)
	if err != nil {
		return err
	}
	defer file.Close()
	record, err := checker.ReadRecord(file)
	if err != nil {
		return fmt.Errorf("read %s: %w", flags.recordPath, err)
	}
	report := checker.Check(record)
	if flags.isJSON {
		err = json.NewEncoder(command.OutOrStdout()).Encode(report)
	} else {
		printCheckReport(command.OutOrStdout(), report)
	}
	if len(report.Violations) > 0 {
		return fmt.Errorf("%d violations in %s", len(report.Violations), flags.recordPath)
	}
	return err
}

// recordHistory runs the schedule and sets recordPath.
func (flags *checkFlags) recordHistory(ctx context.Context) error {
	directory := resolveDirectory(flags.directory)
	cluster, err := devcluster.Open(directory)
	if err != nil {
		return err
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	flags.recordPath = cmp.Or(flags.outputPath, filepath.Join(directory, fmt.Sprintf("history-%d.jsonl", flags.options.Seed)))
	file, err := os.Create(flags.recordPath)
	if err != nil {
		return err
	}
	flags.options.Cluster, flags.options.Output = cluster.WithExecutable(executable), file
	return errors.Join(checker.Run(ctx, flags.options), file.Close())
}

func printCheckReport(output io.Writer, report checker.Report) {
	for _, operation := range slices.Sorted(maps.Keys(report.Outcomes)) {
		counts, totalCount, statusText := report.Outcomes[operation], 0, ""
		for _, status := range slices.Sorted(maps.Keys(counts)) {
			if totalCount += counts[status]; status != 0 {
				statusText += fmt.Sprintf("  %d: %d", status, counts[status])
			} else if len(counts) > 1 {
				statusText += fmt.Sprintf("  no response: %d", counts[status])
			}
		}
		fmt.Fprintf(output, "%-8s %8d%s\n", operation, totalCount, statusText)
	}
	for _, name := range slices.Sorted(maps.Keys(report.Faults)) {
		fmt.Fprintf(output, "fault    %8d  %s\n", report.Faults[name], name)
	}
	fmt.Fprintf(output, "Verified %.1f MB. The longest repair took %v.\n", float64(report.VerifiedBytes)/1e6,
		report.LongestRepair.Round(time.Millisecond))
	for _, violation := range report.Violations[:min(len(report.Violations), maxPrintedViolations)] {
		fmt.Fprintln(output, violation)
	}
	if len(report.Violations) == 0 {
		fmt.Fprintln(output, "Every promise held.")
	}
}

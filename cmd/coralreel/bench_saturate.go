package main

import (
	"cmp"
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/tools/loadgen"
)

// saturateFlags are the flags of every subcommand of `coralreel bench saturate`.
type saturateFlags struct {
	*benchFlags
	saturation loadgen.Saturation
}

func newBenchSaturateCommand(shared *benchFlags) *cobra.Command {
	flags := &saturateFlags{benchFlags: shared}
	command := newGroupCommand("saturate", "Overload the links between regions with whole videos",
		flags.newOverloadCommand(),
		flags.newClosedLoopCommand("downloads", "Download cold videos concurrently, and resume none", loadgen.PatternCold, loadgen.Saturation.RunDownloads),
		flags.newClosedLoopCommand("uploads", "Upload videos concurrently", loadgen.PatternUploads, loadgen.Saturation.RunUploads))
	command.Long = command.Short + ".\n\nA run fails unless every transfer completes in one response, or gets 503 before its body."
	command.Example = "  coralreel dev bandwidth 200Mbit\n  coralreel bench saturate downloads --size real --region east --concurrency 64"
	flagSet := command.PersistentFlags()
	flagSet.DurationVar(&flags.saturation.Timeout, "timeout", 2*time.Minute, "limit for one transfer with its retries")
	flagSet.DurationVar(&flags.saturation.Window, "window", 5*time.Second, "length of one row of the report")
	flagSet.IntVar(&flags.saturation.MaxRetryCount, "retries", 0, "repetitions, 1 s apart, of a transfer that is refused before its first byte")
	return command
}

func (flags *saturateFlags) newOverloadCommand() *cobra.Command {
	var overload loadgen.Overload
	var capacityMegabytes float64
	command := &cobra.Command{
		Use:     "overload",
		Short:   "Download cold videos at 60%, 250% and 60% of --capacity, and resume with Range",
		Example: "  coralreel bench saturate overload --size real --region east --capacity 60",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if overload.CapacityBytesPerSecond = capacityMegabytes * 1e6; !(capacityMegabytes > 0 && capacityMegabytes <= 1e5) {
				return newUsageError("capacity=%g: pass the MB/s of video at which the links are full, at most 100000", capacityMegabytes)
			}
			if min(overload.Before, overload.After) < 0 || overload.Peak <= 0 {
				return newUsageError("before=%s and after=%s must not be negative, and peak=%s must be positive", overload.Before, overload.After, overload.Peak)
			}
			return flags.runSaturation(command.Context(), loadgen.PatternCold, func() (*loadgen.SaturationResult, error) {
				return flags.saturation.RunOverload(command.Context(), overload)
			})
		},
	}
	flagSet := command.Flags()
	flagSet.Float64Var(&capacityMegabytes, "capacity", 0, "`MB/S` of video at which the links are full")
	flagSet.DurationVar(&overload.Before, "before", 15*time.Second, "length of the first phase at 60%")
	flagSet.DurationVar(&overload.Peak, "peak", 15*time.Second, "length of the phase at 250%")
	flagSet.DurationVar(&overload.After, "after", 90*time.Second, "length of the last phase at 60%")
	return command
}

func (flags *saturateFlags) newClosedLoopCommand(name, short string, pattern loadgen.Pattern,
	runTransfers func(saturation loadgen.Saturation, ctx context.Context, transferCount, concurrency int) (*loadgen.SaturationResult, error),
) *cobra.Command {
	var transferCount, concurrency int
	command := &cobra.Command{
		Use:     name,
		Short:   short,
		Example: "  coralreel bench saturate " + name + " --size real --region east --concurrency 64",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if transferCount < 1 || concurrency < 1 {
				return newUsageError("count=%d and concurrency=%d must be at least 1", transferCount, concurrency)
			}
			return flags.runSaturation(command.Context(), pattern, func() (*loadgen.SaturationResult, error) {
				return runTransfers(flags.saturation, command.Context(), transferCount, concurrency)
			})
		},
	}
	command.Flags().IntVar(&transferCount, "count", 150, "transfers in all")
	command.Flags().IntVar(&concurrency, "concurrency", 32, "transfers in flight")
	return command
}

// runSaturation completes flags.saturation before it calls runTransfers.
func (flags *saturateFlags) runSaturation(ctx context.Context, pattern loadgen.Pattern, runTransfers func() (*loadgen.SaturationResult, error)) error {
	saturation := &flags.saturation
	if saturation.Timeout <= 0 || saturation.Window < time.Second || saturation.MaxRetryCount < 0 {
		return newUsageError("timeout=%s must be positive, window=%s at least 1s, and retries=%d at least 0", saturation.Timeout, saturation.Window, saturation.MaxRetryCount)
	}
	setup, err := flags.resolveSetup(ctx)
	if err != nil {
		return err
	}
	if setup.shard.Count > 1 {
		return newUsageError("saturate runs one instance, and cannot be combined with --shard")
	}
	library, isUploaded, err := setup.findLibrary(pattern)
	if err == nil && !isUploaded {
		err = setup.prepareLibrary(ctx, library, demoteByAPI, getDefaultConcurrency(library.Size), setup.getDefaultLibraryPath())
	}
	if err != nil {
		return err
	}
	saturation.Target, saturation.Library = setup.target, library
	result, err := runTransfers()
	if err != nil {
		return err
	}
	return cmp.Or(flags.printOutput(result, loadgen.FormatSaturation(result)), result.CheckOutcome())
}

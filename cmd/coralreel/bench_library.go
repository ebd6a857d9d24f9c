package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/tools/loadgen"
)

// The values of --demote.
const (
	demoteByAPI    = "api"
	demoteByPolicy = "policy"
	demoteNothing  = "none"
)

type benchPrepareFlags struct {
	*benchFlags
	shape       loadgen.LibraryShape
	seed        uint64
	demoteMode  string
	concurrency uint
	timeout     time.Duration
}

func newBenchPrepareCommand(shared *benchFlags) *cobra.Command {
	flags := &benchPrepareFlags{benchFlags: shared}
	command := &cobra.Command{
		Use:   "prepare",
		Short: "Upload a seeded library, and make its cold part cold",
		Example: `  coralreel bench prepare --cold-videos 500000
  coralreel bench prepare --hot-videos 0 --reserve-videos 0 --cold-videos 10000000 --shard 3/36 --library cold.library`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return flags.runPrepare(command) },
	}
	flagSet := command.Flags()
	flagSet.IntVar(&flags.shape.HotCount, "hot-videos", 0, "size of the hot set (default 3000 for small videos, 20 for real size)")
	flagSet.IntVar(&flags.shape.ReserveCount, "reserve-videos", 0, "cold videos that later drift into the hot set or go viral (default 500 or 20)")
	flagSet.IntVar(&flags.shape.ColdCount, "cold-videos", 0, "cold videos that are read uniformly (default 6000 or 80)")
	flagSet.Uint64Var(&flags.seed, "seed", defaultLibrarySeed, "seed of the videos' sizes and bytes")
	flagSet.StringVar(&flags.demoteMode, "demote", demoteByAPI, "`MODE`: api demotes now, policy waits for the cluster, none does neither")
	flagSet.DurationVar(&flags.timeout, "timeout", time.Hour, "limit for the whole command")
	addConcurrencyFlag(command, &flags.concurrency)
	return command
}

func addConcurrencyFlag(command *cobra.Command, concurrency *uint) {
	command.Flags().UintVar(concurrency, "concurrency", 0, "videos in flight (default 2000 for small videos, 12 for real size)")
}

func (flags *benchPrepareFlags) runPrepare(command *cobra.Command) error {
	setup, err := flags.resolveSetup(command.Context())
	if err != nil {
		return err
	}
	shape := getDefaultShape(setup.size)
	for name, count := range map[string]*int{"hot-videos": &shape.HotCount, "reserve-videos": &shape.ReserveCount, "cold-videos": &shape.ColdCount} {
		if command.Flags().Changed(name) {
			if *count, _ = command.Flags().GetInt(name); *count < 0 {
				return newUsageError("%s=%d must not be negative", name, *count)
			}
		}
	}
	demoteMode := strings.ToLower(strings.TrimSpace(flags.demoteMode))
	if demoteMode != demoteByAPI && demoteMode != demoteByPolicy && demoteMode != demoteNothing {
		return newUsageError("unknown demote=%q: expected api, policy or none", flags.demoteMode)
	}
	path := setup.getDefaultLibraryPath()
	if len(setup.libraryPaths) == 1 {
		path = setup.libraryPaths[0]
	} else if len(setup.libraryPaths) > 1 || path == "" || setup.shard.Count > 1 {
		return newUsageError("pass one --library FILE to write")
	}
	ctx, cancel := context.WithTimeout(command.Context(), flags.timeout)
	defer cancel()
	library := loadgen.NewLibrary(flags.seed, setup.size, shape, setup.shard)
	concurrency := cmp.Or(int(flags.concurrency), getDefaultConcurrency(setup.size))
	if err := setup.prepareLibrary(ctx, library, demoteMode, concurrency, path); err != nil {
		return err
	}
	return flags.printOutput(library.GetShape(), fmt.Sprintf("Wrote the IDs of %d videos to %s\n", len(library.Videos), path))
}

// prepareLibrary saves the IDs before it demotes, so that a failed demotion loses no upload.
// With an empty path it saves nothing.
func (setup benchSetup) prepareLibrary(ctx context.Context, library *loadgen.Library, demoteMode string, concurrency int, path string) error {
	batch := loadgen.Batch{Target: setup.target, Library: library, Concurrency: concurrency, Logger: setup.logger}
	if err := batch.UploadVideos(ctx); err != nil {
		return err
	}
	if path != "" {
		if err := library.Save(path); err != nil {
			return err
		}
	}
	switch demoteMode {
	case demoteByAPI:
		return batch.DemoteVideos(ctx)
	case demoteByPolicy:
		return batch.WaitUntilCold(ctx)
	default:
		return nil
	}
}

func newBenchVerifyCommand(flags *benchFlags) *cobra.Command {
	var concurrency uint
	command := &cobra.Command{
		Use:     "verify",
		Short:   "Read a whole library back and compare every byte",
		Example: "  coralreel bench verify\n  coralreel bench verify --library cold.library --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			setup, err := flags.resolveSetup(command.Context())
			if err != nil {
				return err
			}
			library, err := setup.loadLibrary()
			if err != nil {
				return err
			}
			batch := loadgen.Batch{Target: setup.target, Library: library, Logger: setup.logger}
			batch.Concurrency = cmp.Or(int(concurrency), getDefaultConcurrency(library.Size))
			verification, err := batch.VerifyVideos(command.Context(), setup.shard)
			if err != nil {
				return err
			}
			text := fmt.Sprintf("Verified %d of %d videos, %s\n", verification.VerifiedCount, verification.VideoCount, humanize.Bytes(uint64(verification.VerifiedBytes)))
			if verification.VerifiedCount < verification.VideoCount {
				err = fmt.Errorf("verify: failures=%v, the first: %s", verification.Failures, verification.FirstFailure)
			}
			return cmp.Or(flags.printOutput(verification, text), err)
		},
	}
	addConcurrencyFlag(command, &concurrency)
	return command
}

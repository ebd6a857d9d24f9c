package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/tools/loadgen"
)

const defaultLibrarySeed = 1

// benchFlags are the flags that bench shares with its subcommands.
type benchFlags struct {
	command               *cobra.Command
	target                *targetFlags
	libraryPaths, regions []string
	size, shard           string
	isJSON                bool
}

// benchSetup is the parsed form of benchFlags.
type benchSetup struct {
	target       loadgen.Target
	directory    string // empty unless the cluster is local
	libraryPaths []string
	size         loadgen.SizeClass
	isSizeGiven  bool
	shard        loadgen.Shard
	logger       *slog.Logger
}

func addBenchFlags(command *cobra.Command) *benchFlags {
	flags := &benchFlags{command: command, target: addTargetFlags(command)}
	flagSet := command.PersistentFlags()
	flagSet.StringSliceVar(&flags.libraryPaths, "library", nil, "library `FILE` (repeatable or comma-separated; default DIR/bench-SIZE.library)")
	flagSet.StringVar(&flags.size, "size", loadgen.SizeSmall.String(), "`SIZE` of the videos: small (mean 8.3 KB) or real (mean 8.3 MB)")
	flagSet.StringSliceVar(&flags.regions, "region", nil, "send requests only from this `REGION` (repeatable or comma-separated)")
	flagSet.StringVar(&flags.shard, "shard", "0/1", "do part `INDEX/COUNT` of the work; INDEX starts at 0")
	flagSet.BoolVar(&flags.isJSON, "json", false, "print JSON, and no progress")
	return flags
}

func (flags *benchFlags) resolveSetup(ctx context.Context) (benchSetup, error) {
	setup := benchSetup{libraryPaths: flags.libraryPaths, isSizeGiven: flags.command.PersistentFlags().Changed("size")}
	var sizeErr, shardErr error
	setup.size, sizeErr = loadgen.ParseSizeClass(flags.size)
	setup.shard, shardErr = loadgen.ParseShard(flags.shard)
	if err := errors.Join(sizeErr, shardErr); err != nil {
		return setup, newUsageError("%v", err)
	}
	logOptions := &slog.HandlerOptions{}
	if flags.isJSON {
		logOptions.Level = slog.LevelWarn
	}
	setup.logger = slog.New(slog.NewTextHandler(flags.command.ErrOrStderr(), logOptions))

	cluster, err := flags.target.resolve()
	if err == nil && len(cluster.Nodes) == 0 {
		cluster, err = cluster.discoverNodes(ctx)
	}
	setup.directory = cluster.Directory
	setup.target = loadgen.Target{Token: cluster.Token, ClientRegions: flags.regions}
	for _, node := range cluster.Nodes {
		setup.target.Nodes = append(setup.target.Nodes, loadgen.Node{Name: node.Name, Region: node.Region, URL: node.URL, AdminURL: node.AdminURL})
	}
	return setup, err
}

func (flags *benchFlags) printOutput(value any, text string) error {
	if flags.isJSON {
		return json.NewEncoder(flags.command.OutOrStdout()).Encode(value)
	}
	_, err := fmt.Fprint(flags.command.OutOrStdout(), text)
	return err
}

// getDefaultLibraryPath is empty unless the cluster is local.
func (setup benchSetup) getDefaultLibraryPath() string {
	if setup.directory == "" {
		return ""
	}
	return filepath.Join(setup.directory, "bench-"+setup.size.String()+".library")
}

// loadLibrary reads the files that --library names, or else the local cluster's default library.
func (setup benchSetup) loadLibrary() (*loadgen.Library, error) {
	paths := setup.libraryPaths
	if len(paths) == 0 {
		if setup.directory == "" {
			return nil, newUsageError("pass --library: only a local cluster has a default")
		}
		paths = []string{setup.getDefaultLibraryPath()}
	}
	library, err := loadgen.LoadLibrary(paths...)
	if err == nil && setup.isSizeGiven && library.Size != setup.size {
		return nil, newUsageError("size=%s conflicts with the library's size=%s", setup.size, library.Size)
	}
	return library, err
}

// findLibrary returns an existing library, or else the default one, which has yet to be uploaded.
func (setup benchSetup) findLibrary(pattern loadgen.Pattern) (library *loadgen.Library, isUploaded bool, err error) {
	if len(setup.libraryPaths) == 0 && pattern == loadgen.PatternUploads {
		return &loadgen.Library{Seed: defaultLibrarySeed, Size: setup.size}, true, nil
	}
	if len(setup.libraryPaths) > 0 || setup.directory != "" || setup.shard.Count > 1 {
		library, err = setup.loadLibrary()
		if len(setup.libraryPaths) > 0 || setup.shard.Count > 1 || !errors.Is(err, fs.ErrNotExist) {
			return library, true, err
		}
	}
	return loadgen.NewLibrary(defaultLibrarySeed, setup.size, getDefaultShape(setup.size), setup.shard), false, nil
}

// getDefaultShape returns a library that a local cluster stores in seconds: 80 MB small, 1 GB real size.
func getDefaultShape(size loadgen.SizeClass) loadgen.LibraryShape {
	return selectBySize(size,
		loadgen.LibraryShape{HotCount: 3000, ReserveCount: 500, ColdCount: 6000},
		loadgen.LibraryShape{HotCount: 20, ReserveCount: 20, ColdCount: 80})
}

func getDefaultConcurrency(size loadgen.SizeClass) int { return selectBySize(size, 2000, 12) }

func selectBySize[T any](size loadgen.SizeClass, smallValue, realValue T) T {
	if size == loadgen.SizeReal {
		return realValue
	}
	return smallValue
}

//go:build linux

// Command bench compares Coralreel with nginx, SeaweedFS and MinIO on the same cores, with the same
// videos and the same load generator. The systems of a row take turns, and only the one being measured
// runs on the server cores. Every server listens on loopback only. See bench/README.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/tools/devcluster"
	"github.com/coralreel/coralreel/internal/tools/loadgen"
	"github.com/coralreel/coralreel/internal/tools/loadgen/affinity"
)

const (
	defaultRepeatCount       = 3
	maxDefaultServerCores    = 4
	clientCoresPerServerCore = 2
)

// comparison holds the settings of one invocation.
type comparison struct {
	serverCores, clientCores []int
	rowNames, systemNames    []string
	repeatCount              int
	duration, mixDuration    time.Duration
	basePort                 int
	nodesPerRegion           int
	coldVideoCount           int
	expectedPeakRate         float64
	settings                 []string
	executable               string
	baselineExecutable       string
	directory                string
	logger                   *slog.Logger
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	c := &comparison{logger: slog.New(slog.NewTextHandler(os.Stderr, nil))}
	var serverCoreList string
	var isJSON bool
	command := &cobra.Command{
		Use:               "bench",
		Short:             "Compare Coralreel with nginx, SeaweedFS and MinIO, which must be on PATH",
		Args:              cobra.NoArgs,
		SilenceUsage:      true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
		RunE: func(command *cobra.Command, _ []string) error {
			if err := c.assignCores(serverCoreList); err != nil {
				return err
			}
			results, err := c.runRows(command.Context())
			if isJSON {
				return errors.Join(err, json.NewEncoder(os.Stdout).Encode(results))
			}
			fmt.Print(formatResults(results))
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&serverCoreList, "server-cores", "", "`LIST` of cores for the measured system; the others generate load (default a third, at most 4)")
	flags.StringSliceVar(&c.rowNames, "rows", nil,
		"rows to run: hot-small, hot-small-tls, hot-real, hot-tls, cold-small, cold-real, upload, mix, mix-real, mix-tls (default all)")
	flags.StringSliceVar(&c.systemNames, "systems", nil,
		"systems to run: coralreel, coralreel-routed, baseline, sendfile, nginx, seaweedfs, seaweedfs-degraded, minio (default all)")
	flags.IntVar(&c.repeatCount, "repeats", defaultRepeatCount, "runs of each system in each row")
	flags.DurationVar(&c.duration, "duration", 5*time.Second, "measured interval of a run")
	flags.DurationVar(&c.mixDuration, "mix-duration", loadgen.MinSteadyLength,
		"warm-up, and least measured interval, of Coralreel's mixes; shorter ones are not steady")
	flags.IntVar(&c.basePort, "base-port", 18000,
		"first of 1,000 loopback ports; in the cold rows SeaweedFS also takes this port + 10983 and + 10993")
	flags.IntVar(&c.nodesPerRegion, "nodes-per-region", devcluster.DefaultNodesPerRegion, "size of the Coralreel cluster")
	flags.IntVar(&c.coldVideoCount, "cold-videos", 100_000, "size of the cold library in the mix and cold-small rows")
	flags.Float64Var(&c.expectedPeakRate, "expected-peak", 0, "reads/s at which the mix row starts Coralreel's search (default: calibrated)")
	flags.StringArrayVar(&c.settings, "set", nil, "`KEY=VALUE` for Coralreel, over those of the row")
	flags.StringVar(&c.executable, "coralreel", "", "`PATH` of the binary (default built from this module)")
	flags.StringVar(&c.baselineExecutable, "baseline", "", "`PATH` of another build, which runs as the system baseline")
	flags.StringVar(&c.directory, "dir", os.TempDir(), "parent `DIR` of the servers' data, which needs 10 GB on a real disk")
	flags.BoolVar(&isJSON, "json", false, "print JSON")
	command.AddCommand(newSendfileCommand())
	return command
}

// assignCores divides this process's cores, and moves this process to the clients' share.
func (c *comparison) assignCores(serverCoreList string) error {
	availableCores, err := affinity.GetCores(os.Getpid())
	if err != nil {
		return err
	}
	c.serverCores = availableCores[:min(maxDefaultServerCores, max(1, len(availableCores)/(1+clientCoresPerServerCore)))]
	if serverCoreList != "" {
		if c.serverCores, err = affinity.ParseCores(serverCoreList); err != nil {
			return err
		}
	}
	if c.clientCores = affinity.ExcludeCores(availableCores, c.serverCores); len(c.clientCores) == 0 {
		return fmt.Errorf("serverCores=%v leave none of availableCores=%v for the load generator", c.serverCores, availableCores)
	}
	return affinity.SetCores(os.Getpid(), c.clientCores)
}

// runRows returns the results so far even if a row fails, and then keeps that row's logs.
func (c *comparison) runRows(ctx context.Context) (results []systemResult, err error) {
	if c.repeatCount < 1 {
		return nil, fmt.Errorf("repeats=%d: expected at least 1", c.repeatCount)
	}
	rows, err := selectRows(listRows(c.coldVideoCount, c.baselineExecutable != ""), c.rowNames, c.systemNames)
	if err != nil {
		return nil, err
	}
	if err := findPrograms(rows); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(c.directory, "coralreel-bench-")
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil && ctx.Err() == nil {
			err = fmt.Errorf("%w\nlogs and data remain in %s", err, directory)
		} else {
			err = errors.Join(err, os.RemoveAll(directory))
		}
	}()
	if c.directory, err = filepath.Abs(directory); err != nil {
		return nil, err
	}
	if err := os.Chmod(directory, 0o755); err != nil { // nginx started by root serves as another user
		return nil, err
	}
	if err := c.createCertificate(ctx); err != nil {
		return nil, err
	}
	for _, r := range rows {
		rowResults, err := c.runRow(ctx, r)
		if err != nil {
			return results, fmt.Errorf("row=%s: %w", r.name, err)
		}
		results = append(results, rowResults...)
	}
	return results, nil
}

func runProgram(command *exec.Cmd) error {
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("run %s: %w: %s", command, err, output)
	}
	return nil
}

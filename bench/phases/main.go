//go:build linux

// Command phases runs one phase of a benchmark on a local cluster, and reports when the nodes finished it and where
// their time went. On separate machines, `phases record` samples each server, and `phases report` reads those samples.
// bench/README.md describes the output, and journal/where-the-time-goes.md has results.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"time"

	"github.com/coralreel/coralreel/internal/tools/loadgen"
	"github.com/coralreel/coralreel/internal/tools/loadgen/affinity"
)

type options struct {
	directory, name, progressSeries string
	coreList                        string
	serverCores, clientCores        []int
	interval                        time.Duration
	hasBenchResult                  bool
	commandLine                     []string
}

func parseOptions(arguments []string) (parsed options, err error) {
	flags := flag.NewFlagSet("phases", flag.ExitOnError)
	flags.StringVar(&parsed.directory, "dir", os.Getenv("CORALREEL_DIR"), "the directory of the local cluster")
	flags.StringVar(&parsed.name, "name", "phase", "the label of the report")
	flags.StringVar(&parsed.progressSeries, "progress", "", "the series of /metrics whose last change marks a node's finish")
	flags.StringVar(&parsed.coreList, "cores", "", "the cores of the nodes, as for taskset")
	flags.DurationVar(&parsed.interval, "interval", time.Second, "the time between samples, and so the resolution of finish times")
	flags.BoolVar(&parsed.hasBenchResult, "bench-result", false, "the command prints the result of `coralreel bench --json`; omit its warm-up")
	if err := flags.Parse(arguments); err != nil {
		return parsed, err
	}
	parsed.commandLine = flags.Args()
	if parsed.directory == "" || parsed.progressSeries == "" || parsed.interval <= 0 || len(parsed.commandLine) == 0 {
		return parsed, errors.New("expected --dir, --progress, --cores, a positive --interval, and then a command")
	}
	if parsed.serverCores, err = affinity.ParseCores(parsed.coreList); err != nil {
		return parsed, err
	}
	parsed.clientCores, err = affinity.GetCores(os.Getpid())
	return parsed, err
}

func main() {
	if err := runCommand(context.Background(), os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func runCommand(ctx context.Context, arguments []string) error {
	if len(arguments) > 0 {
		switch arguments[0] {
		case "record":
			return recordMachine(ctx, arguments[1:], os.Stdout)
		case "report":
			return reportMachines(arguments[1:], os.Stdout)
		}
	}
	parsed, err := parseOptions(arguments)
	if err != nil {
		return err
	}
	return measurePhase(ctx, parsed)
}

func measurePhase(ctx context.Context, parsed options) error {
	profiler, err := startProfiler(parsed.coreList)
	if err != nil {
		return err
	}
	defer profiler.removeProfile()
	var output bytes.Buffer
	command := exec.CommandContext(ctx, parsed.commandLine[0], parsed.commandLine[1:]...)
	command.Stdout, command.Stderr = &output, os.Stderr
	sampler := newSampler(parsed)
	startTime, err := sampler.sampleDuring(ctx, command.Run)
	elapsed := time.Since(startTime)
	profiler.stopRecording()
	if err != nil {
		return fmt.Errorf("phase=%s: %w", parsed.name, err)
	}
	var result loadgen.Result
	if parsed.hasBenchResult {
		if err := json.Unmarshal(output.Bytes(), &result); err != nil {
			return fmt.Errorf("phase=%s: decode the command's output: %w", parsed.name, err)
		}
		startTime, elapsed = result.StartAt.Add(result.Workload.WarmUp), result.Workload.Duration
	}
	summary, err := summarizePhase(sampler.nodeSamples, startTime)
	if err != nil {
		return fmt.Errorf("phase=%s progress=%s: %w", parsed.name, parsed.progressSeries, err)
	}
	cutoffTime := startTime.Add(summary.finishP90)
	shares, err := profiler.readShares(ctx, sampler.nodeProcessIDs, startTime, cutoffTime)
	if err != nil {
		return err
	}
	cores := measureIncrease(sampler.coreSamples, startTime, cutoffTime)
	getBusyPercent := func(index int) float64 { return 100 - 100*cores[index]/summary.finishP90.Seconds() }
	fmt.Printf("%s %.1fs %s\n busy=%.0f%% clients=%.0f%% %s\n", parsed.name, elapsed.Seconds(), summary,
		getBusyPercent(serverIdleSeconds), getBusyPercent(clientIdleSeconds), formatShares(shares))
	if parsed.hasBenchResult {
		fmt.Print(formatRequests(&result))
	}
	return nil
}

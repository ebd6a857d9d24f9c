//go:build linux

package main

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/coralreel/coralreel/internal/tools/loadgen"
)

const samplesExtension = ".jsonl"

// reportMachines prints one phase of a run on separate machines. Each operand is the samples of a server, or a generator's result.
func reportMachines(arguments []string, output io.Writer) error {
	flags := flag.NewFlagSet("phases report", flag.ExitOnError)
	phases := strings.Join(slices.Sorted(maps.Keys(progressSeriesByPhase)), ", ")
	phase := flags.String("phase", "reads", "one of "+phases)
	startSeconds := flags.Int64("start", 0, "the phase's start in Unix seconds, if no generator's result gives it")
	endSeconds := flags.Int64("end", 0, "its end")
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	if progressSeriesByPhase[*phase] == "" {
		return fmt.Errorf("phase=%q: expected one of %s", *phase, phases)
	}
	var samplePaths []string
	var results []*loadgen.Result
	for _, path := range flags.Args() {
		if filepath.Ext(path) == samplesExtension {
			samplePaths = append(samplePaths, path)
			continue
		}
		result, err := loadgen.LoadResult(path)
		if err != nil {
			return err
		}
		results = append(results, result)
	}
	startTime, endTime, requests := time.Unix(*startSeconds, 0), time.Unix(*endSeconds, 0), ""
	if len(results) > 0 {
		merged, err := loadgen.MergeResults(results)
		if err != nil {
			return err
		}
		startTime = merged.StartAt.Add(merged.Workload.WarmUp)
		endTime, requests = startTime.Add(merged.Workload.Duration), formatRequests(merged)
	}
	if !endTime.After(startTime) {
		return errors.New("expected the generators' results, or --start and a later --end")
	}
	samplesByName := map[string][]sample{}
	for _, path := range samplePaths {
		samples, err := loadSamples(path, *phase, endTime)
		if err != nil {
			return err
		}
		if samples[0].time.After(startTime) { // The kernel's accounts do not start at zero with the samples.
			return fmt.Errorf("path=%q starts at unixSeconds=%d, after the phase: expected a later --start", path, samples[0].time.Unix())
		}
		samplesByName[strings.TrimSuffix(path, samplesExtension)] = samples
	}
	summary, err := summarizePhase(samplesByName, startTime)
	if err != nil {
		return fmt.Errorf("phase=%s: %w", *phase, err)
	}
	_, err = fmt.Fprintf(output, "%s %.1fs %s\n mean: %s\n most stolen tenth: %s\n%s", *phase, endTime.Sub(startTime).Seconds(), summary,
		formatCoreShares(summary.untilP90, summary.finishP90), formatCoreShares(summary.mostStolen, summary.finishP90), requests)
	return err
}

// formatCoreShares divides a machine's cores. The network's share is the remainder, because a tickless kernel only samples busy times.
func formatCoreShares(increase counters, elapsed time.Duration) string {
	var percents counters
	percents.addScaled(increase, 100/elapsed.Seconds())
	nodes, disk, steal, idle := percents.getCPUSeconds(), percents[ioWaitSeconds], percents[stealSeconds], percents[serverIdleSeconds]
	return fmt.Sprintf("nodes=%.0f%% network=%.0f%% disk=%.0f%% steal=%.0f%% idle=%.0f%%", nodes, max(0, 100-nodes-disk-steal-idle), disk, steal, idle)
}

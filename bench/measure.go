//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/tools/loadgen"
)

const (
	librarySeed = 1
	// CPU time per request falls as a server gets busier, because more work shares each wake-up. So the
	// systems are compared at equal utilization, not at equal rates.
	targetUtilization       = 0.7
	maxCalibrationStepCount = 8
	maxCalibrationGrowth    = 4.0
	calibrationBackoff      = 0.7
	calibrationTolerance    = 0.08
	calibrationInterval     = 1500 * time.Millisecond
	warmUpInterval          = time.Second
	// The last pass takes a cached chunk past the sends that copy it.
	warmingPassCount     = 5
	maxWarmingNodeCount  = 6
	smallReadConcurrency = 64
	realConcurrency      = 32
	// The first search for a peak starts from the calibrated rate, and each later one from the last peak.
	firstPeakStep = 1.25
	laterPeakStep = 1.059
)

// server is a running system that holds a row's library.
type server interface {
	// runWorkload fills in the target, and keeps the system on the server cores only while it runs.
	runWorkload(ctx context.Context, options loadgen.Options, shouldFailNode bool) (*loadgen.Result, error)
	stopServer() error
}

// measuredSystem is one system in a running row.
type measuredSystem struct {
	entry
	server   server
	library  *loadgen.Library
	rate     float64
	peakStep float64
}

func (c *comparison) runRow(ctx context.Context, r row) (results []systemResult, err error) {
	rowDirectory := filepath.Join(c.directory, r.name)
	var systems []*measuredSystem
	defer func() {
		for _, current := range systems {
			err = errors.Join(err, current.server.stopServer())
		}
		if err == nil {
			err = os.RemoveAll(rowDirectory)
		}
	}()
	for _, e := range r.entries {
		c.logger.Info("start", "row", r.name, "system", e.systemName)
		current := &measuredSystem{entry: e, rate: r.initialRate, peakStep: firstPeakStep}
		current.library = loadgen.NewLibrary(librarySeed, r.size, e.shape, loadgen.Shard{Count: 1})
		current.server, err = c.startServer(ctx, r, current, filepath.Join(rowDirectory, e.systemName))
		if current.server != nil {
			systems = append(systems, current)
		}
		switch {
		case r.ratePerCore > 0:
			current.rate = r.ratePerCore * float64(len(c.serverCores))
		case e.pattern == loadgen.PatternMix && c.expectedPeakRate > 0:
			current.rate, current.peakStep = c.expectedPeakRate, laterPeakStep
		case err == nil:
			err = c.calibrateRate(ctx, current)
		}
		if err != nil {
			return nil, fmt.Errorf("system=%s: %w", e.systemName, err)
		}
		results = append(results, systemResult{Row: r.name, System: e.systemName, Workload: e.pattern, Unit: r.unit})
	}
	for range c.repeatCount {
		for index, current := range systems {
			run, err := c.measureRun(ctx, r, current)
			if err != nil {
				return nil, fmt.Errorf("system=%s: %w", current.systemName, err)
			}
			c.logger.Info("run", "row", r.name, "system", current.systemName, "value", formatValue(run.Value), "unit", r.unit, "rate", run.Rate)
			results[index].addRun(run)
		}
	}
	return results, nil
}

// startServer may return a server together with an error; the caller then still stops it.
func (c *comparison) startServer(ctx context.Context, r row, current *measuredSystem, directory string) (server, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	if current.isCoralreel() {
		return c.startCoralreel(ctx, r, current, directory)
	}
	p := &peer{comparison: c, directory: directory, library: current.library, entry: current.entry, usesTLS: r.usesTLS}
	starters := map[string]func(context.Context) error{
		systemSendfile: p.startSendfile, systemNginx: p.startNginx, systemMinIO: p.startMinIO,
		systemSeaweedFS: p.startSeaweedFS, systemSeaweedFSDegraded: p.startSeaweedFS,
	}
	if err := starters[current.systemName](ctx); err != nil {
		return p, err
	}
	if err := warmCaches(ctx, p.target, p.library); err != nil {
		return p, err
	}
	return p, p.pinProcesses(c.clientCores)
}

func (current *measuredSystem) runAtRate(ctx context.Context, rate float64, warmUp, duration time.Duration, shouldFailNode bool) (*loadgen.Result, error) {
	options := loadgen.Options{
		Library: current.library, Shard: loadgen.Shard{Count: 1}, Logger: slog.New(slog.DiscardHandler),
		Workload: loadgen.Workload{Pattern: current.pattern, Rate: rate, WarmUp: warmUp, Duration: duration, IsRouted: current.systemName == systemRouted},
	}
	result, err := current.server.runWorkload(ctx, options, shouldFailNode)
	if err != nil {
		return nil, err
	}
	return result, result.CheckIntegrity()
}

// warmCaches reads the hot set through every node. Left to the workload, the 30 caches of a cluster
// fill with the rare videos only after minutes, and the row measures misses.
func warmCaches(ctx context.Context, target loadgen.Target, library *loadgen.Library) error {
	if shape := library.GetShape(); shape.HotCount == 0 || shape.ColdCount > 0 {
		return nil
	}
	var nodes errgroup.Group
	nodes.SetLimit(maxWarmingNodeCount)
	for _, node := range target.Nodes {
		batch := loadgen.Batch{Target: target, Library: library, Concurrency: getConcurrency(library, smallReadConcurrency), Logger: slog.New(slog.DiscardHandler)}
		batch.Target.Nodes = []loadgen.Node{node}
		nodes.Go(func() error { return warmCache(ctx, batch) })
	}
	return nodes.Wait()
}

func warmCache(ctx context.Context, batch loadgen.Batch) error {
	for range warmingPassCount {
		verification, err := batch.VerifyVideos(ctx, loadgen.Shard{Count: 1})
		if err == nil && verification.VerifiedCount != len(batch.Library.Videos) {
			err = fmt.Errorf("verification=%+v", verification)
		}
		if err != nil {
			return fmt.Errorf("warm cache: node=%s: %w", batch.Target.Nodes[0].Name, err)
		}
	}
	return nil
}

func getConcurrency(library *loadgen.Library, smallConcurrency int) int {
	if library.Size == loadgen.SizeReal {
		return realConcurrency
	}
	return smallConcurrency
}

// calibrateRate steers the rate until the servers, or else the generator, reach targetUtilization.
func (c *comparison) calibrateRate(ctx context.Context, current *measuredSystem) error {
	maxRate := math.Inf(1)
	for range maxCalibrationStepCount {
		result, err := current.runAtRate(ctx, current.rate, warmUpInterval, calibrationInterval, false)
		if err != nil {
			return err
		}
		clientUtilization := result.Client.CPUSeconds / calibrationInterval.Seconds() / float64(len(c.clientCores))
		growth := min(maxCalibrationGrowth, targetUtilization/max(c.getUtilization(result), clientUtilization))
		// A disk, for example, saturates before the cores do.
		if result.Summary.IsSaturated || len(result.Failures) > 0 {
			maxRate = current.rate * calibrationBackoff
		}
		previousRate := current.rate
		if current.rate = math.Ceil(min(maxRate, current.rate*growth)); math.Abs(current.rate/previousRate-1) < calibrationTolerance {
			break
		}
	}
	return nil
}

func (c *comparison) getUtilization(result *loadgen.Result) float64 {
	return result.Summary.Servers.CPUSeconds / result.Workload.Duration.Seconds() / float64(len(c.serverCores))
}

func (c *comparison) measureRun(ctx context.Context, r row, current *measuredSystem) (runResult, error) {
	warmUp, duration := loadgen.HotAge, max(c.duration, loadgen.WindowLength)
	isMix := current.pattern == loadgen.PatternMix
	if isMix && current.isCoralreel() { // The warm-up lasts until the policy demotes its first uploads.
		warmUp, duration = c.mixDuration, max(c.duration, c.mixDuration)
	}
	if r.getValue != nil {
		if !isMix {
			warmUp, duration = warmUpInterval, c.duration
		}
		result, err := current.runAtRate(ctx, current.rate, warmUp, duration, isMix)
		if err != nil {
			return runResult{}, err
		}
		if result.Summary.ReadCount+result.Summary.UploadCount == 0 {
			return runResult{}, fmt.Errorf("no request succeeded: failures=%v", result.Failures)
		}
		// A short run classifies no read as hot, and a peer neither rebuilds nor demotes.
		result.Summary.Warnings = slices.DeleteFunc(result.Summary.Warnings, func(warning string) bool {
			return strings.HasPrefix(warning, "no read was hot") || !current.isCoralreel() && strings.Contains(warning, "standard mix")
		})
		return runResult{r.getValue(result.Summary), current.rate, c.getUtilization(result), result.Summary}, nil
	}
	peak, err := loadgen.FindPeakNear(current.rate, current.peakStep, len(c.serverCores), func(rate float64) (*loadgen.Result, error) {
		result, err := current.runAtRate(ctx, rate, warmUp, duration, true)
		if err == nil {
			c.logger.Info("trial", "system", current.systemName, "rate", rate, "violations", result.Summary.Violations)
		}
		return result, err
	})
	if err != nil {
		return runResult{}, err
	}
	if peak.Rate == 0 {
		return runResult{}, fmt.Errorf("no rate held the limits: trialCount=%d lastViolations=%q", len(peak.Trials), peak.Result.Summary.Violations)
	}
	current.rate, current.peakStep = peak.Rate, laterPeakStep
	return runResult{peak.ReadsPerCore, peak.Rate, c.getUtilization(peak.Result), peak.Result.Summary}, nil
}

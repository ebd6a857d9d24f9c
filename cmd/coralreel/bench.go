package main

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/tools/devcluster"
	"github.com/coralreel/coralreel/internal/tools/loadgen"
	"github.com/coralreel/coralreel/internal/tools/loadgen/affinity"
	"github.com/coralreel/coralreel/internal/tools/loadgen/localrun"
)

const (
	defaultSmallRate = 3000
	defaultRealRate  = 30
	// The default peak rates of the transient workloads. A real-size base rate must be a larger share of
	// its peak to keep a video hot.
	defaultSmallPeakRate, defaultSmallBaseShare = 18000.0, 0.1
	defaultRealPeakRate, defaultRealBaseShare   = 120.0, 0.25
	defaultOverloadFactor                       = 1.2
)

// benchRunFlags are the flags of `coralreel bench` itself.
type benchRunFlags struct {
	*benchFlags
	workload             loadgen.Workload
	pattern, startAt     string
	faultName, coreList  string
	proxyURL             string
	slowShare            float64
	slowSeed             uint64
	shouldSearchPeakRate bool
	isBrief              bool
}

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure a cluster under open-loop load, and verify every byte",
		Long: `Measure a cluster under open-loop load, and verify every byte.

Without --library, bench first uploads a modest library; a local cluster keeps it for later runs.
It fails if a read returns wrong bytes or 404, if a view is truncated, if a mix of at least 1m is
not steady, or if a transient workload misses a limit. Any other missed limit is only reported.`,
		Example: `  coralreel bench
  coralreel bench --workload viral --viral-rate 20000 --viral-ramp 0s
  coralreel bench --workload move --size real
  coralreel bench --workload feed --region east --proxy http://127.0.0.1:8080
  coralreel bench --pin-cores 0-3 --fault kill --find-peak`,
		Args: cobra.NoArgs,
	}
	flags := &benchRunFlags{benchFlags: addBenchFlags(command)}
	flagSet := command.Flags()
	flagSet.StringVar(&flags.pattern, "workload", string(loadgen.PatternMix),
		"`NAME`: mix, feed, hot, cold, uploads, viral, or the transient step, ramp, move or overload")
	flagSet.Float64Var(&flags.workload.Rate, "rate", 0,
		"reads (or uploads) per second over all shards (default 3000 for small videos, 30 for real size; transient: 18000 and 120)")
	flagSet.Float64Var(&flags.workload.BaseRate, "base-rate", 0, "reads per second of a transient workload outside its peak "+
		"(default a tenth of --rate for small videos, a quarter for real size; overload: --rate / 1.2)")
	flagSet.DurationVar(&flags.workload.Duration, "duration", 2*loadgen.WindowLength,
		"length of the measured interval; step and ramp default to 50s, move to 80s, overload to 110s, and --find-peak on the mix to 1m")
	flagSet.DurationVar(&flags.workload.WarmUp, "warm-up", loadgen.HotAge, "unmeasured load before it; a transient workload defaults to 0s")
	flagSet.DurationVar(&flags.workload.OverloadLength, "overload-length", 0, "time for which the overload workload sends --rate (default 1m)")
	flagSet.BoolVar(&flags.workload.HasRetries, "retries", false,
		"act like players: time out after 2s, open a connection when none is idle, and retry three times")
	flagSet.BoolVar(&flags.workload.HasRetryBudget, "retry-budget", false, "with --retries, limit them by the Go client's budget")
	flagSet.Float64Var(&flags.workload.Viral.Rate, "viral-rate", 0,
		"final reads per second of viral videos, on top of the workload (default --rate for the viral and ramp workloads)")
	flagSet.IntVar(&flags.workload.Viral.VideoCount, "viral-videos", 1, "number of videos that share --viral-rate")
	flagSet.DurationVar(&flags.workload.Viral.Ramp, "viral-ramp", 0, "length of the rise to --viral-rate; 0s is a step (default: until the end)")
	flagSet.DurationVar(&flags.workload.Viral.Delay, "viral-delay", 0, "time from the start of the measured interval to the viral reads")
	flagSet.BoolVar(&flags.workload.Viral.IsLargest, "viral-largest", false, "make the library's largest reserve videos viral")
	flagSet.StringVar(&flags.proxyURL, "proxy", "", "send the requests of one --region through the proxy at this `URL`")
	flagSet.BoolVar(&flags.workload.IsRouted, "routed", false, "send each read, except viral ones, to a node that stores its video")
	flagSet.BoolVar(&flags.workload.IsSteered, "steered", false, "take each read's nodes from /v1/play-urls, ten videos at a time")
	flagSet.BoolVar(&flags.workload.HasViewerConnections, "viewer-connections", false,
		"with --steered, open new connections for each ten reads, as a new viewer does")
	flagSet.BoolVar(&flags.workload.IsCapped, "capped", false, "in the feed, prefetch the prefetch_bytes of /v1/play-urls")
	flagSet.BoolVar(&flags.workload.IsPlain, "plain-client", false, "enter at a random node, and hedge only if it has stopped responding")
	flagSet.Float64Var(&flags.slowShare, "slow-share", 0, "starve this `SHARE` of a local cluster's nodes, such as 0.2, and other ones every 15 s")
	flagSet.Uint64Var(&flags.slowSeed, "slow-seed", 1, "seed of the nodes and the stalls of --slow-share")
	flagSet.StringVar(&flags.startAt, "start-at", "", "common start `TIME` of several instances, in Unix seconds or RFC 3339")
	flagSet.StringVar(&flags.faultName, "fault", "", "`kill|pause` the busiest node of a local cluster 10 s into the measured interval")
	flagSet.StringVar(&flags.coreList, "pin-cores", "", "pin a local cluster's nodes and controllers to a `LIST` such as 0-3")
	flagSet.BoolVar(&flags.shouldSearchPeakRate, "find-peak", false, "search, from --rate on, the highest rate that holds the limits")
	flagSet.BoolVar(&flags.isBrief, "brief", false, "print the report as one line")
	command.MarkFlagsMutuallyExclusive("brief", "find-peak")
	command.MarkFlagsMutuallyExclusive("proxy", "routed", "steered")
	command.RunE = func(command *cobra.Command, _ []string) error { return flags.runBenchmark(command) }
	command.AddCommand(newBenchPrepareCommand(flags.benchFlags), newBenchVerifyCommand(flags.benchFlags), newBenchMergeCommand(flags.benchFlags),
		newBenchSaturateCommand(flags.benchFlags))
	return command
}

func (flags *benchRunFlags) runBenchmark(command *cobra.Command) error {
	setup, err := flags.resolveSetup(command.Context())
	if err != nil {
		return err
	}
	setup.target.ProxyURL = strings.TrimSpace(flags.proxyURL)
	if setup.target.ProxyURL != "" && len(setup.target.ClientRegions) != 1 {
		return newUsageError("--proxy needs one --region: that of the nodes behind the proxy")
	}
	options := loadgen.Options{Target: setup.target, Shard: setup.shard, Logger: setup.logger}
	local, err := flags.parseLocalOptions(setup.directory)
	if err != nil {
		return err
	}
	if options.StartAt, err = flags.parseStartAt(setup.shard); err != nil {
		return err
	}
	if options.Library, options.Workload, err = flags.resolveWorkload(command, setup); err != nil {
		return err
	}
	runAtRate := func(rate float64) (*loadgen.Result, error) {
		options.Workload.Rate = rate
		return runOnTarget(command.Context(), options, local)
	}
	if flags.shouldSearchPeakRate {
		peak, err := loadgen.FindPeak(options.Workload.Rate, len(local.Cores), runAtRate)
		if err != nil {
			return err
		}
		return flags.printOutput(peak, loadgen.FormatPeak(peak))
	}
	result, err := runAtRate(options.Workload.Rate)
	if err != nil {
		return err
	}
	return flags.printResult(result, flags.isBrief)
}

// printResult returns the error of result.CheckOutcome.
func (flags *benchFlags) printResult(result *loadgen.Result, isBrief bool) error {
	format := loadgen.FormatReport
	if isBrief {
		format = loadgen.FormatBriefReport
	}
	return cmp.Or(flags.printOutput(result, format(result)), result.CheckOutcome())
}

func runOnTarget(ctx context.Context, options loadgen.Options, local localrun.Options) (*loadgen.Result, error) {
	if local.Cluster == nil {
		return loadgen.Run(ctx, options)
	}
	return localrun.Run(ctx, options, local)
}

// resolveWorkload validates the workload before it uploads a library for it.
func (flags *benchRunFlags) resolveWorkload(command *cobra.Command, setup benchSetup) (*loadgen.Library, loadgen.Workload, error) {
	workload := flags.workload
	var err error
	if workload.Pattern, err = loadgen.ParsePattern(flags.pattern); err != nil {
		return nil, workload, newUsageError("%v", err)
	}
	if workload.Pattern == loadgen.PatternFeed && !setup.isSizeGiven {
		setup.size = loadgen.SizeReal
	}
	library, isUploaded, err := setup.findLibrary(workload.Pattern)
	if err != nil {
		return nil, workload, err
	}
	flags.applyDefaults(&workload, library.Size, command.Flags().Changed)
	if (workload.Pattern == loadgen.PatternViral || workload.Pattern.IsTransient()) && flags.shouldSearchPeakRate {
		return nil, workload, newUsageError("--find-peak varies a constant --rate, which workload=%s does not have", workload.Pattern)
	}
	if workload.BaseRate != 0 && !workload.Pattern.IsTransient() {
		return nil, workload, newUsageError("--base-rate needs --workload step, ramp, move or overload")
	}
	if workload.OverloadLength != 0 && workload.Pattern != loadgen.PatternOverload {
		return nil, workload, newUsageError("--overload-length needs --workload overload")
	}
	if err := workload.Validate(library.GetShape()); err != nil {
		return nil, workload, newUsageError("%v", err)
	}
	if !isUploaded {
		err = setup.prepareLibrary(command.Context(), library, demoteByAPI, getDefaultConcurrency(library.Size), setup.getDefaultLibraryPath())
	}
	return library, workload, err
}

// applyDefaults sets the values that depend on the pattern and on the size of the videos.
func (flags *benchRunFlags) applyDefaults(workload *loadgen.Workload, size loadgen.SizeClass, isFlagGiven func(name string) bool) {
	rate, warmUp, duration := selectBySize(size, defaultSmallRate, float64(defaultRealRate)), workload.WarmUp, workload.Duration
	baseShare := selectBySize(size, defaultSmallBaseShare, defaultRealBaseShare)
	if workload.Pattern.IsTransient() {
		rate, warmUp, duration = selectBySize(size, defaultSmallPeakRate, defaultRealPeakRate), 0, loadgen.QuietLength+3*loadgen.WindowLength
	}
	if workload.Pattern == loadgen.PatternMove { // Two windows for each region.
		duration = loadgen.QuietLength + 6*loadgen.WindowLength
	} else if workload.Pattern == loadgen.PatternOverload {
		duration, baseShare = workload.GetOverloadEnd()+3*loadgen.WindowLength, 1/defaultOverloadFactor
	} else if workload.Pattern == loadgen.PatternMix && flags.shouldSearchPeakRate {
		duration = loadgen.MinSteadyLength
	}
	if !isFlagGiven("rate") {
		workload.Rate = rate
	}
	if !isFlagGiven("warm-up") {
		workload.WarmUp = warmUp
	}
	if !isFlagGiven("duration") {
		workload.Duration = duration
	}
	if !isFlagGiven("base-rate") && workload.Pattern.IsTransient() {
		workload.BaseRate = workload.Rate * baseShare
	}
	if !isFlagGiven("viral-ramp") {
		workload.Viral.Ramp = max(0, workload.Duration-workload.GetViralDelay())
	}
	if workload.Pattern == loadgen.PatternViral || workload.Pattern == loadgen.PatternRamp {
		workload.Viral.Rate = cmp.Or(workload.Viral.Rate, workload.Rate)
	}
	if workload.Viral.Rate == 0 {
		workload.Viral = loadgen.Viral{}
	}
}

func (flags *benchRunFlags) parseLocalOptions(directory string) (local localrun.Options, err error) {
	local.FaultName = strings.ToLower(strings.TrimSpace(flags.faultName))
	if local.FaultName != "" && local.FaultName != "kill" && local.FaultName != "pause" {
		return local, newUsageError("unknown fault=%q: expected kill or pause", flags.faultName)
	}
	if local.SlowShare, local.SlowSeed = flags.slowShare, flags.slowSeed; !(local.SlowShare >= 0 && local.SlowShare <= 1) {
		return local, newUsageError("slow-share=%g must be from 0 to 1", local.SlowShare)
	}
	if flags.coreList != "" {
		if local.Cores, err = affinity.ParseCores(flags.coreList); err != nil {
			return local, newUsageError("%v", err)
		}
	}
	if directory == "" {
		if local.FaultName != "" || local.SlowShare > 0 || len(local.Cores) > 0 {
			return local, newUsageError("--fault, --slow-share and --pin-cores need a local cluster: pass --dir")
		}
		return local, nil
	}
	local.Cluster, err = devcluster.Open(directory)
	return local, err
}

func (flags *benchRunFlags) parseStartAt(shard loadgen.Shard) (time.Time, error) {
	text := strings.TrimSpace(flags.startAt)
	switch {
	case text == "" && shard.Count > 1:
		return time.Time{}, newUsageError("--shard needs --start-at, so that all instances follow one schedule")
	case text == "":
		return time.Time{}, nil
	case flags.shouldSearchPeakRate:
		return time.Time{}, newUsageError("--find-peak runs one instance, and cannot be combined with --start-at")
	}
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	startAt, err := time.Parse(time.RFC3339, strings.ToUpper(text))
	if err != nil {
		return time.Time{}, newUsageError("invalid start-at=%q: expected Unix seconds or a time such as %s", text, time.Now().UTC().Format(time.RFC3339))
	}
	return startAt, nil
}

func newBenchMergeCommand(flags *benchFlags) *cobra.Command {
	var isBrief bool
	command := &cobra.Command{
		Use:     "merge FILE...",
		Short:   "Merge the JSON results of the instances of one run",
		Example: "  coralreel bench merge east.json central.json west.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			var results []*loadgen.Result
			for _, path := range paths {
				result, err := loadgen.LoadResult(path)
				if err != nil {
					return err
				}
				results = append(results, result)
			}
			merged, err := loadgen.MergeResults(results)
			if err != nil {
				return fmt.Errorf("%w; instances need the same --start-at, --warm-up and --duration", err)
			}
			return flags.printResult(merged, isBrief)
		},
	}
	command.Flags().BoolVar(&isBrief, "brief", false, "print the report as one line")
	return command
}

package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/policy"
	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
	"github.com/coralreel/coralreel/internal/tools/policysim"
	"github.com/coralreel/coralreel/internal/tools/policysim/replay"
)

const (
	minReplayHalfLife = time.Second
	maxReplayHalfLife = time.Minute
	// minSliceKiB bounds the requests of a step, which are all in memory.
	minSliceKiB = 64
	// The bounds of stripe.head_bytes, and of a simulated prefetch.
	minHeadKiB, maxHeadKiB = 256, 4096
)

type simulateFlags struct {
	command                        *cobra.Command
	seed                           uint64
	readCount                      int64
	prefetchKiB, headKiB           uint16
	headRegionCount                int
	dayCount, sliceKiB             uint16
	workloadName, logPath          string
	plotPath, directory            string
	halfLife                       time.Duration
	budgetPercent, storageRatio    float64
	prices                         policy.Prices
	stripeWidth                    int
	shouldVaryPrices, shouldReplay bool
	isJSON                         bool
}

// simulateOutput is the JSON form of the result.
type simulateOutput struct {
	policysim.Report
	PriceVariations []policysim.PriceVariation `json:"price_variations,omitempty"`
	BudgetSweep     []policysim.Report         `json:"budget_sweep,omitempty"`
}

func newSimulateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "simulate",
		Short: "Compare the tiering policy with other policies on a synthetic trace or an access log",
		Long:  simulateHelp,
		Example: `  coralreel simulate --reads 5000000
  coralreel simulate --log access.csv --plot policies.svg
  coralreel dev up --detach --set heat.half_life=2s --set cache.memory_bytes=0 && coralreel simulate --replay`,
		Args: cobra.NoArgs,
	}
	flags := &simulateFlags{command: command}
	flagSet, defaults := command.Flags(), policy.Prices{}.WithDefaults()
	flagSet.Uint64Var(&flags.seed, "seed", 1, "seed of the synthetic trace")
	flagSet.Int64Var(&flags.readCount, "reads", 100_000_000, "measured reads of the synthetic trace")
	flagSet.Uint16Var(&flags.dayCount, "days", 0, "measured days of the synthetic trace (default 75, or fewer for few --reads)")
	flagSet.StringVar(&flags.workloadName, "workload", policysim.DefaultWorkloadName,
		"`NAME` of the synthetic trace: "+strings.Join(policysim.ListWorkloadNames(), ", "))
	flagSet.StringVar(&flags.logPath, "log", "", "access log `FILE` to use instead of a synthetic trace; - is standard input")
	flagSet.Uint16Var(&flags.sliceKiB, "slice-kib", 0, "divide each read into range requests of this many KiB, as a CDN does")
	flagSet.DurationVar(&flags.halfLife, "half-life", policy.DefaultHalfLife, "value of heat.half_life; doubled by default from width 11")
	flagSet.IntVar(&flags.stripeWidth, "stripe-width", config.Default().Stripe.Width, "value of stripe.width")
	flagSet.Uint16Var(&flags.prefetchKiB, "prefetch-kib", 0, "simulate a feed: add ten prefetches of 200 KB up to this many KiB for each read")
	flagSet.Uint16Var(&flags.headKiB, "head-kib", minHeadKiB, "value of stripe.head_bytes, in KiB")
	flagSet.IntVar(&flags.headRegionCount, "head-regions", policysim.RegionCount, "value of stripe.head_regions")
	flagSet.Float64Var(&flags.budgetPercent, "budget-percent", 100*policysim.DefaultBudgetShare,
		"fast-tier budget, all copies counted, in percent of the library's bytes")
	flagSet.Float64Var(&flags.storageRatio, "storage-ratio", 0,
		"stored bytes per byte of the library, on both tiers; replicas get what the stripes leave, instead of --budget-percent")
	flagSet.Float64Var(&flags.prices.FastPerGBMonth, "fast-price", defaults.FastPerGBMonth, "dollars per GB-month on the fast tier")
	flagSet.Float64Var(&flags.prices.CapacityPerGBMonth, "capacity-price", defaults.CapacityPerGBMonth,
		"dollars per GB-month on the capacity tier")
	flagSet.Float64Var(&flags.prices.CrossRegionPerGB, "cross-region-price", defaults.CrossRegionPerGB, "dollars per GB between regions")
	flagSet.Float64Var(&flags.prices.PerDiskOperation, "disk-operation-price", defaults.PerDiskOperation, "dollars per disk operation")
	flagSet.Float64Var(&flags.prices.PerSlowRead, "slow-read-price", defaults.PerSlowRead, "penalty in dollars per read that needs a rebuild")
	flagSet.BoolVar(&flags.shouldVaryPrices, "vary-prices", false, "repeat with four prices each multiplied and divided by 3 (8 more runs)")
	flagSet.StringVar(&flags.plotPath, "plot", "", "write an SVG `FILE` of rebuild share against fast-tier bytes (4 more runs)")
	flagSet.BoolVar(&flags.shouldReplay, "replay", false, "check the simulator against a local cluster; uploads about 3,000 small videos")
	flagSet.BoolVar(&flags.isJSON, "json", false, "print JSON")
	addDirectoryFlag(command, &flags.directory)
	command.RunE = func(*cobra.Command, []string) error {
		if flags.shouldReplay {
			return flags.runReplay()
		}
		return flags.runSimulation()
	}
	return command
}

// rejectFlags returns a usage error if any of the named flags is set.
func (flags *simulateFlags) rejectFlags(condition string, names ...string) error {
	if index := slices.IndexFunc(names, flags.command.Flags().Changed); index >= 0 {
		return newUsageError("--%s has no effect %s", names[index], condition)
	}
	return nil
}

func (flags *simulateFlags) validateSimulationFlags() error {
	if err := flags.rejectFlags("without --replay", "dir"); err != nil {
		return err
	}
	for _, name := range []string{"budget-percent", "fast-price", "capacity-price", "cross-region-price", "disk-operation-price", "slow-read-price"} {
		if value, err := flags.command.Flags().GetFloat64(name); err != nil || !(value > 0) || math.IsInf(value, 0) {
			return newUsageError("--%s=%g must be positive and finite", name, value)
		}
	}
	if flags.sliceKiB > 0 && flags.sliceKiB < minSliceKiB {
		return newUsageError("--slice-kib=%d is below the minimum of %d", flags.sliceKiB, minSliceKiB)
	}
	for name, value := range map[string]uint16{"head-kib": flags.headKiB, "prefetch-kib": cmp.Or(flags.prefetchKiB, minHeadKiB)} {
		if value < minHeadKiB || value > maxHeadKiB {
			return newUsageError("--%s=%d must be from %d to %d", name, value, minHeadKiB, maxHeadKiB)
		}
	}
	if flags.headRegionCount < 1 || flags.headRegionCount > policysim.RegionCount {
		return newUsageError("--head-regions=%d must be from 1 to %d", flags.headRegionCount, policysim.RegionCount)
	}
	if flags.stripeWidth < clustermap.MinWidth || flags.stripeWidth > clustermap.MaxWidth {
		return newUsageError("--stripe-width=%d must be from %d to %d", flags.stripeWidth, clustermap.MinWidth, clustermap.MaxWidth)
	}
	if !flags.command.Flags().Changed("storage-ratio") {
		return nil
	}
	if !(flags.storageRatio > 0 && flags.storageRatio <= policysim.MaxStorageRatio) {
		return newUsageError("--storage-ratio=%g must be above 0 and at most %d", flags.storageRatio, policysim.MaxStorageRatio)
	}
	return flags.rejectFlags("with --storage-ratio", "budget-percent")
}

func (flags *simulateFlags) runSimulation() error {
	if err := flags.validateSimulationFlags(); err != nil {
		return err
	}
	if !flags.command.Flags().Changed("half-life") {
		flags.halfLife = policy.GetDefaultHalfLife(flags.stripeWidth)
	}
	trace, err := flags.loadTrace()
	if err != nil {
		return err
	}
	if flags.sliceKiB > 0 {
		trace = policysim.SliceTrace(trace, int64(flags.sliceKiB)<<10)
	}
	if flags.prefetchKiB > 0 {
		trace = policysim.FeedTrace(trace, flags.seed, int64(flags.prefetchKiB)<<10)
	}
	ctx, options := flags.command.Context(), policysim.Options{BudgetShare: flags.budgetPercent / 100, Prices: flags.prices}
	options.StripeWidth = flags.stripeWidth
	options.HeadLayout = head.Layout{SizeBytes: int64(flags.headKiB) << 10, RegionCount: flags.headRegionCount}
	options.StorageRatio = flags.storageRatio
	flags.printProgress("Simulating %.3g days of %d videos...", trace.Duration.Hours()/24, len(trace.Videos))
	var output simulateOutput
	output.Report, err = policysim.Simulate(ctx, trace, options)
	if errors.Is(err, policysim.ErrUnreachableRatio) {
		return newUsageError("%w", err)
	}
	if err != nil {
		return err
	}
	text := policysim.FormatReport(output.Report)
	if flags.shouldVaryPrices {
		flags.printProgress("Varying the prices...")
		if output.PriceVariations, err = policysim.SimulatePrices(ctx, trace, options); err != nil {
			return err
		}
		text += "\n" + policysim.FormatPriceVariations(output.PriceVariations)
	}
	var plotErr error
	if flags.plotPath != "" {
		flags.printProgress("Varying the budget for %s...", flags.plotPath)
		if output.BudgetSweep, err = policysim.SimulateBudgets(ctx, trace, output.Report); err != nil {
			return err
		}
		plotErr = os.WriteFile(flags.plotPath, []byte(policysim.RenderPlot(output.BudgetSweep)), 0o644)
	}
	return errors.Join(flags.printOutput(output, text), plotErr)
}

func (flags *simulateFlags) loadTrace() (*policysim.Trace, error) {
	if flags.command.Flags().Changed("log") {
		return flags.readLog()
	}
	workload, err := policysim.NewWorkload(flags.workloadName, flags.seed, flags.readCount)
	if err != nil {
		return nil, newUsageError("%w", err)
	}
	workload.DayCount = int(flags.dayCount)
	trace, err := policysim.GenerateTrace(workload, flags.halfLife)
	if err != nil {
		return nil, newUsageError("%w", err)
	}
	return trace, nil
}

func (flags *simulateFlags) readLog() (*policysim.Trace, error) {
	if err := flags.rejectFlags("with --log", "seed", "reads", "days", "workload", "prefetch-kib"); err != nil {
		return nil, err
	}
	if flags.logPath == "-" {
		return policysim.ReadAccessLog(flags.command.InOrStdin(), flags.halfLife)
	}
	file, err := os.Open(flags.logPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return policysim.ReadAccessLog(file, flags.halfLife)
}

func (flags *simulateFlags) runReplay() error {
	if err := flags.rejectFlags("with --replay", "reads", "days", "log", "half-life", "budget-percent", "vary-prices", "plot", "slice-kib",
		"fast-price", "capacity-price", "cross-region-price", "disk-operation-price", "slow-read-price",
		"stripe-width", "storage-ratio", "prefetch-kib", "head-kib", "head-regions"); err != nil {
		return err
	}
	directory := resolveDirectory(flags.directory)
	local, err := readLocalTarget(directory)
	if err != nil {
		return err
	}
	heat, err := readReplaySettings(directory)
	if err != nil {
		return err
	}
	trace, err := policysim.GenerateCompressedTrace(flags.workloadName, flags.seed, heat.HalfLife)
	if err != nil {
		return newUsageError("%w", err)
	}
	client, err := membership.ConnectToRelease(flags.command.Context(), local.AdminEndpoints, local.Token, 0)
	if err != nil {
		return err
	}
	clusterMap, err := client.FetchMap(flags.command.Context())
	if err != nil {
		return err
	}
	options := policysim.Options{StripeWidth: clusterMap.UploadWidth, StorageRatio: heat.MaxStorageRatio}
	var nodes []replay.Node
	for _, node := range local.Nodes {
		nodes = append(nodes, replay.Node{Region: node.Region, URL: node.URL, AdminURL: node.AdminURL})
	}
	flags.printProgress("Uploading a library, then replaying a synthetic trace for %s...", trace.Duration)
	comparisons, err := replay.CompareCounters(flags.command.Context(), trace, options, nodes, local.Token)
	if err != nil {
		return err
	}
	err = flags.printOutput(map[string]any{"counters": comparisons}, replay.FormatComparisons(comparisons))
	for _, comparison := range comparisons {
		if !comparison.IsConfirmed() {
			err = errors.Join(err, fmt.Errorf("the prediction of %s differs from the cluster's count by more than %g%%", comparison.Counter,
				100*replay.Tolerance))
		}
	}
	return err
}

// readReplaySettings returns the heat settings of a local cluster whose settings suit a replay.
func readReplaySettings(directory string) (config.Heat, error) {
	state, err := devcluster.ReadState(directory)
	if err != nil {
		return config.Heat{}, err
	}
	if len(state.Nodes) == 0 {
		return config.Heat{}, fmt.Errorf("the local cluster in directory %q has no nodes", directory)
	}
	settings, err := config.Load(state.Nodes[0].ConfigFile, nil)
	if err != nil {
		return config.Heat{}, err
	}
	halfLife := cmp.Or(settings.Heat.HalfLife, policy.GetDefaultHalfLife(settings.Stripe.Width))
	if halfLife < minReplayHalfLife || halfLife > maxReplayHalfLife || settings.Cache.MemoryBytes != 0 {
		return config.Heat{}, fmt.Errorf("the cluster has heat.half_life=%s and cache.memory_bytes=%d, but a replay needs a half-life from %s to %s and no cache: "+
			"start it with --set heat.half_life=2s --set cache.memory_bytes=0", halfLife, settings.Cache.MemoryBytes, minReplayHalfLife,
			maxReplayHalfLife)
	}
	return settings.Heat, nil
}

func (flags *simulateFlags) printProgress(format string, arguments ...any) {
	if !flags.isJSON {
		flags.command.PrintErrf(format+"\n", arguments...)
	}
}

func (flags *simulateFlags) printOutput(value any, text string) error {
	if flags.isJSON {
		return json.NewEncoder(flags.command.OutOrStdout()).Encode(value)
	}
	_, err := fmt.Fprint(flags.command.OutOrStdout(), text)
	return err
}

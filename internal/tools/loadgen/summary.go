package loadgen

import "fmt"

// The thresholds of the warnings.
const (
	minRebuildShare                = 0.04
	minCompletedShare              = 0.9
	maxLag            Milliseconds = 10
)

// Summary holds the reported figures.
type Summary struct {
	IsWithinLimits bool     `json:"within_limits"`
	Violations     []string `json:"violations,omitempty"`
	// Warnings name conditions under which the figures do not represent the workload.
	Warnings []string `json:"warnings,omitempty"`
	// IsSaturated means that requests completed clearly more slowly than they were scheduled.
	IsSaturated bool `json:"saturated"`
	// IsSteady means that the run is a standard mix in a steady state.
	IsSteady bool `json:"steady"`

	ReadCount             uint64  `json:"verified_reads"`
	ReadBytes             int64   `json:"verified_bytes"`
	ReadsPerSecond        float64 `json:"reads_per_second"`
	UploadCount           uint64  `json:"uploads"`
	UploadsPerSecond      float64 `json:"uploads_per_second"`
	Servers               Usage   `json:"servers"`
	RebuildShare          float64 `json:"rebuild_share"`
	MicrosecondsPerRead   float64 `json:"cpu_microseconds_per_read"`   // all server CPU time, uploads and moves included
	MicrosecondsPerUpload float64 `json:"cpu_microseconds_per_upload"` // likewise
	ReadsPerCPUSecond     float64 `json:"reads_per_cpu_second"`
	BytesPerCPUSecond     float64 `json:"bytes_per_cpu_second"`

	Goodput Goodput                `json:"goodput"`
	LagP99  Milliseconds           `json:"lag_p99_ms"`
	Kinds   map[string]KindSummary `json:"kinds"`
}

// KindSummary describes the requests of one kind.
type KindSummary struct {
	Distribution
	Waits   WaitsByLatency          `json:"waits,omitzero"`
	Regions map[string]Distribution `json:"regions"`
	// Windows holds, for each window with requests, the region with the highest p99.
	Windows []WindowSummary `json:"windows"`
}

// WindowSummary describes the requests of one kind, region and window.
type WindowSummary struct {
	WindowIndex int    `json:"window"`
	Region      string `json:"region"`
	Distribution
	Waits WaitsByLatency `json:"waits,omitzero"`
}

// Distribution describes a set of requests.
type Distribution struct {
	RequestCount uint64       `json:"requests"`
	FailureCount uint64       `json:"failures"`
	HedgeCount   uint64       `json:"hedges"`
	Bytes        int64        `json:"bytes"`
	P50          Milliseconds `json:"p50_ms"`
	P99          Milliseconds `json:"p99_ms"`
	P999         Milliseconds `json:"p999_ms"`
	Max          Milliseconds `json:"max_ms"`
	// The quantiles above count a failure as infinite. These two describe each outcome alone.
	SuccessP99 Milliseconds `json:"success_p99_ms"`
	FailureP99 Milliseconds `json:"failure_p99_ms,omitempty"`
}

func newDistribution(series Series) Distribution {
	latency := &series.Latency
	successes := Histogram{bucketCounts: latency.bucketCounts}
	return Distribution{
		latency.GetCount(), latency.failureCount, series.HedgeCount, series.Bytes,
		latency.GetQuantile(0.5), latency.GetQuantile(0.99), latency.GetQuantile(0.999), latency.GetQuantile(1),
		successes.GetQuantile(0.99), series.FailureLatency.GetQuantile(0.99),
	}
}

// GetHedgedPercent returns the share of the requests that were hedged.
func (distribution Distribution) GetHedgedPercent() float64 {
	return 100 * divideOrZero(float64(distribution.HedgeCount), float64(distribution.RequestCount))
}

// GetWorstRegionP99 returns the highest p99 of any region.
func (kind KindSummary) GetWorstRegionP99() (worst Milliseconds) {
	for _, distribution := range kind.Regions {
		worst = max(worst, distribution.P99)
	}
	return worst
}

// Summarize derives the reported figures from a result's raw fields.
func Summarize(result *Result) Summary {
	summary := Summary{Kinds: summarizeKinds(result.Series), LagP99: result.Client.Lag.GetQuantile(0.99)}
	for _, kind := range []Kind{KindHot, KindWarm, KindCold} {
		reads := summary.Kinds[kind.String()]
		summary.ReadCount += reads.RequestCount - reads.FailureCount
		summary.ReadBytes += reads.Bytes
	}
	uploads := summary.Kinds[KindUpload.String()]
	summary.UploadCount = uploads.RequestCount - uploads.FailureCount
	for _, usage := range result.Processes {
		summary.Servers.addProcess(usage)
	}
	seconds := result.Workload.Duration.Seconds()
	summary.ReadsPerSecond = float64(summary.ReadCount) / seconds
	summary.UploadsPerSecond = float64(summary.UploadCount) / seconds
	completed := result.Client.Completed
	readCount := float64(completed.ReadCount)
	summary.IsSaturated = float64(completed.ReadCount+completed.UploadCount) < minCompletedShare*float64(result.Client.Lag.GetCount())
	summary.MicrosecondsPerUpload = divideOrZero(summary.Servers.CPUSeconds*1e6, float64(completed.UploadCount))
	summary.RebuildShare = divideOrZero(summary.Servers.RebuildCount, readCount)
	summary.MicrosecondsPerRead = divideOrZero(summary.Servers.CPUSeconds*1e6, readCount)
	summary.ReadsPerCPUSecond = divideOrZero(readCount, summary.Servers.CPUSeconds)
	summary.BytesPerCPUSecond = divideOrZero(float64(completed.ReadBytes), summary.Servers.CPUSeconds)
	summary.Goodput = computeGoodput(result)
	summary.Violations = listViolations(result, &summary)
	summary.IsSteady = canJudgeSteadyState(result) && len(listSteadyStateViolations(result, summary.Servers)) == 0
	summary.Warnings = listWarnings(result, &summary)
	summary.IsWithinLimits = len(summary.Violations) == 0
	return summary
}

func summarizeKinds(list []Series) map[string]KindSummary {
	kinds := map[string]KindSummary{}
	for _, series := range groupSeries(list, func(series *Series) { series.Region, series.WindowIndex = "", 0 }) {
		kinds[series.Kind] = KindSummary{Distribution: newDistribution(series), Waits: series.Waits, Regions: map[string]Distribution{}}
	}
	for _, series := range groupSeries(list, func(series *Series) { series.WindowIndex = 0 }) {
		kinds[series.Kind].Regions[series.Region] = newDistribution(series)
	}
	for _, series := range groupSeries(list, func(*Series) {}) {
		kind := kinds[series.Kind]
		window := WindowSummary{series.WindowIndex, series.Region, newDistribution(series), series.Waits}
		if lastIndex := len(kind.Windows) - 1; lastIndex < 0 || kind.Windows[lastIndex].WindowIndex != window.WindowIndex {
			kind.Windows = append(kind.Windows, window)
		} else if window.P99 > kind.Windows[lastIndex].P99 {
			kind.Windows[lastIndex] = window
		}
		kinds[series.Kind] = kind
	}
	return kinds
}

func listWarnings(result *Result, summary *Summary) (warnings []string) {
	pattern := result.Workload.Pattern
	if (pattern == PatternMix || pattern == PatternHot) && summary.Kinds[KindHot.String()].RequestCount == 0 {
		warnings = append(warnings, fmt.Sprintf("no read was hot: that takes %g reads/s of one video in one region for %s", hotReadRate, HotAge))
	}
	if pattern == PatternMix && len(result.Processes) > 0 && summary.RebuildShare < minRebuildShare {
		warnings = append(warnings, fmt.Sprintf("%.1f%% of reads rebuilt, and the standard mix needs %g%%: use more cold videos or smaller caches",
			100*summary.RebuildShare, 100*minRebuildShare))
	}
	if pattern == PatternMix && result.Workload.Duration < MinSteadyLength {
		warnings = append(warnings, fmt.Sprintf("this run does not count as the standard mix: a steady state needs a duration of %s", MinSteadyLength))
	}
	if result.Workload.IsRouted {
		warnings = append(warnings, "reads were routed by video; a standard workload knows no placement")
	}
	if summary.IsSaturated {
		warnings = append(warnings, fmt.Sprintf("under %g%% as many requests completed in the measured interval as were scheduled in it", 100*minCompletedShare))
	}
	if summary.LagP99 > maxLag {
		warnings = append(warnings, fmt.Sprintf("the generator's scheduling lag is %s at p99, and counts as latency: give it more CPU", summary.LagP99))
	}
	if count := len(result.UnsampledProcesses); count > 0 {
		warnings = append(warnings, fmt.Sprintf("%d processes, such as %s, missed a usage sample, so server figures may be too low", count, result.UnsampledProcesses[0]))
	}
	return warnings
}

func divideOrZero(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}

package loadgen

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// The limits within which a rate counts.
const (
	hotLatencyLimit  Milliseconds = 50
	coldLatencyLimit Milliseconds = 200
	maxFailureShare               = 0.001
	// MinSteadyLength is the shortest measured interval of a standard mix that counts.
	MinSteadyLength = time.Minute
	steadyTolerance = 0.1
)

// CheckOutcome returns an error for the results that fail a command: wrong bytes or a 404, a transient
// workload outside its limits, and a standard mix that is measurably unsteady.
func (result *Result) CheckOutcome() error {
	if err := result.CheckIntegrity(); err != nil {
		return err
	}
	failures := listSteadyStateViolations(result, result.Summary.Servers)
	if result.Workload.Pattern.IsTransient() {
		failures = result.Summary.Violations
	}
	if len(failures) == 0 {
		return nil
	}
	return errors.New(strings.Join(failures, "; "))
}

func listViolations(result *Result, summary *Summary) (violations []string) {
	if err := result.CheckIntegrity(); err != nil {
		violations = append(violations, err.Error())
	}
	kinds := summary.Kinds
	violations = slices.Concat(violations, listSlowWindows(kinds, KindHot), listSlowWindows(kinds, KindHeld))
	if result.Workload.Pattern.IsTransient() {
		violations = append(violations, listWindowsWithoutHotReads(result.Workload, kinds[KindHot.String()])...)
	} else {
		violations = append(violations, listSlowWindows(kinds, KindViral)...)
		if worst := kinds[KindCold.String()].GetWorstRegionP99(); worst >= coldLatencyLimit {
			violations = append(violations, fmt.Sprintf("cold p99 is %s in the worst region; the limit is %s", worst, coldLatencyLimit))
		}
	}
	for kind := range kindCount {
		requests := kinds[kind.String()]
		if share := divideOrZero(float64(requests.FailureCount), float64(requests.RequestCount)); share >= maxFailureShare {
			violations = append(violations, fmt.Sprintf("%.2f%% of %s requests failed; the limit is %g%%", 100*share, kind, 100*maxFailureShare))
		}
	}
	return append(violations, listSteadyStateViolations(result, summary.Servers)...)
}

func listSlowWindows(kinds map[string]KindSummary, kind Kind) (violations []string) {
	for _, window := range kinds[kind.String()].Windows {
		if window.P99 >= hotLatencyLimit {
			violations = append(violations, fmt.Sprintf("%s p99 is %s in region %s from %s on; the limit is %s",
				kind, window.P99, window.Region, time.Duration(window.WindowIndex)*WindowLength, hotLatencyLimit))
		}
	}
	return violations
}

// listWindowsWithoutHotReads keeps a transient workload from passing because it measured nothing.
func listWindowsWithoutHotReads(workload Workload, hot KindSummary) (violations []string) {
	for offset := HotAge; offset+WindowLength <= workload.Duration; offset += WindowLength {
		if !slices.ContainsFunc(hot.Windows, func(window WindowSummary) bool { return window.WindowIndex == int(offset/WindowLength) }) {
			violations = append(violations, fmt.Sprintf("no read was hot from %s on: baseRate=%g is too low for the hot set", offset, workload.BaseRate))
		}
	}
	return violations
}

// canJudgeSteadyState reports whether result is a whole standard mix that is long enough to count.
func canJudgeSteadyState(result *Result) bool {
	return result.Workload.Pattern == PatternMix && result.Workload.Duration >= MinSteadyLength && !result.IsPartial && len(result.Processes) > 0
}

// listSteadyStateViolations requires that demotions match uploads and that the demotion queue does not grow.
func listSteadyStateViolations(result *Result, servers Usage) (violations []string) {
	if !canJudgeSteadyState(result) {
		return nil
	}
	uploadCount := float64(result.Client.Completed.UploadCount)
	// The square root is the Poisson noise, which exceeds the tolerance below 100 uploads.
	margin := max(steadyTolerance*uploadCount, math.Sqrt(uploadCount))
	// A promoted video that cools again is demoted without an upload.
	if servers.DemotionCount < uploadCount-margin || servers.DemotionCount > uploadCount+servers.PromotionCount+margin {
		violations = append(violations, fmt.Sprintf("the mix is not steady: demotions=%.0f do not match uploads=%.0f within %g%%",
			servers.DemotionCount, uploadCount, 100*steadyTolerance))
	}
	// The margin applies to a queue that starts almost empty, whose length fluctuates by more than a tenth.
	if startLength := servers.QueueLength - servers.QueueGrowth; servers.QueueGrowth > max(steadyTolerance*startLength, margin) {
		violations = append(violations, fmt.Sprintf("the mix is not steady: the demotion queue grew from %.0f to %.0f", startLength, servers.QueueLength))
	}
	return violations
}

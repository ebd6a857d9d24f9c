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
	MinSteadyLength  = time.Minute
	steadyTolerance  = 0.1
	replicasPerVideo = 6 // The demotion queue counts replicas.
)

// CheckOutcome returns an error for the results that fail a command: wrong bytes or a 404, a transient
// workload outside its limits, a truncated view, and a standard mix that is measurably unsteady.
func (result *Result) CheckOutcome() error {
	if err := result.CheckIntegrity(); err != nil {
		return err
	}
	failures := slices.Concat(listTruncatedViews(result), listSteadyStateViolations(result, result.Summary.Servers))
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
	if result.Workload.Pattern == PatternOverload && result.Workload.HasRetries {
		return append(violations, listRecoveryViolations(result)...)
	}
	kinds := summary.Kinds
	violations = slices.Concat(violations, listSlowWindows(kinds, KindHot), listSlowWindows(kinds, KindHeld))
	switch pattern := result.Workload.Pattern; {
	case pattern == PatternOverload:
		return slices.Concat(violations, listWindowsWithoutHotReads(result.Workload, kinds), listOverloadViolations(result, kinds))
	case pattern.IsTransient():
		return slices.Concat(violations, listWindowsWithoutHotReads(result.Workload, kinds), listFailingKinds(kinds))
	}
	return slices.Concat(violations, listSlowWindows(kinds, KindViral), listSlowColdReads(kinds), listFailingKinds(kinds),
		listTruncatedViews(result), listSteadyStateViolations(result, summary.Servers))
}

// listOverloadViolations lets the cluster shed any request but a hot read, until one window after the overload.
func listOverloadViolations(result *Result, kinds map[string]KindSummary) (violations []string) {
	if failureCount := kinds[KindHot.String()].FailureCount; failureCount > 0 {
		violations = append(violations, fmt.Sprintf("%d hot reads failed; an overload must fail none", failureCount))
	}
	recovered := summarizeKinds(slices.DeleteFunc(slices.Clone(result.Series), func(series Series) bool {
		return time.Duration(series.WindowIndex-1)*WindowLength < result.Workload.GetOverloadEnd()
	}))
	for _, violation := range slices.Concat(listSlowColdReads(recovered), listFailingKinds(recovered)) {
		violations = append(violations, fmt.Sprintf("from %s after the overload on, %s", WindowLength, violation))
	}
	return violations
}

func listSlowColdReads(kinds map[string]KindSummary) []string {
	if worst := kinds[KindCold.String()].GetWorstRegionP99(); worst >= coldLatencyLimit {
		return []string{fmt.Sprintf("cold p99 is %s in the worst region; the limit is %s", worst, coldLatencyLimit)}
	}
	return nil
}

func listFailingKinds(kinds map[string]KindSummary) (violations []string) {
	for kind := range kindCount {
		requests := kinds[kind.String()]
		if share := divideOrZero(float64(requests.FailureCount), float64(requests.RequestCount)); share >= maxFailureShare {
			violations = append(violations, fmt.Sprintf("%.2f%% of %s requests failed; the limit is %g%%", 100*share, kind, 100*maxFailureShare))
		}
	}
	return violations
}

func listTruncatedViews(result *Result) []string {
	if count := result.Failures[errViewTruncated.Error()].Count; count > 0 {
		return []string{fmt.Sprintf("%d views were truncated; a view must be refused at its first slice, or complete", count)}
	}
	return nil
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
func listWindowsWithoutHotReads(workload Workload, kinds map[string]KindSummary) (violations []string) {
	hot := kinds[KindHot.String()]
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
	// Demotion runs in batches, so a queue that is almost empty fluctuates by the replicas of a second's uploads.
	batchLength := replicasPerVideo * max(1, uploadCount/result.Workload.Duration.Seconds())
	if startLength := max(0, servers.QueueLength-servers.QueueGrowth); servers.QueueGrowth > max(steadyTolerance*startLength, batchLength) {
		violations = append(violations, fmt.Sprintf("the mix is not steady: the demotion queue grew from %.0f to %.0f", startLength, servers.QueueLength))
	}
	return violations
}

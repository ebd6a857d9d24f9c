//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/coralreel/coralreel/internal/tools/loadgen"
)

// systemResult holds the runs of one system in one row.
type systemResult struct {
	Row      string          `json:"row"`
	System   string          `json:"system"`
	Workload loadgen.Pattern `json:"workload"`
	Unit     string          `json:"unit"`
	Median   float64         `json:"median"`
	Min      float64         `json:"min"`
	Max      float64         `json:"max"`
	Runs     []runResult     `json:"runs"`
}

type runResult struct {
	Value       float64         `json:"value"`
	Rate        float64         `json:"rate"`
	Utilization float64         `json:"utilization"` // of the server cores
	Summary     loadgen.Summary `json:"summary"`
}

func (result *systemResult) addRun(run runResult) {
	result.Runs = append(result.Runs, run)
	values := result.listSorted(func(run runResult) float64 { return run.Value })
	result.Median, result.Min, result.Max = getMedian(values), values[0], values[len(values)-1]
}

func (result *systemResult) listSorted(getField func(runResult) float64) (values []float64) {
	for _, run := range result.Runs {
		values = append(values, getField(run))
	}
	slices.Sort(values)
	return values
}

// getMainKind returns the hot reads, or else the only kind of request that the run has.
func (run runResult) getMainKind() loadgen.KindSummary {
	for _, kind := range []loadgen.Kind{loadgen.KindHot, loadgen.KindWarm, loadgen.KindCold} {
		if requests, isPresent := run.Summary.Kinds[kind.String()]; isPresent {
			return requests
		}
	}
	return run.Summary.Kinds[loadgen.KindUpload.String()]
}

// formatLatency returns the median over the runs, or nothing if they have no such requests.
func (result *systemResult) formatLatency(getLatency func(runResult) loadgen.Milliseconds) string {
	median := getMedian(result.listSorted(func(run runResult) float64 { return float64(getLatency(run)) }))
	if median == 0 {
		return ""
	}
	return fmt.Sprintf("%.1f", median)
}

func getMedian(sortedValues []float64) float64 {
	return (sortedValues[len(sortedValues)/2] + sortedValues[(len(sortedValues)-1)/2]) / 2
}

// formatResults returns a Markdown table, followed by the warnings about its figures.
func formatResults(results []systemResult) string {
	if len(results) == 0 {
		return ""
	}
	var table, notes strings.Builder
	table.WriteString("| Row | System | Median | Range | Unit | Requests/s | Server cores busy | p50, ms | p99, ms | Cold p99, ms | Upload p50, ms |\n")
	table.WriteString(strings.Repeat("| --- ", 11) + "|\n")
	for _, result := range results {
		fmt.Fprintf(&table, "| %s | %s | %s | %s to %s | %s | %s | %.0f%% | %s | %s | %s | %s |\n", result.Row, result.System,
			formatValue(result.Median), formatValue(result.Min), formatValue(result.Max), result.Unit,
			formatValue(getMedian(result.listSorted(func(run runResult) float64 { return run.Rate }))),
			100*getMedian(result.listSorted(func(run runResult) float64 { return run.Utilization })),
			result.formatLatency(func(run runResult) loadgen.Milliseconds { return run.getMainKind().P50 }),
			result.formatLatency(func(run runResult) loadgen.Milliseconds { return run.getMainKind().P99 }),
			result.formatLatency(func(run runResult) loadgen.Milliseconds { return run.Summary.Kinds[loadgen.KindCold.String()].P99 }),
			result.formatLatency(func(run runResult) loadgen.Milliseconds { return run.Summary.Kinds[loadgen.KindUpload.String()].P50 }))
		for index, run := range result.Runs {
			remarks := slices.Concat(run.Summary.Violations, run.Summary.Warnings)
			if run.Summary.RebuildShare > 0 {
				remarks = append(remarks, fmt.Sprintf("%.1f%% of reads rebuilt", 100*run.Summary.RebuildShare))
			}
			for _, remark := range remarks {
				fmt.Fprintf(&notes, "- %s, %s, run %d: %s\n", result.Row, result.System, index+1, remark)
			}
		}
	}
	return table.String() + "\n" + notes.String()
}

func formatValue(value float64) string {
	if value >= 100 {
		return humanize.Comma(int64(value + 0.5))
	}
	return fmt.Sprintf("%.3g", value)
}

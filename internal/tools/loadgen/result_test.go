package loadgen

import (
	"encoding/json"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestQuantileIsATightUpperBound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		microseconds := rapid.SliceOfN(rapid.IntRange(0, 60e6), 1, 300).Draw(t, "microseconds")
		quantile := rapid.Float64Range(0.01, 1).Draw(t, "quantile")
		var halves [2]Histogram
		for index, value := range microseconds {
			halves[index%2].addLatency(time.Duration(value) * time.Microsecond)
		}
		var merged Histogram
		if encoded, err := json.Marshal(halves[0]); err != nil || json.Unmarshal(encoded, &merged) != nil {
			t.Fatalf("JSON round trip: encoded=%s err=%v", encoded, err)
		}
		merged.addHistogram(&halves[1])
		slices.Sort(microseconds)
		expected := float64(microseconds[int(math.Ceil(quantile*float64(len(microseconds))))-1])
		if actual := float64(merged.GetQuantile(quantile)) * 1000; actual < expected || actual > expected*1.016+1.001 {
			t.Fatalf("actual=%g expected=%g", actual, expected)
		}
	})
}

func newSeries(kind Kind, region string, windowIndex int, latency time.Duration, successCount, failureCount uint64) Series {
	series := Series{Kind: kind.String(), Region: region, WindowIndex: windowIndex, Bytes: int64(successCount) * 1000}
	series.Latency.addToBucket(getBucketIndex(latency), successCount)
	series.Latency.failureCount = failureCount
	return series
}

func newResult(series ...Series) *Result {
	result := &Result{Workload: Workload{Pattern: PatternHot, Duration: 20 * time.Second}, InstanceCount: 1, Series: series}
	result.Summary = Summarize(result)
	return result
}

func TestLimits(t *testing.T) {
	healthy := newSeries(KindHot, "east", 0, time.Millisecond, 1_000_000, 0)
	for expectedText, series := range map[string]Series{
		"All limits hold": newSeries(KindCold, "west", 0, 150*time.Millisecond, 10_000, 9),
		"hot p99 is 60.4 ms in region west from 10s": newSeries(KindHot, "west", 1, 60*time.Millisecond, 100, 0),
		"hot p99 is infinite":                        newSeries(KindHot, "west", 1, time.Millisecond, 98, 2),
		"held p99 is":                                newSeries(KindHeld, "east", 1, 60*time.Millisecond, 100, 0),
		"cold p99 is":                                newSeries(KindCold, "west", 0, 201*time.Millisecond, 100, 0),
		"0.10% of upload requests failed":            newSeries(KindUpload, "west", 0, time.Second, 999, 1),
	} {
		result := newResult(healthy, series)
		if report := FormatReport(result); !strings.Contains(report, expectedText) || result.Summary.IsWithinLimits != (expectedText == "All limits hold") {
			t.Errorf("expectedText=%q report:\n%s", expectedText, report)
		}
	}
}

func TestMergeSumsSeriesAndCountsEachProcessOnce(t *testing.T) {
	first := newResult(newSeries(KindHot, "east", 0, time.Millisecond, 900, 0))
	first.Processes = map[string]Usage{"east-0": {CPUSeconds: 1}, "east-1": {CPUSeconds: 2, RebuildCount: 50}}
	second := newResult(newSeries(KindHot, "east", 0, time.Second, 100, 20))
	second.Processes = map[string]Usage{"east-1": {CPUSeconds: 2, RebuildCount: 50}}
	first.Client.Completed.ReadCount, second.Client.Completed.ReadCount = 900, 100
	var decoded Result
	if encoded, err := json.Marshal(second); err != nil || json.Unmarshal(encoded, &decoded) != nil || !reflect.DeepEqual(decoded.Summary, second.Summary) {
		t.Fatalf("an infinite latency does not survive JSON: encoded=%s err=%v", encoded, err)
	}
	merged, err := MergeResults([]*Result{first, &decoded})
	if err != nil {
		t.Fatal(err)
	}
	summary := merged.Summary
	if len(merged.Series) != 1 || summary.ReadCount != 1000 || summary.MicrosecondsPerRead != 3000 || summary.RebuildShare != 0.05 ||
		!math.IsInf(float64(summary.Kinds["hot"].P99), 1) {
		t.Errorf("summary=%+v", summary)
	}
	second.StartAt = time.Unix(1, 0)
	if _, err := MergeResults([]*Result{first, second}); err == nil {
		t.Error("results with different start times merged")
	}
}

func TestBacklogDoesNotLowerTheCost(t *testing.T) {
	result := newResult(newSeries(KindHot, "east", 0, time.Minute, 1000, 0))
	result.Client.Lag.addToBucket(0, 1000)
	result.Client.Completed = Work{ReadCount: 100, ReadBytes: 100_000}
	result.Processes = map[string]Usage{"east-0": {CPUSeconds: 1}}
	if summary := Summarize(result); !summary.IsSaturated || summary.ReadsPerCPUSecond != 100 || summary.BytesPerCPUSecond != 100_000 {
		t.Errorf("summary=%+v", summary)
	}
}

func TestFindPeakConverges(t *testing.T) {
	for _, capacity := range []float64{0, 700, 3000, 41_000} {
		peak, err := FindPeak(3000, 4, func(rate float64) (*Result, error) {
			return &Result{Summary: Summary{IsWithinLimits: rate <= capacity, ReadsPerSecond: rate}}, nil
		})
		if err != nil || peak.Rate > capacity || peak.Rate*peakPrecision < capacity || peak.ReadsPerCore != peak.Rate/4 {
			t.Errorf("capacity=%g peak=%+v err=%v", capacity, peak, err)
		}
	}
	_, err := FindPeak(1, 0, func(float64) (*Result, error) { return &Result{Client: ClientStatistics{WrongResponseCount: 1}}, nil })
	if err == nil {
		t.Error("the search continued after wrong bytes")
	}
}

func TestUsageSurvivesARestart(t *testing.T) {
	var usage Usage
	usage.addIncrease(Usage{CPUSeconds: 10, RebuildCount: 5, QueueLength: 7}, Usage{CPUSeconds: 12, RebuildCount: 6})
	usage.addIncrease(Usage{CPUSeconds: 12, RebuildCount: 6}, Usage{CPUSeconds: 1, RebuildCount: 8, QueueLength: 2})
	if expected := (Usage{CPUSeconds: 3, RebuildCount: 9, QueueLength: 2, QueueGrowth: -5}); usage != expected {
		t.Errorf("actual=%+v expected=%+v", usage, expected)
	}
}

package policysim

import (
	"context"
	"encoding/xml"
	"errors"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/policy"
)

func generateTestTrace(t *testing.T, seed uint64, readCount int64, halfLife time.Duration) *Trace {
	t.Helper()
	workload, err := NewWorkload(DefaultWorkloadName, seed, readCount)
	if err != nil {
		t.Fatal(err)
	}
	trace, err := GenerateTrace(workload, halfLife)
	if err != nil {
		t.Fatal(err)
	}
	return trace
}

func simulateTrace(t *testing.T, trace *Trace, options Options) Report {
	t.Helper()
	report, err := Simulate(t.Context(), trace, options)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

// checkTrace verifies what the policies assume of every trace, and returns its measured reads.
func checkTrace(t *testing.T, trace *Trace) (readCount int64) {
	t.Helper()
	isLive := make([]bool, len(trace.Videos))
	for index, video := range trace.Videos {
		isLive[index] = video.CreatedAt < 0
	}
	for step := range trace.Steps {
		for index, video := range slices.Concat(step.Deletions, step.Uploads) {
			if isDeletion := index < len(step.Deletions); isLive[video] != isDeletion {
				t.Fatalf("stepStart=%s video=%d isDeletion=%t isLive=%t", step.Start, video, isDeletion, isLive[video])
			}
			isLive[video] = !isLive[video]
		}
		previousTime := step.Start
		for _, read := range step.Reads {
			if !isLive[read.Video] || read.Time < previousTime || read.Time >= step.Start+trace.GetStepDuration() || !(read.Fraction > 0 && read.Fraction <= 1) {
				t.Fatalf("stepStart=%s read=%+v isLive=%t", step.Start, read, isLive[read.Video])
			}
			previousTime = read.Time
		}
		if step.Start >= trace.WarmUp {
			readCount += int64(len(step.Reads))
		}
	}
	return readCount
}

func TestEveryWorkloadGeneratesAValidTrace(t *testing.T) {
	const expectedReadCount = 5000
	for _, name := range ListWorkloadNames() {
		workload, err := NewWorkload(" "+strings.ToUpper(name), 1, expectedReadCount)
		if err != nil {
			t.Fatal(err)
		}
		trace, err := GenerateTrace(workload, 7*time.Hour)
		if err != nil {
			t.Fatal(err)
		}
		if readCount := checkTrace(t, trace); readCount != expectedReadCount {
			t.Errorf("workload=%s readCount=%d, expected %d", name, readCount, expectedReadCount)
		}
	}
}

func TestReadsFollowTheDemandThatTheOracleSees(t *testing.T) {
	trace := generateTestTrace(t, 1, 100_000, policy.DefaultHalfLife)
	expectedCounts, actualCounts := make([][RegionCount]float64, len(trace.Videos)), make([][RegionCount]float64, len(trace.Videos))
	for step := range trace.Steps {
		for offset, demand := range step.Demands {
			for region, rate := range demand.ReadsPerStep {
				expectedCounts[int(step.FirstVideo)+offset][region] += float64(rate)
			}
		}
		for _, read := range step.Reads {
			actualCounts[read.Video][read.Region]++
		}
	}
	const maxCrawlerReadCount = 5
	for video := range expectedCounts {
		for region, expected := range expectedCounts[video] {
			if actual := actualCounts[video][region]; math.Abs(actual-expected) > 5*math.Sqrt(expected)+maxCrawlerReadCount {
				t.Errorf("video=%d region=%d actualCount=%g expectedCount=%g", video, region, actual, expected)
			}
		}
	}
}

func TestPolicyRankingOnASmallTrace(t *testing.T) {
	report := simulateTrace(t, generateTestTrace(t, 1, 200_000, policy.DefaultHalfLife), Options{})
	results := map[string]Result{}
	for _, result := range report.listResults() {
		results[result.Name] = result
		if result.Name != PolicyCoralreel && result.PeakFastShare > DefaultBudgetShare || result.FastShare > DefaultBudgetShare {
			t.Errorf("over budget: %+v", result)
		}
	}
	actual := results[PolicyCoralreel]
	if len(report.Policies) != 6 || actual.RebuildShare > results[PolicyAge].RebuildShare/2 || actual.RebuildShare >= results[PolicyLRU].RebuildShare ||
		actual.Cost >= results[PolicyTinyLFU].Cost || actual.Cost > 1.3*results[PolicyOracle].Cost || actual.Cost < results[PolicyOracle].Cost {
		t.Errorf("unexpected ranking:\n%s", FormatReport(report))
	}
}

func TestResultDependsOnlyOnTheSeed(t *testing.T) {
	simulateSeed := func(seed uint64) Report { return simulateTrace(t, generateTestTrace(t, seed, 2000, day), Options{}) }
	if first := simulateSeed(1); !reflect.DeepEqual(first, simulateSeed(1)) || reflect.DeepEqual(first, simulateSeed(2)) {
		t.Error("equal seeds must give equal reports, and different seeds different ones")
	}
}

// TestLedgerChargesAScriptedTrace has a cold video that is read and promoted, and an upload that nobody watches.
func TestLedgerChargesAScriptedTrace(t *testing.T) {
	const sizeBytes, stepCount = 8 << 20, 100
	trace := &Trace{HalfLife: 2 * time.Hour, Duration: stepCount * 30 * time.Minute, Videos: []Video{{sizeBytes, -day}, {sizeBytes, 0}}}
	steps := make([]*Step, stepCount)
	for index := range steps {
		steps[index] = &Step{Start: time.Duration(index) * trace.GetStepDuration()}
	}
	steps[0].Uploads = []VideoIndex{1}
	steps[0].Reads = []Read{{Region: 1, Fraction: 0.125}, {Fraction: 1}, {Time: time.Second, Fraction: 1}} // the last shares a rebuild
	for minute := range 10 {
		// The fifth is the seventh in its region, and the first with 6 decayed views.
		steps[0].Reads = append(steps[0].Reads, Read{Time: time.Duration(minute+1) * time.Minute, Fraction: 1})
	}
	trace.Steps = slices.Values(steps)

	actual := simulateTrace(t, trace, Options{BudgetShare: unlimitedBudgetShare}).Policies[0]
	if expected := (Counters{Demotions: 2, Promotions: 1, Rebuilds: 7}); actual.Counters != expected {
		t.Errorf("counters=%+v, expected %+v", actual.Counters, expected)
	}
	// The promoted video is released at step 65, after 16 idle half-lives, and the upload at step 8.
	stripeBytes := float64(newStripeModel(Options{StripeWidth: 9}).computeStoredBytes(sizeBytes))
	fastByteSteps := (2*64.5 + 6*8) * sizeBytes
	for name, values := range map[string][2]float64{
		"rebuildShare":  {actual.RebuildShare, 8.0 / 13},
		"crossRegion":   {actual.Costs.CrossRegion, 6.125 * 0.4 * sizeBytes / 1e9 * 0.01},
		"diskOperation": {actual.Costs.DiskOperations, (7*15 + 2 + 30) * 1e-7},
		"slowReads":     {actual.Costs.SlowReads, 8 * 5e-5},
		"fastTier":      {actual.Costs.FastTier, fastByteSteps / 1e9 * 0.08 / (30 * 48)},
		"storageRatio":  {actual.StorageRatio, (fastByteSteps + (100+92)*stripeBytes) / (2 * stepCount * sizeBytes)},
	} {
		if math.Abs(values[0]/values[1]-1) > 1e-9 {
			t.Errorf("%s=%g, expected %g", name, values[0], values[1])
		}
	}
}

func TestSweepsVaryOneConditionAtATime(t *testing.T) {
	trace := generateTestTrace(t, 1, 2000, day)
	base := simulateTrace(t, trace, Options{})
	variations, err := SimulatePrices(t.Context(), trace, Options{})
	if err != nil {
		t.Fatal(err)
	}
	expectedPrices := base.Prices
	expectedPrices.CrossRegionPerGB *= 3
	if len(variations) != 8 || variations[4].Prices != expectedPrices {
		t.Errorf("variations:\n%s", FormatPriceVariations(variations))
	}
	reports, err := SimulateBudgets(t.Context(), trace, base)
	if err != nil {
		t.Fatal(err)
	}
	var image struct {
		Labels []string `xml:"g>text"`
	}
	plot := RenderPlot(reports)
	if err := xml.Unmarshal([]byte(plot), &image); err != nil || len(image.Labels) != 7 || strings.Contains(plot, "NaN") || strings.Contains(plot, "%!") {
		t.Errorf("err=%v plot=%s", err, plot)
	}
}

func TestSimulateStopsOnCancellation(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Simulate(ctx, generateTestTrace(t, 1, 2000, day), Options{}); !errors.Is(err, context.Canceled) {
		t.Errorf("err=%v", err)
	}
}

// Only the rebuilds depend on the half-life, because their retention is a fixed time.
func TestCompressingTimeChangesNoDecision(t *testing.T) {
	var predictions []Counters
	for _, halfLife := range []time.Duration{time.Second, 8 * time.Second} {
		trace, err := GenerateCompressedTrace(DefaultWorkloadName, 1, halfLife)
		if err != nil {
			t.Fatal(err)
		}
		checkTrace(t, trace)
		counters, err := PredictCounters(t.Context(), trace, Options{})
		if err != nil {
			t.Fatal(err)
		}
		predictions = append(predictions, counters)
	}
	if a, b := predictions[0], predictions[1]; a.Promotions == 0 || a.Promotions != b.Promotions || a.Demotions != b.Demotions || a.Rebuilds >= b.Rebuilds {
		t.Errorf("predictions=%+v", predictions)
	}
}

func TestSlicesChangeNoDecision(t *testing.T) {
	trace := generateTestTrace(t, 1, 20_000, policy.DefaultHalfLife)
	expected := simulateTrace(t, trace, Options{}).Policies[0]
	for _, sliceBytes := range []int64{256 << 10, 1 << 20, 5_000_000} {
		actual := simulateTrace(t, SliceTrace(trace, sliceBytes), Options{}).Policies[0]
		// Rounding moves the sums that are exactly at a threshold.
		if actual.Name != PolicyCoralreel || actual.Promotions == 0 || math.Abs(float64(actual.Promotions)/float64(expected.Promotions)-1) > 0.02 ||
			math.Abs(actual.RebuildShare/expected.RebuildShare-1) > 0.02 {
			t.Errorf("sliceBytes=%d actual=%+v expected=%+v", sliceBytes, actual, expected)
		}
	}
}

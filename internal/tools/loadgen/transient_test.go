package loadgen

import (
	"math"
	"strings"
	"testing"
	"time"
)

func newTransientWorkload(pattern Pattern) Workload {
	workload := Workload{Pattern: pattern, Rate: 3000, BaseRate: 300, Duration: 80 * time.Second}
	if pattern == PatternRamp {
		workload.Viral = Viral{VideoCount: 1, Rate: 3000, Ramp: time.Minute}
	}
	return workload
}

func TestTransientRatesByRegion(t *testing.T) {
	// Reads per second of each region, in each 20 s of the run.
	for pattern, expectedRates := range map[Pattern][4][3]float64{
		PatternStep: {{100, 100, 100}, {1000, 1000, 1000}, {1000, 1000, 1000}, {1000, 1000, 1000}},
		PatternMove: {{100, 100, 100}, {1000, 100, 100}, {100, 1000, 100}, {100, 100, 1000}},
		PatternRamp: {{100, 100, 100}, {267, 267, 267}, {600, 600, 600}, {933, 933, 933}},
	} {
		var readCounts [4][3]float64
		for _, request := range listArrivals(newTransientWorkload(pattern), 1, 1) {
			if request.kind != KindUpload {
				readCounts[request.offset/(20*time.Second)][request.regionIndex]++
			}
		}
		for period, rates := range expectedRates {
			for regionIndex, rate := range rates {
				checkNear(t, string(pattern), readCounts[period][regionIndex], 20*rate, 4*math.Sqrt(20*rate))
			}
		}
	}
}

func TestInstanceOfOneRegionKeepsItsPhaseOfThePeak(t *testing.T) {
	requests := newSchedule(newTransientWorkload(PatternMove), NewLibrary(1, SizeSmall, standardShape, wholeJob), clientRegions{[]int{1}, 3}, 1, 42, 1)
	for seconds, expectedShare := range map[float64]float64{39: 0.1, 41: 1, 59: 1, 61: 0.1} {
		if share := requests.profiles[0].getMinShare(seconds, seconds); share != expectedShare {
			t.Errorf("seconds=%g share=%g expectedShare=%g", seconds, share, expectedShare)
		}
	}
}

// At the base rate ranks 0 to 3 have 2 reads per second in a region, and at the peak ranks 0 to 48.
func TestVideoIsHotOnlyAfterTenSecondsOfThePeak(t *testing.T) {
	var hotRankCounts [8]uint64
	for _, request := range listArrivals(newTransientWorkload(PatternMove), 1, 1) {
		if windowIndex := request.offset / WindowLength; request.kind == KindHot && request.regionIndex == 1 {
			hotRankCounts[windowIndex] = max(hotRankCounts[windowIndex], request.video.Index+1)
		}
	}
	if expectedCounts := [8]uint64{0, 4, 4, 4, 4, 49, 4, 4}; hotRankCounts != expectedCounts {
		t.Errorf("hotRankCounts=%v expectedCounts=%v", hotRankCounts, expectedCounts)
	}
}

func checkOutcome(t *testing.T, result *Result, expectedText string) {
	t.Helper()
	result.Summary = Summarize(result)
	err := result.CheckOutcome()
	if (err == nil) != (expectedText == "") || result.Summary.IsWithinLimits != (err == nil) {
		t.Errorf("expectedText=%q err=%v violations=%q", expectedText, err, result.Summary.Violations)
	} else if err != nil && (!strings.Contains(err.Error(), expectedText) || !strings.Contains(FormatBriefReport(result), expectedText)) {
		t.Errorf("expectedText=%q err=%v report=%s", expectedText, err, FormatBriefReport(result))
	}
}

func TestTransientWorkloadFailsOnAnyWindow(t *testing.T) {
	for expectedText, milliseconds := range map[string][]int{
		"":                            {1, 49, 1},
		"in region west from 20s on":  {1, 51, 90},
		"in region west from 30s on":  {1, 90, 51},
		"no read was hot from 30s on": {1, 1},
	} {
		result := &Result{Workload: Workload{Pattern: PatternStep, Duration: 40 * time.Second}}
		for index, latency := range milliseconds {
			result.Series = append(result.Series, newSeries(KindHot, "west", index+1, time.Duration(latency)*time.Millisecond, 100, 0))
		}
		checkOutcome(t, result, expectedText)
	}
}

func TestMixMustBeSteady(t *testing.T) {
	for _, testCase := range []struct {
		usage        Usage
		isPartial    bool
		expectedText string
	}{
		{usage: Usage{DemotionCount: 910, QueueLength: 50, QueueGrowth: 50}},
		{usage: Usage{DemotionCount: 1150, PromotionCount: 83, QueueLength: 21_900, QueueGrowth: 1900}},
		{usage: Usage{DemotionCount: 890}, expectedText: "demotions=890 do not match uploads=1000"},
		{usage: Usage{DemotionCount: 1150}, expectedText: "demotions=1150 do not match uploads=1000"},
		{usage: Usage{DemotionCount: 1000, QueueLength: 22_100, QueueGrowth: 2100}, expectedText: "grew from 20000 to 22100"},
		{usage: Usage{DemotionCount: 10}, isPartial: true},
	} {
		result := &Result{
			Workload: Workload{Pattern: PatternMix, Duration: MinSteadyLength}, IsPartial: testCase.isPartial,
			Client: ClientStatistics{Completed: Work{UploadCount: 1000}}, Processes: map[string]Usage{"east-0": testCase.usage},
		}
		checkOutcome(t, result, testCase.expectedText)
		if result.Summary.IsSteady != (testCase.expectedText == "" && !testCase.isPartial) {
			t.Errorf("testCase=%+v isSteady=%t", testCase, result.Summary.IsSteady)
		}
		result.Workload.Duration--
		if Summarize(result).IsSteady {
			t.Errorf("testCase=%+v: a run below %s is steady", testCase, MinSteadyLength)
		}
	}
}

func TestOverloadMayShedOnlyColdReadsUntilTheRecovery(t *testing.T) {
	for expectedText, series := range map[string]Series{
		"":                   newSeries(KindCold, "west", 8, time.Second, 10, 90),
		"1 hot reads failed": newSeries(KindHot, "west", 3, time.Millisecond, 1e6, 1),
		"from 10s after the overload on, cold p99":      newSeries(KindCold, "west", 9, time.Second, 100, 0),
		"from 10s after the overload on, 0.50% of warm": newSeries(KindWarm, "west", 9, time.Millisecond, 199, 1),
	} {
		result := &Result{Workload: Workload{Pattern: PatternOverload, Duration: 100 * time.Second}, Series: []Series{series}}
		for windowIndex := range 10 {
			result.Series = append(result.Series, newSeries(KindHot, "west", windowIndex, time.Millisecond, 100, 0))
		}
		checkOutcome(t, result, expectedText)
	}
	profile := newRateProfile(Workload{Pattern: PatternOverload, Rate: 100, BaseRate: 50}, 0, 3)
	for seconds, expectedShare := range map[float64]float64{19: 0.5, 21: 1, 79: 1, 81: 0.5} {
		checkNear(t, "share of the overload's rate", profile.getMinShare(seconds, seconds), expectedShare, 0)
	}
}

package latency

import (
	"slices"
	"testing"
	"time"
)

const (
	millisecond = time.Millisecond
	// lateLimit is that of a model whose typical latency is 1 ms.
	lateLimit = 13 * millisecond
)

// newChoice returns sources that each answered in 1 ms at time 0.
func newChoice(machines ...*Machine) (choice Choice) {
	model := new(Model)
	for _, machine := range machines {
		source := model.NewSource(machine, nil)
		source.RecordInterim(millisecond, 0)
		choice.Sources = append(choice.Sources, source)
	}
	return choice
}

func newSeparateChoice(sourceCount int) Choice { return newChoice(make([]*Machine, sourceCount)...) }

// setMeanLatency leaves the typical latency at 1 ms.
func setMeanLatency(source *Source, mean, now time.Duration) {
	for range 100 {
		source.RecordLatency(mean, now)
	}
	source.model.typical.nanoseconds.Store(int64(millisecond))
}

func countSelections(choice Choice, excludedIndex, selectionCount int, now time.Duration) []int {
	counts := make([]int, len(choice.Sources))
	for range selectionCount {
		counts[choice.Select(excludedIndex, now)]++
	}
	return counts
}

func TestSlowSourceKeepsTheCubeOfItsShare(t *testing.T) {
	for mean, expectedShare := range map[time.Duration]float64{3 * millisecond: 1, 8 * millisecond: 1.0 / 8, 40 * millisecond: 0.001} {
		choice := newSeparateChoice(5)
		setMeanLatency(choice.Sources[2], mean, 0)
		counts := countSelections(choice, NoIndex, 100_000, 0)
		if share := float64(counts[2]) / float64(counts[0]); share < expectedShare*0.7 || share > expectedShare*1.3 {
			t.Errorf("mean=%s share=%g expectedShare=%g", mean, share, expectedShare)
		}
		if others := slices.Delete(counts, 2, 3); slices.Max(others)-slices.Min(others) > 1 {
			t.Errorf("mean=%s: the healthy sources have unequal counts=%v", mean, others)
		}
	}
}

func TestOneOutlierLeavesASourceItsShare(t *testing.T) {
	for _, gap := range []time.Duration{0, time.Second, time.Minute} {
		choice := newSeparateChoice(2)
		choice.Sources[0].RecordLatency(time.Second, gap)
		if counts := countSelections(choice, NoIndex, 1000, gap); counts[0] < counts[1]*2/3 {
			t.Errorf("gap=%s counts=%v", gap, counts)
		}
	}
}

func TestSourceWithinTheAcceptedLatencyIsHealthy(t *testing.T) {
	source := newSeparateChoice(2).Sources[0]
	source.model.AcceptedLatency = 100 * millisecond
	for mean, isHealthy := range map[time.Duration]bool{90 * millisecond: true, 110 * millisecond: false} {
		if setMeanLatency(source, mean, 0); source.IsHealthy(0) != isHealthy {
			t.Errorf("mean=%s, expected isHealthy=%t", mean, isHealthy)
		}
	}
}

func TestEstimateDecaysWithoutSamples(t *testing.T) {
	source := newSeparateChoice(2).Sources[0]
	setMeanLatency(source, 64*millisecond, 0)
	if prediction := source.PredictLatency(2 * defaultHalfLife); prediction < 15*millisecond || prediction > 16*millisecond {
		t.Errorf("prediction=%s, expected 16ms", prediction)
	}
	if source.IsHealthy(3*defaultHalfLife) || !source.IsHealthy(5*defaultHalfLife) {
		t.Error("expected a slow source after three half-lives, and a healthy one after five")
	}
}

func TestSilentSourceIsProbedAndAvoidedUntilItResponds(t *testing.T) {
	choice, probeCount := newSeparateChoice(2), 0
	silent := choice.Sources[0]
	silent.probe = func() { probeCount++ }
	silent.RecordRequest(0)
	for now := lateLimit; now < time.Minute; now += millisecond {
		if choice.Select(NoIndex, now) == 0 {
			t.Fatalf("the silent source was selected at now=%s", now)
		}
	}
	if expectedCount := int(time.Minute/probeInterval) - 1; probeCount != expectedCount {
		t.Errorf("probeCount=%d expectedCount=%d", probeCount, expectedCount)
	}
	if silent.RecordResponse(time.Minute); !silent.IsHealthy(time.Minute) {
		t.Error("the source is not healthy after its response")
	}
}

func TestRankKeepsThePreferenceAmongHealthySources(t *testing.T) {
	sources, now := newSeparateChoice(7).Sources, 100*millisecond
	sources[0].RecordFailure(now)
	sources[1].RecordRequest(0)
	setMeanLatency(sources[2], 500*millisecond, now)
	setMeanLatency(sources[3], 10*millisecond, now)
	sources[4].AddOpenRequests(20)
	setMeanLatency(sources[5], 3*millisecond, now)
	indexes := []int{0, 1, 2, 3, 4, 5, 6}
	Rank(indexes, func(index int) *Source { return sources[index] }, now)
	if expected := []int{5, 6, 4, 3, 2, 1, 0}; !slices.Equal(indexes, expected) {
		t.Errorf("indexes=%v expected=%v", indexes, expected)
	}
}

func TestSelectPrefersAndThenRotatesThroughFailedSources(t *testing.T) {
	choice := newSeparateChoice(4)
	choice.Preferred = []int{3, 1}
	var indexes []int
	for now := range time.Duration(8) {
		indexes = append(indexes, choice.Select(NoIndex, now))
		choice.Sources[indexes[now]].RecordFailure(now)
	}
	if !slices.Equal(indexes[:2], choice.Preferred) || indexes[2]+indexes[3] != 2 || !slices.Equal(indexes[:4], indexes[4:]) {
		t.Errorf("indexes=%v", indexes)
	}
	if index := newSeparateChoice(1).Select(0, 0); index != 0 {
		t.Errorf("index=%d, expected the only source", index)
	}
}

func TestSourcesOfOneMachineShareTheirEstimate(t *testing.T) {
	choice := newChoice(AssignMachines([]string{"https://a:1", "https://a:2", "https://b:1", "https://b:2"})...)
	if counts := countSelections(choice, 0, 100, 0); counts[0]+counts[1] != 0 {
		t.Errorf("counts=%v, expected none on the excluded machine", counts)
	}
	choice.Sources[2].RecordRequest(0)
	if choice.Sources[3].IsHealthy(lateLimit) {
		t.Error("a source of a silent machine is healthy")
	}
	if choice.Sources[3].RecordResponse(lateLimit); choice.Sources[2].IsHealthy(lateLimit) {
		t.Error("the response of another source of its machine has ended a source's silence")
	}
	if machines := AssignMachines([]string{"http://localhost:1", "http://localhost:2"}); machines[0] != nil {
		t.Error("the sources of a local cluster share a machine")
	}
}

// runWatch checks a request to source 0 from now on, and returns its age at the hedge, or 0 if there is none within a second.
func runWatch(choice Choice, isProcessing bool, fixedDelay, lag, now time.Duration) (Watch, time.Duration) {
	watch, age := choice.StartWatch(0, fixedDelay, now)
	for age += lag; age < time.Second; {
		index, delay := watch.CheckHedge(isProcessing, now+age)
		if index != NoIndex {
			return watch, age
		}
		age += delay
	}
	return watch, 0
}

func TestHedgeTiming(t *testing.T) {
	for name, testCase := range map[string]struct {
		isProcessing                 bool
		silentIndexes                []int
		fixedDelay, lag, expectedAge time.Duration
	}{
		"no response":                      {expectedAge: lateLimit},
		"interim response":                 {isProcessing: true, expectedAge: SlowResponseDelay},
		"silent after an interim response": {isProcessing: true, silentIndexes: []int{0}, expectedAge: lateLimit},
		"fixed delay":                      {fixedDelay: 70 * millisecond, expectedAge: 70 * millisecond},
		"stalled caller":                   {lag: 50 * millisecond, expectedAge: 50*millisecond + lateLimit*3/2},
		"all sources are silent":           {silentIndexes: []int{0, 1, 2}},
	} {
		choice := newSeparateChoice(3)
		for _, index := range testCase.silentIndexes {
			choice.Sources[index].RecordRequest(0)
		}
		if _, age := runWatch(choice, testCase.isProcessing, testCase.fixedDelay, testCase.lag, 0); age != testCase.expectedAge {
			t.Errorf("%s: age=%s expectedAge=%s", name, age, testCase.expectedAge)
		}
	}
}

func TestProbeReplacesInterimResponses(t *testing.T) {
	for isProbeAnswered, expectedAge := range map[bool]time.Duration{false: 2 * lateLimit, true: SlowResponseDelay} {
		choice, probeCount := newSeparateChoice(2), 0
		source := choice.Sources[0]
		source.model.hasInterimResponses.Store(false)
		source.probe = func() {
			if probeCount++; isProbeAnswered {
				source.RecordResponse(lateLimit)
			}
		}
		source.RecordRequest(0)
		if _, age := runWatch(choice, false, 0, 0, 0); age != expectedAge || probeCount != 1 {
			t.Errorf("isProbeAnswered=%t age=%s expectedAge=%s probeCount=%d", isProbeAnswered, age, expectedAge, probeCount)
		}
	}
}

func TestChecksAfterAStallOfTheCallerSendNoHedge(t *testing.T) {
	choice := newSeparateChoice(2)
	coldRead, _ := choice.StartWatch(0, 0, 0)
	coldRead.dueAt = 100 * millisecond
	choice.Sources[0].RecordRequest(99 * millisecond)
	hotRead, delay := choice.StartWatch(0, 0, 107*millisecond)
	stallEnd := 107*millisecond + delay // The hot read's check is on time.
	coldIndex, _ := coldRead.CheckHedge(true, stallEnd)
	hotIndex, delay := hotRead.CheckHedge(false, stallEnd)
	laterIndex, _ := hotRead.CheckHedge(false, stallEnd+delay)
	if coldIndex != NoIndex || hotIndex != NoIndex || laterIndex != 1 {
		t.Errorf("coldIndex=%d hotIndex=%d laterIndex=%d", coldIndex, hotIndex, laterIndex)
	}
}

func TestSourceAboveTheLoadBoundLosesItsTurns(t *testing.T) {
	choice := newSeparateChoice(3)
	choice.Sources[0].AddOpenRequests(100)
	if counts := countSelections(choice, NoIndex, 300, 0); !slices.Equal(counts, []int{0, 150, 150}) {
		t.Errorf("counts=%v", counts)
	}
}

func TestLostRaceCountsLessAmongManySamples(t *testing.T) {
	for sampleCount, isHealthy := range map[int]bool{10: false, 10_000: true} {
		choice := newSeparateChoice(2)
		for range sampleCount {
			choice.Sources[0].RecordLatency(millisecond, 0)
		}
		watch, age := runWatch(choice, false, 0, 0, 0)
		watch.RecordOutcome(true, age)
		if checkAt := map[bool]time.Duration{false: AvoidancePeriod, true: age}[isHealthy]; choice.Sources[0].IsHealthy(checkAt) != isHealthy {
			t.Errorf("sampleCount=%d checkAt=%s, expected isHealthy=%t", sampleCount, checkAt, isHealthy)
		}
	}
}

func TestHedgesThatLoseAreLimitedTenTimesAsMuch(t *testing.T) {
	const requestCount = 100_000
	for isLost, expectedCount := range map[bool]int{false: 256 + requestCount/20, true: 26 + requestCount/200} {
		choice, hedgeCount := newSeparateChoice(2), 0
		for range requestCount {
			watch, delay := choice.StartWatch(0, 0, 0)
			if index, _ := watch.CheckHedge(false, delay); index == NoIndex {
				continue
			}
			if hedgeCount++; isLost {
				watch.RecordOutcome(false, delay)
			}
		}
		if hedgeCount < expectedCount-2 || hedgeCount > expectedCount+2 {
			t.Errorf("isLost=%t hedgeCount=%d expectedCount=%d", isLost, hedgeCount, expectedCount)
		}
		if _, age := runWatch(choice, false, 0, 0, 0); age == 0 {
			t.Errorf("isLost=%t: the budget of an idle caller has not recovered within a second", isLost)
		}
	}
}

func TestLostHedgesOfSlowResponsesLeaveThoseOfSilentSources(t *testing.T) {
	choice := newSeparateChoice(2)
	for range 1000 {
		if watch, age := runWatch(choice, true, 0, 0, 0); age > 0 {
			watch.RecordOutcome(false, age)
		}
	}
	if _, age := runWatch(choice, false, 0, 0, 0); age != lateLimit {
		t.Errorf("age=%s expectedAge=%s", age, lateLimit)
	}
}

func sendRequest(choice Choice, now time.Duration) {
	index := choice.Select(NoIndex, now)
	source := choice.Sources[index]
	source.AddOpenRequests(1)
	source.RecordRequest(now)
	_, _ = choice.StartWatch(index, 0, now)
	source.RecordLatency(millisecond, now+millisecond)
	source.AddOpenRequests(-1)
}

func TestRequestAllocatesNothing(t *testing.T) {
	choice := newSeparateChoice(16)
	allocationCount := testing.AllocsPerRun(100, func() {
		sendRequest(choice, 0)
		runWatch(choice, false, 0, 0, 0)
		Rank([]int{3, 2, 1}, func(index int) *Source { return choice.Sources[index] }, 0)
	})
	if allocationCount != 0 {
		t.Errorf("allocationCount=%g", allocationCount)
	}
}

func BenchmarkRequest(b *testing.B) {
	choice := newSeparateChoice(800)
	for now := time.Duration(0); b.Loop(); now += 10 * time.Microsecond {
		sendRequest(choice, now)
	}
}

package readtrace

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "github.com/coralreel/coralreel/internal/testutil/propertyseed"
)

func TestPhasesAddUpToTheLatency(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var trace Trace
		var now time.Duration
		for range rapid.IntRange(1, 20).Draw(t, "stepCount") {
			trace.EnterPhase(Phase(rapid.IntRange(0, int(PhaseCount)-1).Draw(t, "phase")), now)
			now += time.Duration(rapid.IntRange(0, 1000).Draw(t, "duration"))
			var nested Trace // From a peer, so any value is possible.
			for phase := range nested.Durations {
				nested.Durations[phase] = time.Duration(rapid.Int64().Draw(t, "nestedDuration"))
			}
			nested.Source = Source(rapid.Uint8().Draw(t, "source"))
			trace.AddNested(&nested)
		}
		trace.EndPhase(now)
		if trace.GetTotal() != now || trace.Source >= SourceCount {
			t.Fatalf("trace=%+v, expected total=%v and a known source", trace, now)
		}
		for phase, duration := range trace.Durations {
			if duration < 0 {
				t.Fatalf("phase=%v has duration=%v", Phase(phase), duration)
			}
		}
	})
}

func TestNestedTraceExplainsTheWaitForAPeer(t *testing.T) {
	for _, testCase := range []struct {
		holderLatency time.Duration
		expectedNode  int32
	}{{90, 7}, {10, 3}} {
		var trace Trace
		trace.EnterPhase(PhasePeer, 0)
		trace.EndPhase(100)
		trace.RecordReply(3, 100)
		nested := Trace{SlowestNode: 7, SlowestLatency: testCase.holderLatency, Source: SourceRebuild}
		nested.Durations[PhaseAdmission], nested.Durations[PhasePeer] = 8, testCase.holderLatency
		trace.AddNested(&nested)
		expectedDurations := [PhaseCount]time.Duration{PhaseAdmission: 8, PhasePeer: 92}
		if trace.Durations != expectedDurations || trace.SlowestNode != testCase.expectedNode || trace.Source != SourceRebuild {
			t.Errorf("holderLatency=%d: trace=%+v, expectedNode=%d", testCase.holderLatency, trace, testCase.expectedNode)
		}
	}
}

func TestNilTraceIgnoresEveryCall(t *testing.T) {
	trace := GetTrace(t.Context())
	trace.EnterPhase(PhasePeer, 0)
	trace.EndPhase(1)
	trace.AddDuration(PhaseQueue, 1)
	trace.RecordReply(1, 1)
	trace.RecordSource(SourceReplica)
	trace.AddNested(&Trace{})
	if total := trace.GetTotal(); total != 0 {
		t.Errorf("total=%v, expected 0", total)
	}
}

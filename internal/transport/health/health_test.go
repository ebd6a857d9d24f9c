package health

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestClassifyWait(t *testing.T) {
	const millisecond = time.Millisecond
	for _, testCase := range []struct {
		waitTime, roundTrip time.Duration
		expectedState       State
		expectedInterval    time.Duration
	}{
		{-430 * millisecond, 0, Responsive, maxCheckInterval},
		{9 * millisecond, 0, Responsive, millisecond},
		{10 * millisecond, 0, Suspect, maxCheckInterval},
		{89 * millisecond, 80 * millisecond, Responsive, millisecond},
		{279 * millisecond, 80 * millisecond, Suspect, millisecond},
		{280 * millisecond, 80 * millisecond, Unresponsive, maxCheckInterval},
		{400 * millisecond, 400 * millisecond, Responsive, 10 * millisecond},
		{3 * time.Second, time.Minute, Down, 0},
		{400*millisecond - GetHandshakeAllowance(0, true), 0, Responsive, 40 * millisecond},
	} {
		state, interval := ClassifyWait(testCase.waitTime, testCase.roundTrip)
		if state != testCase.expectedState || interval != testCase.expectedInterval {
			t.Errorf("%+v: state=%v interval=%v", testCase, state, interval)
		}
	}
}

func TestPingsBackOffDuringLongCall(t *testing.T) {
	const roundTrip = time.Millisecond
	if firstPingAt := GetPingDeadline(time.Second, 0, roundTrip); firstPingAt != time.Second+roundTrip+minPingMargin {
		t.Errorf("firstPingAt=%v, expected it after the handler time, the round trip and the margin", firstPingAt)
	}
	pingCount := 0
	for lastReceivedAt := time.Duration(0); lastReceivedAt < 10*time.Second; pingCount++ {
		lastReceivedAt = GetPingDeadline(0, lastReceivedAt, roundTrip) + roundTrip
	}
	if pingCount < 20 || pingCount > 26 {
		t.Errorf("pingCount=%d in 10 s, expected 20 to 26", pingCount)
	}
}

func TestRoundTripStaysNearMinimum(t *testing.T) {
	estimate := UpdateRoundTrip(UpdateRoundTrip(0, time.Second), 80*time.Millisecond)
	if afterOutlier := UpdateRoundTrip(estimate, time.Minute); estimate != 80*time.Millisecond || afterOutlier != 85*time.Millisecond {
		t.Errorf("estimate=%v afterOutlier=%v", estimate, afterOutlier)
	}
}

func TestQueueDelayFollowsManyLatePongsButNotOne(t *testing.T) {
	average := QueueDelay(0).AddSample(time.Hour)
	if average.GetAllowance() > UnresponsiveTimeout {
		t.Errorf("after one late pong: allowance=%v", average.GetAllowance())
	}
	for range 50 {
		average = average.AddSample(500 * time.Millisecond)
	}
	if state, _ := ClassifyWait(time.Second-average.GetAllowance(), 0); state != Responsive {
		t.Errorf("with every pong 500 ms late, a wait of 1 s gives state=%v", state)
	}
}

func TestLatencyFollowsTheMajorityOfResponses(t *testing.T) {
	const smallBytes, largeBytes = 1 << 10, 4 << 20
	random := rand.New(rand.NewPCG(1, 1))
	var latency Latency
	for _, expected := range []struct{ small, large time.Duration }{
		{300 * time.Microsecond, 8 * time.Millisecond}, {200 * time.Millisecond, 5 * time.Second}, {7 * time.Millisecond, 50 * time.Millisecond},
	} {
		for index := range 300 {
			factor := 0.9 + 0.2*random.Float64()
			if index%10 == 0 {
				factor = 100 // One peer in ten is far slower.
			}
			latency.AddSample(smallBytes, time.Duration(factor*float64(expected.small)))
			latency.AddSample(largeBytes, time.Duration(factor*float64(expected.large)))
		}
		for sizeBytes, expected := range map[int64]time.Duration{smallBytes: expected.small, largeBytes: expected.large} {
			if actual := latency.Predict(sizeBytes); actual < expected*8/10 || actual > expected*12/10 {
				t.Errorf("sizeBytes=%d: actual=%v expected=%v", sizeBytes, actual, expected)
			}
		}
	}
}

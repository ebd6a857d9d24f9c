package repair

import (
	"testing"
	"time"
)

func TestPeriodicRoundsKeepAConstantCallRate(t *testing.T) {
	for _, nodeCount := range []int{30, 48, 72, 180} {
		if callsPerSecond := float64(nodeCount) / getSyncInterval(nodeCount).Seconds(); callsPerSecond > 1.51 {
			t.Errorf("nodeCount=%d: callsPerSecond=%.2f, expected at most 1.5", nodeCount, callsPerSecond)
		}
	}
	if shortest, longest := getSyncInterval(9), getSyncInterval(300); shortest != 20*time.Second || longest != 2*time.Minute {
		t.Errorf("shortest=%v longest=%v", shortest, longest)
	}
}

func TestOnlyCongestionDelaysTheNextRound(t *testing.T) {
	for latency, expectedDelay := range map[time.Duration]time.Duration{
		0: 0, 200 * time.Millisecond: 0, 500 * time.Millisecond: 4 * time.Second, time.Minute: maxCongestionDelay,
	} {
		if actualDelay := getCongestionDelay(latency); actualDelay != expectedDelay {
			t.Errorf("latency=%v: actualDelay=%v expectedDelay=%v", latency, actualDelay, expectedDelay)
		}
	}
}

package diskstore_test

import "testing"

func TestRestartKeepsFailedVolumeOverdue(t *testing.T) {
	harness := newMemoryHarness(t)
	harness.restartWith(func() { harness.expectSuccess(harness.memory.Remove("/data/fast/IDENTITY")) })
	if overdueCount := harness.CountOverdueVolumes(); overdueCount != 1 {
		t.Fatalf("overdueCount=%d expectedCount=1", overdueCount)
	}
}

package policysim

import (
	"math"
	"testing"
	"time"
)

func TestDiskLoadOfARebuildIsIndependentOfSlices(t *testing.T) {
	// The second read uses the chunks that the first one rebuilt.
	trace := newColdTrace(Read{Fraction: 1}, Read{Time: time.Second, Fraction: 1})
	for _, testCase := range []struct {
		trace                          *Trace
		width                          int
		expectedSeeks, expectedSeconds float64
	}{
		{trace, 9, 8, 0.084}, {trace, 12, 11, 0.108}, {SliceTrace(newColdTrace(Read{Fraction: 1}), 1<<20), 9, 16, 0.168},
	} {
		result := simulateTrace(t, testCase.trace, Options{StripeWidth: testCase.width}).Policies[0]
		if result.SeeksPerRead != testCase.expectedSeeks || math.Abs(result.DiskSecondsPerRead-testCase.expectedSeconds) > 1e-6 {
			t.Errorf("testCase=%+v result=%+v", testCase, result)
		}
	}
}

func TestStripeIsWrittenOnce(t *testing.T) {
	l := newLedger(&Trace{Videos: []Video{{SizeBytes: 8_000_000}}}, Options{StripeWidth: 12})
	l.uploadVideo(0)
	for region := range RegionCount {
		l.releaseReplicas(0, region)
	}
	expectedLoad := diskLoad{seekCount: 36, transferredBytes: float64(l.stripe.computeStoredBytes(8_000_000))}
	if l.totals.capacityDisks != expectedLoad {
		t.Errorf("actualLoad=%+v expectedLoad=%+v", l.totals.capacityDisks, expectedLoad)
	}
}

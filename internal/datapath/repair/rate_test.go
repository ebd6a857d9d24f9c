package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/platform/workclass"
)

func TestNewRateAppliesToWaitingWork(t *testing.T) {
	for _, testCase := range []struct{ oldRate, newRate int64 }{{300, 300_000}, {300_000, 300}} {
		synctest.Test(t, func(t *testing.T) {
			repairer := &Repairer{}
			repairer.SetRate(testCase.oldRate)
			time.AfterFunc(10*time.Second+time.Millisecond, func() { repairer.SetRate(testCase.newRate) })
			startedAt := time.Now()
			// The bytes of 10 s at the old rate and 20 s at the new one, of the initial burst and of the one that is reserved at the change.
			repairer.waitForRate(t.Context(), 32*(testCase.oldRate/burstsPerSecond+1)+20*testCase.newRate)
			if elapsed := time.Since(startedAt); (elapsed - 30*time.Second).Abs() > time.Second {
				t.Errorf("%+v: elapsed=%v, expected 30s", testCase, elapsed)
			}
		})
	}
}

func TestOnlyExplicitRateLimitsRebuilds(t *testing.T) {
	for bytesPerSecond, expected := range map[int64]time.Duration{0: 0, DefaultBytesPerSecond: 10 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			repairer := &Repairer{Options: Options{Pacer: admission.NewPacer(workclass.Background, func() time.Duration { return 0 })}}
			repairer.SetRate(bytesPerSecond)
			startedAt := time.Now()
			repairer.waitForRebuildBudget(t.Context(), 1, 10*DefaultBytesPerSecond)
			rebuildTime := time.Since(startedAt)
			repairer.WaitForWriteBudget(t.Context(), 10*DefaultBytesPerSecond)
			if otherTime := time.Since(startedAt) - rebuildTime; (rebuildTime-expected).Abs() > time.Second || otherTime < 9*time.Second {
				t.Errorf("bytesPerSecond=%d: rebuildTime=%v expected=%v otherTime=%v", bytesPerSecond, rebuildTime, expected, otherTime)
			}
		})
	}
}

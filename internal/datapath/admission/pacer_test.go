package admission

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestPacerSpacesBatchesByTheSchedulingDelay(t *testing.T) {
	const batchCount = 10
	for delay, expectedGap := range map[time.Duration]time.Duration{0: 0, minPacedDelay: 0, 3 * time.Millisecond: time.Second, time.Hour: maxGap} {
		synctest.Test(t, func(t *testing.T) {
			pacer, startedAt := NewPacer(func() time.Duration { return delay }), time.Now()
			var batches sync.WaitGroup
			for range batchCount {
				batches.Go(func() { pacer.Wait(t.Context()) })
			}
			batches.Wait()
			if gap := time.Since(startedAt) / batchCount; gap < expectedGap/2 || gap > expectedGap {
				t.Errorf("delay=%v: gap=%v expectedGap=%v", delay, gap, expectedGap)
			}
		})
	}
}

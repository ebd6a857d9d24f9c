package admission

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestAdmissionQueuesBurstAndShedsFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController(Options{CongestionDelay: time.Second, MaxQueueDelay: time.Second})
		outcomes := make(chan error, initialConcurrency+maxQueueLength)
		for range cap(outcomes) {
			go func() { outcomes <- controller.Acquire(t.Context(), 1) }()
		}
		synctest.Wait()
		if err := controller.Acquire(t.Context(), 1); len(outcomes) != initialConcurrency || !errors.Is(err, wire.ErrOverloaded) {
			t.Fatalf("admittedCount=%d, and with a full queue err=%v", len(outcomes), err)
		}
		controller.Release(1, 90*time.Millisecond, 80*time.Millisecond)
		time.Sleep(time.Second)
		admittedCount := 0
		for range cap(outcomes) {
			if <-outcomes == nil {
				admittedCount++
			}
		}
		if admittedCount != initialConcurrency+1 {
			t.Fatalf("admittedCount=%d expectedCount=%d", admittedCount, initialConcurrency+1)
		}
	})
}

func TestConcurrencyLimitFollowsCongestion(t *testing.T) {
	const maxLatency = 160 * time.Millisecond
	limit, now := concurrencyLimit{value: initialConcurrency}, time.Unix(1000, 0)
	for range 100 {
		limit.observeLatency(time.Second, maxLatency, now)
	}
	if limit.value != initialConcurrency*backoffFactor {
		t.Fatalf("one congested wave must decrease the limit once: limit=%v", limit.value)
	}
	for second := range 60 {
		limit.observeLatency(500*time.Millisecond, maxLatency, now.Add(time.Duration(second)*time.Second))
	}
	if limit.value != minConcurrency {
		t.Fatalf("under lasting congestion: limit=%v", limit.value)
	}
	for range 2000 {
		limit.observeLatency(maxLatency/2, maxLatency, now)
	}
	if limit.value < initialConcurrency {
		t.Fatalf("after the congestion: limit=%v", limit.value)
	}
}

func TestSlowTailDoesNotDecreaseLimit(t *testing.T) {
	const maxLatency = 160 * time.Millisecond
	limit := concurrencyLimit{value: initialConcurrency}
	for index := range 10_000 {
		previousValue, latency := limit.value, maxLatency*3/4
		if index%50 < 5 {
			latency = maxLatency * 5 / 4
		}
		if limit.observeLatency(latency, maxLatency, time.UnixMilli(int64(5*index))); limit.value < previousValue {
			t.Fatalf("index=%d limit=%v previousLimit=%v", index, limit.value, previousValue)
		}
	}
}

func TestPacerSpacesBatchesOnlyWhileClientsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readRate, startedAt := int64(0), time.Now()
		pacer := NewPacer(func() int64 { return readRate })
		if pacer.Wait(t.Context()); time.Since(startedAt) != 0 {
			t.Fatalf("without readers: waited=%v", time.Since(startedAt))
		}
		readRate = minPacedReadRate
		for range 20 {
			pacer.Wait(t.Context())
		}
		if time.Since(startedAt) < initialGap || pacer.gap != minGap {
			t.Fatalf("with readers and an idle CPU: waited=%v gap=%v", time.Since(startedAt), pacer.gap)
		}
	})
	gap := minGap
	for range 10 {
		gap = computeGap(gap, 2*maxProbeLateness, minPacedReadRate)
	}
	if gap != maxGap || computeGap(gap, time.Second, maxGapReadCount) != time.Second {
		t.Fatalf("with a busy CPU: gap=%v expectedGap=%v", gap, maxGap)
	}
}

package admission

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestWindowQueuesBurstAndShedsFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const activeCount, queuedCount = 32, 64
		operation := Operation{Priority: wire.PriorityNew, SizeBytes: initialLimitBytes/activeCount - messageCostBytes}
		gate, finish, outcomes := NewGate(), make(chan struct{}), make(chan error, activeCount+queuedCount)
		// A failed operation leaves the limit as it is.
		fetch := func() error { <-finish; return wire.ErrFailed }
		for range cap(outcomes) {
			go func() { outcomes <- runCold(t.Context(), gate, operation, fetch) }()
		}
		synctest.Wait()
		startedAt := time.Now()
		if err := runCold(t.Context(), gate, operation, fetch); !errors.Is(err, wire.ErrOverloaded) || time.Since(startedAt) != 0 || len(outcomes) != 0 {
			t.Errorf("with a full queue: err=%v waitTime=%v finishedCount=%d", err, time.Since(startedAt), len(outcomes))
		}
		finish <- struct{}{}
		time.Sleep(maxQueueDelay)
		synctest.Wait()
		close(finish)
		shedCount := 0
		for range cap(outcomes) {
			if errors.Is(<-outcomes, wire.ErrOverloaded) {
				shedCount++
			}
		}
		if shedCount != queuedCount-1 {
			t.Errorf("shedCount=%d expectedCount=%d", shedCount, queuedCount-1)
		}
	})
}

func TestOneCongestedRoundTripDecreasesTheLimitOnce(t *testing.T) {
	limit, now := byteLimit{bytes: initialLimitBytes}, time.Now()
	for range 100 {
		limit.addSample(Operation{SizeBytes: 8 << 10, TargetLatency: testTarget}, 10*testTarget, initialLimitBytes, now)
	}
	if limit.bytes < initialLimitBytes*4/10 || limit.bytes > initialLimitBytes/2 {
		t.Errorf("limitBytes=%d initialLimitBytes=%d", limit.bytes, initialLimitBytes)
	}
}

func TestBurstsOfSlowOperationsDoNotDecreaseTheLimit(t *testing.T) {
	limit, operation := byteLimit{bytes: initialLimitBytes}, Operation{SizeBytes: 8 << 10, TargetLatency: testTarget}
	for index := range 10_000 {
		previousBytes, latency := limit.bytes, testTarget*3/4
		if index%50 < 5 {
			latency = testTarget * 5 / 4
		}
		if limit.addSample(operation, latency, 100*operation.getCost(), time.UnixMilli(int64(5*index))); limit.bytes < previousBytes {
			t.Fatalf("index=%d limitBytes=%d previousBytes=%d", index, limit.bytes, previousBytes)
		}
	}
}

func TestSlowEndOfBurstDoesNotCollapseTheLimit(t *testing.T) {
	limit, operation := byteLimit{bytes: initialLimitBytes}, Operation{SizeBytes: 8 << 10, TargetLatency: testTarget}
	for activeCount := int64(3); activeCount > 0; activeCount-- {
		limit.addSample(operation, 2*testTarget, activeCount*operation.getCost(), time.Unix(1000, 0))
	}
	if limit.bytes < initialLimitBytes/5 || limit.bytes >= initialLimitBytes {
		t.Errorf("limitBytes=%d initialLimitBytes=%d", limit.bytes, initialLimitBytes)
	}
}

func TestCongestedWindowRefusesBehindStandingQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, finish := newLimitedGate(1), make(chan struct{})
		defer close(finish)
		outcomes := make(chan error, 4*minQueueLength)
		startReads := func(count int) {
			for range count {
				go func() {
					outcomes <- runCold(t.Context(), gate, Operation{Priority: wire.PriorityNew}, func() error { <-finish; return nil })
				}()
			}
			synctest.Wait()
		}
		if startReads(3 * minQueueLength); len(outcomes) != 0 {
			t.Fatalf("burst: refusedCount=%d expectedCount=0", len(outcomes))
		}
		time.Sleep(maxBurstDelay + time.Millisecond)
		if startReads(1); len(outcomes) != 1 || !errors.Is(<-outcomes, wire.ErrOverloaded) {
			t.Error("a read behind a standing queue was not refused with ErrOverloaded")
		}
	})
}

func TestEarlierTimeoutsShedNoRead(t *testing.T) {
	for priority, idleTime := range map[wire.Priority]time.Duration{wire.PriorityBackground: 0, wire.PriorityStarted: 2 * idleTimeout} {
		synctest.Test(t, func(t *testing.T) {
			gate := NewGate()
			runOperation := func(priority wire.Priority, latency time.Duration, err error) error {
				operation := Operation{Priority: priority, SizeBytes: 256 << 10, TargetLatency: testTarget}
				return runCold(t.Context(), gate, operation, func() error { time.Sleep(latency); return err })
			}
			for range 8 {
				_ = runOperation(priority, 30*time.Second, wire.ErrFailed)
				time.Sleep(time.Second)
			}
			_ = runOperation(wire.PriorityNew, 0, nil)
			time.Sleep(idleTime)
			var clients sync.WaitGroup
			for range 50 {
				clients.Go(func() {
					if err := runOperation(wire.PriorityNew, testTarget, nil); err != nil {
						t.Errorf("after timeouts of priority=%d and idleTime=%v: %v", priority, idleTime, err)
					}
				})
			}
			clients.Wait()
		})
	}
}

func TestFewStalledOperationsShedNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, finish := newLimitedGate(1), make(chan struct{})
		defer close(finish)
		for range minOperationCount - 1 {
			go func() {
				_ = runCold(t.Context(), gate, Operation{Priority: wire.PriorityStarted}, func() error { <-finish; return nil })
			}()
		}
		time.Sleep(2 * maxQueueDelay)
		if err := runCold(t.Context(), gate, Operation{FollowingBytes: 1}, func() error { return nil }); err != nil {
			t.Error(err)
		}
	})
}

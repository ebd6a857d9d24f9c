package admission

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

const testTarget = 500 * time.Millisecond

// fakeLink serves operations in order of arrival, at a fixed rate, after a round trip.
type fakeLink struct {
	mutex          sync.Mutex
	bytesPerSecond int64
	idleAt         time.Time
	maxLatency     time.Duration
	deliveredBytes [wire.PriorityCount]int64
}

func (link *fakeLink) fetch(operation Operation) error {
	link.mutex.Lock()
	latency := max(time.Until(link.idleAt), 0) + time.Duration(operation.SizeBytes*int64(time.Second)/link.bytesPerSecond)
	link.idleAt, link.maxLatency = time.Now().Add(latency), max(link.maxLatency, latency)
	link.deliveredBytes[operation.Priority] += operation.SizeBytes
	link.mutex.Unlock()
	time.Sleep(latency + 80*time.Millisecond)
	return nil
}

// runLoad keeps 100 operations of each priority outstanding for duration, and returns the refusals.
func runLoad(ctx context.Context, gate *Gate, link *fakeLink, duration time.Duration) (refusalCounts [wire.PriorityCount]int) {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	link.maxLatency, link.deliveredBytes = 0, [wire.PriorityCount]int64{}
	var clients sync.WaitGroup
	for index := range 100 * wire.PriorityCount {
		operation := Operation{Priority: wire.Priority(index % wire.PriorityCount), SizeBytes: 1 << 20, TargetLatency: testTarget}
		clients.Go(func() {
			for ctx.Err() == nil {
				if errors.Is(runCold(ctx, gate, operation, func() error { return link.fetch(operation) }), wire.ErrOverloaded) {
					link.mutex.Lock()
					refusalCounts[operation.Priority]++
					link.mutex.Unlock()
					time.Sleep(time.Second)
				}
			}
		})
	}
	clients.Wait()
	return refusalCounts
}

func TestWindowFillsTheLinkAndSharesItByWeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = time.Minute
		gate, link := NewGate(), &fakeLink{}
		for _, link.bytesPerSecond = range []int64{100 << 20, 8 << 20, 50 << 20} {
			runLoad(t.Context(), gate, link, 10*time.Second)
			refusalCounts := runLoad(t.Context(), gate, link, duration)
			started, fresh, background := link.deliveredBytes[wire.PriorityStarted], link.deliveredBytes[wire.PriorityNew], link.deliveredBytes[wire.PriorityBackground]
			if capacity := link.bytesPerSecond * int64(duration/time.Second); started+fresh+background < capacity*9/10 {
				t.Errorf("capacity=%d deliveredBytes=%v", capacity, link.deliveredBytes)
			}
			if started < 2*fresh || fresh < 2*background || background < started/20 {
				t.Errorf("bytesPerSecond=%d: startedBytes=%d newBytes=%d backgroundBytes=%d", link.bytesPerSecond, started, fresh, background)
			}
			if refusalCounts[wire.PriorityStarted]+refusalCounts[wire.PriorityBackground] != 0 || refusalCounts[wire.PriorityNew] == 0 {
				t.Errorf("refusalCounts=%v, expected only new reads to be refused", refusalCounts)
			}
			if link.maxLatency > 8*testTarget {
				t.Errorf("bytesPerSecond=%d: maxLatency=%v", link.bytesPerSecond, link.maxLatency)
			}
		}
		if classes := &gate.coldWindow.classes; gate.coldWindow.getClientBytes() != 0 || classes[wire.PriorityNew].queue.costBytes != 0 || classes[wire.PriorityStarted].queue.length != 0 {
			t.Errorf("the idle window has clientBytes=%d", gate.coldWindow.getClientBytes())
		}
	})
}

func TestStalledBackgroundWorkDoesNotHoldUpClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, release := NewGate(), make(chan struct{})
		defer close(release)
		for range 3 {
			go func() {
				_ = runCold(t.Context(), gate, Operation{Priority: wire.PriorityBackground, SizeBytes: maxLimitBytes}, func() error { <-release; return nil })
			}()
		}
		synctest.Wait()
		if err := runCold(t.Context(), gate, Operation{Priority: wire.PriorityNew, SizeBytes: 1}, func() error { return nil }); err != nil {
			t.Error(err)
		}
	})
}

func TestFewSlowOperationsDoNotDecreaseTheLimit(t *testing.T) {
	limit, now := byteLimit{bytes: initialLimitBytes}, time.Now()
	operation := Operation{SizeBytes: 8 << 10, TargetLatency: testTarget}
	for index := range 1000 {
		latency := testTarget
		if index%8 == 0 {
			latency *= 2
		}
		limit.addSample(operation, latency, 100*operation.getCost(), now.Add(time.Duration(index)*time.Second))
	}
	if limit.bytes != initialLimitBytes {
		t.Errorf("limitBytes=%d expectedBytes=%d", limit.bytes, initialLimitBytes)
	}
}

func TestLocalOperationQueuesOnlyUnderCongestion(t *testing.T) {
	for name, testCase := range map[string]struct {
		limitBytes, activeBytes int64
		expectedErr             error
	}{
		"read-ahead fills the limit": {initialLimitBytes, initialLimitBytes, nil},
		"one stream on a full link":  {1, initialLimitBytes, nil},
		"two streams on a full link": {1, 2 * initialLimitBytes, wire.ErrOverloaded},
		"a flood has begun":          {initialLimitBytes, maxLimitBytes, wire.ErrOverloaded},
	} {
		synctest.Test(t, func(t *testing.T) {
			gate := newLimitedGate(testCase.limitBytes)
			gate.coldWindow.classes[wire.PriorityStarted] = priorityClass{activeBytes: testCase.activeBytes, activeCount: minOperationCount}
			operation := Operation{Priority: wire.PriorityNew, SizeBytes: 1, IsLocal: true}
			if err := runCold(t.Context(), gate, operation, func() error { return nil }); !errors.Is(err, testCase.expectedErr) {
				t.Errorf("%s: err=%v", name, err)
			}
		})
	}
}

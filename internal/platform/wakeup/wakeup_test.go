package wakeup

import (
	"context"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestIntervalFollowsContention(t *testing.T) {
	contended := cpuTimes{running: 10 * time.Millisecond, waiting: 6 * time.Millisecond}
	uncontended := cpuTimes{running: 10 * time.Millisecond, waiting: 5 * time.Millisecond}
	interval := time.Duration(0)
	for index, step := range []struct {
		growth         cpuTimes
		expectedMillis int64
	}{
		{uncontended, 0}, {contended, 2}, {contended, 4}, {contended, 5}, {contended, 5},
		{uncontended, 4}, {uncontended, 3}, {cpuTimes{}, 2}, {uncontended, 1}, {uncontended, 0}, {uncontended, 0},
	} {
		if interval = computeInterval(interval, step.growth); interval.Milliseconds() != step.expectedMillis {
			t.Fatalf("index=%d interval=%v expectedMillis=%d", index, interval, step.expectedMillis)
		}
	}
}

func TestSamplerReportsOnlyGrowth(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	sampler, total := threadSampler{}, cpuTimes{}
	for range 3 {
		time.Sleep(time.Millisecond) // The kernel updates the counters when the thread leaves its core.
		growth, err := sampler.measureGrowth()
		if err != nil {
			t.Fatal(err)
		}
		total = cpuTimes{running: total.running + growth.running, waiting: total.waiting + growth.waiting}
	}
	if total.running <= 0 || total != sampler[unix.Gettid()] {
		t.Errorf("total=%+v counters=%+v", total, sampler)
	}
}

// Two goroutines pass a byte back and forth. Each pass needs a poll, so turns both limit and allow its progress.
func TestTurnsDelayOtherGoroutinesWithoutStarvingThem(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	event, err := openEvent()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = event.Close() }()
	var passCount atomic.Int64
	var readers, writers [2]*os.File
	for index := range readers {
		if readers[index], writers[index], err = os.Pipe(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _, _ = readers[index].Close(), writers[index].Close() })
	}
	for index := range readers {
		go func() {
			for token := make([]byte, 1); ; passCount.Add(1) {
				if _, err := readers[index].Read(token); err != nil {
					return
				}
				_, _ = writers[1-index].Write(token)
			}
		}()
	}
	if _, err := writers[0].Write([]byte{0}); err != nil {
		t.Fatal(err)
	}
	const turnCount, interval = 25, 4 * time.Millisecond
	var gainedCounts []int64
	for range 50 {
		previousCount := passCount.Load()
		if err := runTurns(event, interval, time.Now().Add(turnCount*interval)); err != nil {
			t.Fatal(err)
		}
		// Without turns there would be thousands. A stalled machine can make any one period atypical.
		gainedCount := passCount.Load() - previousCount
		if gainedCount >= turnCount/5 && gainedCount <= 8*turnCount {
			return
		}
		gainedCounts = append(gainedCounts, gainedCount)
	}
	t.Errorf("gainedCounts=%v for turnCount=%d", gainedCounts, turnCount)
}

func TestCoalesceEndsWithItsContext(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	callCount := 0
	err := Coalesce(ctx, func() int64 {
		callCount++
		cancel()
		return minReadRate
	})
	if err != nil || callCount != 1 {
		t.Errorf("err=%v callCount=%d", err, callCount)
	}
}

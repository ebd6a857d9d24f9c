package scheduling

import (
	"context"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestComputeSharedInterval(t *testing.T) {
	const millisecond = time.Millisecond
	for name, testCase := range map[string]struct {
		requestCount                         int64
		interval, running, waiting, expected time.Duration
	}{
		"contention starts it":         {1000, 0, 200 * millisecond, 150 * millisecond, intervalIncrease},
		"it has a maximum":             {1000, maxPollInterval, 200 * millisecond, time.Second, maxPollInterval},
		"free cores end it":            {1000, intervalDecrease, 200 * millisecond, 50 * millisecond, 0},
		"large videos have none":       {20, 0, 200 * millisecond, time.Second, 0},
		"a busy process needs threads": {1000, maxPollInterval, 700 * millisecond, time.Second, maxPollInterval - intervalDecrease},
	} {
		if actual := computeSharedInterval(testCase.interval, usage{running: testCase.running, waiting: testCase.waiting}, testCase.requestCount, time.Second); actual != testCase.expected {
			t.Errorf("%s: actual=%v expected=%v", name, actual, testCase.expected)
		}
	}
}

func startCoalescer(t *testing.T, processorCount int) *coalescer {
	t.Setenv("GOMAXPROCS", strconv.Itoa(processorCount))
	previousCount := runtime.GOMAXPROCS(processorCount)
	started, err := newCoalescer()
	testsupport.RequireSuccess(t, err)
	t.Cleanup(func() {
		started.close()
		runtime.GOMAXPROCS(previousCount)
	})
	return started
}

// A goroutine that wakes every 100 µs can run only a few times per poll, however fast the machine is.
func TestCoalescerBoundsWakeUps(t *testing.T) {
	const duration = 20 * maxPollInterval
	started := startCoalescer(t, 1)
	deadline := time.Now().Add(duration)
	wakeUpCounts := make(chan int)
	go func() {
		wakeUpCount := 0
		for ; time.Now().Before(deadline); wakeUpCount++ {
			time.Sleep(100 * time.Microsecond)
		}
		wakeUpCounts <- wakeUpCount
	}()
	interval, err := started.run(maxPollInterval, deadline)
	testsupport.RequireSuccess(t, err)
	if wakeUpCount := <-wakeUpCounts; interval != maxPollInterval || wakeUpCount == 0 || wakeUpCount > 3*int(duration/maxPollInterval) {
		t.Errorf("interval=%v wakeUpCount=%d in duration=%v", interval, wakeUpCount, duration)
	}
}

func TestCoalescerRestoresProcessorsUnderLoad(t *testing.T) {
	const processorCount = 3
	started := startCoalescer(t, processorCount)
	var isDone, hadOneProcessor atomic.Bool
	var spinner sync.WaitGroup
	spinner.Go(func() {
		for !isDone.Load() {
			if runtime.GOMAXPROCS(0) == 1 {
				hadOneProcessor.Store(true)
			}
		}
	})
	interval, err := started.run(maxPollInterval, time.Now().Add(time.Minute))
	isDone.Store(true)
	spinner.Wait()
	if err != nil || interval != 0 || !hadOneProcessor.Load() || runtime.GOMAXPROCS(0) != processorCount {
		t.Errorf("err=%v interval=%v hadOneProcessor=%t processorCount=%d", err, interval, hadOneProcessor.Load(), runtime.GOMAXPROCS(0))
	}
}

func TestMonitorReportsGoroutinesThatWaitForAProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	ctx, cancel := context.WithCancel(t.Context())
	var monitor Monitor
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()
	goroutines.Go(func() { monitor.Run(ctx, func(err error) { t.Error(err) }) })
	for range 3 {
		goroutines.Go(func() {
			for ctx.Err() == nil {
				monitor.CountRequest() // Each waits for the time slices of the others.
			}
		})
	}
	testsupport.WaitUntil(t, time.Minute, "the delay exceeds 2 ms", func() bool { return monitor.GetDelay() > 2*time.Millisecond })
}

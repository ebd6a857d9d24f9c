package scheduling

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// This test is not parallel, because it lowers the descriptor limit of the process.
func TestMonitorOutlastsDescriptorShortage(t *testing.T) {
	var monitor Monitor
	var hasFailed atomic.Bool
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	running.Go(func() { monitor.Run(ctx, func(error) { hasFailed.Store(true) }) })
	countRequestsUntil := func(description string, isDone func() bool) {
		testsupport.WaitUntil(t, time.Minute, description, func() bool { monitor.CountRequest(); return isDone() })
	}
	isMeasured := func() bool { return monitor.GetDelay() > 0 }
	countRequestsUntil("the delay is measured", isMeasured)

	var limit syscall.Rlimit
	testsupport.RequireSuccess(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	restoreLimit := func() { testsupport.RequireSuccess(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)) }
	defer restoreLimit()
	testsupport.RequireSuccess(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
	countRequestsUntil("a sample fails", hasFailed.Load)
	restoreLimit()
	countRequestsUntil("the delay is measured again", isMeasured)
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

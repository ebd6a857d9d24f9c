//go:build external

package deploy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

const (
	controlInterval = 5 * time.Millisecond
	// moveStallLimit is half of the 50 ms by which a health check may be late before HAProxy moves a read.
	moveStallLimit = 25 * time.Millisecond
	// maxAttemptCount makes a deterministic failure fail its test, however often the machine stalls.
	maxAttemptCount = 3
)

type timeSpan struct{ start, end time.Time }

// requestError is the failure of the request that was in progress during span.
type requestError struct {
	error
	span timeSpan
}

func (err requestError) Unwrap() error { return err.error }

// attributeToRequest marks err, unless it is nil, as the failure of a request that began at startTime and has just ended.
func attributeToRequest(startTime time.Time, err error) error {
	if err == nil {
		return nil
	}
	return requestError{err, timeSpan{startTime, time.Now()}}
}

// stallMonitor sends control requests to each thread of the proxies, which answers them without a node or a rule.
// The gap between two answers therefore exceeds controlInterval only by the time for which that thread or this process did not run.
type stallMonitor struct {
	context    context.Context
	stallLimit time.Duration
	probes     sync.WaitGroup

	mutex  sync.Mutex
	stalls []timeSpan // the gaps of at least stallLimit
}

// findStall returns the longest stall that overlaps the request to which err is attributed, or 0.
func (monitor *stallMonitor) findStall(err error) (duration time.Duration) {
	failure, isAttributed := errors.AsType[requestError](err)
	for _, stall := range monitor.stalls {
		if isAttributed && stall.start.Before(failure.span.end) && stall.end.After(failure.span.start) {
			duration = max(duration, stall.end.Sub(stall.start))
		}
	}
	return duration
}

// runWithStallMonitor runs a scenario that depends on HAProxy's shipped timers, to which a stall of the machine is a hung node.
// An error of runAttempt fails the test, unless a gap of stallLimit was measured during its request and an attempt remains.
func runWithStallMonitor(t *testing.T, stallLimit time.Duration, runAttempt func(t *testing.T, site proxySite) error) {
	t.Helper()
	for attemptCount := 1; ; attemptCount++ {
		var err error
		var stall time.Duration
		// The subtest ends the attempt's processes.
		if !t.Run("attempt", func(t *testing.T) {
			monitorContext, cancel := context.WithCancel(t.Context())
			monitor := &stallMonitor{context: monitorContext, stallLimit: stallLimit}
			site := newProxySite(t, testcluster.New(t, testcluster.Options{}))
			monitor.probes.Go(func() {
				for isRunning := true; isRunning; isRunning = wait.Sleep(monitorContext, 100*time.Millisecond) {
					raisePriority()
				}
			})
			site.stallMonitor = monitor
			err = runAttempt(t, site)
			cancel()
			monitor.probes.Wait()
			stall = monitor.findStall(err)
		}) || err == nil {
			return
		}
		if stall == 0 || attemptCount == maxAttemptCount {
			t.Fatalf("attemptCount=%d stall=%s stallLimit=%s: %v", attemptCount, stall, stallLimit, err)
		}
		t.Logf("discarded an attempt whose request met stall=%s: %v", stall, err)
	}
}

// raisePriority lets the present threads of this process run ahead of the machine's other load, which makes stalls rare.
// Later threads and processes do not inherit that. Without root it does nothing, and a stall may then cost an attempt.
func raisePriority() {
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		_ = unix.SchedSetAttr(thread.PID, &unix.SchedAttr{Nice: -20, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0)
	}
}

func TestOnlyAStallDuringTheFailedRequestCounts(t *testing.T) {
	getTime := func(seconds int64) time.Time { return time.Unix(seconds, 0) }
	monitor := &stallMonitor{stalls: []timeSpan{{getTime(10), getTime(12)}, {getTime(20), getTime(21)}}}
	for span, expectedSeconds := range map[[2]int64]float64{{0, 9}: 0, {13, 19}: 0, {22, 30}: 0, {9, 11}: 2, {11, 30}: 2, {15, 30}: 1} {
		err := fmt.Errorf("wrapped: %w", requestError{io.EOF, timeSpan{getTime(span[0]), getTime(span[1])}})
		if actual := monitor.findStall(err); actual.Seconds() != expectedSeconds {
			t.Errorf("span=%v: stall=%s expectedSeconds=%g", span, actual, expectedSeconds)
		}
	}
	if actual := monitor.findStall(io.EOF); actual != 0 {
		t.Errorf("stall=%s for a failure without a request", actual)
	}
}

// addControlSocket returns the path at which a proxy that has yet to start must listen.
func (site proxySite) addControlSocket() (socketPath string) {
	socketPath, monitor := site.allocateSocketPath(), site.stallMonitor
	previousTime := time.Now()
	monitor.probes.Go(func() {
		// The last request follows the attempt's end, so that it measures a stall in progress.
		for isRunning := true; isRunning; {
			isRunning = wait.Sleep(monitor.context, controlInterval)
			sendControlRequest(socketPath)
			now := time.Now()
			if now.Sub(previousTime) >= monitor.stallLimit {
				monitor.mutex.Lock()
				monitor.stalls = append(monitor.stalls, timeSpan{previousTime, now})
				monitor.mutex.Unlock()
			}
			previousTime = now
		}
	})
	return socketPath
}

// sendControlRequest returns at the first byte of HAProxy's version or of nginx's 400, or at once if the proxy does not listen yet.
func sendControlRequest(socketPath string) {
	connection, err := net.Dial("unix", socketPath)
	if err != nil {
		return
	}
	defer connection.Close()
	// Only the duration matters.
	_ = connection.SetDeadline(time.Now().Add(time.Minute))
	_, _ = io.WriteString(connection, "show version\n")
	_, _ = connection.Read(make([]byte, 1))
}

// formatControlSockets returns a section for a configuration of HAProxy with two threads.
func (site proxySite) formatControlSockets() string {
	if site.stallMonitor == nil {
		return ""
	}
	return fmt.Sprintf("\nglobal\n    stats socket %s thread 1\n    stats socket %s thread 2\n", site.addControlSocket(), site.addControlSocket())
}

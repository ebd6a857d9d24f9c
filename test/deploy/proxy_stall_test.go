//go:build external

package deploy

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

const (
	controlInterval = 5 * time.Millisecond
	// moveStallLimit is half of the 50 ms by which a health check may be late before HAProxy moves a read.
	moveStallLimit = 25 * time.Millisecond
	// stalledAttemptsTimeout ends a test whose every attempt fails during a stall.
	stalledAttemptsTimeout = 5 * time.Minute
)

// stallMonitor sends control requests to each thread of the proxies, which answers them without a node or a rule.
// The gap between two answers therefore exceeds controlInterval only by the time for which that thread or this process did not run.
type stallMonitor struct {
	context context.Context
	probes  sync.WaitGroup

	mutex  sync.Mutex
	maxGap time.Duration
}

// runWithStallMonitor runs a scenario that depends on HAProxy's shipped timers, to which a stall of the machine is a hung node.
// An error of runAttempt fails the test. Only if a gap of stallLimit was measured during that attempt, it is discarded.
func runWithStallMonitor(t *testing.T, stallLimit time.Duration, runAttempt func(t *testing.T, site proxySite) error) {
	t.Helper()
	for deadline := time.Now().Add(stalledAttemptsTimeout); ; {
		var err error
		var maxGap time.Duration
		// The subtest ends the attempt's processes.
		if !t.Run("attempt", func(t *testing.T) {
			monitorContext, cancel := context.WithCancel(t.Context())
			monitor := &stallMonitor{context: monitorContext}
			site := newProxySite(t, testcluster.New(t, testcluster.Options{}))
			site.stallMonitor = monitor
			err = runAttempt(t, site)
			cancel()
			monitor.probes.Wait()
			maxGap = monitor.maxGap
		}) || err == nil {
			return
		}
		if maxGap < stallLimit || time.Now().After(deadline) {
			t.Fatalf("maxGap=%s stallLimit=%s: %v", maxGap, stallLimit, err)
		}
		t.Logf("discarded an attempt with maxGap=%s: %v", maxGap, err)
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
			monitor.mutex.Lock()
			monitor.maxGap = max(monitor.maxGap, now.Sub(previousTime))
			monitor.mutex.Unlock()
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

//go:build external && linux

package deploy

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// startHAProxyProcess is startPlainHAProxy for a test that needs the process.
func (site proxySite) startHAProxyProcess(replacements ...string) (command *exec.Cmd, address string) {
	address = site.allocateAddress()
	path := site.writeHAProxyConfiguration(slices.Concat(replacements, []string{"bind :443", "bind " + address, " ssl crt", " #", "default-server ssl", "#"})...)
	command = exec.Command("haproxy", "-db", "-f", path)
	return command, site.startProxy(command, address)
}

// It takes a core, so it runs beside no other test. The nodes have no TLS, which only lowers the cost.
func TestHAProxyChecksALargeRegionWithATenthOfACore(t *testing.T) {
	const nodeCount, maxCores = 800, 0.1
	var checkCount atomic.Int64
	site := newMockSite(t, func(string, http.ResponseWriter, *http.Request) { checkCount.Add(1) })
	for index := 3; index < nodeCount; index++ {
		site.nodeAddresses[fmt.Sprint("east-", index)] = site.nodeAddresses["east-0"]
	}
	command, _ := site.withMockRoutes().startHAProxyProcess(slices.Concat(noCheckTimeouts, []string{"maxconn 104000", "maxconn 4000", "no strict-limits", "no strict-limits"})...)
	process, err := procfs.NewProc(command.Process.Pid)
	testcluster.Require(t, err)
	getCPUSeconds := func() float64 {
		statistics, err := process.Stat()
		testcluster.Require(t, err)
		return statistics.CPUTime()
	}
	waitUntilAtLeast(t, &checkCount, 4*nodeCount) // The pool is then full.
	// A busy machine only lowers HAProxy's share of a core, so the highest one counts.
	var violation error
	for deadline := time.Now().Add(time.Minute); violation == nil && time.Now().Before(deadline); {
		startTime, startCPUSeconds := time.Now(), getCPUSeconds()
		time.Sleep(2 * time.Second)
		if cores := (getCPUSeconds() - startCPUSeconds) / time.Since(startTime).Seconds(); cores > maxCores {
			violation = fmt.Errorf("HAProxy takes cores=%.2f without a client", cores)
		}
	}
	knownbug.ExpectFailure(t, violation)
}

// While HAProxy waits for a core, its clients time out, and retry on new connections. If it then forwards the abandoned
// attempts too, they delay the new ones until those time out, and the overload outlasts its cause.
func TestHAProxyThatLacksCoresForwardsNoAbandonedRead(t *testing.T) {
	t.Parallel()
	const abandonedCount = 100
	var forwardedCount atomic.Int64
	site := newMockSite(t, func(_ string, _ http.ResponseWriter, request *http.Request) {
		if request.URL.RawQuery == "abandoned" {
			forwardedCount.Add(1)
		}
	})
	// At this limit HAProxy ends each connection before it accepts the next, so the last read follows all others.
	command, address := site.startHAProxyProcess(slices.Concat(noTimers, singleThread, []string{"maxconn 100000", "maxconn 1\n    backlog 1000"})...)
	testcluster.Require(t, command.Process.Signal(syscall.SIGSTOP))
	defer command.Process.Signal(syscall.SIGCONT) //nolint:errcheck // It only lets a failed test end the process.
	testcluster.WaitUntilStopped(t, command.Process.Pid)
	for range abandonedCount {
		connection, err := net.Dial("tcp", address)
		testcluster.Require(t, err)
		_, err = io.WriteString(connection, "GET "+mockVideoPath+"?abandoned HTTP/1.1\r\nHost: videos\r\n\r\n")
		testcluster.Require(t, err)
		testcluster.Require(t, connection.Close())
	}
	testcluster.Require(t, command.Process.Signal(syscall.SIGCONT))
	_, err := fetchBody("http://" + address + mockVideoPath)
	testcluster.Require(t, err)
	var violation error
	if count := forwardedCount.Load(); count > 0 {
		violation = fmt.Errorf("forwardedCount=%d of abandonedCount=%d", count, abandonedCount)
	}
	knownbug.ExpectFailure(t, violation)
}

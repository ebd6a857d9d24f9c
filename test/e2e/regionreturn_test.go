//go:build external

package e2e

import (
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// The nodes share one core. A run shows the bug only if its window before the return meets the limit.
func TestHotReadsStayFastWhenRegionReturns(t *testing.T) {
	const latencyLimit = 50 * time.Millisecond
	c := startCluster(t, 10, 9)
	videos := c.uploadVideos(8, smallBytes)
	restrictToOneCore(c)
	c.runDev("cut", "west")
	controlLatency := measureHotP99(c, videos)
	c.runDev("heal")
	returnLatency := measureHotP99(c, videos)
	t.Logf("hot p99: controlLatency=%v returnLatency=%v", controlLatency, returnLatency)
	var violation error
	if controlLatency < latencyLimit && returnLatency >= latencyLimit {
		violation = fmt.Errorf("returnLatency=%v, expected under %v", returnLatency, latencyLimit)
	}
	knownbug.ExpectRace(t, violation)
}

func restrictToOneCore(c cluster) {
	var allowed unix.CPUSet
	c.requireSuccess(unix.SchedGetaffinity(0, &allowed))
	core := 0
	for !allowed.IsSet(core) {
		core++
	}
	for _, node := range c.getNodes() {
		c.waitUntil(func() error { // It fails if a thread ends meanwhile.
			return exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", strconv.Itoa(core), strconv.Itoa(node.PID)).Run()
		})
	}
}

// measureHotP99 reads videos through the nodes of east for one window, in an open loop. A failed read counts as the whole window.
func measureHotP99(c cluster, videos []video) time.Duration {
	const window, readCount = 10 * time.Second, 10_000
	nodes, latencies, startedAt := c.getNodes("east"), make([]time.Duration, readCount), time.Now()
	var reads sync.WaitGroup
	for index := range latencies {
		time.Sleep(time.Until(startedAt.Add(window / readCount * time.Duration(index))))
		reads.Go(func() {
			sentAt := time.Now()
			if latencies[index] = window; readVideo(nodes[index%len(nodes)], videos[index%len(videos)]) == nil {
				latencies[index] = time.Since(sentAt)
			}
		})
	}
	reads.Wait()
	slices.Sort(latencies)
	return latencies[readCount*99/100]
}

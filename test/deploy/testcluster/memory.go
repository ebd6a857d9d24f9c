package testcluster

import (
	"fmt"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"
)

const (
	// Heartbeats and probes stay below maxIdleReadBytes per idleWindow. One chunk does not.
	idleWindow       = 500 * time.Millisecond
	maxIdleReadBytes = 128 << 10
)

// ReadPeakMemoryMiB returns the kernel's high-water mark of the running process's resident memory.
func (process *Process) ReadPeakMemoryMiB() int {
	return process.readKernelCounter("status", "VmHWM:") >> 10
}

// MeasureLiveMemoryMiB returns the reachable heap and the stacks of a running node. Unlike resident memory,
// it has no garbage, and it includes buffers that were allocated but not written yet.
func (process *Process) MeasureLiveMemoryMiB() int {
	cluster := process.cluster
	for range 2 { // A sync.Pool keeps its items for one collection.
		cluster.Send(Request{Method: http.MethodGet, URL: process.AdminURL + "/debug/pprof/heap?gc=1", Token: cluster.GetToken("admin")},
			http.StatusOK)
	}
	metrics := string(cluster.Send(Request{Method: http.MethodGet, URL: process.AdminURL + "/metrics"}, http.StatusOK).Content)
	return (process.parseField(metrics, "go_memstats_heap_alloc_bytes ") + process.parseField(metrics, "go_memstats_stack_inuse_bytes ")) >> 20
}

// WaitUntilIdle returns once no node reads its files for the process. All nodes must run. The kernel does not count the
// bytes that a process receives with recvfrom, so the reads of their senders stand for them.
func (process *Process) WaitUntilIdle() {
	process.cluster.t.Helper()
	WaitUntil(process.cluster.t, process.Name+" is idle", func() error {
		firstBytes := process.cluster.sumReadBytes()
		time.Sleep(idleWindow)
		if readBytes := process.cluster.sumReadBytes() - firstBytes; readBytes > maxIdleReadBytes {
			return fmt.Errorf("readBytes=%d in idleWindow=%v", readBytes, idleWindow)
		}
		return nil
	})
}

func (cluster *Cluster) sumReadBytes() (readBytes int) {
	for _, node := range cluster.Nodes {
		readBytes += node.readKernelCounter("io", "rchar:")
	}
	return readBytes
}

func (process *Process) readKernelCounter(fileName, label string) int {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", process.command.Process.Pid, fileName))
	Require(process.cluster.t, err)
	return process.parseField(string(text), label)
}

// parseField returns the number that follows label at the start of a line of text.
func (process *Process) parseField(text, label string) int {
	_, rest, isFound := strings.Cut("\n"+text, "\n"+label)
	if !isFound {
		process.cluster.t.Fatalf("process=%s has no field with label=%q", process.Name, label)
	}
	value, err := strconv.ParseFloat(strings.Fields(rest)[0], 64)
	Require(process.cluster.t, err)
	return int(value)
}

package main

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
)

// measurement collects the operations of one workload. An operation is a request, or a whole multipart upload.
type measurement struct {
	mutex       sync.Mutex
	latencies   []time.Duration
	objectCount int
	totalBytes  int
}

func (m *measurement) recordOperation(startedAt time.Time, objectCount, sizeBytes int) {
	latency := time.Since(startedAt)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.latencies = append(m.latencies, latency)
	m.objectCount += objectCount
	m.totalBytes += sizeBytes
}

// runTasks calls runTask with each index below taskCount, on connectionCount goroutines, until the first error.
func (b *benchmark) runTasks(ctx context.Context, taskCount int, runTask func(context.Context, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var startedCount atomic.Int64
	for range b.connectionCount {
		group.Go(func() error {
			for {
				index := int(startedCount.Add(1)) - 1
				if index >= taskCount {
					return nil
				}
				if err := runTask(ctx, index); err != nil {
					return fmt.Errorf("taskIndex=%d: %w", index, err)
				}
			}
		})
	}
	return group.Wait()
}

// measureWorkload returns the objects and bytes per second and per CPU-second of processIDs, and the latencies.
func measureWorkload(processIDs string, runWorkload func(*measurement) error) (report string, err error) {
	initialCPUSeconds, err := readCPUSeconds(processIDs)
	if err != nil {
		return "", err
	}
	var m measurement
	startedAt := time.Now()
	if err := runWorkload(&m); err != nil || len(m.latencies) == 0 {
		return "done", err
	}
	seconds := time.Since(startedAt).Seconds()
	finalCPUSeconds, err := readCPUSeconds(processIDs)
	slices.Sort(m.latencies)
	getMilliseconds := func(percentile int) float64 { return m.latencies[len(m.latencies)*percentile/100].Seconds() * 1e3 }
	objectCount := float64(m.objectCount)
	megabytes := float64(m.totalBytes) / 1e6
	report = fmt.Sprintf("objects/s=%.0f MB/s=%.0f p50=%.1fms p99=%.1fms",
		objectCount/seconds, megabytes/seconds, getMilliseconds(50), getMilliseconds(99))
	if cpuSeconds := finalCPUSeconds - initialCPUSeconds; cpuSeconds > 0 {
		report += fmt.Sprintf(" objects/cpu-s=%.0f MB/cpu-s=%.0f", objectCount/cpuSeconds, megabytes/cpuSeconds)
	}
	return report, err
}

// readCPUSeconds sums the user and kernel time of processIDs and of their descendants, living or not.
func readCPUSeconds(processIDs string) (float64, error) {
	if processIDs == "" {
		return 0, nil
	}
	processes, err := procfs.AllProcs()
	if err != nil {
		return 0, err
	}
	statistics := map[int]procfs.ProcStat{}
	for _, process := range processes {
		if status, err := process.Stat(); err == nil { // It may have exited.
			statistics[process.PID] = status
		}
	}
	isListed := map[int]bool{}
	for field := range strings.FieldsSeq(strings.ReplaceAll(processIDs, ",", " ")) {
		processID, err := strconv.Atoi(field)
		if _, exists := statistics[processID]; err != nil || !exists {
			return 0, fmt.Errorf("-pids: %q is not a running process", field)
		}
		isListed[processID] = true
	}
	const ticksPerSecond = 100
	tickCount := 0
	for ancestorID, status := range statistics {
		for ancestorID != 0 && !isListed[ancestorID] {
			ancestorID = statistics[ancestorID].PPID
		}
		if ancestorID != 0 {
			tickCount += int(status.UTime+status.STime) + status.CUTime + status.CSTime
		}
	}
	return float64(tickCount) / ticksPerSecond, nil
}

package main

import (
	"bufio"
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

// evictionPeriod bounds the time for which the page cache keeps what a view has read.
const evictionPeriod = 3 * time.Second

// metrics has the samples of each node, by their names with labels and without the prefix coralreel_.
type metrics map[string]map[string]float64

// sumSamples adds the samples whose names start with prefix, of nodes or else of all nodes.
func (all metrics) sumSamples(prefix string, nodes ...string) (sum float64) {
	for node, samples := range all {
		for name, value := range samples {
			if strings.HasPrefix(name, prefix) && (len(nodes) == 0 || slices.Contains(nodes, node)) {
				sum += value
			}
		}
	}
	return sum
}

// readMetrics reads the running nodes among names, or else all running nodes.
func (c *cluster) readMetrics(names ...string) (metrics, error) {
	nodes, err := c.listNodes()
	all := metrics{}
	var mutex sync.Mutex
	return all, errors.Join(err, runConcurrently(nodes, func(node devcluster.NodeState) error {
		if len(names) > 0 && !slices.Contains(names, node.Name) {
			return nil
		}
		response, err := http.Get(node.AdminURL + "/metrics")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		samples, lines := map[string]float64{}, bufio.NewScanner(response.Body)
		for lines.Scan() {
			line := strings.TrimPrefix(lines.Text(), "coralreel_")
			if split := strings.LastIndexByte(line, ' '); split > 0 && line[0] != '#' {
				samples[line[:split]], _ = strconv.ParseFloat(line[split+1:], 64)
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		all[node.Name] = samples
		return lines.Err()
	}))
}

// readCoreSeconds returns the busy time of c.cores.
func (c *cluster) readCoreSeconds() (seconds float64, err error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	statistics, err := filesystem.Stat()
	for _, index := range c.cores {
		core := statistics.CPU[int64(index)]
		seconds += core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ
	}
	return seconds, err
}

// interval is what the cluster did during a job.
type interval struct {
	// seconds is the measured duration, and modelSeconds that divided by the slowdown.
	seconds, modelSeconds float64
	coreShare             float64
	disks                 map[string]*diskUsage
	before, after         metrics
	views                 []viewResult
}

// measureInterval runs job with the segments out of the page cache, and beside views if the scenario has them.
func (c *cluster) measureInterval(ctx context.Context, job func() error) (interval, error) {
	c.disks.evictSegments()
	defer c.disks.evictSegments()
	return c.sampleInterval(ctx, job)
}

// sampleInterval is measureInterval without the evictions before and after job.
func (c *cluster) sampleInterval(ctx context.Context, job func() error) (result interval, err error) {
	var metricsErr, viewErr error
	result.before, metricsErr = c.readMetrics()
	_, diskErr := c.disks.takeUsage(c.slowdown)
	startCoreSeconds, coreErr := c.readCoreSeconds()
	if err := errors.Join(metricsErr, diskErr, coreErr); err != nil {
		return result, err
	}
	viewCtx, stopViews := context.WithCancel(ctx)
	var viewers sync.WaitGroup
	if c.hasViews {
		viewers.Go(func() { wait.RunOnTicks(viewCtx, evictionPeriod, c.disks.evictSegments) })
		viewers.Go(func() { result.views, viewErr = c.sendViews(viewCtx, c.readWholeVideo) })
	}
	startedAt := time.Now()
	err = job()
	stopViews()
	result.seconds = time.Since(startedAt).Seconds()
	endCoreSeconds, coreErr := c.readCoreSeconds()
	result.disks, diskErr = c.disks.takeUsage(c.slowdown)
	result.after, metricsErr = c.readMetrics()
	viewers.Wait()
	result.modelSeconds, result.coreShare = result.seconds/c.slowdown, (endCoreSeconds-startCoreSeconds)/result.seconds/float64(len(c.cores))
	return result, errors.Join(err, metricsErr, diskErr, coreErr, viewErr)
}

func (measured interval) getIncrease(prefix string, nodes ...string) float64 {
	return measured.after.sumSamples(prefix, nodes...) - measured.before.sumSamples(prefix, nodes...)
}

// listUsage returns one value per disk of nodes, or else of all nodes, in ascending order.
func (measured interval) listUsage(getValue func(diskUsage) float64, nodes ...string) (values []float64) {
	for image, usage := range measured.disks {
		if node, _, _ := strings.Cut(image, "."); len(nodes) == 0 || slices.Contains(nodes, node) {
			values = append(values, getValue(*usage))
		}
	}
	slices.Sort(values)
	return values
}

func (measured interval) sumUsage(getValue func(diskUsage) float64, nodes ...string) (sum float64) {
	for _, value := range measured.listUsage(getValue, nodes...) {
		sum += value
	}
	return sum
}

func getReadSeeks(usage diskUsage) float64   { return usage.Read.SeekCount }
func getReadBytes(usage diskUsage) float64   { return usage.Read.SizeBytes }
func getReadSeconds(usage diskUsage) float64 { return usage.Read.BusySeconds }

// getQuantile returns 0 if sorted is empty.
func getQuantile(sorted []float64, share float64) float64 {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[min(int(share*float64(len(sorted))), len(sorted)-1)]
}

// addResourceRows says where the interval's time went, and how its views fared.
func (measured interval) addResourceRows(rows *table) {
	toPercent := 100 / measured.modelSeconds
	busySeconds := measured.listUsage(diskUsage.getBusySeconds)
	rows.addRow("disks busy: mean; median; busiest", "%.0f%%; %.0f%%; %.0f%%", toPercent*measured.sumUsage(diskUsage.getBusySeconds)/float64(len(busySeconds)),
		toPercent*getQuantile(busySeconds, 0.5), toPercent*getQuantile(busySeconds, 1))
	rows.addRow("cores busy", "%.0f%%", 100*measured.coreShare)
	if len(measured.views) > 0 {
		addViewRows(rows, measured.views)
	}
}

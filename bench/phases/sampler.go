//go:build linux

package main

import (
	"bytes"
	"context"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

const (
	scrapeTimeout     = 3 * time.Second
	scrapeConcurrency = 16
	ticksPerSecond    = 100 // USER_HZ, the unit of /proc/PID/stat
)

// sampler records the kernel's accounts and the metrics of each node's first process in a phase.
type sampler struct {
	options
	httpClient  *http.Client
	coreSamples []sample

	mutex           sync.Mutex
	nodeSamples     map[string][]sample
	processIDByName map[string]int
	nodeProcessIDs  map[int]bool
}

func newSampler(parsed options) *sampler {
	return &sampler{
		options: parsed, httpClient: newScrapeClient(),
		nodeSamples: map[string][]sample{}, processIDByName: map[string]int{}, nodeProcessIDs: map[int]bool{},
	}
}

// sampleDuring samples before, during and after runCommand.
func (s *sampler) sampleDuring(ctx context.Context, runCommand func() error) (startTime time.Time, err error) {
	s.sampleCluster(ctx, false)
	loopContext, stopLoop := context.WithCancel(ctx)
	var loop sync.WaitGroup
	loop.Go(func() {
		for wait.Sleep(loopContext, s.interval) {
			s.sampleCluster(ctx, false)
		}
	})
	startTime, err = time.Now(), runCommand()
	stopLoop()
	loop.Wait()
	s.sampleCluster(ctx, true)
	return startTime, err
}

// sampleCluster omits what does not answer: a cluster that is starting has no state, and a killed node no process.
func (s *sampler) sampleCluster(ctx context.Context, isFinal bool) {
	if cores, err := s.readCoreCounters(); err == nil {
		s.coreSamples = append(s.coreSamples, sample{time: time.Now(), counters: cores})
	}
	state, _ := devcluster.ReadState(s.directory)
	var group errgroup.Group
	group.SetLimit(scrapeConcurrency)
	for _, node := range state.Nodes {
		if s.processIDByName[node.Name] == 0 {
			s.processIDByName[node.Name] = node.PID
		}
		if node.PID == 0 || node.PID != s.processIDByName[node.Name] {
			continue
		}
		s.nodeProcessIDs[node.PID] = true
		group.Go(func() error {
			values, metrics, err := readNodeCounters(ctx, s.httpClient, node.PID, node.AdminURL)
			if err == nil {
				values[workUnits] = sumSeries(metrics, s.progressSeries)
				s.mutex.Lock()
				defer s.mutex.Unlock()
				s.nodeSamples[node.Name] = append(s.nodeSamples[node.Name], sample{time.Now(), values, isFinal})
			}
			return nil
		})
	}
	_ = group.Wait() // No goroutine returns an error.
}

// readNodeCounters leaves workUnits to the caller, and returns the node's metrics for that.
func readNodeCounters(ctx context.Context, httpClient *http.Client, processID int, adminURL string) (values counters, metrics []byte, err error) {
	metrics, err = httputil.Send(ctx, httputil.Request{
		Client: httpClient, Method: http.MethodGet, Endpoint: adminURL, Path: "/metrics", Timeout: scrapeTimeout,
	})
	if err != nil {
		return values, nil, err
	}
	values[diskSeconds] = sumSeries(metrics, "coralreel_storage_sync_seconds_sum")
	process, err := procfs.NewProc(processID)
	if err != nil {
		return values, nil, err
	}
	stat, err := process.Stat()
	if err != nil {
		return values, nil, err
	}
	values[userSeconds], values[systemSeconds] = float64(stat.UTime)/ticksPerSecond, float64(stat.STime)/ticksPerSecond
	threads, err := procfs.AllThreads(processID)
	for _, thread := range threads {
		schedstat, _ := thread.Schedstat() // It is zero for a thread that has just ended.
		values[runQueueSeconds] += time.Duration(schedstat.WaitingNanoseconds).Seconds()
	}
	return values, metrics, err
}

func newScrapeClient() *http.Client {
	return &http.Client{Transport: &http.Transport{DisableCompression: true}}
}

func readKernelStat() (procfs.Stat, error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.Stat{}, err
	}
	return filesystem.Stat()
}

// sumSeries adds the values of the lines of a Prometheus text exposition that start with prefix.
func sumSeries(metrics []byte, prefix string) (sum float64) {
	for line := range bytes.Lines(metrics) {
		if bytes.HasPrefix(line, []byte(prefix)) {
			fields := strings.Fields(string(line))
			value, _ := strconv.ParseFloat(fields[len(fields)-1], 64) // The exposition has no timestamps.
			sum += value
		}
	}
	return sum
}

// readCoreCounters reads idle times, which a tickless kernel measures exactly. It only samples the busy times.
func (s *sampler) readCoreCounters() (values counters, err error) {
	stat, err := readKernelStat()
	for index, cores := range map[int][]int{serverIdleSeconds: s.serverCores, clientIdleSeconds: s.clientCores} {
		for _, core := range cores {
			times := stat.CPU[int64(core)]
			values[index] += (times.Idle + times.Iowait) / float64(len(cores))
		}
	}
	return values, err
}

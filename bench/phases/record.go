//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

// progressSeriesByPhase has the series of /metrics whose last change marks a machine's finish.
var progressSeriesByPhase = map[string]string{
	"preload":  "coralreel_http_uploaded_bytes_total",
	"demotion": `coralreel_storage_records{kind="replica"}`,
	"reads":    `coralreel_http_requests_total{kind="read"`,
	"repair":   "coralreel_repaired_records_total",
}

// machineRecord is one line of the output of `phases record`.
type machineRecord struct {
	Time time.Time `json:"time"`
	// Counters are in seconds per core, so that machines of different sizes compare.
	Counters        counters           `json:"counters"`
	ProgressByPhase map[string]float64 `json:"progress"`
	HasAnswer       bool               `json:"has_answer"` // from any node
}

// recordedNode keeps its last sample, so that a machine's sums do not fall when one of its nodes ends.
type recordedNode struct {
	processID int
	adminURL  string
	counters  counters
	metrics   []byte
}

// recordMachine prints a machineRecord at each interval until ctx ends. Each operand is PID=ADMIN_URL of a node.
func recordMachine(ctx context.Context, arguments []string, output io.Writer) error {
	flags := flag.NewFlagSet("phases record", flag.ExitOnError)
	interval := flags.Duration("interval", 2*time.Second, "the time between samples, and so the resolution of finish times")
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	if flags.NArg() == 0 || *interval <= 0 {
		return errors.New("expected a positive --interval, and PID=ADMIN_URL for each node")
	}
	var nodes []*recordedNode
	for _, operand := range flags.Args() {
		processIDText, adminURL, _ := strings.Cut(operand, "=")
		processID, err := strconv.Atoi(processIDText)
		if err != nil || adminURL == "" {
			return fmt.Errorf("operand=%q: expected PID=ADMIN_URL", operand)
		}
		nodes = append(nodes, &recordedNode{processID: processID, adminURL: adminURL})
	}
	httpClient, encoder := newScrapeClient(), json.NewEncoder(output)
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, *interval) {
		record, err := sampleMachine(ctx, httpClient, nodes)
		if err != nil {
			return err
		}
		if err := encoder.Encode(record); err != nil {
			return err
		}
	}
	return nil
}

// sampleMachine scrapes one node at a time, so that it takes at most one core from them.
func sampleMachine(ctx context.Context, httpClient *http.Client, nodes []*recordedNode) (machineRecord, error) {
	stat, err := readKernelStat()
	if err != nil {
		return machineRecord{}, err
	}
	record := machineRecord{Time: time.Now(), ProgressByPhase: map[string]float64{}}
	perCore := 1 / float64(len(stat.CPU))
	times := stat.CPUTotal
	record.Counters.addScaled(counters{serverIdleSeconds: times.Idle, ioWaitSeconds: times.Iowait, stealSeconds: times.Steal}, perCore)
	for _, node := range nodes {
		if values, metrics, err := readNodeCounters(ctx, httpClient, node.processID, node.adminURL); err == nil {
			node.counters, node.metrics, record.HasAnswer = values, metrics, true
		}
		record.Counters.addScaled(node.counters, perCore)
		for phase, series := range progressSeriesByPhase {
			record.ProgressByPhase[phase] += sumSeries(node.metrics, series)
		}
	}
	return record, nil
}

// loadSamples returns a machine's samples up to the first one at or after endTime, with the progress of phase.
func loadSamples(path, phase string, endTime time.Time) (samples []sample, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); decoder.More(); {
		var record machineRecord
		if err := decoder.Decode(&record); err != nil {
			return nil, fmt.Errorf("path=%q is not the output of `phases record`: %w", path, err)
		}
		record.Counters[workUnits] = record.ProgressByPhase[phase]
		isLast := !record.Time.Before(endTime)
		samples = append(samples, sample{record.Time, record.Counters, isLast && record.HasAnswer})
		if isLast {
			break
		}
	}
	if len(samples) == 0 {
		return nil, fmt.Errorf("path=%q has no sample", path)
	}
	return samples, nil
}

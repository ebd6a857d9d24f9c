package loadgen

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"
)

// Result is the record of a run. Summary is derived from the other fields, which merge exactly.
type Result struct {
	Summary       Summary            `json:"summary"`
	Workload      Workload           `json:"workload"`
	Size          string             `json:"size"`
	Library       LibraryShape       `json:"library"` // of the first instance
	StartAt       time.Time          `json:"start_at"`
	InstanceCount int                `json:"instances"`
	Fault         *FaultRecord       `json:"fault,omitempty"`
	SlowShare     float64            `json:"slow_share,omitempty"` // of the nodes that were starved at any time
	Failures      map[string]Failure `json:"failures"`             // by cause
	Client        ClientStatistics   `json:"client"`
	Processes     map[string]Usage   `json:"processes"`
	// SampleLead is how long before the measured interval Processes and Client start to count.
	SampleLead time.Duration `json:"sample_lead_ns,omitempty"`
	// IsPartial marks one instance of a run with a common start time. A merged result is not partial.
	IsPartial bool `json:"partial,omitempty"`
	// LaggingCount is the number of merged instances whose scheduling lag exceeded maxLag at p99.
	LaggingCount int `json:"lagging_instances,omitempty"`
	// StealShares has the share of one instance's cores that its host withheld in each window.
	StealShares  []float64       `json:"steal_shares,omitempty"`
	WithoutSteal *StealExclusion `json:"without_steal,omitempty"` // of a merged result
	// UnsampledProcesses missed at least one sample, so their usage may be incomplete.
	UnsampledProcesses []string `json:"unsampled_processes,omitempty"`
	Series             []Series `json:"series"`
	// Seconds has one entry for each second of the measured interval.
	Seconds []SecondCounts `json:"seconds"`
}

// Series holds the requests of one kind that one region scheduled in one window.
type Series struct {
	Kind           string         `json:"kind"`
	Region         string         `json:"region"`
	WindowIndex    int            `json:"window"`
	Bytes          int64          `json:"bytes"` // of successful requests
	HedgeCount     uint64         `json:"hedges,omitempty"`
	Latency        Histogram      `json:"latency"`
	FailureLatency Histogram      `json:"failure_latency,omitzero"`
	Waits          WaitsByLatency `json:"waits,omitzero"` // of the traced reads
}

// Failure counts the requests that failed for one cause.
type Failure struct {
	Count   uint64 `json:"count"`
	Example string `json:"example"`
}

// FaultRecord describes an injected fault.
type FaultRecord struct {
	Name           string `json:"name"`
	Node           string `json:"node"`
	WindowIndex    int    `json:"window"` // the window that starts with the fault
	HeldVideoCount int    `json:"held_hot_videos"`
}

// Work counts successful requests.
type Work struct {
	ReadCount   int64 `json:"reads"`
	ReadBytes   int64 `json:"read_bytes"`
	UploadCount int64 `json:"uploads"`
}

func (work *Work) addWork(other Work, sign int64) {
	work.ReadCount += sign * other.ReadCount
	work.ReadBytes += sign * other.ReadBytes
	work.UploadCount += sign * other.UploadCount
}

// ClientStatistics describes the generator itself.
type ClientStatistics struct {
	// Completed is the work that ended, rather than was scheduled, in the measured interval. It is the
	// work that the sampled usage covers, even if the servers fell behind.
	Completed      Work      `json:"completed"`
	CPUSeconds     float64   `json:"cpu_seconds"`
	FailoverCount  uint64    `json:"failovers"`
	HedgeCount     uint64    `json:"hedges"`
	LostHedgeCount uint64    `json:"lost_hedges"` // whose original request was answered first
	RedirectCount  uint64    `json:"redirects"`
	DialCount      uint64    `json:"dials"`
	PageNodeCount  uint64    `json:"page_nodes,omitempty"` // the sum of the distinct nodes of each ten reads with play URLs
	ProbeCount     uint64    `json:"health_probes"`
	Lag            Histogram `json:"lag"` // from the scheduled time until the request started
	// The warm-up counts toward these two, because one occurrence breaks a promise.
	WrongResponseCount uint64 `json:"wrong_responses"`
	NotFoundCount      uint64 `json:"not_found_responses"`
	RetryCount         uint64 `json:"retries"` // also of the warm-up
}

// addMeasuredCounts adds or subtracts the counts that cover only the measured interval.
func (statistics *ClientStatistics) addMeasuredCounts(other *ClientStatistics, sign int64) {
	statistics.Completed.addWork(other.Completed, sign)
	statistics.CPUSeconds += float64(sign) * other.CPUSeconds
	statistics.FailoverCount += uint64(sign) * other.FailoverCount
	statistics.HedgeCount += uint64(sign) * other.HedgeCount
	statistics.LostHedgeCount += uint64(sign) * other.LostHedgeCount
	statistics.RedirectCount += uint64(sign) * other.RedirectCount
	statistics.DialCount += uint64(sign) * other.DialCount
	statistics.PageNodeCount += uint64(sign) * other.PageNodeCount
	statistics.ProbeCount += uint64(sign) * other.ProbeCount
}

// CheckIntegrity returns an error if any read got wrong bytes or a 404.
func (result *Result) CheckIntegrity() error {
	if result.Client.WrongResponseCount+result.Client.NotFoundCount == 0 {
		return nil
	}
	return fmt.Errorf("acknowledged videos did not read back: wrongResponseCount=%d notFoundCount=%d (a library from another cluster also gives 404)",
		result.Client.WrongResponseCount, result.Client.NotFoundCount)
}

// LoadResult reads a result in JSON.
func LoadResult(path string) (*Result, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("load result: %w", err)
	}
	result := new(Result)
	if err := json.Unmarshal(data, result); err != nil {
		return nil, fmt.Errorf("load result: path=%q: %w", path, err)
	}
	if result.InstanceCount <= 0 || result.Workload.Duration <= 0 {
		return nil, fmt.Errorf("load result: path=%q is not the output of `coralreel bench --json`", path)
	}
	return result, nil
}

// MergeResults combines the instances of one run. A process that several instances sampled counts once.
func MergeResults(results []*Result) (*Result, error) {
	if len(results) == 0 {
		return nil, errors.New("merge results: no result")
	}
	first := results[0]
	merged := &Result{
		Workload: first.Workload, Size: first.Size, Library: first.Library, StartAt: first.StartAt,
		Failures: map[string]Failure{}, Processes: map[string]Usage{},
	}
	for index, result := range results {
		if !result.StartAt.Equal(first.StartAt) || result.Workload.WarmUp != first.Workload.WarmUp ||
			result.Workload.Duration != first.Workload.Duration || result.Size != first.Size {
			return nil, fmt.Errorf("merge results: resultIndex=%d has %s, but resultIndex=0 has %s", index, result.formatInterval(), first.formatInterval())
		}
		merged.addResult(result)
		if result.Client.Lag.GetQuantile(0.99) > maxLag {
			merged.LaggingCount += result.InstanceCount
		}
	}
	merged.WithoutSteal = excludeStolenWindows(results)
	merged.UnsampledProcesses = slices.Compact(slices.Sorted(slices.Values(merged.UnsampledProcesses)))
	merged.Series = groupSeries(merged.Series, func(*Series) {})
	merged.Summary = Summarize(merged)
	return merged, nil
}

func (result *Result) formatInterval() string {
	return fmt.Sprintf("startAt=%s warmUp=%s duration=%s size=%s",
		result.StartAt.Format(time.RFC3339Nano), result.Workload.WarmUp, result.Workload.Duration, result.Size)
}

func (result *Result) addResult(other *Result) {
	result.InstanceCount += other.InstanceCount
	result.SampleLead = max(result.SampleLead, other.SampleLead)
	result.Fault = cmp.Or(result.Fault, other.Fault)
	result.SlowShare = max(result.SlowShare, other.SlowShare)
	result.Series = append(result.Series, other.Series...)
	result.UnsampledProcesses = append(result.UnsampledProcesses, other.UnsampledProcesses...)
	maps.Copy(result.Processes, other.Processes)
	for cause, failure := range other.Failures {
		failure.Count += result.Failures[cause].Count
		result.Failures[cause] = failure
	}
	result.Client.addMeasuredCounts(&other.Client, 1)
	result.Client.WrongResponseCount += other.Client.WrongResponseCount
	result.Client.NotFoundCount += other.Client.NotFoundCount
	result.Client.RetryCount += other.Client.RetryCount
	result.Client.Lag.addHistogram(&other.Client.Lag)
	for index, counts := range other.Seconds {
		if index == len(result.Seconds) {
			result.Seconds = append(result.Seconds, SecondCounts{})
		}
		result.Seconds[index].addCounts(counts)
	}
}

// groupSeries sums the series whose labels are equal after clearLabels, and sorts the sums by label.
func groupSeries(list []Series, clearLabels func(*Series)) []Series {
	compareLabels := func(left, right Series) int {
		return cmp.Or(cmp.Compare(left.Kind, right.Kind), cmp.Compare(left.WindowIndex, right.WindowIndex), cmp.Compare(left.Region, right.Region))
	}
	list = slices.Clone(list)
	for index := range list {
		clearLabels(&list[index])
	}
	slices.SortFunc(list, compareLabels)
	var sums []Series
	for _, series := range list {
		if len(sums) == 0 || compareLabels(sums[len(sums)-1], series) != 0 {
			sums = append(sums, Series{Kind: series.Kind, Region: series.Region, WindowIndex: series.WindowIndex})
		}
		sum := &sums[len(sums)-1]
		sum.Bytes += series.Bytes
		sum.HedgeCount += series.HedgeCount
		for bucket := range sum.Waits {
			sum.Waits[bucket].addWaits(&series.Waits[bucket])
		}
		sum.Latency.addHistogram(&series.Latency)
		sum.FailureLatency.addHistogram(&series.FailureLatency)
	}
	return sums
}

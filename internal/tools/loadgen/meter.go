package loadgen

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
)

const (
	scrapeTimeout     = 2 * time.Second
	scrapeConcurrency = 64
)

// Usage is what one server process, or the sum of several, did during the measured interval.
type Usage struct {
	CPUSeconds       float64 `json:"cpu_seconds"`
	CrossRegionBytes float64 `json:"cross_region_bytes"`
	RebuildCount     float64 `json:"rebuilds"`
	DemotionCount    float64 `json:"demotions"`
	PromotionCount   float64 `json:"promotions"`
	RepairCount      float64 `json:"repaired_records"`
	MaxResidentBytes float64 `json:"max_resident_bytes"` // of any one process at any sample
	// The number of videos due for demotion at the last sample, and its change since the first.
	QueueLength float64 `json:"demotion_queue_videos"`
	QueueGrowth float64 `json:"demotion_queue_growth"`
}

func (usage *Usage) getCounters() map[string]*float64 {
	return map[string]*float64{
		"process_cpu_seconds_total":               &usage.CPUSeconds,
		"coralreel_cross_region_sent_bytes_total": &usage.CrossRegionBytes,
		"coralreel_rebuilds_total":                &usage.RebuildCount,
		"coralreel_demotions_total":               &usage.DemotionCount,
		"coralreel_promotions_total":              &usage.PromotionCount,
		"coralreel_repaired_records_total":        &usage.RepairCount,
	}
}

// addIncrease adds the change between two samples of one process.
func (usage *Usage) addIncrease(previous, current Usage) {
	if current.CPUSeconds < previous.CPUSeconds {
		previous = Usage{} // the process restarted
	}
	previousCounters, currentCounters := previous.getCounters(), current.getCounters()
	for name, counter := range usage.getCounters() {
		*counter += max(0, *currentCounters[name]-*previousCounters[name])
	}
	usage.MaxResidentBytes = max(usage.MaxResidentBytes, current.MaxResidentBytes)
	usage.QueueLength, usage.QueueGrowth = current.QueueLength, usage.QueueGrowth+current.QueueLength-previous.QueueLength
}

// addProcess adds another process's usage to a sum.
func (usage *Usage) addProcess(other Usage) {
	otherCounters := other.getCounters()
	for name, counter := range usage.getCounters() {
		*counter += *otherCounters[name]
	}
	usage.MaxResidentBytes = max(usage.MaxResidentBytes, other.MaxResidentBytes)
	usage.QueueLength += other.QueueLength
	usage.QueueGrowth += other.QueueGrowth
}

// meter accumulates the servers' usage between samples. A process that fails keeps what it had used
// by its last sample.
type meter struct {
	admin      *adminClient
	nodes      []Node
	processIDs map[string]int

	// parseMutex limits parsing to one core, so that a sample of many nodes does not delay the requests.
	parseMutex sync.Mutex

	mutex       sync.Mutex
	lastSamples map[string]Usage
	usage       map[string]Usage
	missedNames map[string]bool // processes that missed a sample
}

// newMeter watches one shard of the nodes, so that instances share the cost of scraping.
func newMeter(admin *adminClient, processIDs map[string]int, shard Shard) *meter {
	m := &meter{admin: admin, processIDs: processIDs, lastSamples: map[string]Usage{}}
	for ordinal, node := range admin.nodes {
		if shard.hasOrdinal(ordinal) {
			m.nodes = append(m.nodes, node)
		}
	}
	m.resetUsage()
	return m
}

func (m *meter) resetUsage() { m.usage, m.missedNames = map[string]Usage{}, map[string]bool{} }

// sampleProcesses samples every process but the one named excludedName.
func (m *meter) sampleProcesses(ctx context.Context, excludedName string) {
	for name, processID := range m.processIDs {
		sample, err := readProcessUsage(processID)
		m.recordSample(name, sample, err)
	}
	var group errgroup.Group
	group.SetLimit(scrapeConcurrency)
	for _, node := range m.nodes {
		if node.Name != excludedName {
			group.Go(func() error {
				sample, err := m.scrapeNode(ctx, node)
				m.recordSample(node.Name, sample, err)
				return nil
			})
		}
	}
	_ = group.Wait() // recordSample has the errors
}

func (m *meter) recordSample(name string, sample Usage, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err != nil {
		m.missedNames[name] = true
		return
	}
	if previous, ok := m.lastSamples[name]; ok {
		usage := m.usage[name]
		usage.addIncrease(previous, sample)
		m.usage[name] = usage
	}
	m.lastSamples[name] = sample
}

// findBusiestNode returns the node that has used the most CPU time.
func (m *meter) findBusiestNode() (busiest Node, ok bool) {
	for _, node := range m.nodes {
		if usage, isSampled := m.usage[node.Name]; isSampled && (!ok || usage.CPUSeconds > m.usage[busiest.Name].CPUSeconds) {
			busiest, ok = node, true
		}
	}
	return busiest, ok
}

func (m *meter) scrapeNode(ctx context.Context, node Node) (Usage, error) {
	body, err := m.admin.sendRequest(ctx, http.MethodGet, node.AdminURL, "/metrics", scrapeTimeout)
	if err != nil {
		return Usage{}, err
	}
	m.parseMutex.Lock()
	defer m.parseMutex.Unlock()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(body))
	if err != nil {
		return Usage{}, fmt.Errorf("parse metrics: node=%s: %w", node.Name, err)
	}
	sample := Usage{
		MaxResidentBytes: sumOverLabels(families["process_resident_memory_bytes"]),
		QueueLength:      sumOverLabels(families["coralreel_demotion_queue_videos"]),
	}
	for name, counter := range sample.getCounters() {
		*counter = sumOverLabels(families[name])
	}
	return sample, nil
}

func sumOverLabels(family *dto.MetricFamily) (sum float64) {
	for _, metric := range family.GetMetric() {
		sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue() + metric.GetUntyped().GetValue()
	}
	return sum
}

// readProcessUsage returns a local process's user and kernel time.
func readProcessUsage(processID int) (Usage, error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return Usage{}, err
	}
	stat, err := process.Stat()
	return Usage{CPUSeconds: stat.CPUTime(), MaxResidentBytes: float64(stat.ResidentMemory())}, err
}

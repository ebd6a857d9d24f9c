package status

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// A RequestWindow spans 20 to 30 s: from the oldest of requestSampleCount samples to the present.
	requestSampleInterval = 10 * time.Second
	requestSampleCount    = 3
	// The shares of one kind of request in one region whose failure gives each verdict.
	degradedFailureShare    = 0.001
	unavailableFailureShare = 0.25
	// minUnavailableFailureCount keeps one failure on an idle cluster from giving VerdictUnavailable.
	minUnavailableFailureCount = 10
)

// RequestCounts are the client requests of one kind.
type RequestCounts struct {
	Total int64 `json:"total"`
	// Failed has, by reason, the requests that got 503 and the reads that were aborted after their header.
	Failed map[string]int64 `json:"failed,omitempty"`
}

func (counts RequestCounts) countFailed() (failedCount int64) {
	for _, count := range counts.Failed {
		failedCount += count
	}
	return failedCount
}

// Requests has the counts by kind: read, upload or delete.
type Requests map[string]RequestCounts

// addCounts adds factor times other. It stores no zero.
func (requests Requests) addCounts(other Requests, factor int64) {
	for kind, added := range other {
		counts := RequestCounts{Total: requests[kind].Total + factor*added.Total, Failed: map[string]int64{}}
		maps.Copy(counts.Failed, requests[kind].Failed)
		for reason, count := range added.Failed {
			if counts.Failed[reason] += factor * count; counts.Failed[reason] == 0 {
				delete(counts.Failed, reason)
			}
		}
		if requests[kind] = counts; counts.Total == 0 && len(counts.Failed) == 0 {
			delete(requests, kind)
		}
	}
}

// RequestWindow counts a gateway's recent requests by sampling its metrics, so it adds no cost to a request.
type RequestWindow struct {
	gatewayMetrics prometheus.Gatherer
	mutex          sync.Mutex
	samples        [requestSampleCount]Requests // Counts since the start of the process, the oldest first.
}

// NewRequestWindow returns a window that starts with the process until Run advances it.
func NewRequestWindow(gatewayMetrics prometheus.Gatherer) *RequestWindow {
	return &RequestWindow{gatewayMetrics: gatewayMetrics}
}

// Run advances the window until ctx ends.
func (window *RequestWindow) Run(ctx context.Context) {
	wait.RunOnTicks(ctx, requestSampleInterval, func() {
		window.mutex.Lock()
		if sample, err := window.gatherRequests(); err == nil { // getRecent returns the same error.
			window.samples = [requestSampleCount]Requests(append(window.samples[1:], sample))
		}
		window.mutex.Unlock()
	})
}

func (window *RequestWindow) getRecent() (Requests, error) {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	recent, err := window.gatherRequests()
	recent.addCounts(window.samples[0], -1)
	return recent, err
}

func (window *RequestWindow) gatherRequests() (Requests, error) {
	requests := Requests{}
	families, err := window.gatewayMetrics.Gather()
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			labels, count := getLabels(metric), int64(metric.GetCounter().GetValue())
			switch kind := labels["kind"]; {
			case kind == "other":
			case family.GetName() == "coralreel_http_requests_total":
				requests.addCounts(Requests{kind: {Total: count}}, 1)
			case family.GetName() == "coralreel_http_failed_requests_total":
				requests.addCounts(Requests{kind: {Failed: map[string]int64{labels["reason"]: count}}}, 1)
			}
		}
	}
	return requests, err
}

// detectFailingRequests judges each region by itself, so that the traffic of the others does not hide its failures.
func detectFailingRequests(cluster *Cluster) (finding Finding) {
	if cluster.isIsolated() {
		return Finding{}
	}
	var descriptions []string
	countsByReason := map[string]int64{}
	for _, region := range cluster.Regions {
		requests := cluster.sumRecentRequests(region.Name)
		for _, kind := range slices.Sorted(maps.Keys(requests)) {
			failedCount := requests[kind].countFailed()
			totalCount := max(requests[kind].Total, failedCount) // An aborted read may have started before the window.
			share := float64(failedCount) / float64(totalCount)
			if share < degradedFailureShare {
				continue
			}
			finding.Verdict = cmp.Or(finding.Verdict, VerdictDegraded)
			if share >= unavailableFailureShare && failedCount >= minUnavailableFailureCount {
				finding.Verdict = VerdictUnavailable
			}
			descriptions = append(descriptions,
				fmt.Sprintf("%s of %s in %s", humanize.Comma(failedCount), formatQuantity(int(totalCount), kind), region.Name))
			finding.Nodes = append(finding.Nodes, cluster.selectNodeNames(func(node *Node) bool {
				return node.Region == region.Name && len(node.RecentRequests[kind].Failed) > 0 && !slices.Contains(finding.Nodes, node.Name)
			})...)
			for reason, count := range requests[kind].Failed {
				countsByReason[reason] += count
			}
		}
	}
	if finding.Verdict == "" {
		return Finding{}
	}
	cause, firstStep := explainFailureReason(slices.MaxFunc(slices.Sorted(maps.Keys(countsByReason)), func(left, right string) int {
		return cmp.Compare(countsByReason[left], countsByReason[right])
	}))
	finding.Summary = fmt.Sprintf("%s failed in the last %v. Main cause: %s.",
		strings.Join(descriptions, ", "), requestSampleCount*requestSampleInterval, cause)
	if len(cluster.listUnreachableRegions()) == 0 {
		finding.FirstStep = firstStep
	}
	return finding
}

func (cluster *Cluster) sumRecentRequests(region string) Requests {
	requests := Requests{}
	for index := range cluster.Nodes {
		if node := &cluster.Nodes[index]; node.Region == region {
			requests.addCounts(node.RecentRequests, 1)
		}
	}
	return requests
}

func explainFailureReason(reason string) (cause, firstStep string) {
	switch reason {
	case wire.StatusOverloaded.String():
		return "the links between regions, the disks, the processors or http.max_connections are saturated, so nodes refuse cold reads and uploads",
			"Compare the traffic between regions with the links' capacity, then check disks, processors and connections. Reduce the load, or add capacity."
	case wire.StatusStalled.String(), wire.StatusDiskStalled.String():
		return "the holders or their disks do not answer before the timeout",
			"Check the links between regions for saturation or loss, and then the latency of the disks."
	case wire.StatusMissing.String():
		return "clients ask for videos of which no reachable holder has a record",
			"If an import is running, wait for it. Otherwise start any stopped nodes, or import those videos from an export."
	case wire.StatusDiskFull.String():
		return "the holders' disks are full", freeSpaceStep
	case wire.StatusOutOfResources.String():
		return "the holders have reached their limit of open files or of memory",
			"Raise RLIMIT_NOFILE (LimitNOFILE in systemd) or free memory on the nodes that the 503 responses name. Their disks are healthy."
	}
	return "too few holders are available (reason=" + reason + ")",
		"Bring back any unreachable nodes, links and failed volumes. The body of each 503 response has the details."
}

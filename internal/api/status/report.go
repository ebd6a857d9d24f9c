package status

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/datapath"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/datapath/tiering/heattracker"
	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const hottestVideoCount = 10

// Report is one node's account of itself, or the sum of several. Counters start with the process.
type Report struct {
	FastBytes          int64 `json:"fast_bytes"` // Allocated to records, as is CapacityBytes; without the index.
	FastLimitBytes     int64 `json:"fast_limit_bytes"`
	CapacityBytes      int64 `json:"capacity_bytes"`
	CapacityLimitBytes int64 `json:"capacity_limit_bytes"`
	// The space that a tier can still accept, whatever else fills its disks.
	FastAvailableBytes     int64 `json:"fast_available_bytes"`
	CapacityAvailableBytes int64 `json:"capacity_available_bytes"`
	// MaxReplicaBytes is the largest replica that the node, or any node of a sum, admits.
	MaxReplicaBytes int64 `json:"max_replica_bytes"`

	FailedVolumes   int64 `json:"failed_volumes"`
	Replicas        int64 `json:"replicas"`
	ReplicaBytes    int64 `json:"replica_bytes"`
	HotReplicaBytes int64 `json:"hot_replica_bytes"` // Of videos without a committed stripe.
	Fragments       int64 `json:"fragments"`
	FragmentBytes   int64 `json:"fragment_bytes"`
	// FragmentGrowthBytesPerSecond leaves out repairs and moves. It is 0 in about the first hour of a process.
	FragmentGrowthBytesPerSecond int64 `json:"fragment_growth_bytes_per_second"`
	// StripedVideoBytes is the estimated share of their videos' bytes that the fragments stand for.
	StripedVideoBytes int64 `json:"striped_video_bytes"`

	UnreadyGroups          int64 `json:"unready_groups"`
	RepairQueue            int64 `json:"repair_queue_records"`
	RepairRemainingSeconds int64 `json:"repair_remaining_seconds"` // 0 if unknown. A sum has the maximum.
	RepairedRecords        int64 `json:"repaired_records"`
	HandedOffRecords       int64 `json:"handed_off_records"`
	DemotionQueue          int64 `json:"demotion_queue_replicas"`
	Demotions              int64 `json:"demotions"`
	Promotions             int64 `json:"promotions"`
	Rebuilds               int64 `json:"rebuilds"`
	CrossRegionSentBytes   int64 `json:"cross_region_sent_bytes"`

	// The resumable uploads and their callbacks exist only on the node that keeps them.
	UnfinishedUploads int64 `json:"unfinished_uploads"`
	PendingCallbacks  int64 `json:"pending_callbacks"`

	Reads       int64 `json:"reads"`
	FailedReads int64 `json:"failed_reads"` // Answered with 5xx.
	Uploads     int64 `json:"uploads"`      // Acknowledged.
	ServedBytes int64 `json:"served_bytes"`
	// ReadLatency is the time from a request until its first chunk is in the gateway's memory.
	ReadLatency Histogram `json:"read_latency,omitzero"`
	// RecentRequests are those of the node's RequestWindow. They are absent in a sum.
	RecentRequests Requests `json:"recent_requests,omitempty"`

	// Settings is absent in a sum.
	Settings protocol.SettingsSummary `json:"settings,omitzero"`

	Disks         []Disk                      `json:"disks,omitempty"` // Absent in a sum, as is Certificates.
	Certificates  []secrets.CertificateStatus `json:"certificates,omitempty"`
	HottestVideos []heattracker.HotVideo      `json:"hottest_videos,omitempty"`
}

// nodeReport is the answer to wire.DescribeNode: a Report, and what only the collecting node needs.
type nodeReport struct {
	Report
	Version           string `json:"version"`
	IsUnconfirmedCopy bool   `json:"unconfirmed_copy,omitempty"`
	IsUncommitted     bool   `json:"uncommitted,omitempty"`
	IncompleteSlots   int    `json:"incomplete_slots,omitempty"` // They do not count toward a listing yet.
	// PromotedCounts has the number of replicas of committed videos, by group.
	PromotedCounts map[uint32]int         `json:"promoted_counts"`
	SlowNeighbors  []clustermap.NodeIndex `json:"slow_neighbors,omitempty"`
	GroupCount     int                    `json:"group_count,omitempty"` // In the node's map.
	// OverdueDropGroups is the result of localstore.Store.ListOverdueDropGroups.
	OverdueDropGroups []uint32 `json:"overdue_drop_groups,omitempty"`

	NewestFormatVersion clustermap.FormatVersion `json:"newest_format_version"`
}

// getMetricFields returns the fields that copy a metric, by the metric's name.
func (report *Report) getMetricFields() map[string]*int64 {
	return map[string]*int64{
		growthMetricName:                          &report.FragmentGrowthBytesPerSecond,
		"coralreel_unready_groups":                &report.UnreadyGroups,
		"coralreel_repair_queue_records":          &report.RepairQueue,
		"coralreel_repair_remaining_seconds":      &report.RepairRemainingSeconds,
		"coralreel_repaired_records_total":        &report.RepairedRecords,
		"coralreel_handed_off_records_total":      &report.HandedOffRecords,
		"coralreel_demotion_queue_videos":         &report.DemotionQueue,
		"coralreel_demotions_total":               &report.Demotions,
		"coralreel_promotions_total":              &report.Promotions,
		"coralreel_http_served_bytes_total":       &report.ServedBytes,
		"coralreel_rebuilds_total":                &report.Rebuilds,
		"coralreel_cross_region_sent_bytes_total": &report.CrossRegionSentBytes,
		"coralreel_resumable_unfinished_uploads":  &report.UnfinishedUploads,
		"coralreel_upload_callbacks_pending":      &report.PendingCallbacks,
	}
}

func (report *Report) add(other Report) {
	report.FastAvailableBytes += other.FastAvailableBytes
	report.CapacityAvailableBytes += other.CapacityAvailableBytes
	report.MaxReplicaBytes = max(report.MaxReplicaBytes, other.MaxReplicaBytes)
	report.FastBytes += other.FastBytes
	report.FastLimitBytes += other.FastLimitBytes
	report.CapacityBytes += other.CapacityBytes
	report.CapacityLimitBytes += other.CapacityLimitBytes
	report.FailedVolumes += other.FailedVolumes
	report.Replicas += other.Replicas
	report.ReplicaBytes += other.ReplicaBytes
	report.HotReplicaBytes += other.HotReplicaBytes
	report.Fragments += other.Fragments
	report.FragmentBytes += other.FragmentBytes
	report.StripedVideoBytes += other.StripedVideoBytes
	otherFields, remainingSeconds := other.getMetricFields(), max(report.RepairRemainingSeconds, other.RepairRemainingSeconds)
	for name, field := range report.getMetricFields() {
		*field += *otherFields[name]
	}
	report.RepairRemainingSeconds = remainingSeconds
	report.Reads += other.Reads
	report.FailedReads += other.FailedReads
	report.Uploads += other.Uploads
	report.ReadLatency.add(other.ReadLatency)
}

// Histogram counts observations cumulatively: Counts[i] were at most BoundsSeconds[i]. Counts has
// one more element, the total.
type Histogram struct {
	BoundsSeconds []float64 `json:"bounds_seconds"`
	Counts        []uint64  `json:"counts"`
}

// add ignores a histogram with other bounds, which a node of another release may have.
func (histogram *Histogram) add(other Histogram) {
	if histogram.Counts == nil {
		*histogram = Histogram{BoundsSeconds: other.BoundsSeconds, Counts: slices.Clone(other.Counts)}
	} else if slices.Equal(histogram.BoundsSeconds, other.BoundsSeconds) && len(histogram.Counts) == len(other.Counts) {
		for index, count := range other.Counts {
			histogram.Counts[index] += count
		}
	}
}

func selectHottest(viewRates map[string]float64) (hottest []heattracker.HotVideo) {
	for id, rate := range viewRates {
		hottest = append(hottest, heattracker.HotVideo{ID: id, ViewsPerSecond: rate})
	}
	slices.SortFunc(hottest, func(left, right heattracker.HotVideo) int {
		return cmp.Or(cmp.Compare(right.ViewsPerSecond, left.ViewsPerSecond), cmp.Compare(left.ID, right.ID))
	})
	return hottest[:min(len(hottest), hottestVideoCount)]
}

// RegisterHandler makes node answer other nodes' requests for its Report, and for probes of links.
// The caller runs the returned sampler.
func RegisterHandler(node *datapath.Node, metrics prometheus.Gatherer, requests *RequestWindow,
	inspectCertificates func() []secrets.CertificateStatus, getSettings func() protocol.SettingsSummary,
) *NeighborSampler {
	neighbors := &NeighborSampler{listSlow: func() []clustermap.NodeIndex { return listSlowNeighbors(node.Network.GetView()) }}
	peer.Handle(node.Network, wire.ProbeNodes, func(ctx context.Context, _ peer.Origin, request *wire.NodeList) (*wire.NodeList, error) {
		return pingNodes(ctx, node.Network.GetView(), request)
	})
	peer.Handle(node.Network, wire.CompareGroups, func(ctx context.Context, origin peer.Origin, request *wire.CompareGroupsRequest) (*wire.CompareGroupsResponse, error) {
		return compareGroups(ctx, node.Network.GetView(), origin.Epoch, request)
	})
	peer.Handle(node.Network, wire.SurveyCell, func(ctx context.Context, origin peer.Origin, _ *wire.Empty) (*wire.CellSurvey, error) {
		return surveyOwnCell(ctx, node.Network.GetView(), origin.Epoch)
	})
	peer.Handle(node.Network, wire.DescribeNode, func(context.Context, peer.Origin, *wire.Empty) (*wire.Document, error) {
		report, err := describeNode(node, metrics)
		if err != nil {
			return nil, err
		}
		if report.RecentRequests, err = requests.getRecent(); err != nil {
			return nil, err
		}
		report.Certificates, report.SlowNeighbors = inspectCertificates(), neighbors.listPersistentlySlow()
		report.Settings = getSettings()
		document, err := json.Marshal(report)
		return &wire.Document{JSON: document}, err
	})
	return neighbors
}

func describeNode(node *datapath.Node, metrics prometheus.Gatherer) (nodeReport, error) {
	usage := node.Local.Blobs.GetUsage()
	report := nodeReport{PromotedCounts: map[uint32]int{}, NewestFormatVersion: clustermap.NewestFormatVersion}
	report.Version, report.IsUnconfirmedCopy = GetVersion(), node.Local.Groups.IsUnconfirmedCopy()
	view := node.Network.GetView()
	// The commit makes the slots incomplete before it ends this state, so they are read in the other order.
	report.IsUncommitted = view.GetIdentityStatus() == clustermap.IdentityPending && !view.Nodes[view.Self].IsJoining
	report.IncompleteSlots = node.Local.Groups.CountIncompleteSlots()
	report.GroupCount, report.OverdueDropGroups = len(node.Network.GetView().Groups), node.Local.ListOverdueDropGroups()
	report.Report = Report{
		FastAvailableBytes: usage.Fast.AvailableBytes, CapacityAvailableBytes: usage.Capacity.AvailableBytes,
		MaxReplicaBytes: max(usage.Fast.MaxReplicaBytes, usage.Capacity.MaxReplicaBytes),
		FastBytes:       usage.Fast.AllocatedBytes, FastLimitBytes: usage.Fast.LimitBytes,
		CapacityBytes: usage.Capacity.AllocatedBytes, CapacityLimitBytes: usage.Capacity.LimitBytes,
		FailedVolumes: int64(usage.Fast.FailedVolumeCount + usage.Capacity.FailedVolumeCount),
		Replicas:      usage.ReplicaCount, ReplicaBytes: usage.ReplicaBytes, Fragments: usage.FragmentCount, FragmentBytes: usage.FragmentBytes,
		StripedVideoBytes: node.Heat.EstimateStripedVideoBytes(usage),
		HottestVideos:     node.Heat.ListHottestVideos(hottestVideoCount), Disks: convertDisks(node.Local.Blobs.ListDisks()),
	}
	for _, group := range node.Local.ListReplicaGroups() {
		node.Local.VisitReplicas(group, func(replica localstore.Replica) {
			if replica.IsCommitted {
				report.PromotedCounts[group]++
			} else {
				report.HotReplicaBytes += replica.ID.GetSizeBytes()
			}
		})
	}
	families, err := metrics.Gather()
	report.addMetrics(families)
	return report, err
}

func (report *Report) addMetrics(families []*dto.MetricFamily) {
	fields := report.getMetricFields()
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			switch name := family.GetName(); {
			case fields[name] != nil:
				*fields[name] += int64(metric.GetCounter().GetValue() + metric.GetGauge().GetValue())
			case name == "coralreel_http_requests_total":
				report.addRequests(metric)
			case name == "coralreel_http_read_latency_seconds":
				report.ReadLatency.addSeries(metric.GetHistogram())
			}
		}
	}
}

func getLabels(metric *dto.Metric) map[string]string {
	labels := map[string]string{}
	for _, label := range metric.GetLabel() {
		labels[label.GetName()] = label.GetValue()
	}
	return labels
}

func (report *Report) addRequests(metric *dto.Metric) {
	labels, count := getLabels(metric), int64(metric.GetCounter().GetValue())
	switch kind, class := labels["kind"], labels["status"]; {
	case kind == "read" && class == "5xx":
		report.Reads += count
		report.FailedReads += count
	case kind == "read":
		report.Reads += count
	case kind == "upload" && class == "2xx":
		report.Uploads += count
	}
}

// addSeries adds one series of a metric. All its series have the same bounds.
func (histogram *Histogram) addSeries(series *dto.Histogram) {
	buckets := series.GetBucket()
	if histogram.Counts == nil {
		histogram.BoundsSeconds = make([]float64, len(buckets))
		histogram.Counts = make([]uint64, len(buckets)+1)
	}
	for index, bucket := range buckets {
		histogram.BoundsSeconds[index] = bucket.GetUpperBound()
		histogram.Counts[index] += bucket.GetCumulativeCount()
	}
	histogram.Counts[len(buckets)] += series.GetSampleCount()
}

package admin

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// metricsMaxAge lets redundant Prometheus servers share one collection.
const metricsMaxAge = 10 * time.Second

// Status is the body of GET /v1/status.
type Status struct {
	status.Cluster
	Health status.Health `json:"health"`
	// AgeSeconds is the time from CollectedAt to the response, so that a client needs no synchronized clock.
	AgeSeconds float64 `json:"age_seconds"`
}

func (options Options) collectStatus(ctx context.Context) (result Status) {
	var calls sync.WaitGroup
	var controlPlane membership.ControllerStatus
	calls.Go(func() { controlPlane = options.Membership.ConfirmControllerStatus(ctx) })
	// A map that arrives during a collection leaves the groups that it changes unassessed.
	const maxAttemptCount = 3
	for range maxAttemptCount {
		result.Cluster = status.CollectStatus(ctx, options.Node.Network.GetView())
		if result.UnassessedGroups == 0 || result.Epoch == uint64(options.Node.Network.GetView().Epoch) {
			break
		}
	}
	calls.Wait()
	result.SetControlPlane(controlPlane)
	result.Health = status.DiagnoseHealth(&result.Cluster)
	return result
}

func (server server) serveStatus(writer http.ResponseWriter, request *http.Request) {
	var maxAge time.Duration
	if text := request.URL.Query().Get("max_age"); text != "" {
		var err error
		if maxAge, err = time.ParseDuration(text); err != nil || maxAge < 0 || maxAge > time.Hour {
			httputil.WriteProblem(writer, http.StatusBadRequest, fmt.Sprintf("max_age=%q must be a duration from 0s to 1h, such as 10s", text))
			return
		}
	}
	if current, err := server.statuses.GetStartedWithin(request.Context(), maxAge); err == nil {
		current.AgeSeconds = time.Since(current.CollectedAt).Seconds()
		writeJSON(writer, current)
	}
}

// serveStatusMetrics exports what no single node knows, for alerts.
func (server server) serveStatusMetrics(writer http.ResponseWriter, request *http.Request) {
	current, err := server.statuses.GetStartedWithin(request.Context(), metricsMaxAge)
	if err != nil {
		return
	}
	unreachableCount := 0
	for _, region := range current.Regions {
		unreachableCount += region.Nodes - region.ReachableNodes
	}
	daysUntilFull := cmp.Or(current.DaysUntilFull, new(math.Inf(1)))
	convertFlag := map[bool]float64{true: 1}
	registry := prometheus.NewRegistry()
	for _, gauge := range []struct {
		name, help string
		value      float64
	}{
		{"hot_videos", "Videos without a committed stripe.", float64(current.HotVideos)},
		{"committed_videos", "Cold and promoted videos.", float64(current.CommittedVideos)},
		{"degraded_videos", "Videos whose reachable holders fall short of the target layout.", float64(current.DegradedVideos)},
		{"at_risk_videos", "Videos that would not survive the further loss of a region plus two machines.", float64(current.AtRiskVideos)},
		{"unreadable_videos", "Videos with no replica and too few fragments on the reachable holders.", float64(current.UnreadableVideos)},
		{"upload_groups", "Groups that are assigned uploads.", float64(current.UploadGroups)},
		{"unwritable_groups", "Upload groups with too few reachable candidates that have a working disk with free space.", float64(current.UnwritableGroups)},
		{"healthy", "1 if the verdict of the status is healthy.", convertFlag[current.Health.Verdict == status.VerdictHealthy]},
		{"unassessed_groups", "Groups with too few reachable candidates to count their videos, or with records that could not be compared.", float64(current.UnassessedGroups)},
		{"unreachable_nodes", "Nodes of the map that did not answer.", float64(unreachableCount)},
		{"moving_slots", "Slots with a move in progress, or waiting for the first start of an added node.", float64(current.MovingSlots)},
		{"storage_ratio", "Bytes allocated to records per byte of video.", current.StorageRatio},
		{"days_until_full", "Days until the capacity tier of a region is full at the growth of the last day, or +Inf without growth.", *daysUntilFull},
		{"demotion_paused", "1 while an operator has paused demotion.", convertFlag[current.IsDemotionPaused]},
		{"unreachable_controllers", "Controllers that did not answer.", float64(len(current.ControlPlane.Controllers) - current.ControlPlane.ReachableCount)},
		{"controller_quorum", "1 if the controllers accept membership changes.", convertFlag[current.ControlPlane.HasQuorum]},
	} {
		promauto.With(registry).NewGauge(prometheus.GaugeOpts{Name: "coralreel_cluster_" + gauge.name, Help: gauge.help}).Set(gauge.value)
	}
	findings := promauto.With(registry).NewGaugeVec(prometheus.GaugeOpts{Name: "coralreel_cluster_finding", Help: "1 if the status has a finding of this kind."}, []string{"kind"})
	for _, kind := range status.ListFindingKinds() {
		findings.WithLabelValues(kind).Set(convertFlag[slices.ContainsFunc(current.Health.Findings, func(finding status.Finding) bool { return finding.Kind == kind })])
	}
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(writer, request)
}

package gateway

import (
	"context"
	"errors"
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/coralreel/coralreel/internal/api/gateway/httpserver"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

type requestKind int

const (
	kindRead requestKind = iota
	kindUpload
	kindDelete
	kindOther
	kindCount

	minStatusClass   = 2
	statusClassCount = 4
)

// metrics holds resolved counters, so that a request needs no label lookup.
type metrics struct {
	requests        [kindCount][statusClassCount]prometheus.Counter
	failures        [kindCount]*prometheus.CounterVec
	servedBytes     prometheus.Counter
	uploadedBytes   prometheus.Counter
	cacheHits       prometheus.Counter
	cacheMisses     prometheus.Counter
	abortedReads    prometheus.Counter
	overloadedReads prometheus.Counter // A series of failures.
	stalls          prometheus.Counter
	redirects       prometheus.Counter
	playVideos      prometheus.Counter
	invalidPlayIDs  prometheus.Counter

	readLatency, responseDuration *latencyHistogram
}

func newMetrics(registerer prometheus.Registerer, connections *httpserver.Server) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	created := &metrics{
		servedBytes:   newCounter("coralreel_http_served_bytes_total", "Video bytes sent to clients."),
		uploadedBytes: newCounter("coralreel_http_uploaded_bytes_total", "Video bytes of acknowledged uploads."),
		cacheHits:     newCounter("coralreel_cache_hits_total", "Reads served entirely from this node's memory cache."),
		cacheMisses:   newCounter("coralreel_cache_misses_total", "Reads that needed a chunk from a disk or from another node."),
		abortedReads:  newCounter("coralreel_http_aborted_reads_total", "Reads that lacked a chunk after their header was sent."),
		stalls:        newCounter("coralreel_http_stalls_total", "Reads suspended because the client accepted no bytes."),
		redirects:     newCounter("coralreel_http_redirects_total", "Reads that got a 307 to the node that has their video."),
		readLatency: newLatencyHistogram("coralreel_http_read_latency_seconds",
			"Time from the arrival of a read until its first chunk is in memory or has failed, by source.",
			0.1, 0.5, 1, 2.5, 5, 10, 20, 50, 100, 200, 500, 1000, 2500, 5000),
		responseDuration: newLatencyHistogram("coralreel_http_response_duration_seconds",
			"Time from the arrival of a read until its last byte is sent or it has failed, by source.", 50, 200, 1000, 10_000),
	}
	if registerer != nil {
		registerer.MustRegister(created.readLatency, created.responseDuration)
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "coralreel_http_connections", Help: "Open client connections."},
		func() float64 { return float64(connections.GetConnectionCount()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "coralreel_http_stalled_connections", Help: "Open connections that a new one may evict, such as those of paused players.",
	}, func() float64 { return float64(connections.GetStalledCount()) })
	requests := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "coralreel_http_requests_total",
		Help: "Requests to the video API, by kind and status class.",
	}, []string{"kind", "status"})
	failures := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "coralreel_http_failed_requests_total",
		Help: "Requests that the cluster refused, failed or aborted after their header, by kind and reason.",
	}, []string{"kind", "reason"})
	for kind, label := range [kindCount]string{kindRead: "read", kindUpload: "upload", kindDelete: "delete", kindOther: "other"} {
		created.failures[kind] = failures.MustCurryWith(prometheus.Labels{"kind": label})
		created.failures[kind].WithLabelValues(wire.StatusOverloaded.String()) // A node without failures exports 0.
		for classIndex := range statusClassCount {
			created.requests[kind][classIndex] = requests.WithLabelValues(label, strconv.Itoa(minStatusClass+classIndex)+"xx")
		}
	}
	playIDs := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "coralreel_play_url_videos_total", Help: "IDs in the requests for play URLs, by result.",
	}, []string{"result"})
	created.playVideos, created.invalidPlayIDs = playIDs.WithLabelValues("ok"), playIDs.WithLabelValues("invalid")
	created.overloadedReads = created.failures[kindRead].WithLabelValues(wire.StatusOverloaded.String())
	return created
}

func (metrics *metrics) countRequest(kind requestKind, status int) {
	metrics.requests[kind][status/100-minStatusClass].Inc()
}

// countFailure ignores the errors that the client caused: an invalid request, a deleted video, or its own disconnection.
func (metrics *metrics) countFailure(kind requestKind, err error) {
	if getErrorStatus(err) < http.StatusInternalServerError || errors.Is(err, context.Canceled) {
		return
	}
	reason := wire.GetStatus(err)
	if reason == wire.StatusFailed && errors.Is(err, context.DeadlineExceeded) {
		reason = wire.StatusStalled
	}
	metrics.failures[kind].WithLabelValues(reason.String()).Inc()
}

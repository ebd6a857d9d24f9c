// Package failurelog counts failed operations by reason, and logs their causes at a limited rate.
package failurelog

import (
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

// logInterval is the least time between two log lines with the same operation and reason.
const logInterval = 10 * time.Second

// Operation is the label of what failed.
type Operation string

// The operations.
const (
	Upload       Operation = "upload"
	UploadTarget Operation = "upload_target" // One target left an upload, which may still succeed.
	Delete       Operation = "delete"
	Visibility   Operation = "visibility" // A block, an unblock or a restore.
	Promotion    Operation = "promotion"
	Demotion     Operation = "demotion"
	Release      Operation = "release"
)

type series struct {
	operation Operation
	reason    wire.Status
}

// Log records the failures of one node. It is safe for concurrent use.
type Log struct {
	logger   *slog.Logger
	counts   *prometheus.CounterVec
	limiters sync.Map // *rate.Sometimes by series
}

// New returns a Log, and registers its counter.
func New(logger *slog.Logger, registerer prometheus.Registerer) *Log {
	counts := promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "coralreel_operation_failures_total", Help: "Failed operations on one video, by operation and reason.",
	}, []string{"operation", "reason"})
	// A node without failures exports 0 for each operation, instead of no series.
	for _, operation := range []Operation{Upload, UploadTarget, Delete, Visibility, Promotion, Demotion, Release} {
		counts.WithLabelValues(string(operation), wire.StatusFailed.String())
	}
	return &Log{logger: logger, counts: counts}
}

// RecordFailure counts err under the reason wire.GetStatus(err). A nil err is no failure.
func (log *Log) RecordFailure(operation Operation, err error) {
	if err == nil {
		return
	}
	reason := wire.GetStatus(err)
	log.counts.WithLabelValues(string(operation), reason.String()).Inc()
	limiter, _ := log.limiters.LoadOrStore(series{operation, reason}, &rate.Sometimes{Interval: logInterval})
	limiter.(*rate.Sometimes).Do(func() {
		log.logger.Warn("operation failed", "operation", operation, "reason", reason.String(), "error", err)
	})
}

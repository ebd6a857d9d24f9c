package resumable

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	createdUploads, completedUploads, expiredUploads     prometheus.Counter
	failedCallbacks, droppedCallbacks                    prometheus.Counter
	unfinishedUploads, unfinishedBytes, pendingCallbacks prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	events := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "coralreel_resumable_events_total", Help: "Events of the resumable uploads that this node keeps.",
	}, []string{"event"})
	return &metrics{
		createdUploads: events.WithLabelValues("created"), completedUploads: events.WithLabelValues("completed"),
		expiredUploads:  events.WithLabelValues("expired"),
		failedCallbacks: events.WithLabelValues("callback_failed"), droppedCallbacks: events.WithLabelValues("callback_dropped"),
		unfinishedUploads: newGauge("coralreel_resumable_unfinished_uploads", "Unfinished uploads on this node's disks."),
		unfinishedBytes:   newGauge("coralreel_resumable_unfinished_bytes", "Declared sizes of the unfinished uploads on this node's disks."),
		pendingCallbacks:  newGauge("coralreel_upload_callbacks_pending", "Completed uploads whose callback has not been delivered."),
	}
}

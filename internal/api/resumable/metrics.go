package resumable

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	createdUploads, completedUploads, terminatedUploads, expiredUploads, failedCompletions prometheus.Counter
	deliveredCallbacks, failedCallbacks, droppedCallbacks                                  prometheus.Counter
	receivedBytes                                                                          prometheus.Counter
	unfinishedUploads, unfinishedBytes, pendingCallbacks                                   prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	events := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "coralreel_resumable_events_total", Help: "Events of the resumable uploads that this node keeps.",
	}, []string{"event"})
	callbacks := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "coralreel_upload_callbacks_total", Help: "Attempts to send the callback of an upload, by result.",
	}, []string{"result"})
	return &metrics{
		createdUploads: events.WithLabelValues("created"), completedUploads: events.WithLabelValues("completed"),
		terminatedUploads: events.WithLabelValues("terminated"), expiredUploads: events.WithLabelValues("expired"),
		failedCompletions:  events.WithLabelValues("completion_failed"),
		deliveredCallbacks: callbacks.WithLabelValues("delivered"), failedCallbacks: callbacks.WithLabelValues("failed"),
		droppedCallbacks: callbacks.WithLabelValues("dropped"),
		receivedBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "coralreel_resumable_received_bytes_total", Help: "Bytes that this node has appended to unfinished uploads.",
		}),
		unfinishedUploads: newGauge("coralreel_resumable_unfinished_uploads", "Unfinished uploads on this node's disks."),
		unfinishedBytes:   newGauge("coralreel_resumable_unfinished_bytes", "Declared sizes of the unfinished uploads on this node's disks."),
		pendingCallbacks:  newGauge("coralreel_upload_callbacks_pending", "Completed uploads whose callback has not been delivered."),
	}
}

package rpc

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	crossRegionBytes prometheus.Counter
	connections      prometheus.Gauge
	failedHandshakes prometheus.Counter
	healthChanges    *prometheus.CounterVec
}

// newMetrics registers nothing if registerer is nil.
func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	return metrics{
		crossRegionBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "coralreel_cross_region_sent_bytes_total",
			Help: "Bytes of RPC requests and responses sent to other regions, including TLS.",
		}),
		connections: factory.NewGauge(prometheus.GaugeOpts{
			Name: "coralreel_rpc_connections",
			Help: "Open inbound and outbound RPC connections.",
		}),
		failedHandshakes: factory.NewCounter(prometheus.CounterOpts{
			Name: "coralreel_rpc_failed_handshakes_total",
			Help: "Inbound connections that did not complete authentication.",
		}),
		healthChanges: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "coralreel_rpc_peer_health_changes_total",
			Help: "Changes of a peer's health, by the new state.",
		}, []string{"health"}),
	}
}

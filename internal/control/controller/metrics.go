package controller

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
)

const (
	metricsTimeout        = 10 * time.Second
	maxMetricsHeaderBytes = 16 << 10
	maxMetricsConnections = 64
)

// serveMetrics serves GET /metrics and /healthz until ctx ends. Without controller.metrics_listen_address it returns at once.
func (c *controller) serveMetrics(ctx context.Context) error {
	address := c.configuration.Controller.MetricsListenAddress
	if address == "" {
		return nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("listen: controller.metrics_listen_address=%q: %w", address, err)
	}
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(c.newMetricsRegistry(), promhttp.HandlerOpts{DisableCompression: true}))
	routes.HandleFunc("GET /healthz", c.serveHealth)
	server := &http.Server{
		Handler: routes, ReadTimeout: metricsTimeout, WriteTimeout: metricsTimeout, MaxHeaderBytes: maxMetricsHeaderBytes,
		ErrorLog: slog.NewLogLogger(c.logger.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(netutil.LimitListener(listener, maxMetricsConnections)); ctx.Err() == nil {
		return fmt.Errorf("serve metrics: %w", err)
	}
	return nil
}

// serveHealth answers 200 if this controller votes and accepts changes, and otherwise 503 with its problem.
func (c *controller) serveHealth(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	if problem := c.getState().Problem; problem != "" {
		http.Error(w, problem, http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}

func (c *controller) newMetricsRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	registry.MustRegister(c.credentials.NewExpiryCollector())
	addGauge := func(name, help string, getValue func(protocol.ControllerState) float64) {
		options := prometheus.GaugeOpts{Name: "coralreel_controller_" + name, Help: help}
		promauto.With(registry).NewGaugeFunc(options, func() float64 { return getValue(c.getState()) })
	}
	gaugeValues := map[bool]float64{true: 1}
	addGauge("leader", "1 if this controller is the leader.", func(state protocol.ControllerState) float64 {
		return gaugeValues[state.Role == protocol.RoleLeader]
	})
	addGauge("quorum", "1 if this controller has a leader, and etcd has the newest map.", func(state protocol.ControllerState) float64 {
		return gaugeValues[state.Leader != "" && !state.NeedsRecovery]
	})
	addGauge("map_epoch", "Epoch of the cluster map that this controller publishes.", func(state protocol.ControllerState) float64 {
		return float64(state.Epoch)
	})
	return registry
}

package protocol

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const unknownOperation = "Unknown"

type operationKey struct{}

// requestMetrics implements the library's metrics.Manager only to learn the name of each operation.
type requestMetrics struct {
	requests  *prometheus.CounterVec
	durations *prometheus.HistogramVec
	bodyBytes *prometheus.CounterVec
}

func newRequestMetrics(registerer prometheus.Registerer) *requestMetrics {
	factory := promauto.With(registerer)
	return &requestMetrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "coralreel_s3_requests_total",
			Help: "S3 requests by operation and HTTP status.",
		}, []string{"operation", "status"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "coralreel_s3_request_duration_seconds",
			Help:    "Time from the header of a request to the header of its response.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 16),
		}, []string{"operation"}),
		bodyBytes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "coralreel_s3_body_bytes_total",
			Help: "Content-Length of successful requests plus that of their responses, even if the client stops reading.",
		}, []string{"operation"}),
	}
}

func setOperation(c fiber.Ctx, operation string) { c.Locals(operationKey{}, operation) }

func (m *requestMetrics) recordRequest(c fiber.Ctx, duration time.Duration) {
	operation, isKnown := c.Locals(operationKey{}).(string)
	if !isKnown {
		operation = unknownOperation
	}
	status := c.Response().StatusCode()
	m.requests.WithLabelValues(operation, strconv.Itoa(status)).Inc()
	m.durations.WithLabelValues(operation).Observe(duration.Seconds())
	if status < http.StatusMultipleChoices && c.Method() != http.MethodHead {
		bodyBytes := max(0, c.Request().Header.ContentLength()) + max(0, c.Response().Header.ContentLength())
		m.bodyBytes.WithLabelValues(operation).Add(float64(bodyBytes))
	}
}

func (m *requestMetrics) Send(c fiber.Ctx, _ error, action string, _ int64, _ int) {
	if operation, isS3 := strings.CutPrefix(action, "s3_"); isS3 {
		setOperation(c, operation)
	}
}

func (m *requestMetrics) SendWithBucket(c fiber.Ctx, err error, action string, count int64, status int, _ string) {
	m.Send(c, err, action, count, status)
}

func (m *requestMetrics) Close() {}

package gateway

import (
	"net/http"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestRefusalAtTheConnectionLimitIsAFailureOfItsKind(t *testing.T) {
	fixture := startFixture(t, Options{MaxConnections: 1})
	path, _ := fixture.addVideo(10)
	first := fixture.dialRaw(formatRequest("GET", "/healthz") + "GET /") // The incomplete request keeps it from being idle.
	expectStatus(t, first.readReply("GET"), http.StatusOK)
	for kind, request := range map[requestKind]string{
		kindRead: formatRequest("GET", path), kindUpload: formatRequest("POST", videosPath),
		kindDelete: formatRequest("DELETE", path), kindOther: formatRequest("GET", "/v1/discovery"),
	} {
		expectProblem(t, fixture.dialRaw(request).readReply("GET"), http.StatusServiceUnavailable, "too many connections")
		failureCount := testutil.ToFloat64(fixture.server.metrics.failures[kind].WithLabelValues(wire.StatusOverloaded.String()))
		requestCount := testutil.ToFloat64(fixture.server.metrics.requests[kind][5-minStatusClass])
		if failureCount != 1 || requestCount != 1 {
			t.Errorf("request=%q failureCount=%v requestCount=%v, expected 1", request, failureCount, requestCount)
		}
	}
}

func TestDeleteEvaluatesItsPreconditions(t *testing.T) {
	fixture := startFixture(t, Options{})
	path, _ := fixture.addVideo(10)
	tag := fixture.sendRequest("GET", path, nil).Header.Get("ETag")
	for _, field := range []string{`If-Match: "other"`, "If-Match: W/" + tag, "If-None-Match: *", "If-None-Match: " + tag} {
		expectProblem(t, fixture.sendRequest("DELETE", path, nil, adminAuthorization, field), http.StatusPreconditionFailed, "ETag")
		expectStatus(t, fixture.sendRequest("GET", path, nil), http.StatusOK)
	}
	for _, field := range []string{`If-Match: "other", ` + tag, "If-Match: *", `If-None-Match: "other"`} {
		expectStatus(t, fixture.sendRequest("DELETE", path, nil, adminAuthorization, field), http.StatusNoContent)
	}
}

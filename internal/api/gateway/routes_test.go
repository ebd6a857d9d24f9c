package gateway

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/coralreel/coralreel/client"
)

func TestDelete(t *testing.T) {
	fixture := startFixture(t, Options{})
	path, _ := fixture.addVideo(10)
	expectProblem(t, fixture.sendRequest("DELETE", path, nil), 401, "missing token")
	expectProblem(t, fixture.sendRequest("DELETE", path, nil, uploadAuthorization), 401, "admin token")
	expectProblem(t, fixture.sendRequest("DELETE", path+"a", nil, adminAuthorization), 404, "invalid video ID")
	expectProblem(t, fixture.sendRequest("DELETE", path+manifestSuffix, nil, adminAuthorization), 405, "DELETE")
	fixture.backend.isUnavailable.Store(true)
	expectProblem(t, fixture.sendRequest("DELETE", path, nil, adminAuthorization), 503, errUnavailable.Error())
	fixture.backend.isUnavailable.Store(false)
	expectStatus(t, fixture.sendRequest("GET", path, nil), 200)
	for range 2 {
		expectStatus(t, fixture.sendRequest("DELETE", path, nil, adminAuthorization), 204, "Content-Length: ")
		expectProblem(t, fixture.sendRequest("GET", path, nil), 410, "deleted")
	}
}

func TestClientReadsTheTimeOfADrainingNode(t *testing.T) {
	fixture := startFixture(t, Options{})
	fixture.backend.isDraining.Store(true)
	videos, err := client.New(client.Options{Endpoints: []string{fixture.baseURL}, MaxAttempts: 1})
	if err != nil {
		t.Fatal(err)
	}
	if nodeTime, err := videos.GetNodeTime(t.Context()); err != nil || time.Since(nodeTime).Abs() > time.Minute {
		t.Errorf("nodeTime=%s err=%v", nodeTime, err)
	}
}

func TestHealthAndDiscovery(t *testing.T) {
	fixture := startFixture(t, Options{GetDiscovery: func() any { return []string{"east-0"} }})
	expectStatus(t, fixture.sendRequest("GET", "/healthz", nil), 200, "Cache-Control: no-store")
	fixture.backend.isDraining.Store(true)
	expectProblem(t, fixture.sendRequest("GET", "/healthz", nil), 503, "draining")
	expectProblem(t, fixture.sendRequest("GET", "/v1/discovery", nil, uploadAuthorization), 401, "admin token")
	if body := fixture.sendRequest("GET", "/v1/discovery", nil, adminAuthorization).body; string(body) != "[\"east-0\"]\n" {
		t.Errorf("body=%q", body)
	}
}

func TestRegionHealthFailsWhileIsolatedOrDraining(t *testing.T) {
	isolated := startFixture(t, Options{CheckRegions: func() error { return errors.New("isolated") }})
	connected := startFixture(t, Options{CheckRegions: func() error { return nil }})
	for _, target := range []string{regionHealthPath, regionHealthPath + "?parsed-by-net-http"} {
		expectProblem(t, isolated.sendRequest("GET", target, nil), 503, "isolated")
		expectStatus(t, isolated.sendRequest("GET", healthPath, nil), 200)
		connected.backend.isDraining.Store(false)
		expectStatus(t, connected.sendRequest("HEAD", target, nil), 200, "Cache-Control: no-store")
		connected.backend.isDraining.Store(true)
		expectProblem(t, connected.sendRequest("GET", target, nil), 503, "draining")
	}
}

func TestUnknownPathsAndMethods(t *testing.T) {
	fixture := startFixture(t, Options{})
	path, _ := fixture.addVideo(10)
	for _, unknownPath := range []string{"/", "/" + path, path + "/", path + "/placement", "/metrics"} {
		expectProblem(t, fixture.sendRequest("GET", unknownPath, nil), 404, "unknown path")
	}
	expectProblem(t, fixture.sendRequest("PUT", path, nil), 405, "PUT", "Allow: GET, HEAD, DELETE, OPTIONS")
	expectProblem(t, fixture.sendRequest("GET", videosPath, nil), 405, "GET", "Allow: POST, OPTIONS")
}

func TestCrossOriginPlayer(t *testing.T) {
	fixture := startFixture(t, Options{})
	path, _ := fixture.addVideo(10)
	preflight := fixture.sendRequest("OPTIONS", path, nil, "Origin: https://player.test", "Access-Control-Request-Headers: range")
	expectStatus(t, preflight, http.StatusNoContent)
	partial := fixture.sendRequest("GET", path, nil, "Range: bytes=0-1")
	for list, names := range map[string][]string{
		preflight.Header.Get("Access-Control-Allow-Headers"): {"Range", "If-Range", "Authorization"},
		preflight.Header.Get("Access-Control-Allow-Methods"): {"GET"},
		partial.Header.Get("Access-Control-Expose-Headers"):  {"Content-Range", "Content-Length", "ETag"},
	} {
		for _, name := range names {
			if !strings.Contains(", "+list+",", ", "+name+",") {
				t.Errorf("list=%q lacks name=%s", list, name)
			}
		}
	}
}

func TestExtensionIsIgnored(t *testing.T) {
	fixture := startFixture(t, Options{})
	path, content := fixture.addVideo(1000)
	bare := fixture.sendRequest("GET", path, nil).Header
	expectedFields := []string{"ETag: " + bare.Get("ETag"), "Content-Type: " + bare.Get("Content-Type")}
	extensions := []string{".mp4", ".MP4", ".html", ".tar.gz", ".", ".mp4?t=1", "%2Emp4", ".m%C3%BC+4"}
	for _, extension := range extensions {
		expectStatus(t, fixture.sendRequest("HEAD", path+extension, nil), 200, expectedFields...)
		actual := fixture.sendRequest("GET", path+extension, nil, "Range: bytes=10-")
		if expectStatus(t, actual, 206, expectedFields...); string(actual.body) != string(content[10:]) {
			t.Errorf("extension=%q: wrong bytes", extension)
		}
		expectProblem(t, fixture.sendRequest("GET", path+"A"+extension, nil), 404, "invalid video ID")
	}
	expectStatus(t, fixture.sendRequest("DELETE", path+".mp4", nil, adminAuthorization), 204)
	for _, extension := range extensions {
		expectProblem(t, fixture.sendRequest("GET", path+extension, nil), 410, "deleted")
	}
}

func TestCacheHitsAreCounted(t *testing.T) {
	fixture := startFixture(t, Options{})
	path, _ := fixture.addVideo(600_000)
	client := fixture.dialRaw("")
	for _, byteRange := range []string{"0-1", "0-199999", "0-", "0-", "-1"} {
		client.sendText(formatRequest("GET", path, "Range: bytes="+byteRange))
		expectStatus(t, client.readReply("GET"), 206)
	}
	client.sendText(formatRequest("GET", "/healthz")) // Its response follows the end of the last read.
	client.readReply("GET")
	metrics := fixture.server.metrics
	if hitCount, missCount := testutil.ToFloat64(metrics.cacheHits), testutil.ToFloat64(metrics.cacheMisses); hitCount != 3 || missCount != 2 {
		t.Errorf("hitCount=%v missCount=%v", hitCount, missCount)
	}
}

//go:build external

package deploy

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// An isolated node refuses the videos that it lacks for some seconds before it fails its health checks.
func TestNginxRepeatsARefusedReadInAnotherRegion(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	var connections connectionCounter
	site := newMockSite(t, func(nodeName string, writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/healthz") {
			return
		}
		requestCount.Add(1)
		connections.recordRequest(nodeName, request)
		region, _, _ := strings.Cut(nodeName, "-")
		body, _ := io.ReadAll(request.Body)
		writer.Header().Set("Received-Request", fmt.Sprint(request.Method, request.RequestURI, request.Header.Get("Range"), string(body)))
		if region == "east" || request.URL.RawQuery == "everywhere" {
			writer.Header().Set("Cache-Control", "no-store")
			writer.Header().Set("Content-Type", "application/problem+json")
			writer.Header().Set("Retry-After", "2")
			writer.WriteHeader(http.StatusServiceUnavailable)
			_, _ = io.WriteString(writer, "{}")
		}
	}).withMockRoutes()
	proxyURLs := site.startPlainProxies(noTimers...)
	const roundCount = 40
	for _, testCase := range []struct {
		proxy, method, target, body string
		expectedStatus              int
		expectedRequestCount        int64
	}{
		{"nginx", http.MethodGet, mockVideoPath + "?a=b%2Fc", "", http.StatusOK, 2},
		{"nginx", http.MethodHead, mockVideoPath, "", http.StatusOK, 2},
		{"nginx", http.MethodDelete, mockVideoPath, "", http.StatusOK, 2},
		{"nginx", http.MethodGet, mockVideoPath + "?everywhere", "", http.StatusServiceUnavailable, 2},
		// nginx streams a body, so it cannot send one twice.
		{"nginx", http.MethodDelete, mockVideoPath, "body", http.StatusServiceUnavailable, 1},
		{"nginx", http.MethodPost, "/v1/videos", "video", http.StatusServiceUnavailable, 1},
		{"haproxy", http.MethodGet, mockVideoPath, "", http.StatusServiceUnavailable, 1},
	} {
		connections.count.Store(0)
		for range roundCount {
			request, err := http.NewRequestWithContext(t.Context(), testCase.method, proxyURLs[testCase.proxy]+testCase.target, strings.NewReader(testCase.body))
			testcluster.Require(t, err)
			request.Header = http.Header{"Range": {"bytes=1-"}, "Other-Region": {"1"}} // Only nginx may send the second field.
			response, err := http.DefaultClient.Do(request)
			testcluster.Require(t, err)
			testcluster.Require(t, response.Body.Close())
			header, actualRequestCount := response.Header, requestCount.Swap(0)
			refusalFields := header.Get("Cache-Control") + header.Get("Content-Type") + header.Get("Retry-After")
			expectedFields := map[int]string{http.StatusServiceUnavailable: "no-storeapplication/problem+json2"}[testCase.expectedStatus]
			if response.StatusCode != testCase.expectedStatus || actualRequestCount != testCase.expectedRequestCount || refusalFields != expectedFields ||
				header.Get("Received-Request") != testCase.method+testCase.target+"bytes=1-"+testCase.body || header.Get("X-Accel-Redirect") != "" {
				t.Fatalf("testCase=%+v: status=%d requestCount=%d header=%v", testCase, response.StatusCode, actualRequestCount, header)
			}
		}
		if count := connections.count.Load(); testCase.method != http.MethodPost && count > roundCount*3/4 {
			t.Errorf("testCase=%+v: connectionCount=%d for roundCount=%d", testCase, count, roundCount)
		}
	}
}

// Only their moves can end the reads that reach the hung node.
func TestNginxMovesARepeatedReadOffAHungNode(t *testing.T) {
	t.Parallel()
	runWithStallMonitor(t, moveStallLimit, func(t *testing.T, site proxySite) error {
		nodes := &pausedNodes{t: t}
		return nodes.checkReadsBesideAHungNode(site.withMockNodes(func(nodeName string, writer http.ResponseWriter, request *http.Request) {
			if nodes.serveRequest(nodeName, writer, request); strings.HasPrefix(nodeName, "east") && strings.HasPrefix(request.URL.Path, "/v1/") {
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
		}).withMockRoutes().startObservedProxy(proxySite.startPlainNginx, noCheckTimeouts...))
	})
}

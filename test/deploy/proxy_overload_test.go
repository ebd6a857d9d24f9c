//go:build external

package deploy

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

func TestNginxRepeatsNoReadThatLacksCores(t *testing.T) {
	t.Parallel()
	site := newMockSite(t, func(nodeName string, writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == mockVideoPath && strings.HasPrefix(nodeName, "east") {
			writer.Header().Set("Refusal-Cause", request.URL.RawQuery)
			writer.Header().Set("Retry-After", "2")
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	}).withMockRoutes()
	proxyURL := site.startPlainNginx("25ms", "20s")
	response, _ := fetchTarget(t, proxyURL, mockVideoPath+"?cores", http.Header{})
	header := response.Header
	if response.StatusCode != http.StatusServiceUnavailable || header.Get("Refusal-Cause") != "cores" ||
		header.Get("Retry-After") != "2" || header.Get("Cache-Control") != "no-store" {
		t.Errorf("expected the node's refusal: status=%d header=%v", response.StatusCode, header)
	}
	response, _ = fetchTarget(t, proxyURL, mockVideoPath, http.Header{})
	if response.StatusCode != http.StatusOK {
		t.Errorf("status=%d after a 503 without a cause, expected the other region's 200", response.StatusCode)
	}
}

func TestHAProxyReusesConnectionsBesideManyClients(t *testing.T) {
	t.Parallel()
	const clientCount = 400
	var connections sync.Map // by the proxy's address
	var connectionCount atomic.Int64
	site := newMockSite(t, func(nodeName string, _ http.ResponseWriter, request *http.Request) {
		_, isReused := connections.LoadOrStore(nodeName+request.RemoteAddr, true)
		if !isReused && request.URL.Path == mockVideoPath {
			connectionCount.Add(1)
		}
	})
	proxyURL := site.startPlainHAProxy("maxconn 104000", "maxconn 520", "maxconn 100000", "maxconn 500")
	for range clientCount {
		client := &http.Client{Transport: &http.Transport{}} // It keeps its connection.
		defer client.CloseIdleConnections()
		response, err := client.Get(proxyURL + mockVideoPath)
		testcluster.Require(t, err)
		testcluster.Require(t, response.Body.Close())
	}
	if count := connectionCount.Load(); count > clientCount/5 {
		t.Errorf("connectionCount=%d for readCount=%d", count, clientCount)
	}
}

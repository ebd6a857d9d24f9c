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

// connectionCounter counts the connections on which mock nodes get requests.
type connectionCounter struct {
	addresses sync.Map
	count     atomic.Int64
}

func (counter *connectionCounter) recordRequest(nodeName string, request *http.Request) {
	_, isReused := counter.addresses.LoadOrStore(nodeName+request.RemoteAddr, true)
	if !isReused {
		counter.count.Add(1)
	}
}

func TestNginxRepeatsNoReadThatLacksCores(t *testing.T) {
	t.Parallel()
	const readCount = 60
	var receivedCount atomic.Int64
	var connections connectionCounter
	site := newMockSite(t, func(nodeName string, writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != mockVideoPath {
			return
		}
		if receivedCount.Add(1); strings.HasPrefix(nodeName, "east") {
			if cause := request.URL.RawQuery; cause != "" {
				writer.Header().Set("Refusal-Cause", cause)
			}
			writer.Header().Set("Retry-After", "2")
			writer.WriteHeader(http.StatusServiceUnavailable)
			_, _ = writer.Write([]byte("{}"))
			connections.recordRequest(nodeName, request)
		}
	}).withMockRoutes()
	proxyURL := site.startPlainNginx(noTimers...)
	for range readCount {
		response, _ := fetchTarget(t, proxyURL, mockVideoPath+"?cores", http.Header{})
		header := response.Header
		if response.StatusCode != http.StatusServiceUnavailable || header.Get("Refusal-Cause") != "cores" ||
			header.Get("Retry-After") != "2" || header.Get("Cache-Control") != "no-store" {
			t.Fatalf("expected the node's refusal: status=%d header=%v", response.StatusCode, header)
		}
	}
	if count := connections.count.Load(); count > readCount/2 || receivedCount.Load() != readCount {
		t.Errorf("connectionCount=%d receivedCount=%d readCount=%d", count, receivedCount.Load(), readCount)
	}
	response, _ := fetchTarget(t, proxyURL, mockVideoPath, http.Header{})
	if response.StatusCode != http.StatusOK {
		t.Errorf("status=%d after a 503 without a cause, expected the other region's 200", response.StatusCode)
	}
}

func TestHAProxyReusesConnectionsBesideManyClients(t *testing.T) {
	t.Parallel()
	const clientCount = 400
	var connections connectionCounter
	site := newMockSite(t, func(nodeName string, _ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == mockVideoPath {
			connections.recordRequest(nodeName, request)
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
	if count := connections.count.Load(); count > clientCount/5 {
		t.Errorf("connectionCount=%d for readCount=%d", count, clientCount)
	}
}

//go:build external

package deploy

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

func TestProxiesSpreadTheOpenTransfersOfAVideo(t *testing.T) {
	t.Parallel()
	const viewerCount = 100
	site := newMockSite(t, func(nodeName string, writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Node-Name", nodeName)
		if request.URL.RawQuery == "paused" {
			writer.Header().Set("Content-Length", "1")
			_ = http.NewResponseController(writer).Flush()
			<-t.Context().Done()
		}
	}).withMockRoutes()
	// The limit of the rate would spread these reads too.
	for name, proxyURL := range site.startPlainProxies(slices.Concat(noTimers, []string{"add(50)", "add(5000)"})...) {
		nodeNames := make(chan string, viewerCount)
		for range viewerCount {
			go func() {
				response, err := http.Get(proxyURL + mockVideoPath + "?paused")
				if err != nil {
					nodeNames <- ""
					return
				}
				defer response.Body.Close()
				nodeNames <- response.Header.Get("Node-Name")
				<-t.Context().Done()
			}()
		}
		transferCounts := map[string]int{}
		for range viewerCount {
			transferCounts[<-nodeNames]++
		}
		if transferCounts[""] > 0 || transferCounts[routedNodeName] > viewerCount*3/4 || transferCounts["east-0"] == 0 {
			t.Errorf("proxy=%s transferCounts=%v", name, transferCounts)
		}
	}
}

func TestProxiesSpreadFrequentReadsOfAVideo(t *testing.T) {
	t.Parallel()
	const readCount = 300
	// Even a busy machine exceeds this rate. One read at a time stays below the limit of the open transfers.
	replacements := slices.Concat(noTimers, []string{"add(50)", "add(2)"})
	for name, proxyURL := range newNamingSite(t, "none", "").withMockRoutes().startPlainProxies(replacements...) {
		readCounts := map[string]int{}
		for range readCount {
			readCounts[findAnsweringNode(t, http.MethodGet, proxyURL+mockVideoPath, "")]++
		}
		if min(readCounts["east-0"], readCounts["east-2"]) < readCount/10 {
			t.Errorf("proxy=%s readCounts=%v", name, readCounts)
		}
	}
}

const hotReadLimit = 50 * time.Millisecond

// HAProxy cannot hedge: see journal/bugs/proxies/haproxy-hot-latency.md.
func TestHAProxyHotReadsStayFastWithAHungNode(t *testing.T) {
	t.Parallel()
	var isHung atomic.Bool
	var hungNode atomic.Value
	proxyURL := newMockSite(t, func(nodeName string, _ http.ResponseWriter, request *http.Request) {
		if isHung.Load() && request.URL.Path == mockVideoPath {
			hungNode.CompareAndSwap(nil, nodeName)
		}
		if hungNode.Load() == nodeName {
			<-request.Context().Done()
		}
	}).withMockRoutes().startPlainHAProxy()
	var violation error
	for index := range 40 {
		isHung.Store(index >= 30)
		startTime := time.Now()
		_, err := fetchBody(proxyURL + mockVideoPath)
		if duration := time.Since(startTime); isHung.Load() && duration > hotReadLimit {
			violation = errors.Join(err, fmt.Errorf("a hot read took duration=%s", duration))
			break
		}
		testcluster.Require(t, err)
	}
	knownbug.ExpectFailure(t, violation)
}

// Each new connection to a node costs a TLS handshake.
func TestProxiesReuseConnectionsForHealthChecks(t *testing.T) {
	t.Parallel()
	var connections connectionCounter
	var checkCount atomic.Int64
	site := newMockSite(t, func(nodeName string, writer http.ResponseWriter, request *http.Request) {
		connections.recordRequest(nodeName, request)
		if strings.HasPrefix(request.URL.Path, "/healthz") {
			checkCount.Add(1)
		}
		_, _ = io.WriteString(writer, nodeName)
	})
	const minCheckCount = 60
	checkConnectionCount := func(name string) {
		waitUntilAtLeast(t, &checkCount, minCheckCount)
		checkCount.Store(0)
		if count := connections.count.Swap(0); count > minCheckCount/2 {
			t.Errorf("proxy=%s: connectionCount=%d for checkCount=%d", name, count, minCheckCount)
		}
	}
	nginxURL := site.startPlainNginx()
	for index := range minCheckCount {
		findAnsweringNode(t, http.MethodGet, fmt.Sprintf("%s/v1/videos/%0104d", nginxURL, index), "")
	}
	checkConnectionCount("nginx")
	site.startPlainHAProxy()
	checkConnectionCount("haproxy")
}

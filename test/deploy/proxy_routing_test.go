//go:build external

package deploy

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

func waitUntilRouted(t *testing.T, proxyURL string) {
	testcluster.WaitUntil(t, "5 consecutive reads follow the route", func() error {
		for range 5 {
			if nodeName := findAnsweringNode(t, http.MethodGet, proxyURL+mockVideoPath, ""); nodeName != routedNodeName {
				return fmt.Errorf("nodeName=%s", nodeName)
			}
		}
		return nil
	})
}

func TestProxiesSpreadTheOpenTransfersOfAVideo(t *testing.T) {
	t.Parallel()
	const viewerCount = 100
	sentHeaders := make(chan struct{}, 4*viewerCount)
	site := newMockSite(t, func(nodeName string, writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Node-Name", nodeName)
		if request.URL.RawQuery == "paused" {
			writer.Header().Set("Content-Length", "1")
			_ = http.NewResponseController(writer).Flush()
			sentHeaders <- struct{}{}
			<-t.Context().Done()
		}
	}).withMockRoutes()
	for name, proxyURL := range site.startPlainProxies() {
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
			// On a busy machine, reads that overlap would skip the routed node as late, and never overload it.
			select {
			case <-sentHeaders:
			case <-time.After(time.Second):
			}
			time.Sleep(20 * time.Millisecond) // A higher rate would spread the reads too.
		}
		transferCounts := map[string]int{}
		for range viewerCount {
			transferCounts[<-nodeNames]++
		}
		// A late node's reads go to its successor east-2, so only the spread reaches east-0.
		if transferCounts[""] > 0 || transferCounts[routedNodeName] > viewerCount*3/4 || transferCounts["east-0"] == 0 {
			t.Errorf("proxy=%s transferCounts=%v", name, transferCounts)
		}
	}
}

func TestProxiesSpreadFrequentReadsOfAVideo(t *testing.T) {
	t.Parallel()
	const readCount = 300
	for name, proxyURL := range newNamingSite(t, "none", "").withMockRoutes().startPlainProxies() {
		// A busy machine may stay below the rate. A late node's reads go to its successor east-2, not to east-0.
		testcluster.WaitUntil(t, name+" spreads a tenth of the reads to each node", func() error {
			readCounts := map[string]int{}
			var mutex sync.Mutex
			var reads errgroup.Group
			reads.SetLimit(6) // More open transfers would spread the reads too.
			for range readCount {
				reads.Go(func() error {
					nodeName, err := fetchBody(proxyURL + mockVideoPath)
					mutex.Lock()
					defer mutex.Unlock()
					readCounts[string(nodeName)]++
					return err
				})
			}
			testcluster.Require(t, reads.Wait())
			if min(readCounts["east-0"], readCounts["east-2"]) < readCount/10 {
				return fmt.Errorf("readCounts=%v", readCounts)
			}
			return nil
		})
	}
}

const hotReadLimit = 50 * time.Millisecond

// The first read finds the node hung. TestHAProxyHotReadsStayFastWithAHungNode judges that one.
func TestProxiesAvoidAHungNodeWithinTheHotReadLimit(t *testing.T) {
	t.Parallel()
	var hang sync.RWMutex // The routed node hangs while it is locked.
	site := newMockSite(t, func(nodeName string, writer http.ResponseWriter, _ *http.Request) {
		if nodeName == routedNodeName {
			hang.RLock()
			defer hang.RUnlock()
		}
		_, _ = io.WriteString(writer, nodeName)
	}).withMockRoutes()
	for name, proxyURL := range site.startPlainProxies() {
		// A busy machine can delay any read, so each attempt is a new hang, and all of its reads count.
		testcluster.WaitUntil(t, name+" answers 10 reads within the limit", func() error {
			waitUntilRouted(t, proxyURL)
			hang.Lock()
			defer hang.Unlock()
			go func() { _, _ = fetchBody(proxyURL + mockVideoPath) }()
			time.Sleep(hotReadLimit / 2)
			for index := range 10 {
				response, err := (&http.Client{Timeout: hotReadLimit}).Get(proxyURL + mockVideoPath)
				if err != nil {
					return fmt.Errorf("index=%d: %w", index, err)
				}
				if _ = response.Body.Close(); response.StatusCode != http.StatusOK {
					t.Fatalf("status=%d, expected 200", response.StatusCode)
				}
			}
			return nil
		})
	}
}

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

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
	site := newMockSite(t, func(nodeName string, writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Node-Name", nodeName)
		if request.URL.RawQuery == "paused" {
			writer.Header().Set("Content-Length", "1")
			_ = http.NewResponseController(writer).Flush()
			<-t.Context().Done()
		}
	}).withMockRoutes()
	// The limits of the rate and the delay would spread these reads too.
	for name, proxyURL := range map[string]string{
		"haproxy": site.startPlainHAProxy("add(50)", "add(5000)", "gt 20\n", "gt 20000\n"),
		"nginx":   site.startPlainNginx("burst=100", "burst=5000", "25ms", "20s"),
	} {
		nodeNames := make(chan string)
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
		if transferCounts[""] > 0 || transferCounts[routedNodeName] > viewerCount*3/4 {
			t.Errorf("proxy=%s transferCounts=%v", name, transferCounts)
		}
	}
}

func TestProxiesSpreadFrequentReadsOfAVideo(t *testing.T) {
	t.Parallel()
	site := newNamingSite(t, "none", "").withMockRoutes()
	// Lower rates suit a busy machine, whose delays must not spread the reads instead.
	for name, proxyURL := range map[string]string{
		"haproxy": site.startPlainHAProxy("add(50)", "add(2)", "gt 20\n", "gt 20000\n"),
		"nginx":   site.startPlainNginx("50r/s", "1r/s", "25ms", "20s"),
	} {
		readCounts := map[string]int{}
		for range 300 {
			readCounts[findAnsweringNode(t, http.MethodGet, proxyURL+mockVideoPath, "")]++
		}
		if readCounts["east-0"] == 0 || readCounts["east-2"] == 0 {
			t.Errorf("proxy=%s readCounts=%v", name, readCounts)
		}
	}
}

// Every slower way to notice the hung node takes an hour here.
func TestProxiesAvoidAHungNodeWithinTheHotReadLimit(t *testing.T) {
	t.Parallel()
	var isHung atomic.Bool
	nodeNames := make(chan string, 1) // of the node that has received a read
	site := newMockSite(t, func(nodeName string, writer http.ResponseWriter, request *http.Request) {
		if isHung.Load() && nodeName == routedNodeName {
			if request.URL.Path == mockVideoPath {
				nodeNames <- nodeName
			}
			<-t.Context().Done()
		}
		_, _ = io.WriteString(writer, nodeName)
	}).withMockRoutes()
	haproxyURL := site.startPlainHAProxy("inspect-delay 500ms", "inspect-delay 1h", "timeout server 1s", "timeout server 1h",
		"timeout check 1500ms", "timeout check 1h")
	nginxURL := site.startPlainNginx("400ms", "1h")
	waitUntilRouted(t, haproxyURL)
	waitUntilRouted(t, nginxURL)
	isHung.Store(true)
	// The first read finds the node hung. On a busy machine the successor can be late too, and then any node may get one.
	for proxyURL, expectedNames := range map[string][]string{haproxyURL: {"east-2"}, nginxURL: {"east-0", "east-2"}} {
		testcluster.WaitUntil(t, "10 consecutive reads avoid the hung node", func() error {
			for range 10 {
				go func() {
					if body, err := fetchBody(proxyURL + mockVideoPath); err == nil && t.Context().Err() == nil {
						nodeNames <- string(body)
					}
				}()
				select {
				case nodeName := <-nodeNames:
					if !slices.Contains(expectedNames, nodeName) {
						return fmt.Errorf("nodeName=%s expectedNames=%q", nodeName, expectedNames)
					}
				case <-time.After(5 * time.Second):
					return errors.New("a read has reached no node")
				}
			}
			return nil
		})
	}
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
	nginxURL := site.startPlainNginx("25ms", "20s")
	for index := range minCheckCount {
		findAnsweringNode(t, http.MethodGet, fmt.Sprintf("%s/v1/videos/%0104d", nginxURL, index), "")
	}
	checkConnectionCount("nginx")
	site.startPlainHAProxy()
	checkConnectionCount("haproxy")
}

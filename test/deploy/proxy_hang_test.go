//go:build external

package deploy

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// pausedNodes are mock nodes that answer nothing between pause and resume.
type pausedNodes struct {
	t *testing.T
	// The nodes whose names have failedPrefix answer 503, unless it is empty.
	failedPrefix string

	mutex        sync.Mutex
	pausedPrefix string
	resumed      chan struct{}  // It is nil unless nodes are paused.
	heldCounts   map[string]int // by the node's name and the path of a health check, or by "reads"
}

func (nodes *pausedNodes) serveRequest(nodeName string, writer http.ResponseWriter, request *http.Request) {
	key := "reads"
	if strings.HasPrefix(request.URL.Path, "/healthz") {
		key = nodeName + request.URL.Path
	}
	nodes.mutex.Lock()
	resumed := nodes.resumed
	isHeld := resumed != nil && strings.HasPrefix(nodeName, nodes.pausedPrefix)
	if isHeld {
		nodes.heldCounts[key]++
	}
	nodes.mutex.Unlock()
	if isHeld {
		select {
		case <-resumed:
		case <-nodes.t.Context().Done():
		}
	}
	if nodes.failedPrefix != "" && strings.HasPrefix(nodeName, nodes.failedPrefix) {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
}

// pause hangs the nodes whose names have prefix. It returns once each of nodeNames holds both kinds of health check.
// No earlier answer can then arrive after a read, which would make that a request in progress.
func (nodes *pausedNodes) pause(prefix string, nodeNames ...string) {
	nodes.mutex.Lock()
	nodes.pausedPrefix, nodes.resumed, nodes.heldCounts = prefix, make(chan struct{}), map[string]int{}
	nodes.mutex.Unlock()
	for _, nodeName := range nodeNames {
		nodes.waitUntilHeld(nodeName+"/healthz", 1)
		nodes.waitUntilHeld(nodeName+"/healthz/regions", 1)
	}
}

func (nodes *pausedNodes) resume() {
	nodes.mutex.Lock()
	defer nodes.mutex.Unlock()
	close(nodes.resumed)
	nodes.resumed = nil
}

func (nodes *pausedNodes) getHeldCount(key string) int {
	nodes.mutex.Lock()
	defer nodes.mutex.Unlock()
	return nodes.heldCounts[key]
}

func (nodes *pausedNodes) waitUntilHeld(key string, expectedCount int) {
	testcluster.WaitUntil(nodes.t, "a paused node holds "+key, func() error {
		if count := nodes.getHeldCount(key); count < expectedCount {
			return fmt.Errorf("count=%d expectedCount=%d", count, expectedCount)
		}
		return nil
	})
}

func (nodes *pausedNodes) expectHeldRead() {
	if nodes.getHeldCount("reads") == 0 {
		nodes.t.Error("no read has reached a paused node")
	}
}

// The read's moves must last until the health checks have removed the region.
func TestHAProxyMovesNewReadsOffAHungRegion(t *testing.T) {
	t.Parallel()
	nodes := &pausedNodes{t: t}
	// With equal intervals, the read follows the hang within 300 ms of HAProxy's slow timers.
	proxy := newMockSite(t, nodes.serveRequest).withSlowTimers().startObservedProxy(proxySite.startPlainHAProxy, "inter 1s", "inter 300ms")
	nodes.pause("east", "east-0", "east-1", "east-2")
	for range 2 {
		_, err := fetchBody(proxy.url + mockVideoPath)
		testcluster.Require(t, err)
	}
	nodes.expectHeldRead()
}

// No health check removes the node, so only their moves can end the reads.
func TestProxiesMoveNewReadsOffAHungNodeOfTheOtherRegion(t *testing.T) {
	t.Parallel()
	runForEachProxy(t, func(t *testing.T, startProxy func(proxySite, ...string) string) {
		nodes := &pausedNodes{t: t, failedPrefix: "east"}
		proxy := newMockSite(t, nodes.serveRequest).withMockRoutes().withSlowTimers().startObservedProxy(startProxy, noCheckTimeouts...)
		nodes.pause("central-0", "central-0")
		checkNewReads(t, proxy.url)
		nodes.expectHeldRead()
	})
}

// The node must get no read while it stays hung, and hold none if it hangs again just after its readmission.
func TestNginxAnswersBurstsBesideAHungNode(t *testing.T) {
	t.Parallel()
	nodes := &pausedNodes{t: t}
	proxy := newMockSite(t, nodes.serveRequest).withSlowTimers().startObservedProxy(proxySite.startPlainNginx, "inter 1s", "inter 300ms")
	nodes.pause(routedNodeName)
	proxy.waitForStatus(routedNodeName, "DOWN")
	// Two passed checks would readmit the node.
	const checkKey = routedNodeName + "/healthz/regions"
	lastCheckCount := nodes.getHeldCount(checkKey) + 3
	testcluster.WaitUntil(t, "the bursts span three health checks", func() error {
		checkNewReads(t, proxy.url)
		if readCount := nodes.getHeldCount("reads"); readCount > 0 {
			t.Fatalf("readCount=%d reached a node that has passed no health check", readCount)
		}
		if checkCount := nodes.getHeldCount(checkKey); checkCount < lastCheckCount {
			return fmt.Errorf("checkCount=%d", checkCount)
		}
		return nil
	})

	nodes.resume()
	proxy.waitForStatus(routedNodeName, "UP")
	nodes.pause(routedNodeName, routedNodeName)
	checkNewReads(t, proxy.url)
	nodes.expectHeldRead()
}

// Only the first read can show that the node is hung, because no health check runs and no read moves.
// TestHAProxyHotReadsStayFastWithAHungNode judges that one.
func TestProxiesAvoidAHungNodeWithinTheHotReadLimit(t *testing.T) {
	t.Parallel()
	runForEachProxy(t, func(t *testing.T, startProxy func(proxySite, ...string) string) {
		var readCount atomic.Int64 // of the routed node
		hung := make(chan struct{})
		site := newMockSite(t, func(nodeName string, writer http.ResponseWriter, request *http.Request) {
			if nodeName == routedNodeName && request.URL.Path == mockVideoPath && readCount.Add(1) == 2 {
				close(hung)
				<-t.Context().Done()
			}
			_, _ = fmt.Fprint(writer, nodeName)
		}).withMockRoutes()
		// One thread reads its clock before it accepts a connection. The first read after the hang has a new one.
		proxyURL := startProxy(site, slices.Concat(noCheckTimeouts, noMoves, singleThread, []string{
			"inter 300ms", "inter 9h", "inter 1s", "inter 9h", "inter 100ms\n", "inter 9h\n", "timeout connect 700ms", "timeout connect 1h",
		})...)
		if nodeName := findAnsweringNode(t, http.MethodGet, proxyURL+mockVideoPath, ""); nodeName != routedNodeName {
			t.Fatalf("nodeName=%s, expected the route", nodeName)
		}
		go func() { _, _ = fetchBody(proxyURL + mockVideoPath) }()
		select {
		case <-hung:
		case <-time.After(time.Minute):
			t.Fatal("the second read has not followed the route")
		}
		time.Sleep(hotReadLimit / 2)
		for index := range 10 {
			if nodeName := findAnsweringNode(t, http.MethodGet, proxyURL+mockVideoPath, ""); nodeName != "east-2" {
				t.Fatalf("index=%d nodeName=%s, expected the hung node's successor", index, nodeName)
			}
		}
	})
}

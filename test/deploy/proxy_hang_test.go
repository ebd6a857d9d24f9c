//go:build external

package deploy

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/platform/wait"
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

// pause hangs the nodes whose names have prefix.
func (nodes *pausedNodes) pause(prefix string) {
	nodes.mutex.Lock()
	defer nodes.mutex.Unlock()
	nodes.pausedPrefix, nodes.resumed, nodes.heldCounts = prefix, make(chan struct{}), map[string]int{}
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

func (nodes *pausedNodes) checkHeldRead() error {
	if nodes.getHeldCount("reads") == 0 {
		return errors.New("no read has reached a paused node")
	}
	return nil
}

// The read's moves must last until the health checks have removed the region.
func TestHAProxyMovesNewReadsOffAHungRegion(t *testing.T) {
	t.Parallel()
	runWithStallMonitor(t, moveStallLimit, func(t *testing.T, site proxySite) error {
		var isHung atomic.Bool
		var checkCount atomic.Int64
		proxyURL := site.withMockNodes(func(nodeName string, _ http.ResponseWriter, request *http.Request) {
			if checkCount.Add(1); strings.HasPrefix(nodeName, "east") && (isHung.Load() || request.URL.Path == mockVideoPath) {
				isHung.Store(true)
				<-t.Context().Done()
			}
		}).startPlainHAProxy()
		waitUntilAtLeast(t, &checkCount, 30)
		if err := checkRequest(t, proxyURL, hungRequest{http.MethodGet, mockVideoPath, 0, http.StatusOK}, 10*time.Second); err != nil {
			return err
		}
		if !isHung.Load() {
			return errors.New("the read has not reached its region")
		}
		return checkVideo(proxyURL, testcluster.Video{ID: "A"})
	})
}

// checkReadsBesideAHungNode hangs central-0, and reads at once.
func (nodes *pausedNodes) checkReadsBesideAHungNode(proxy observedProxy) error {
	nodes.pause("central-0")
	return errors.Join(sendNewReads(proxy.url, 0), nodes.checkHeldRead())
}

// Without timeouts of the checks, only their moves can end the reads.
func TestProxiesMoveNewReadsOffAHungNodeOfTheOtherRegion(t *testing.T) {
	t.Parallel()
	for name, replacements := range map[string][]string{"shipped": nil, "noCheckTimeouts": noCheckTimeouts} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runForEachProxy(t, func(t *testing.T, startProxy func(proxySite, ...string) string) {
				runWithStallMonitor(t, moveStallLimit, func(t *testing.T, site proxySite) error {
					nodes := &pausedNodes{t: t, failedPrefix: "east"}
					return nodes.checkReadsBesideAHungNode(site.withMockNodes(nodes.serveRequest).withMockRoutes().startObservedProxy(startProxy, replacements...))
				})
			})
		})
	}
}

// The node's last response arrives while one of its health checks is unanswered, and a read without a route follows.
func TestHAProxyMovesARequestOffANodeThatHangsDuringACheck(t *testing.T) {
	t.Parallel()
	for name, path := range map[string]string{"read": mockVideoPath, "verification": mockVideoPath + "/verification"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWithStallMonitor(t, moveStallLimit, func(t *testing.T, site proxySite) error {
				nodes := &pausedNodes{t: t}
				var isArmed atomic.Bool
				lastResponse := make(chan struct{})
				proxy := site.withMockNodes(func(nodeName string, writer http.ResponseWriter, request *http.Request) {
					if nodeName == "east-0" && request.URL.Path == "/healthz" && isArmed.CompareAndSwap(true, false) {
						nodes.pause(nodeName)
						for nodes.getHeldCount(nodeName+"/healthz/regions") == 0 && wait.Sleep(t.Context(), time.Millisecond) {
						}
						close(lastResponse)
						return
					}
					nodes.serveRequest(nodeName, writer, request)
				}).startObservedProxy(proxySite.startPlainHAProxy)
				isArmed.Store(true)
				if err := waitForSignal(lastResponse); err != nil {
					return err
				}
				var requests errgroup.Group
				for range 9 {
					requests.Go(func() error {
						return checkRequest(t, proxy.url, hungRequest{http.MethodGet, path, 0, http.StatusOK}, 5*time.Second)
					})
				}
				return errors.Join(requests.Wait(), nodes.checkHeldRead())
			})
		})
	}
}

func waitForSignal(signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-time.After(30 * time.Second):
		return errors.New("the expected request has not reached its node in 30 s")
	}
}

const (
	burstCount   = 5
	burstLatency = 100 * time.Millisecond
)

// The node is hung from the proxy's start on, and must get no read after its removal.
func TestNginxAnswersBurstsBesideAHungNode(t *testing.T) {
	t.Parallel()
	runWithStallMonitor(t, moveStallLimit, func(t *testing.T, site proxySite) error {
		nodes := &pausedNodes{t: t}
		nodes.pause(routedNodeName)
		proxyURL := site.withMockNodes(func(nodeName string, writer http.ResponseWriter, request *http.Request) {
			nodes.serveRequest(nodeName, writer, request)
			time.Sleep(burstLatency)
		}).startPlainNginx()
		var bursts errgroup.Group
		for index := range burstCount {
			bursts.Go(func() error {
				time.Sleep(time.Duration(index) * time.Second)
				return sendNewReads(proxyURL, index)
			})
		}
		if err := errors.Join(bursts.Wait(), nodes.checkHeldRead()); err != nil {
			return err
		}
		// Two passed checks would readmit the node.
		const checkKey = routedNodeName + "/healthz/regions"
		readCount, lastCheckCount := nodes.getHeldCount("reads"), nodes.getHeldCount(checkKey)+3
		for deadline := time.Now().Add(time.Minute); nodes.getHeldCount(checkKey) < lastCheckCount; {
			if err := sendNewReads(proxyURL, burstCount); err != nil || nodes.getHeldCount("reads") > readCount || time.Now().After(deadline) {
				return errors.Join(err, fmt.Errorf("heldReadCount=%d expected=%d checkCount=%d", nodes.getHeldCount("reads"), readCount, nodes.getHeldCount(checkKey)))
			}
		}
		return nil
	})
}

// The bursts follow each other without a gap, so HAProxy readmits the node during one. It hangs again at its first read.
func TestNginxAnswersBurstsThatSpanAReadmission(t *testing.T) {
	t.Parallel()
	runWithStallMonitor(t, moveStallLimit, func(t *testing.T, site proxySite) error {
		nodes := &pausedNodes{t: t}
		nodes.pause(routedNodeName)
		var isArmed atomic.Bool
		proxy := site.withMockNodes(func(nodeName string, writer http.ResponseWriter, request *http.Request) {
			if nodeName == routedNodeName && strings.HasPrefix(request.URL.Path, "/v1/") && isArmed.CompareAndSwap(true, false) {
				nodes.pause(nodeName)
			}
			time.Sleep(burstLatency)
			nodes.serveRequest(nodeName, writer, request)
		}).startObservedProxy(proxySite.startPlainNginx)
		burstIndex, deadline := 0, time.Now().Add(time.Minute)
		for range burstCount {
			proxy.waitForStatus(routedNodeName, "DOWN")
			isArmed.Store(true)
			nodes.resume()
			for ; isArmed.Load(); burstIndex++ {
				if err := sendNewReads(proxy.url, burstIndex); err != nil || time.Now().After(deadline) {
					return errors.Join(err, fmt.Errorf("burstIndex=%d isReadmitted=%t", burstIndex, !isArmed.Load()))
				}
			}
		}
		return nil
	})
}

// TestHAProxyHotReadsStayFastWithAHungNode judges the first read.
func TestProxiesAvoidAHungNodeWithinTheHotReadLimit(t *testing.T) {
	t.Parallel()
	const skipDelay, stallLimit = 20 * time.Millisecond, 15 * time.Millisecond // A health check that takes skipDelay diverts a read.
	runForEachProxy(t, func(t *testing.T, startProxy func(proxySite, ...string) string) {
		runWithStallMonitor(t, stallLimit, func(t *testing.T, site proxySite) error {
			nodes := &pausedNodes{t: t}
			firstRead, signalFirstRead := context.WithCancel(t.Context())
			defer signalFirstRead()
			// Every slower way to notice the hung node takes an hour.
			proxy := site.withMockNodes(func(nodeName string, writer http.ResponseWriter, request *http.Request) {
				if request.URL.RawQuery == "first" {
					signalFirstRead()
				}
				nodes.serveRequest(nodeName, writer, request)
				_, _ = fmt.Fprint(writer, nodeName)
			}).withMockRoutes().startObservedProxy(startProxy, slices.Concat(noCheckTimeouts, noMoves)...)
			checkReads := func(readCount int, expectedName string) error {
				for index := range readCount {
					startTime := time.Now()
					nodeName, err := fetchBody(proxy.url + mockVideoPath)
					if duration := time.Since(startTime); string(nodeName) != expectedName || duration > hotReadLimit {
						err = errors.Join(err, fmt.Errorf("index=%d nodeName=%s expectedName=%s duration=%s", index, nodeName, expectedName, duration))
						return attributeToRequest(startTime, err)
					}
				}
				return nil
			}
			if err := checkReads(5, routedNodeName); err != nil {
				return err
			}
			nodes.pause(routedNodeName)
			time.Sleep(skipDelay) // The node's last response arrives.
			go func() { _, _ = fetchBody(proxy.url + mockVideoPath + "?first") }()
			if err := waitForSignal(firstRead.Done()); err != nil {
				return err
			}
			time.Sleep(skipDelay + stallLimit)
			return checkReads(10, "east-2")
		})
	})
}

// Only the first read can show that the node is hung, because no health check runs and no read moves.
func TestProxiesAvoidAHungNodeWithoutAHealthCheck(t *testing.T) {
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

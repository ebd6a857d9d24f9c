//go:build external

package deploy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// Each read starts its node's silence, which only the next health check ends.
func TestHAProxyRepeatsNoOverlappingSlowReads(t *testing.T) {
	t.Parallel()
	checkSlowReadsAreSentOnce(t, proxySite.withMockRoutes, func(string, http.ResponseWriter) {})
}

// Each health check of the other region is a silence of one round trip.
func TestHAProxyRepeatsNoSlowReadInADistantRegion(t *testing.T) {
	t.Parallel()
	checkSlowReadsAreSentOnce(t, proxySite.withMockRoutes, func(nodeName string, writer http.ResponseWriter) {
		if strings.HasPrefix(nodeName, "east") {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			time.Sleep(300 * time.Millisecond)
		}
	})
}

// A healthy node of the proxy's region is silent for 520 ms here: the check interval of 300 ms, and one round trip.
func TestHAProxyRepeatsNoSlowReadWithoutARouteIfChecksAreSlow(t *testing.T) {
	t.Parallel()
	omitRoutes := func(site proxySite) proxySite { return site }
	checkSlowReadsAreSentOnce(t, omitRoutes, func(string, http.ResponseWriter) { time.Sleep(220 * time.Millisecond) })
}

// A read with a route begins its node's silence, which lasts up to 700 ms here. The test sends reads until one is repeated.
func TestHAProxyRepeatsNoSlowReadWithARouteIfChecksAreSlow(t *testing.T) {
	t.Parallel()
	var receivedQueries sync.Map
	var repeatedCount atomic.Int64
	proxy := newMockSite(t, func(_ string, _ http.ResponseWriter, request *http.Request) {
		if request.URL.Path != mockVideoPath {
			time.Sleep(400 * time.Millisecond)
			return
		}
		if _, isRepeated := receivedQueries.LoadOrStore(request.URL.RawQuery, true); isRepeated {
			repeatedCount.Add(1)
		}
		<-t.Context().Done()
	}).withMockRoutes().startObservedProxy(proxySite.startPlainHAProxy)
	var violation error
	for index := 0; index < 600 && violation == nil; index++ {
		go fetchBody(fmt.Sprintf("%s%s?index=%d", proxy.url, mockVideoPath, index)) //nolint:errcheck // No read is answered before the test ends.
		time.Sleep(50 * time.Millisecond)
		if count := repeatedCount.Load(); count > 0 {
			violation = fmt.Errorf("repeatedCount=%d readCount=%d", count, index+1)
		}
	}
	knownbug.ExpectFailure(t, violation)
}

func checkSlowReadsAreSentOnce(t *testing.T, configureRoutes func(proxySite) proxySite, serveCheck func(nodeName string, writer http.ResponseWriter)) {
	const readCount = 50
	runWithStallMonitor(t, moveStallLimit, func(t *testing.T, site proxySite) error {
		var receivedCounts [readCount]atomic.Int64
		proxy := configureRoutes(site.withMockNodes(func(nodeName string, writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == mockVideoPath {
				index, _ := strconv.Atoi(request.URL.RawQuery)
				receivedCounts[index].Add(1)
				wait.Sleep(request.Context(), 1500*time.Millisecond)
			} else {
				serveCheck(nodeName, writer)
			}
		})).startObservedProxy(proxySite.startPlainHAProxy)
		var reads errgroup.Group
		for index := range readCount {
			reads.Go(func() error {
				startTime := time.Now()
				_, err := fetchBody(fmt.Sprint(proxy.url, mockVideoPath, "?", index))
				if count := receivedCounts[index].Load(); count != 1 {
					err = errors.Join(err, fmt.Errorf("index=%d receivedCount=%d", index, count))
				}
				return attributeToRequest(startTime, err)
			})
			time.Sleep(20 * time.Millisecond)
		}
		return reads.Wait()
	})
}

// Each of HAProxy's threads has a copy of the clock, so one can read a time that another has stored, and that is ahead of its own.
// This proxy stores every time an hour ahead.
func TestHAProxyTakesNoFutureTimeForSilence(t *testing.T) {
	t.Parallel()
	const readCount = 5
	var receivedCount, routedCount atomic.Int64
	held, release := context.WithCancel(t.Context())
	defer release()
	site := newMockSite(t, func(nodeName string, _ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == mockVideoPath {
			if receivedCount.Add(1); nodeName == routedNodeName {
				routedCount.Add(1)
			}
		}
		<-held.Done()
	})
	proxyURL := site.withMockRoutes().startPlainHAProxy(slices.Concat(noCheckTimeouts,
		[]string{"0) date(0,ms),and", "0) date(3600000,ms),and", "timeout connect 700ms", "timeout connect 1h"})...)
	var reads errgroup.Group
	for index := range int64(readCount) {
		reads.Go(func() error {
			_, err := fetchBody(proxyURL + mockVideoPath)
			return err
		})
		waitUntilAtLeast(t, &receivedCount, index+1)
	}
	time.Sleep(time.Second) // A read would move after 500 ms.
	release()
	if err := reads.Wait(); err != nil || receivedCount.Load() != readCount || routedCount.Load() != readCount {
		t.Errorf("readCount=%d receivedCount=%d routedCount=%d err=%v", readCount, receivedCount.Load(), routedCount.Load(), err)
	}
}

// hangingNodes are mock nodes, of which the first that receives a request for path answers nothing while it is in hungNodeName.
type hangingNodes struct {
	t             *testing.T
	path          string
	regionsStatus int

	checkCount, receivedCount atomic.Int64
	hungNodeName              atomic.Pointer[string]
}

func (nodes *hangingNodes) blockIfHung(nodeName string) {
	hungName := nodes.hungNodeName.Load()
	for hungName != nil && *hungName == nodeName && wait.Sleep(nodes.t.Context(), 10*time.Millisecond) {
		hungName = nodes.hungNodeName.Load()
	}
}

func (nodes *hangingNodes) serveRequest(nodeName string, writer http.ResponseWriter, request *http.Request) {
	nodes.checkCount.Add(1)
	if request.URL.Path == nodes.path {
		nodes.receivedCount.Add(1)
		nodes.hungNodeName.CompareAndSwap(nil, &nodeName)
	}
	nodes.blockIfHung(nodeName)
	if request.URL.Path == "/healthz/regions" {
		writer.WriteHeader(nodes.regionsStatus)
	}
	body, _ := io.ReadAll(request.Body)
	_, _ = io.WriteString(writer, nodeName+string(body))
}

// sendWithTimeout returns the response's status. It accepts one that precedes the end of the body.
func sendWithTimeout(t *testing.T, method, url string, bodyBytes int, timeout time.Duration) (status int, err error) {
	request, err := http.NewRequest(method, url, bytes.NewReader(make([]byte, bodyBytes)))
	testcluster.Require(t, err)
	response, err := (&http.Client{Timeout: timeout}).Do(request)
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}

// hungRequest is a request whose node hangs as it arrives.
type hungRequest struct {
	method, path   string
	bodyBytes      int
	expectedStatus int
}

func checkRequest(t *testing.T, proxyURL string, request hungRequest, timeout time.Duration) error {
	startTime := time.Now()
	status, err := sendWithTimeout(t, request.method, proxyURL+request.path, request.bodyBytes, timeout)
	if err == nil && status != request.expectedStatus {
		err = fmt.Errorf("status=%d expectedStatus=%d", status, request.expectedStatus)
	}
	return attributeToRequest(startTime, err)
}

// checkHungRequests expects each response within 5 s, also in an isolated region.
func checkHungRequests(t *testing.T, requests map[string]hungRequest) {
	for name, request := range requests {
		for _, regionsStatus := range []int{http.StatusOK, http.StatusServiceUnavailable} {
			t.Run(fmt.Sprint(name, "/", regionsStatus), func(t *testing.T) {
				t.Parallel()
				runWithStallMonitor(t, moveStallLimit, func(t *testing.T, site proxySite) error {
					nodes := &hangingNodes{t: t, path: request.path, regionsStatus: regionsStatus}
					proxyURL := site.withMockNodes(nodes.serveRequest).withMockRoutes().startPlainHAProxy()
					waitUntilAtLeast(t, &nodes.checkCount, 30)
					return checkRequest(t, proxyURL, request, 5*time.Second)
				})
			})
		}
	}
}

func TestHAProxyMovesADeleteOffAHungNode(t *testing.T) {
	t.Parallel()
	checkHungRequests(t, map[string]hungRequest{"delete": {http.MethodDelete, mockVideoPath, 0, http.StatusOK}})
}

func TestHAProxyMovesOtherIdempotentRequestsOffAHungNode(t *testing.T) {
	t.Parallel()
	checkHungRequests(t, map[string]hungRequest{
		"verification": {http.MethodGet, mockVideoPath + "/verification", 0, http.StatusOK},
		"read URL":     {http.MethodPost, "/v1/read-urls", 200, http.StatusOK},
		"upload URL":   {http.MethodPost, "/v1/upload-urls", 0, http.StatusOK},
	})
}

// checkWriteEnds is the expected failure of a write that a hung server has received. It cannot move, and should get 502.
func (nodes *hangingNodes) checkWriteEnds(proxyURL, method string, minCheckCount int64, timeout time.Duration) {
	waitUntilAtLeast(nodes.t, &nodes.checkCount, minCheckCount)
	status, violation := sendWithTimeout(nodes.t, method, proxyURL+nodes.path, 5, timeout)
	if receivedCount := nodes.receivedCount.Load(); receivedCount > 1 || violation != nil && !os.IsTimeout(violation) {
		nodes.t.Fatalf("receivedCount=%d status=%d err=%v, expected one attempt and a timeout", receivedCount, status, violation)
	}
	knownbug.ExpectFailure(nodes.t, violation)
}

// The node has no TLS, so no handshake precedes the upload.
func TestHAProxyEndsAnUploadOnAHungNode(t *testing.T) {
	t.Parallel()
	nodes := &hangingNodes{t: t, path: "/v1/videos", regionsStatus: http.StatusOK}
	nodes.checkWriteEnds(newMockSite(t, nodes.serveRequest).withMockRoutes().startPlainHAProxy(), http.MethodPost, 30, 5*time.Second)
}

// One client connection sends them all, so HAProxy could reuse a connection to each node. No health check removes the hung one.
func TestHAProxySendsNoUploadToAHungTLSNode(t *testing.T) {
	t.Parallel()
	runWithStallMonitor(t, moveStallLimit, func(t *testing.T, site proxySite) error {
		nodes := &hangingNodes{t: t, regionsStatus: http.StatusOK}
		proxyURL := "http://" + site.withTLSMockNodes(nodes.blockIfHung, nodes.serveRequest).
			startHAProxy(slices.Concat(noCheckTimeouts, []string{" ssl crt", " #", "verify required", "verify none #"})...)
		const keyCount = 20
		for index := range 2*keyCount + 1 {
			nodeName, err := fetchNodeName(t, http.MethodPost, proxyURL+"/v1/videos", fmt.Sprint("key", index%keyCount))
			if err != nil {
				return err
			}
			if index == keyCount {
				nodes.hungNodeName.Store(&nodeName)
			}
		}
		return nil
	})
}

// A stall moves a read, but it must not end an upload, whose client could not know the result.
func TestHAProxyKeepsAnUploadThroughAStallOfItsNode(t *testing.T) {
	t.Parallel()
	for _, regionsStatus := range []int{http.StatusOK, http.StatusServiceUnavailable} {
		runWithStallMonitor(t, moveStallLimit, func(t *testing.T, site proxySite) error {
			nodes := &hangingNodes{t: t, path: "/v1/videos", regionsStatus: regionsStatus}
			proxyURL := site.withMockNodes(nodes.serveRequest).startPlainHAProxy()
			waitUntilAtLeast(t, &nodes.checkCount, 30)
			resumption := time.AfterFunc(time.Second, func() { nodes.hungNodeName.Store(new("none")) })
			defer resumption.Stop()
			return checkSlowUpload(t, proxyURL)
		})
	}
}

// A node that drains fails its health checks, and then refuses their connections, while it ends its requests.
func TestHAProxyKeepsASlowUploadOnAStoppingNode(t *testing.T) {
	t.Parallel()
	site := newProxySite(t, testcluster.New(t, testcluster.Options{}))
	for name := range site.nodeAddresses {
		site.nodeAddresses[name] = startStoppingServer(t, 2*time.Second).Listener.Addr().String()
	}
	testcluster.Require(t, checkSlowUpload(t, site.startPlainHAProxy(noTimers...)))
}

// startStoppingServer returns a server that drains from its first upload on, closes its listener after drainPeriod,
// and answers the upload after 5 s.
func startStoppingServer(t *testing.T, drainPeriod time.Duration) *httptest.Server {
	var isDraining atomic.Bool
	server := httptest.NewUnstartedServer(nil)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			isDraining.Store(true)
			time.AfterFunc(drainPeriod, func() { _ = server.Config.Shutdown(t.Context()) })
			wait.Sleep(t.Context(), 5*time.Second)
		} else if isDraining.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	server.Start()
	t.Cleanup(server.Close)
	return server
}

func checkSlowUpload(t *testing.T, proxyURL string) error {
	return checkRequest(t, proxyURL, hungRequest{http.MethodPost, "/v1/videos", 5, http.StatusOK}, time.Minute)
}

//go:build external

package deploy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// findAnsweringNode sends a request to mock nodes that answer with their name and the request's body.
func findAnsweringNode(t *testing.T, method, url, attemptKey string) string {
	nodeName, err := fetchNodeName(t, method, url, attemptKey)
	testcluster.Require(t, err)
	return nodeName
}

// fetchNodeName is findAnsweringNode for an attempt of runWithStallMonitor.
func fetchNodeName(t *testing.T, method, url, attemptKey string) (string, error) {
	body := map[string]string{http.MethodPost: "video"}[method]
	request, err := http.NewRequest(method, url, strings.NewReader(body))
	testcluster.Require(t, err)
	if attemptKey != "" {
		request.Header.Set(httputil.UploadAttemptField, attemptKey)
	}
	startTime := time.Now()
	response, err := (&http.Client{Timeout: 30 * time.Second}).Do(request)
	if err != nil {
		return "", attributeToRequest(startTime, err)
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	nodeName, hasBody := strings.CutSuffix(string(content), body)
	if err != nil || !hasBody || response.StatusCode != http.StatusOK || response.Close {
		return "", attributeToRequest(startTime, errors.Join(err, fmt.Errorf("method=%s url=%s: status=%d closesConnection=%t content=%q",
			method, url, response.StatusCode, response.Close, content)))
	}
	return nodeName, nil
}

// newNamingSite returns a site for findAnsweringNode. The nodes whose names have failedPrefix fail the checks below failedPath.
func newNamingSite(t *testing.T, failedPrefix, failedPath string) proxySite {
	return newMockSite(t, func(nodeName string, writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if strings.HasPrefix(nodeName, failedPrefix) && strings.HasPrefix(request.URL.Path, failedPath) {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		_, _ = io.WriteString(writer, nodeName+string(body))
	})
}

// waitUntilAvoided waits until 40 consecutive requests reach no node whose name has avoidedPrefix.
func waitUntilAvoided(t *testing.T, method, url, avoidedPrefix string) {
	testcluster.WaitUntil(t, method+" avoids "+avoidedPrefix, func() error {
		for index := range 40 {
			if nodeName := findAnsweringNode(t, method, fmt.Sprint(url, index), ""); strings.HasPrefix(nodeName, avoidedPrefix) {
				return fmt.Errorf("url=%s nodeName=%s", url, nodeName)
			}
		}
		return nil
	})
}

// checkUploads expects the answer to each of 40 uploads to url, from the first one on, to be expectedAnswer.
func checkUploads(t *testing.T, url, expectedAnswer string) {
	t.Helper()
	for index := range 40 {
		if answer := findAnsweringNode(t, http.MethodPost, url, ""); answer != expectedAnswer {
			t.Fatalf("url=%s index=%d answer=%q expectedAnswer=%q", url, index, answer, expectedAnswer)
		}
	}
}

func TestProxiesSendNoUploadToADrainingNode(t *testing.T) {
	t.Parallel()
	for _, drainingPrefix := range []string{"east-1", "east"} {
		for _, proxyURL := range newNamingSite(t, drainingPrefix, "/healthz").startPlainProxies() {
			waitUntilAvoided(t, http.MethodPost, proxyURL+"/v1/videos?", drainingPrefix)
		}
	}
}

func TestProxiesAvoidAnIsolatedNode(t *testing.T) {
	t.Parallel()
	for _, proxyURL := range newNamingSite(t, routedNodeName, "/healthz/regions").withMockRoutes().startPlainProxies() {
		waitUntilAvoided(t, http.MethodGet, proxyURL+mockVideoPath+"?", routedNodeName)
		waitUntilAvoided(t, http.MethodDelete, proxyURL+mockVideoPath+"?", routedNodeName)
		waitUntilAvoided(t, http.MethodPost, proxyURL+"/v1/videos?", routedNodeName)
	}
}

func TestProxiesServeFromAnIsolatedRegion(t *testing.T) {
	t.Parallel()
	runForEachProxy(t, func(t *testing.T, startProxy func(proxySite, ...string) string) {
		var checkCount atomic.Int64
		site := newMockSite(t, func(nodeName string, writer http.ResponseWriter, request *http.Request) {
			if !strings.HasPrefix(nodeName, "east") {
				<-request.Context().Done()
			} else if request.URL.Path == "/healthz/regions" {
				checkCount.Add(1)
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
		})
		proxyURL := startProxy(site.withMockRoutes())
		waitUntilAtLeast(t, &checkCount, 15)
		checkNewReads(t, proxyURL)
	})
}

func TestProxiesSendTheCheckOfAnUploadToItsNode(t *testing.T) {
	t.Parallel()
	for name, proxyURL := range newNamingSite(t, "none", "").startPlainProxies(noTimers...) {
		for index := range 20 {
			uploadNode := findAnsweringNode(t, http.MethodPost, proxyURL+"/v1/videos", fmt.Sprint("key", index))
			if checkedNode := findAnsweringNode(t, http.MethodGet, proxyURL+httputil.UploadHealthPath, fmt.Sprint("key", index)); checkedNode != uploadNode {
				t.Errorf("proxy=%s uploadNode=%s checkedNode=%s", name, uploadNode, checkedNode)
			}
		}
	}
}

func checkNewReads(t *testing.T, proxyURL string) {
	testcluster.Require(t, sendNewReads(proxyURL, 0))
}

// sendNewReads reads 30 videos at once from mock nodes that answer with no bytes. Each burstIndex has other videos.
func sendNewReads(proxyURL string, burstIndex int) error {
	var reads errgroup.Group
	for index := range 30 {
		reads.Go(func() error {
			return checkVideo(proxyURL, testcluster.Video{ID: fmt.Sprintf("%02d%0102d", index, burstIndex)})
		})
	}
	return reads.Wait()
}

func TestNginxMovesNewReadsOffAHungRegion(t *testing.T) {
	t.Parallel()
	site := newMockSite(t, func(nodeName string, _ http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(nodeName, "east") {
			<-request.Context().Done()
		}
	})
	checkNewReads(t, site.startPlainNginx())
}

func TestProxiesSendNoUploadToAnIsolatedRegion(t *testing.T) {
	t.Parallel()
	runForEachProxy(t, func(t *testing.T, startProxy func(proxySite, ...string) string) {
		proxy := newNamingSite(t, "east", "/healthz/regions").startObservedProxy(startProxy, noTimers...)
		checkUploads(t, proxy.url+"/v1/videos", "central-0")
	})
}

func TestNginxChecksTheOtherRegionIfItsOwnIsDown(t *testing.T) {
	t.Parallel()
	site := newMockSite(t, func(nodeName string, writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if nodeName != "central-1" && strings.HasPrefix(request.URL.Path, "/healthz") {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		_, _ = io.WriteString(writer, nodeName+string(body))
	})
	proxy := site.withMockRoutes().startObservedProxy(proxySite.startPlainNginx, noTimers...)
	for _, path := range []string{"/v1/videos", "/v1/upload-urls"} {
		checkUploads(t, proxy.url+path, "central-1")
	}
}

func TestNginxSendsAWholeUploadAfterEachResultOfItsChecks(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		regionsStatus, otherRegionStatus int
		expectedRegion                   string
	}{{200, 200, "east"}, {503, 200, "central"}, {503, 503, "east"}} {
		const target = "/v1/videos?expires=1&signature=a%2Fb"
		proxy := newMockSite(t, func(nodeName string, writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			region, _, _ := strings.Cut(nodeName, "-")
			if strings.HasPrefix(request.URL.Path, "/healthz") && region != "east" {
				writer.WriteHeader(testCase.otherRegionStatus)
			} else if request.URL.Path == "/healthz/regions" {
				writer.WriteHeader(testCase.regionsStatus)
			}
			_, _ = io.WriteString(writer, region+request.Method+request.RequestURI+string(body))
		}).startObservedProxy(proxySite.startPlainNginx, noTimers...)
		checkUploads(t, proxy.url+target, testCase.expectedRegion+http.MethodPost+target)
	}
}

// See journal/bugs/proxies/upload-before-first-check.md. The checks of east end only after the upload, or after 20 s.
func TestNginxSendsNoUploadToAFailedNodeBeforeItsFirstCheck(t *testing.T) {
	t.Parallel()
	for name, failedPath := range map[string]string{"down": "/healthz", "isolated": "/healthz/regions"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			heldChecks, releaseChecks := context.WithCancel(t.Context())
			defer releaseChecks()
			proxyURL := newMockSite(t, func(nodeName string, writer http.ResponseWriter, request *http.Request) {
				body, _ := io.ReadAll(request.Body)
				if strings.HasPrefix(nodeName, "east") && strings.HasPrefix(request.URL.Path, failedPath) {
					<-heldChecks.Done()
					writer.WriteHeader(http.StatusServiceUnavailable)
				}
				_, _ = io.WriteString(writer, nodeName+string(body))
			}).startPlainNginx(noTimers...)
			defer time.AfterFunc(20*time.Second, releaseChecks).Stop()
			var violation error
			if nodeName := findAnsweringNode(t, http.MethodPost, proxyURL+"/v1/videos", ""); nodeName != "central-0" {
				violation = fmt.Errorf("an upload reached nodeName=%s, which has passed no health check", nodeName)
			}
			knownbug.ExpectFailure(t, violation)
		})
	}
}

// A repetition multiplies an overload, and delays a slow read. An overloaded node may answer no health check.
func TestHAProxyKeepsASlowReadOnANodeThatAnswers(t *testing.T) {
	t.Parallel()
	const otherPath = "/v1/videos/other"
	runWithStallMonitor(t, moveStallLimit, func(t *testing.T, site proxySite) error {
		var readCount, checkCount atomic.Int64
		var isOverloaded atomic.Bool
		proxyURL := site.withMockNodes(func(_ string, _ http.ResponseWriter, request *http.Request) {
			if strings.HasPrefix(request.URL.Path, mockVideoPath) {
				readCount.Add(1)
				wait.Sleep(request.Context(), 1500*time.Millisecond)
			} else if strings.HasPrefix(request.URL.Path, "/healthz") && isOverloaded.Load() {
				checkCount.Add(1)
				<-request.Context().Done()
			} else if request.URL.Path == otherPath {
				// These reads overlap, so that leastconn sends some to the slow read's node. One that answers nothing is hung.
				wait.Sleep(request.Context(), 100*time.Millisecond)
			}
		}).startPlainHAProxy()
		checkSentOnce := func(path string) error {
			readCount.Store(0)
			startTime := time.Now()
			if _, err := fetchBody(proxyURL + path); err != nil || readCount.Load() != 1 {
				return attributeToRequest(startTime, errors.Join(err, fmt.Errorf("path=%s isOverloaded=%t readCount=%d", path, isOverloaded.Load(), readCount.Load())))
			}
			return nil
		}
		if err := errors.Join(checkSentOnce(mockVideoPath), checkSentOnce(mockVideoPath+"/verification")); err != nil {
			return err
		}

		go wait.RunOnTicks(t.Context(), 10*time.Millisecond, func() { go fetchBody(proxyURL + otherPath) }) //nolint:errcheck // They are only load.
		isOverloaded.Store(true)
		waitUntilAtLeast(t, &checkCount, 20)
		return checkSentOnce(mockVideoPath)
	})
}

func TestHAProxyServesAReadAtItsConnectionLimit(t *testing.T) {
	t.Parallel()
	proxyURL := newNamingSite(t, "none", "").startPlainHAProxy("maxconn 100000", "maxconn 1")
	testcluster.WaitUntil(t, "a read succeeds", func() error {
		_, err := fetchBody(proxyURL + mockVideoPath)
		return err
	})
}

func TestHAProxyMovesAReadOffAHungNodeOfAnIsolatedRegion(t *testing.T) {
	t.Parallel()
	runWithStallMonitor(t, moveStallLimit, func(t *testing.T, site proxySite) error {
		nodes := &hangingNodes{t: t, path: mockVideoPath, regionsStatus: http.StatusServiceUnavailable}
		proxyURL := site.withMockNodes(nodes.serveRequest).startPlainHAProxy()
		waitUntilAtLeast(t, &nodes.checkCount, 30)
		return checkRequest(t, proxyURL, hungRequest{http.MethodGet, mockVideoPath, 0, http.StatusOK}, 2*time.Second)
	})
}

// waitUntilAtLeast waits for health checks, because HAProxy removes a server at its first failure until it has passed some.
func waitUntilAtLeast(t *testing.T, checkCount *atomic.Int64, expectedCount int64) {
	testcluster.WaitUntil(t, "HAProxy has checked its servers", func() error {
		if checkCount.Load() < expectedCount {
			return fmt.Errorf("checkCount=%d", checkCount.Load())
		}
		return nil
	})
}

func TestDrainedNodeFailsItsHealthCheck(t *testing.T) {
	cluster := testcluster.New(t, testcluster.Options{})
	node := cluster.AppendNode("east-3", "east")
	cluster.WriteTopology()
	cluster.Run("init", "topology.toml")
	for _, process := range cluster.GetProcesses() {
		process.Format("--initialize")
	}
	cluster.Start(cluster.GetProcesses()...)
	cluster.WaitUntilHealthy()
	video := cluster.Upload([]byte("video"))
	cluster.Run("cluster", "drain", node.Name, "--yes")
	testcluster.WaitUntil(t, node.Name+" fails its health check, and still serves", func() error {
		_, err := cluster.TrySend(testcluster.Request{Method: http.MethodGet, URL: node.URL + "/healthz"}, http.StatusServiceUnavailable)
		return errors.Join(err, cluster.CheckVideo(node.URL, video))
	})
}

package gateway

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/routing"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

const redirectedVideoBytes = 3 * videoid.ChunkBytes

// redirectFixture is the third candidate of its one video.
type redirectFixture struct {
	*fixture
	path, targetURL string
	content         []byte
}

// startRedirectFixture lets change modify the cluster first. It gets the video's candidates in their order of preference.
func startRedirectFixture(t *testing.T, change func(steering *fixedSteering, candidates []clustermap.NodeIndex)) redirectFixture {
	steering := newFixedSteering(t)
	id, _ := videotest.GenerateVideo(redirectedVideoBytes, 0, redirectedVideoBytes)
	candidates := steering.ranker.AppendRanking(nil, routing.Request{ID: id, Region: 1}, steering)
	steering.ownNode = candidates[2]
	if change != nil {
		change(steering, candidates)
	}
	options := steering.getOptions()
	options.RedirectsReads = true
	started := redirectFixture{fixture: startFixture(t, options), targetURL: getBaseURL(steering.ranker.Map, candidates[0])}
	started.client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	started.path, started.content = started.addVideo(redirectedVideoBytes)
	return started
}

func TestUncachedReadIsRedirectedOnce(t *testing.T) {
	fixture := startRedirectFixture(t, nil)
	for suffix, expectedSuffix := range map[string]string{
		"": "", ".mp4": ".mp4", "?direct=0&other=1": "", ".%0d%0aInjected:%201%3f": ".%0D%0AInjected:%201%3F",
	} {
		actual := fixture.sendRequest(http.MethodGet, fixture.path+suffix, nil, "Range: bytes=1-")
		expectStatus(t, actual, http.StatusTemporaryRedirect, "Cache-Control: no-store", "Injected: ", "ETag: ",
			"Location: "+fixture.targetURL+fixture.path+expectedSuffix+"?direct=1")
	}
	if fetchCount, recordedBytes := fixture.backend.fetchCount.Load(), fixture.backend.servedBytes.Load(); fetchCount != 0 || recordedBytes != 0 {
		t.Errorf("fetchCount=%d recordedBytes=%d", fetchCount, recordedBytes)
	}
	for _, query := range []string{"?direct=1", "?other=1&direct=1"} {
		fixture.backend.chunks.Clear()
		if actual := fixture.sendRequest(http.MethodGet, fixture.path+query, nil); !bytes.Equal(actual.body, fixture.content) {
			t.Errorf("query=%s status=%d", query, actual.StatusCode)
		}
	}
	expectStatus(t, fixture.sendRequest(http.MethodGet, fixture.path, nil), http.StatusOK) // It is cached now.
}

func TestOnlyALargeGETIsRedirected(t *testing.T) {
	fixture := startRedirectFixture(t, nil)
	for field, expectedStatus := range map[string]int{
		"Range: bytes=0-262143":     http.StatusTemporaryRedirect,
		"Range: bytes=0-262142":     http.StatusPartialContent,
		"Range: bytes=9999999-":     http.StatusRequestedRangeNotSatisfiable,
		"Range: bytes=0-1,300000-":  http.StatusPartialContent,
		"If-None-Match: *":          http.StatusNotModified,
		"If-Match: \"other\"":       http.StatusPreconditionFailed,
		"Hedged-Read: 1":            http.StatusOK,
		"Continues-View: 1":         http.StatusOK,
		"X-Request-Id: any-request": http.StatusTemporaryRedirect,
	} {
		fixture.backend.chunks.Clear()
		if actual := fixture.sendRequest(http.MethodGet, fixture.path, nil, field); actual.StatusCode != expectedStatus {
			t.Errorf("field=%q status=%d expectedStatus=%d", field, actual.StatusCode, expectedStatus)
		}
	}
	fixture.backend.chunks.Clear()
	expectStatus(t, fixture.sendRequest(http.MethodHead, fixture.path, nil), http.StatusOK)
	expectStatus(t, fixture.sendRequest(http.MethodGet, videoPathPrefix+"unknown", nil), http.StatusNotFound)
	fixture.server.SetRedirectsReads(false)
	expectStatus(t, fixture.sendRequest(http.MethodGet, fixture.path, nil), http.StatusOK)
}

func TestReadIsNotRedirectedWithoutABetterNode(t *testing.T) {
	for name, change := range map[string]func(*fixedSteering, []clustermap.NodeIndex){
		"preferred holder": func(steering *fixedSteering, candidates []clustermap.NodeIndex) { steering.ownNode = candidates[0] },
		"viral video":      func(steering *fixedSteering, _ []clustermap.NodeIndex) { steering.spread.NodeCount = 10 },
		"plain target": func(steering *fixedSteering, candidates []clustermap.NodeIndex) {
			steering.ranker.Map.Nodes[candidates[0]].URL = "HTTP://plain"
		},
		"draining region": func(steering *fixedSteering, _ []clustermap.NodeIndex) {
			for _, node := range steering.ranker.GetRegionNodes(1) {
				steering.ranker.Map.Nodes[node].State = clustermap.StateDraining
			}
		},
	} {
		fixture := startRedirectFixture(t, change)
		if actual := fixture.sendRequest(http.MethodGet, fixture.path, nil); !bytes.Equal(actual.body, fixture.content) {
			t.Errorf("%s: status=%d location=%s", name, actual.StatusCode, actual.Header.Get("Location"))
		}
	}
}

func TestRedirectOfAPrivateURLDoesNotRevealTheID(t *testing.T) {
	fixture := startRedirectFixture(t, nil)
	text := strings.TrimPrefix(fixture.path, videoPathPrefix)
	playURL := fixture.requestPlayURLs(map[string]any{"ids": []string{text}, "expires_in_seconds": 600})[0].URLs[0]
	path, isDirect := strings.CutSuffix(strings.TrimPrefix(playURL, fixture.targetURL), "?direct=1")
	actual := fixture.sendRequest(http.MethodGet, path, nil, "X-Request-Id: a")
	expectStatus(t, actual, http.StatusTemporaryRedirect, "Location: "+playURL, "Cache-Control: no-store")
	if whole := fmt.Sprint(actual.Header, string(actual.body)); !isDirect || strings.Contains(whole, text[:12]) {
		t.Errorf("playURL=%s response=%s", playURL, whole)
	}
}

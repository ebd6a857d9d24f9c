//go:build external

package deploy

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

var mockVideoPath = "/v1/videos/" + strings.Repeat("A", 104)

// newMockSite returns a site whose nodes answer with serveRequest.
func newMockSite(t *testing.T, serveRequest func(nodeName string, writer http.ResponseWriter, request *http.Request)) proxySite {
	site := newProxySite(t, testcluster.New(t, testcluster.Options{}))
	for name := range site.nodeAddresses {
		node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { serveRequest(name, writer, request) }))
		t.Cleanup(node.Close)
		site.nodeAddresses[name] = node.Listener.Addr().String()
	}
	return site
}

// serveMockVideo answers the health checks, and any other request with content as a cacheable video.
func serveMockVideo(writer http.ResponseWriter, request *http.Request, content io.ReadSeeker) {
	if !strings.HasPrefix(request.URL.Path, "/healthz") {
		writer.Header().Set("Cache-Control", "public, max-age=3600, immutable")
		writer.Header().Set("Content-Type", "video/mp4")
		writer.Header().Set("ETag", `"video"`)
		http.ServeContent(writer, request, "", time.Time{}, content)
	}
}

// fetchTarget sends target verbatim. It returns the received bytes even with an error.
func fetchTarget(t *testing.T, proxyURL, target string, header http.Header) (testcluster.Response, error) {
	request, err := http.NewRequest(http.MethodGet, proxyURL, nil)
	testcluster.Require(t, err)
	request.URL.Opaque, request.Header = target, header
	response, err := (&http.Client{Timeout: 20 * time.Second}).Do(request)
	testcluster.Require(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return testcluster.Response{Response: response, Content: content}, err
}

// failingContent fails the reads that include failedOffset.
type failingContent struct {
	*bytes.Reader
	failedOffset int
}

func (content failingContent) Read(buffer []byte) (int, error) {
	if offset := int(content.Size()) - content.Len(); offset <= content.failedOffset && content.failedOffset < offset+len(buffer) {
		return 0, io.ErrUnexpectedEOF
	}
	return content.Reader.Read(buffer)
}

func TestProxiesEndAResponseWhereItsNodeDoes(t *testing.T) {
	t.Parallel()
	content := testcluster.GenerateContent(4 << 20)
	site := newMockSite(t, func(_ string, writer http.ResponseWriter, request *http.Request) {
		serveMockVideo(writer, request, failingContent{bytes.NewReader(content), 1_500_000})
	})
	for name, proxyURL := range site.startPlainProxies(os.DevNull, os.DevNull) {
		for _, start := range []int{0, 0, 1000} { // The second read would find a truncated cache entry.
			response, err := fetchTarget(t, proxyURL, mockVideoPath, http.Header{"Range": {fmt.Sprintf("bytes=%d-", start)}})
			if isPrefix := bytes.HasPrefix(content[start:], response.Content); !isPrefix || err == nil || os.IsTimeout(err) {
				t.Fatalf("proxy=%s start=%d: receivedBytes=%d isPrefix=%t err=%v", name, start, len(response.Content), isPrefix, err)
			}
		}
	}
}

func TestNginxSendsANodeThePathOfItsCacheKey(t *testing.T) {
	t.Parallel()
	proxyURL := newMockSite(t, func(_ string, writer http.ResponseWriter, request *http.Request) {
		serveMockVideo(writer, request, strings.NewReader(request.RequestURI))
	}).startPlainNginx(os.DevNull)
	for index, testCase := range []struct{ suffix, expectedSuffix string }{
		{".mp4#/manifest", ""}, {"#/manifest", ""}, {".mp4?a=/manifest", ""}, {".a%23b", ""}, {"/manifest#a", "/manifest"}, {"//a/../manifest", "/manifest"},
	} {
		path := fmt.Sprintf("/v1/videos/%0104d", index)
		for _, target := range []string{path + testCase.suffix, path + testCase.expectedSuffix} {
			if response, err := fetchTarget(t, proxyURL, target, nil); err != nil || string(response.Content) != path+testCase.expectedSuffix {
				t.Errorf("testCase=%+v: nodeTarget=%q err=%v", testCase, response.Content, err)
			}
		}
	}
}

func TestNginxFetchesOnlyTheRangeUntilAVideoIsPopular(t *testing.T) {
	t.Parallel()
	const minUseCount = 100
	var wholeReadCount atomic.Int64
	linkCtx, unblockLink := context.WithCancel(t.Context())
	defer unblockLink()
	proxyURL := newMockSite(t, func(_ string, writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == mockVideoPath && request.Header.Get("Range") == "" {
			wholeReadCount.Add(1)
			writer = blockedBodyWriter{writer, linkCtx.Done()}
		}
		serveMockVideo(writer, request, strings.NewReader("0123456789"))
	}).startPlainNginx(os.DevNull)
	checkRange := func(expectedWholeReadCount int64, expectedCacheStatus string) error {
		response, err := fetchTarget(t, proxyURL, mockVideoPath, http.Header{"Range": {"bytes=7-"}})
		if err != nil || string(response.Content) != "789" || wholeReadCount.Load() != expectedWholeReadCount {
			t.Fatalf("content=%q wholeReadCount=%d expectedCount=%d err=%v", response.Content, wholeReadCount.Load(), expectedWholeReadCount, err)
		}
		if cacheStatus := response.Header.Get("X-Cache-Status"); cacheStatus != expectedCacheStatus {
			return fmt.Errorf("cacheStatus=%s expectedCacheStatus=%s", cacheStatus, expectedCacheStatus)
		}
		return nil
	}
	for useCount := int64(1); useCount <= minUseCount+1; useCount++ {
		testcluster.Require(t, checkRange(useCount/minUseCount, "MISS"))
	}
	unblockLink()
	testcluster.WaitUntil(t, "the video is cached", func() error { return checkRange(1, "HIT") })
}

// blockedBodyWriter sends the header at once, and the body only after unblocked is closed.
type blockedBodyWriter struct {
	http.ResponseWriter
	unblocked <-chan struct{}
}

func (writer blockedBodyWriter) Write(buffer []byte) (int, error) {
	_ = http.NewResponseController(writer.ResponseWriter).Flush()
	<-writer.unblocked
	return writer.ResponseWriter.Write(buffer)
}

func TestNginxReplacesAnExpiredVideoAndItsDate(t *testing.T) {
	t.Parallel()
	const firstDate, secondDate = "Fri, 01 Jan 2027 00:00:00 GMT", "Sat, 02 Jan 2027 00:00:00 GMT"
	var wholeReadCount atomic.Int64
	linkCtx, unblockLink := context.WithCancel(t.Context())
	defer unblockLink()
	proxyURL := newMockSite(t, func(_ string, writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Date", secondDate)
		writer.Header().Set("Cache-Control", "max-age=3600")
		writer.Header().Set("ETag", `"video"`)
		if isWhole := request.URL.Path == mockVideoPath && request.Header.Get("Range") == ""; isWhole && wholeReadCount.Add(1) == 1 {
			writer.Header().Set("Date", firstDate)
			writer.Header().Set("Cache-Control", "max-age=1")
		} else if isWhole {
			writer = blockedBodyWriter{writer, linkCtx.Done()}
		}
		http.ServeContent(writer, request, "", time.Time{}, strings.NewReader("video"))
	}).startPlainNginx(os.DevNull)
	_, err := fetchBody(proxyURL + mockVideoPath)
	testcluster.Require(t, err)
	checkRange := func(expectedCacheStatus string) error {
		response, err := fetchTarget(t, proxyURL, mockVideoPath, http.Header{"Range": {"bytes=1-"}})
		if header := response.Header; header.Get("X-Cache-Status") != expectedCacheStatus || header.Get("Date") == firstDate ||
			len(header["Cache-Control"]) != 1 || wholeReadCount.Load() != 2 {
			return fmt.Errorf("header=%v wholeReadCount=%d expectedCacheStatus=%s", header, wholeReadCount.Load(), expectedCacheStatus)
		}
		return err
	}
	testcluster.WaitUntil(t, "the entry expires", func() error { return checkRange("MISS") })
	testcluster.Require(t, checkRange("MISS"))
	unblockLink()
	testcluster.WaitUntil(t, "the entry is replaced", func() error { return checkRange("HIT") })
}

func TestNginxKeepsTheDateOfACachedVideo(t *testing.T) {
	t.Parallel()
	proxyURL := newMockSite(t, func(_ string, writer http.ResponseWriter, request *http.Request) {
		serveMockVideo(writer, request, strings.NewReader("video"))
	}).startPlainNginx(os.DevNull)
	first, err := fetchTarget(t, proxyURL, mockVideoPath, nil)
	testcluster.Require(t, err)
	time.Sleep(1100 * time.Millisecond) // A date has a resolution of one second.
	for _, header := range []http.Header{nil, {"Range": {"bytes=1-"}}} {
		response, err := fetchTarget(t, proxyURL, mockVideoPath, header)
		if actualDate, expectedDate := response.Header.Get("Date"), first.Header.Get("Date"); err != nil || actualDate != expectedDate {
			t.Errorf("header=%v: actualDate=%q expectedDate=%q err=%v", header, actualDate, expectedDate, err)
		}
	}
}

func TestNginxAnswersRangesAndPreconditionsAsANodeDoes(t *testing.T) {
	cluster := testcluster.Deploy(t, testcluster.Options{})
	proxyURL := newProxySite(t, cluster).startPlainNginx(os.DevNull)
	const date = "Fri, 01 Jan 2027 00:00:00 GMT"
	for _, header := range []http.Header{
		{"Range": {"bytes=1500000-"}}, {"Range": {"bytes=9-5"}}, {"Range": {"bytes=-0"}}, {"Range": {"bytes=a"}}, {"Range": {"items=1-2"}},
		{"Range": {"bytes=-9000000"}}, {"Range": {"bytes=5-99999999999999999999"}}, {"Range": {"bytes=0-1,1200000-1200001"}},
		{"Range": {"bytes=5-"}, "If-Range": {date}}, {"Range": {"bytes=0-"}, "If-Range": {date}},
		{"If-Match": {`"other"`}}, {"If-Unmodified-Since": {date}}, {"If-None-Match": {"*"}}, {"If-None-Match": {"*"}, "If-Modified-Since": {date}},
	} {
		video := cluster.Upload(testcluster.GenerateContent(1_500_000))
		expected, err := fetchTarget(t, cluster.Nodes[0].URL, "/v1/videos/"+video.ID, header)
		testcluster.Require(t, err)
		for _, isCached := range []bool{false, true} {
			actual, err := fetchTarget(t, proxyURL, "/v1/videos/"+video.ID, header)
			if err != nil || describeHeader(actual) != describeHeader(expected) || !bytes.Equal(actual.Content, expected.Content) {
				t.Errorf("header=%v isCached=%t: actual=%s expected=%s err=%v", header, isCached, describeHeader(actual), describeHeader(expected), err)
			}
			testcluster.Require(t, checkVideo(proxyURL, video))
		}
	}
}

func describeHeader(response testcluster.Response) string {
	header := response.Header
	return fmt.Sprint(response.StatusCode, header["Cache-Control"], header["Content-Type"], header["Content-Range"], header["Access-Control-Allow-Origin"])
}

package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestReadWholeVideo(t *testing.T) {
	runWithAndWithoutTLS(t, Options{CacheMaxAge: 90 * time.Second}, func(t *testing.T, fixture *fixture) {
		for _, sizeBytes := range []int{1, 8300, videoid.ChunkBytes, videoid.ChunkBytes + 1, 3*videoid.ChunkBytes + 70_000} {
			path, content := fixture.addVideo(sizeBytes)
			expectedFields := []string{
				fmt.Sprint("Content-Length: ", sizeBytes), "Accept-Ranges: bytes", "Cache-Control: public, max-age=90, immutable, must-revalidate",
				"Content-Type: application/octet-stream", "X-Content-Type-Options: nosniff",
			}
			head := fixture.sendRequest("HEAD", path, nil)
			expectStatus(t, head, http.StatusOK, expectedFields...)
			if _, err := http.ParseTime(head.Header.Get("Date")); err != nil || !strings.HasPrefix(head.Header.Get("ETag"), `"`) {
				t.Errorf("header=%v", head.Header)
			}
			// The first read misses, and the last ones use sendfile. A query bypasses the fast parser.
			for readIndex := range 14 {
				actual := fixture.sendRequest("GET", path+strings.Repeat("?a=b", readIndex%2), nil)
				expectStatus(t, actual, http.StatusOK, append(expectedFields, "ETag: "+head.Header.Get("ETag"))...)
				if !bytes.Equal(actual.body, content) {
					t.Fatalf("sizeBytes=%d readIndex=%d: wrong bytes", sizeBytes, readIndex)
				}
			}
		}
	})
}

func TestRangesAndPreconditions(t *testing.T) {
	const size = 600_000
	fixture := startFixture(t, Options{})
	path, content := fixture.addVideo(size)
	// The tag comes from another server, as after a failover.
	other := startFixture(t, Options{})
	other.addVideo(size)
	tag := other.sendRequest("HEAD", path, nil).Header.Get("ETag")
	for _, testCase := range []struct {
		fields             string
		status, start, end int
	}{
		{"Range: bytes=0-1", 206, 0, 2},
		{"Range: bytes=0-", 206, 0, size},
		{"Range: bytes=1000-", 206, 1000, size},
		{"Range: bytes=262143-262144", 206, 262143, 262145},
		{"Range: bytes=599999-99999999999999999999999", 206, size - 1, size},
		{"Range: bytes=-5", 206, size - 5, size},
		{"Range: bytes=-700000", 206, 0, size},
		{"Range: BYTES= 5-9 ,, 600000-", 206, 5, 10},
		{"Range: bytes=5-20,0-9", 206, 0, 21},
		{"Range: bytes=" + strings.Repeat("0-1,", maxRangeCount+1), 200, 0, size},
		{"Range: seconds=0-1", 200, 0, size},
		{"Range: bytes=600000-", 416, 0, 0},
		{"Range: bytes=-0", 416, 0, 0},
		{"Range: bytes=9-5", 416, 0, 0},
		{"Range: bytes=+1-5", 416, 0, 0},
		{"Range: bytes=", 416, 0, 0},
		{"Range: bytes=5-|If-Range: " + tag, 206, 5, size},
		{"Range: bytes=5-|If-Range: W/" + tag, 200, 0, size},
		{"Range: bytes=600000-|If-Range: \"other\"", 200, 0, size},
		{"Range: bytes=5-|If-Range: Wed, 21 Oct 2099 07:28:00 GMT", 200, 0, size},
		{"If-None-Match: " + tag + "|Range: bytes=600000-", 304, 0, 0},
		{"If-None-Match: \"a,b\", W/" + tag, 304, 0, 0},
		{"If-None-Match: \"other\"|If-None-Match: " + tag, 304, 0, 0},
		{"If-None-Match: *", 304, 0, 0},
		{"If-None-Match: \"other\"", 200, 0, size},
		{"If-Modified-Since: Wed, 21 Oct 2099 07:28:00 GMT", 200, 0, size},
		{"If-Match: \"other\", " + tag, 200, 0, size},
		{"If-Match: *", 200, 0, size},
		{"If-Match: W/" + tag, 412, 0, 0},
		{"If-Match: \"other\"|If-None-Match: " + tag, 412, 0, 0},
	} {
		t.Run(testCase.fields, func(t *testing.T) {
			for _, query := range []string{"", "?a=b"} {
				actual := fixture.sendRequest("GET", path+query, nil, strings.Split(testCase.fields, "|")...)
				switch testCase.status {
				case 206:
					expectStatus(t, actual, 206, "ETag: "+tag, fmt.Sprintf("Content-Range: bytes %d-%d/%d", testCase.start, testCase.end-1, size))
				case 412:
					expectProblem(t, actual, 412, "If-Match")
				case 416:
					expectProblem(t, actual, 416, "range", fmt.Sprint("Content-Range: bytes */", size))
				default:
					expectStatus(t, actual, testCase.status, "ETag: "+tag, "Content-Range: ")
				}
				if testCase.status < 400 && !bytes.Equal(actual.body, content[testCase.start:testCase.end]) {
					t.Errorf("wrong bytes: bodyBytes=%d", len(actual.body))
				}
			}
		})
	}
	expectStatus(t, fixture.sendRequest("HEAD", path, nil, "Range: bytes=0-1"), 200, fmt.Sprint("Content-Length: ", size))
}

func TestMultipleRangesKeepTheirOrder(t *testing.T) {
	runWithAndWithoutTLS(t, Options{}, func(t *testing.T, fixture *fixture) {
		path, content := fixture.addVideo(900_000)
		for range 16 { // The last reads use sendfile.
			actual := fixture.sendRequest("GET", path, nil, "Range: bytes=-10,100-600000,0-0")
			expectStatus(t, actual, http.StatusPartialContent)
			_, parameters, _ := mime.ParseMediaType(actual.Header.Get("Content-Type"))
			parts := multipart.NewReader(bytes.NewReader(actual.body), parameters["boundary"])
			for _, expected := range []byteRange{{899_990, 900_000}, {100, 600_001}, {0, 1}} {
				part, err := parts.NextPart()
				if err != nil {
					t.Fatal(err)
				}
				data, _ := io.ReadAll(part)
				if !bytes.Equal(data, content[expected.start:expected.end]) ||
					part.Header.Get("Content-Range") != fmt.Sprintf("bytes %d-%d/900000", expected.start, expected.end-1) {
					t.Fatalf("expectedRange=%v header=%v", expected, part.Header)
				}
			}
			if _, err := parts.NextPart(); !errors.Is(err, io.EOF) {
				t.Fatalf("after the last part: err=%v", err)
			}
		}
	})
}

func TestRangeFetchesOnlyItsChunksAndIsRecorded(t *testing.T) {
	fixture := startFixture(t, Options{})
	path, _ := fixture.addVideo(8 * videoid.ChunkBytes)
	fixture.sendRequest("HEAD", path, nil)
	fixture.sendRequest("GET", path, nil, "If-None-Match: *")
	fixture.sendRequest("GET", path, nil, "Range: bytes=524200-524299")
	backend, metrics := fixture.backend, fixture.server.metrics
	testsupport.WaitUntil(t, testTimeout, "the read is recorded", func() bool { return backend.recordCount.Load() > 0 })
	if backend.fetchCount.Load() != 2 || backend.recordCount.Load() != 1 || backend.servedBytes.Load() != 100 {
		t.Errorf("fetchCount=%d recordCount=%d servedBytes=%d", backend.fetchCount.Load(), backend.recordCount.Load(), backend.servedBytes.Load())
	}
	successCount, servedBytes := testutil.ToFloat64(metrics.requests[kindRead][0]), testutil.ToFloat64(metrics.servedBytes)
	if successCount != 2 || servedBytes != 100 {
		t.Errorf("metrics: successCount=%v servedBytes=%v", successCount, servedBytes)
	}
	if problems, err := testutil.GatherAndLint(fixture.registry); err != nil || len(problems) > 0 {
		t.Errorf("metrics: problems=%v err=%v", problems, err)
	}
}

func TestReadErrors(t *testing.T) {
	fixture := startFixture(t, Options{})
	deletedPath, _ := fixture.addVideo(100)
	fixture.sendRequest("GET", deletedPath, nil)
	expectStatus(t, fixture.sendRequest("DELETE", deletedPath, nil, adminAuthorization), http.StatusNoContent)
	lostID, _ := videotest.GenerateVideo(1, 0, 100)
	foreignID := videoid.NewSigner([]byte("another cluster")).Issue(videoid.Fields{SizeBytes: 1})
	for _, testCase := range []struct {
		path, cause, retryAfter string
		status                  int
	}{
		{videoPathPrefix, "length=0", "", 404},
		{videoPathPrefix + "abc%0D%0A", "length=5", "", 404},
		{videoPathPrefix + foreignID.String(), "did not issue", "", 404},
		{videoPathPrefix + lostID.String(), errUnavailable.Error(), "1", 503},
		{deletedPath, "deleted", "", 410},
	} {
		for _, field := range []string{"Accept: */*", "If-None-Match: *", "If-Match: \"other\"", "Range: bytes=1000-"} {
			actual := fixture.sendRequest("GET", testCase.path, nil, field)
			expectProblem(t, actual, testCase.status, testCase.cause, "Retry-After: "+testCase.retryAfter)
			expectStatus(t, fixture.sendRequest("HEAD", testCase.path, nil, field), testCase.status)
		}
		expectProblem(t, fixture.sendRequest("GET", testCase.path+manifestSuffix, nil), testCase.status, testCase.cause)
	}
}

func TestFailureAfterHeaderAbortsConnection(t *testing.T) {
	runWithAndWithoutTLS(t, Options{}, func(t *testing.T, fixture *fixture) {
		path, content := fixture.addVideo(3 * videoid.ChunkBytes)
		fixture.backend.onReadChunk.Store(new(func(_ context.Context, index int) error {
			if index == 2 {
				return errUnavailable
			}
			return nil
		}))
		response := fixture.startRequest("GET", path, nil)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if !errors.Is(err, io.ErrUnexpectedEOF) || !bytes.Equal(body, content[:2*videoid.ChunkBytes]) {
			t.Errorf("bodyBytes=%d err=%v", len(body), err)
		}
	})
}

func TestDisconnectStopsRead(t *testing.T) {
	fixture := startFixture(t, Options{})
	const chunkCount = 128
	path, _ := fixture.addVideo(chunkCount * videoid.ChunkBytes)
	fixture.startRequest("GET", path, nil).Body.Close()
	testsupport.WaitUntil(t, testTimeout, "the read ends", func() bool { return fixture.backend.recordCount.Load() == 1 })
	if servedBytes := fixture.backend.servedBytes.Load(); servedBytes >= chunkCount*videoid.ChunkBytes {
		t.Errorf("servedBytes=%d after a disconnect", servedBytes)
	}
}

func TestStalledReadersPinNothingAndResume(t *testing.T) {
	runWithAndWithoutTLS(t, Options{}, func(t *testing.T, fixture *fixture) {
		path, content := fixture.addVideo(12 << 20)
		var responses []*http.Response
		for range 12 { // The last readers use sendfile.
			responses = append(responses, fixture.startRequest("GET", path, nil))
		}
		testsupport.WaitUntil(t, testTimeout, "every reader is stalled with no pinned chunk", func() bool {
			if testutil.ToFloat64(fixture.server.metrics.stalls) < float64(len(responses)) {
				return false
			}
			fixture.backend.chunks.Clear()
			return fixture.backend.chunks.GetUsedBytes() == 0
		})
		if fixture.backend.suspendCount.Load() == 0 {
			t.Error("no stream was suspended")
		}
		// Another video takes the slots whose former pages the stalled sockets still reference.
		otherPath, _ := fixture.addVideo(13 << 20)
		fixture.sendRequest("GET", otherPath, nil)
		for index, response := range responses {
			if !bytes.Equal(readBody(t, response).body, content) {
				t.Errorf("reader=%d got wrong bytes", index)
			}
		}
	})
}

func TestManifest(t *testing.T) {
	fixture := startFixture(t, Options{})
	for _, sizeBytes := range []int{10, 600_000} {
		path, content := fixture.addVideo(sizeBytes)
		actual := fixture.sendRequest("GET", path+manifestSuffix, nil)
		expectStatus(t, actual, http.StatusOK, "Content-Type: application/octet-stream")
		if expected, _ := videoid.ComputeManifest(content); !bytes.Equal(actual.body, expected) {
			t.Errorf("sizeBytes=%d actual=%x expected=%x", sizeBytes, actual.body, expected)
		}
	}
}

func TestUnreachableRestIsRefusedBeforeTheHeader(t *testing.T) {
	fixture := startFixture(t, Options{})
	path, _ := fixture.addVideo(3 * videoid.ChunkBytes)
	fixture.backend.isRestUnreachable.Store(true)
	for range 2 { // The second time, the first chunk is cached.
		expectProblem(t, fixture.sendRequest("GET", path, nil), http.StatusServiceUnavailable, errUnavailable.Error())
		expectStatus(t, fixture.sendRequest("GET", path, nil, "Range: bytes=0-262144"), http.StatusServiceUnavailable)
		expectStatus(t, fixture.sendRequest("GET", path, nil, "Range: bytes=0-9,600000-600009"), http.StatusServiceUnavailable)
		expectStatus(t, fixture.sendRequest("GET", path, nil, "Range: bytes=0-262143"), http.StatusPartialContent)
	}
}

package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/testutil/clienttest"
)

func TestRangesReturnExactBytes(t *testing.T) {
	cluster := clienttest.Start(t, 2)
	c := newTestClient(t, cluster.Endpoints, Options{})
	var ids []string
	for _, sizeBytes := range []int{1, 1000, chunkBytes, chunkBytes + 1, 3 * chunkBytes, 7*chunkBytes + 17} {
		ids = append(ids, cluster.AddVideo(generateContent(sizeBytes), ""))
	}
	rapid.Check(t, func(t *rapid.T) {
		id := rapid.SampledFrom(ids).Draw(t, "id")
		content := cluster.GetContent(id)
		offset := rapid.Int64Range(0, int64(len(content))-1).Draw(t, "offset")
		length := rapid.OneOf(rapid.Int64Range(1, 3*chunkBytes), rapid.SampledFrom([]int64{-1, math.MaxInt64})).Draw(t, "length")
		expected := content[offset:]
		if length > 0 {
			expected = expected[:min(length, int64(len(expected)))]
		}
		reader, err := c.OpenRange(context.Background(), id, offset, length)
		if err != nil {
			t.Fatal(err)
		}
		defer reader.Close()
		if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("actualBytes=%d expectedBytes=%d err=%v", len(actual), len(expected), err)
		}
	})
}

func TestReaderFollowsTheReaderContract(t *testing.T) {
	cluster := clienttest.Start(t, 1)
	content := generateContent(2*chunkBytes + 5)
	reader, err := newTestClient(t, cluster.Endpoints, Options{}).Open(t.Context(), cluster.AddVideo(content, ""))
	if err != nil {
		t.Fatal(err)
	}
	if err := iotest.TestReader(reader, content); err != nil {
		t.Error(err)
	}
	_, _ = reader.Close(), reader.Close()
	if _, err := reader.Read(make([]byte, 1)); !errors.Is(err, fs.ErrClosed) {
		t.Errorf("Read after Close: err=%v", err)
	}
}

func TestInvalidRangesSendNoRequest(t *testing.T) {
	cluster := clienttest.Start(t, 1)
	id := cluster.AddVideo(generateContent(100), "")
	requestCount := injectFault(cluster, isVideoRequest, 0, nil)
	for _, bounds := range [][2]int64{{-1, 5}, {100, 1}, {math.MaxInt64, -1}, {0, 0}} {
		_, err := newTestClient(t, cluster.Endpoints, Options{}).OpenRange(t.Context(), id, bounds[0], bounds[1])
		if !errors.Is(err, ErrInvalidRange) || requestCount.Load() != 0 {
			t.Errorf("offset=%d length=%d: err=%v requestCount=%d", bounds[0], bounds[1], err, requestCount.Load())
		}
	}
}

func TestDownloadRecoversFromOneFault(t *testing.T) {
	const sizeBytes = 5*chunkBytes + 9
	resumedRange := fmt.Sprintf("bytes=%d-%d", 2*chunkBytes, sizeBytes-1)
	for name, testCase := range map[string]struct {
		fault         clienttest.Fault
		expectedRange string
	}{
		"aborted before headers": {abortConnection, ""},
		"bad gateway":            {respondWithStatus(http.StatusBadGateway), ""},
		"truncated in a chunk":   {truncateBody(2*chunkBytes + 100), resumedRange},
		"truncated at a chunk":   {truncateBody(2 * chunkBytes), resumedRange},
		"wrong byte":             {flipByte(2*chunkBytes + 100), resumedRange},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, content := clienttest.Start(t, 3), generateContent(sizeBytes)
			var mutex sync.Mutex
			var hosts, ranges []string
			injectFault(cluster, func(request *http.Request) bool {
				mutex.Lock()
				defer mutex.Unlock()
				if isVideoRequest(request) {
					hosts, ranges = append(hosts, request.Host), append(ranges, request.Header.Get("Range"))
				}
				if request.Header.Get("Authorization") != "" {
					t.Error("a read sent the token")
				}
				return isVideoRequest(request)
			}, 1, testCase.fault)
			var output bytes.Buffer
			_, err := newTestClient(t, cluster.Endpoints, Options{}).Download(t.Context(), cluster.AddVideo(content, ""), &output)
			if err != nil || !bytes.Equal(output.Bytes(), content) {
				t.Fatalf("outputBytes=%d err=%v", output.Len(), err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if !slices.Equal(ranges, []string{"", testCase.expectedRange}) || hosts[0] == hosts[1] {
				t.Errorf("hosts=%q ranges=%q", hosts, ranges)
			}
		})
	}
}

func TestDownloadSurvivesUnusualServers(t *testing.T) {
	ignoreRange := func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		request.Header.Del("Range")
		next.ServeHTTP(writer, request)
	}
	stallInBody := func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		truncateBody(chunkBytes+1)(writer, request, next)
		<-request.Context().Done()
	}
	for name, testCase := range map[string]struct {
		matches    func(*http.Request) bool
		faultCount int64
		fault      clienttest.Fault
	}{
		"wrong manifest":                  {isManifestRequest, 1, flipByte(40)},
		"short manifest":                  {isManifestRequest, 1, truncateBody(32)},
		"Range is ignored":                {isVideoRequest, 100, ignoreRange},
		"stall before headers":            {isVideoRequest, 1, stallResponse},
		"stall in the body":               {isVideoRequest, 1, stallInBody},
		"more failures than max attempts": {isVideoRequest, 100, truncateBody(chunkBytes + 1)},
	} {
		t.Run(name, func(t *testing.T) {
			// Not parallel: under -race, the page faults of concurrent subtests exceed StallTimeout.
			cluster, content := clienttest.Start(t, 3), generateContent(12*chunkBytes)
			injectFault(cluster, testCase.matches, testCase.faultCount, testCase.fault)
			c := newTestClient(t, cluster.Endpoints, Options{StallTimeout: 500 * time.Millisecond})
			reader, err := c.OpenRange(t.Context(), cluster.AddVideo(content, ""), chunkBytes+3, -1)
			if err != nil {
				t.Fatal(err)
			}
			defer reader.Close()
			if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(actual, content[chunkBytes+3:]) {
				t.Errorf("actualBytes=%d err=%v", len(actual), err)
			}
		})
	}
}

func TestDownloadNeverDeliversUnverifiedBytes(t *testing.T) {
	for name, testCase := range map[string]struct {
		sizeBytes, expectedBytes int
		matches                  func(*http.Request) bool
		fault                    clienttest.Fault
		expectedErr              error
	}{
		"one chunk":  {1000, 0, isVideoRequest, flipByte(5), ErrCorrupt},
		"last chunk": {2*chunkBytes + 1, 2 * chunkBytes, isVideoRequest, flipByte(math.MaxInt), ErrCorrupt},
		"manifest":   {2 * chunkBytes, 0, isManifestRequest, flipByte(63), ErrCorrupt},
		"empty body": {1000, 0, isVideoRequest, respondWithStatus(http.StatusOK), io.ErrUnexpectedEOF},
		"no answer":  {1000, 0, isVideoRequest, abortConnection, io.ErrUnexpectedEOF},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, content := clienttest.Start(t, 3), generateContent(testCase.sizeBytes)
			injectFault(cluster, testCase.matches, math.MaxInt64, testCase.fault)
			id := cluster.AddVideo(content, "")
			var output bytes.Buffer
			_, err := newTestClient(t, cluster.Endpoints, Options{MaxAttempts: 3}).Download(t.Context(), id, &output)
			if !errors.Is(err, testCase.expectedErr) || !errors.Is(err, ErrUnavailable) || errors.Is(err, io.EOF) || strings.Contains(err.Error(), id) {
				t.Errorf("err=%v, expected %v without the ID", err, testCase.expectedErr)
			}
			if !bytes.Equal(output.Bytes(), content[:testCase.expectedBytes]) {
				t.Errorf("outputBytes=%d, expected the first %d", output.Len(), testCase.expectedBytes)
			}
		})
	}
}

func TestManifestAndBodyAreRequestedConcurrently(t *testing.T) {
	cluster := clienttest.Start(t, 1)
	var arrivals sync.WaitGroup
	arrivals.Add(2)
	cluster.SetFault(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		arrivals.Done()
		arrivals.Wait()
		next.ServeHTTP(writer, request)
	})
	id := cluster.AddVideo(generateContent(2*chunkBytes), "")
	if _, err := newTestClient(t, cluster.Endpoints, Options{MaxAttempts: 1}).Download(t.Context(), id, io.Discard); err != nil {
		t.Fatal(err)
	}
}

func TestCancellationEndsABlockedRead(t *testing.T) {
	cluster := clienttest.Start(t, 1)
	injectFault(cluster, isVideoRequest, 1, func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		truncateBody(chunkBytes)(writer, request, next)
		<-request.Context().Done()
	})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	reader, err := newTestClient(t, cluster.Endpoints, Options{StallTimeout: time.Hour}).Open(ctx, cluster.AddVideo(generateContent(3*chunkBytes), ""))
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	time.AfterFunc(10*time.Millisecond, cancel)
	if byteCount, err := io.Copy(io.Discard, reader); !errors.Is(err, context.Canceled) || byteCount != chunkBytes {
		t.Errorf("byteCount=%d err=%v", byteCount, err)
	}
}

func TestSequentialReadsShareAConnection(t *testing.T) {
	cluster := clienttest.Start(t, 1)
	var addresses sync.Map
	injectFault(cluster, func(request *http.Request) bool { addresses.Store(request.RemoteAddr, true); return false }, 0, nil)
	c, id := newTestClient(t, cluster.Endpoints, Options{}), cluster.AddVideo(generateContent(8000), "")
	for range 20 {
		if _, err := c.Download(t.Context(), id, io.Discard); err != nil {
			t.Fatal(err)
		}
	}
	connectionCount := 0
	for range addresses.Range {
		connectionCount++
	}
	if connectionCount != 1 {
		t.Errorf("connectionCount=%d, expected 1", connectionCount)
	}
}

func BenchmarkDownload(b *testing.B) {
	for _, sizeBytes := range []int{8300, 8_300_000} {
		b.Run(fmt.Sprint(sizeBytes), func(b *testing.B) {
			cluster := clienttest.Start(b, 2)
			c, id := newTestClient(b, cluster.Endpoints, Options{}), cluster.AddVideo(generateContent(sizeBytes), "")
			b.SetBytes(int64(sizeBytes))
			b.ReportAllocs()
			for b.Loop() {
				if _, err := c.Download(b.Context(), id, io.Discard); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

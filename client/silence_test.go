package client

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

var simulatedEndpoints = []string{"a.invalid", "b.invalid", "c.invalid"}

// delayedVideo is a transport that serves one video on a simulated clock.
type delayedVideo struct {
	content []byte
	// getChunkDelay returns the silence before each chunk but the video's first, by the number of the request for video bytes.
	getChunkDelay func(requestNumber int64) time.Duration
	healthStatus  int
	requestCount  atomic.Int64
}

func (video *delayedVideo) RoundTrip(request *http.Request) (*http.Response, error) {
	if isManifestRequest(request) {
		manifest, _ := videoid.ComputeManifest(video.content)
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(manifest))}, nil
	}
	if !isVideoRequest(request) {
		return &http.Response{StatusCode: video.healthStatus, Body: io.NopCloser(strings.NewReader("{}"))}, nil
	}
	ctx, delay, start := request.Context(), video.getChunkDelay(video.requestCount.Add(1)), 0
	if _, err := fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-", &start); err == nil && !wait.Sleep(ctx, delay) {
		return nil, context.Cause(ctx)
	}
	body, writer := io.Pipe()
	go func() {
		for offset := start; offset < len(video.content) && (offset == start || wait.Sleep(ctx, delay)); offset += chunkBytes {
			_, _ = writer.Write(video.content[offset : offset+chunkBytes])
		}
		writer.CloseWithError(context.Cause(ctx))
	}()
	return &http.Response{StatusCode: http.StatusPartialContent, Body: body}, nil
}

func TestSilentDownloadFailsOverWithoutLosingItsProgress(t *testing.T) {
	const hung = 24 * time.Hour
	for name, testCase := range map[string]struct {
		delays           []time.Duration // by request; the last one repeats
		offset           int64
		healthStatus     int
		expectedDuration time.Duration
		expectedErr      error
	}{
		"full link":                    {[]time.Duration{25 * time.Second}, 0, 200, 50 * time.Second, nil},
		"full link, beyond 8 attempts": {[]time.Duration{5 * time.Minute}, 0, 204, 10 * time.Minute, nil},
		"seek on a full link":          {[]time.Duration{25 * time.Second}, 2 * chunkBytes, 200, 35 * time.Second, nil},
		"two hung nodes":               {[]time.Duration{hung, hung, 0}, 0, 200, 20 * time.Second, nil},
		"hung node and a full link":    {[]time.Duration{hung, 2 * time.Minute}, 0, 204, 250 * time.Second, nil},
		"no healthy endpoint":          {[]time.Duration{hung}, 0, 404, 90 * time.Second, ErrUnavailable},
		"full link for ever":           {[]time.Duration{hung}, 0, 204, 670 * time.Second, ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				id, content := videotest.GenerateVideo(1, 0, 3*chunkBytes)
				video := &delayedVideo{content: content, healthStatus: testCase.healthStatus, getChunkDelay: func(requestNumber int64) time.Duration {
					return testCase.delays[min(int(requestNumber), len(testCase.delays))-1]
				}}
				startTime := time.Now()
				var actual []byte
				reader, err := newTestClient(t, simulatedEndpoints, Options{Transport: video}).OpenRange(t.Context(), id.String(), testCase.offset, -1)
				if err == nil {
					actual, err = io.ReadAll(reader)
					_ = reader.Close()
				}
				const maxBackoffSum = 2 * time.Second
				if duration := time.Since(startTime); !errors.Is(err, testCase.expectedErr) || err == nil && !bytes.Equal(actual, content[testCase.offset:]) ||
					duration < testCase.expectedDuration || duration > testCase.expectedDuration+maxBackoffSum {
					t.Errorf("actualBytes=%d duration=%s err=%v", len(actual), duration, err)
				}
			})
		})
	}
}

func TestSilentDownloadFailsAfterEightAttempts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id, content := videotest.GenerateVideo(1, 0, 3*chunkBytes)
		video := &delayedVideo{content: content, healthStatus: http.StatusOK, getChunkDelay: func(int64) time.Duration { return time.Hour }}
		startTime := time.Now()
		_, err := newTestClient(t, simulatedEndpoints, Options{Transport: video}).Download(t.Context(), id.String(), io.Discard)
		if !errors.Is(err, ErrUnavailable) {
			t.Fatalf("err=%v", err)
		}
		if duration := time.Since(startTime); duration > 100*time.Second {
			t.Errorf("8 attempts of 10 s failed only after duration=%s", duration)
		}
	})
}

func TestSilentUploadIsRepeatedOnlyIfItsNodeDoesNotConfirmIt(t *testing.T) {
	for confirmationStatus, expectedUploadCount := range map[int]int64{204: 1, 404: 2, 200: 2} {
		synctest.Test(t, func(t *testing.T) {
			id, content := videotest.GenerateVideo(1, 0, 10)
			var uploadCount atomic.Int64
			var attemptKeys sync.Map
			transport := handlerTransport(func(writer http.ResponseWriter, request *http.Request) {
				if _, isKnown := attemptKeys.LoadOrStore(request.Header.Get(httputil.UploadAttemptField), true); request.Method == http.MethodGet {
					writer.WriteHeader(map[bool]int{true: confirmationStatus, false: http.StatusNotFound}[isKnown])
					return
				}
				if _, _ = io.Copy(io.Discard, request.Body); uploadCount.Add(1) == 1 {
					wait.Sleep(request.Context(), 5*time.Minute)
				}
				_, _ = io.WriteString(writer, `{"id":"`+id.String()+`"}`)
			})
			_, err := newTestClient(t, simulatedEndpoints, Options{Transport: transport}).Upload(t.Context(), bytes.NewReader(content), UploadOptions{})
			if err != nil || uploadCount.Load() != expectedUploadCount {
				t.Errorf("confirmationStatus=%d uploadCount=%d expectedCount=%d err=%v", confirmationStatus, uploadCount.Load(), expectedUploadCount, err)
			}
		})
	}
}

func TestUploadOfAStoppingNodeIsConfirmedByAnotherEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id, content := videotest.GenerateVideo(1, 0, 10)
		transport := &stoppingTransport{next: handlerTransport(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPost {
				_, _ = io.Copy(io.Discard, request.Body)
				wait.Sleep(request.Context(), 20*time.Second)
				_, _ = io.WriteString(writer, `{"id":"`+id.String()+`"}`)
			} else if request.Header.Get("Authorization") != "" {
				writer.WriteHeader(http.StatusNoContent)
			}
		})}
		c := newTestClient(t, simulatedEndpoints, Options{Transport: transport, Token: "token", MaxAttempts: 1})
		if _, err := c.Upload(t.Context(), bytes.NewReader(content), UploadOptions{}); err != nil {
			t.Error(err)
		}
	})
}

// stoppingTransport refuses the connections to a host that has received an upload.
type stoppingTransport struct {
	next         http.RoundTripper
	stoppingHost atomic.Value
}

func (transport *stoppingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodPost {
		transport.stoppingHost.Store(request.URL.Host)
	} else if transport.stoppingHost.Load() == request.URL.Host {
		return nil, errors.New("connection refused")
	}
	return transport.next.RoundTrip(request)
}

func TestDefaultHedgeTellsAHungEndpointFromASlowRead(t *testing.T) {
	for name, testCase := range map[string]struct {
		roundTrip, readDelay, maxDuration time.Duration
		hungHost                          string
		expectedHedgeCount                int64
	}{
		"hung endpoint":  {time.Millisecond, 0, 30 * time.Millisecond, "b.invalid", 1},
		"cold reads":     {time.Millisecond, 150 * time.Millisecond, 151 * time.Millisecond, "", 0},
		"distant client": {60 * time.Millisecond, 90 * time.Millisecond, 150 * time.Millisecond, "", 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			id, _ := videotest.GenerateVideo(1, 0, 10)
			var requestCount atomic.Int64
			c, err := New(Options{Endpoints: simulatedEndpoints, Transport: handlerTransport(func(writer http.ResponseWriter, request *http.Request) {
				delay := testCase.roundTrip
				if requestCount.Load() > 0 && request.URL.Host == testCase.hungHost {
					delay = time.Hour
				}
				if isVideoRequest(request) {
					requestCount.Add(1)
					delay += testCase.readDelay
				}
				wait.Sleep(request.Context(), delay)
				_, _ = io.WriteString(writer, "{}")
			})})
			if err != nil {
				t.Fatal(err)
			}
			const readCount = 20
			for index := range readCount {
				startTime := time.Now()
				// The first read also waits for the routes.
				if _, err := c.Stat(t.Context(), id.String()); err != nil || index > 0 && time.Since(startTime) > testCase.maxDuration {
					t.Errorf("%s: index=%d duration=%s err=%v", name, index, time.Since(startTime), err)
				}
			}
			time.Sleep(time.Second) // The last probe ends.
			if hedgeCount := requestCount.Load() - readCount; hedgeCount != testCase.expectedHedgeCount {
				t.Errorf("%s: hedgeCount=%d expectedCount=%d", name, hedgeCount, testCase.expectedHedgeCount)
			}
		})
	}
}

func TestSilentEndpointIsAvoidedWhileItsHedgeHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id, _ := videotest.GenerateVideo(1, 0, 10)
		var isHung atomic.Bool
		c, err := New(Options{Endpoints: simulatedEndpoints, Transport: handlerTransport(func(writer http.ResponseWriter, request *http.Request) {
			if isHung.Load() {
				<-request.Context().Done()
			}
			_, _ = io.WriteString(writer, "{}")
		})})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := c.Stat(t.Context(), id.String()); err != nil {
			t.Fatal(err)
		}
		isHung.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = c.Stat(ctx, id.String())
		if !slices.ContainsFunc(c.endpoints.endpoints, func(e *endpoint) bool { return !e.source.IsHealthy(c.getElapsed()) }) {
			t.Errorf("no endpoint is avoided after err=%v", err)
		}
		time.Sleep(minProbeTimeout) // The last probe ends.
	})
}

func startHTTP2Server(t *testing.T, handle http.HandlerFunc) *httptest.Server {
	server := httptest.NewUnstartedServer(handle)
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	return server
}

func TestStalledConnectionIsNotUsedAgain(t *testing.T) {
	var stalledAddress atomic.Value
	server := startHTTP2Server(t, func(_ http.ResponseWriter, request *http.Request) {
		if stalledAddress.CompareAndSwap(nil, request.RemoteAddr); stalledAddress.Load() == request.RemoteAddr {
			<-request.Context().Done()
		}
	})
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	id, _ := videotest.GenerateVideo(1, 0, 10)
	if _, err := newTestClient(t, []string{server.URL}, Options{RootCAs: roots, StallTimeout: time.Second}).Stat(t.Context(), id.String()); err != nil {
		t.Error(err)
	}
}

func TestOtherRequestsOfAnHTTP2ConnectionAreNoUploadProgress(t *testing.T) {
	server := startHTTP2Server(t, func(_ http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			<-request.Context().Done()
		}
	})
	c := newTestClient(t, []string{server.URL}, Options{Transport: server.Client().Transport, StallTimeout: 300 * time.Millisecond, MaxAttempts: 1})
	id, content := videotest.GenerateVideo(1, 0, 10)
	var reads sync.WaitGroup
	defer reads.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	reads.Go(func() {
		for wait.Sleep(ctx, 10*time.Millisecond) {
			_, _ = c.Stat(ctx, id.String())
		}
	})
	if _, err := c.Upload(ctx, bytes.NewReader(content), UploadOptions{}); !errors.Is(err, ErrUnavailable) {
		t.Errorf("err=%v", err)
	}
}

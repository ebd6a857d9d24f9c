package gateway

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

type pipeListener chan net.Conn

func (listener pipeListener) Accept() (net.Conn, error) {
	if accepted := <-listener; accepted != nil {
		return accepted, nil
	}
	return nil, net.ErrClosed
}

func (listener pipeListener) Close() error { listener <- nil; return nil }
func (pipeListener) Addr() net.Addr        { return &net.TCPAddr{} }

// startPipeServer returns a function that sends a request to a server with gate, on the clock of synctest.
func startPipeServer(t *testing.T, gate *admission.Gate) (*fixture, func(method, path string, fields ...string) reply) {
	chunks, err := cache.New(16 << 20)
	testsupport.RequireSuccess(t, err)
	listener := make(pipeListener, 4)
	videos := &fixture{backend: &memoryBackend{chunks: chunks, videos: map[videoid.ID][]byte{}}}
	server := NewServer(Options{
		Backend: videos.backend, Signer: videotest.NewSigner(), Gate: gate, IsUploadToken: func(string) bool { return true },
		Loops: &eventloop.Group{}, // A pipe never reaches a loop.
	})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		defer chunks.Close()
		testsupport.RequireSuccess(t, server.Shutdown(context.Background()))
	})
	return videos, func(method, path string, fields ...string) reply {
		client, accepted := net.Pipe()
		defer client.Close()
		listener <- accepted
		_, _ = client.Write([]byte(formatRequest(method, path, fields...)))
		response, err := http.ReadResponse(bufio.NewReader(client), nil)
		testsupport.RequireSuccess(t, err)
		return readBody(t, response)
	}
}

// The starved node has the cores for half of the 64 views a second.
func TestExcessLargeViewsAreRefusedAndAdmittedOnesFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := admission.NewGate()
		gate.StartPacing(func() time.Duration { return time.Second })
		gate.WatchSaturation(func() bool { return true })
		videos, sendRequest := startPipeServer(t, gate)
		path, content := videos.addVideo(1 << 20)
		var views sync.WaitGroup
		var servedCount atomic.Int64
		for range 320 {
			time.Sleep(time.Second / 64)
			gate.ObserveSample(eventloop.Sample{})
			views.Go(func() {
				startedAt := time.Now()
				actual := sendRequest(http.MethodGet, path)
				duration := time.Since(startedAt)
				if bytes.Equal(actual.body, content) && duration < 2*time.Second {
					servedCount.Add(1)
				} else if actual.StatusCode != http.StatusServiceUnavailable || duration > 0 {
					t.Errorf("status=%d duration=%v", actual.StatusCode, duration)
				}
			})
		}
		expectStatus(t, sendRequest(http.MethodGet, path, "Range: bytes=300000-"), http.StatusPartialContent)
		views.Wait()
		if count := servedCount.Load(); count < 160 || count > 260 {
			t.Errorf("servedCount=%d", count)
		}
		time.Sleep(time.Second)
		expectStatus(t, sendRequest(http.MethodGet, path), http.StatusOK)
	})
}

func TestOverloadedNodeServesOnlyHitsAndViewsInProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := admission.NewGate()
		videos, sendRequest := startPipeServer(t, gate)
		cachedPath, _ := videos.addVideo(1)
		expectStatus(t, sendRequest(http.MethodGet, cachedPath), http.StatusOK)
		addBacklogSample := func() {
			time.Sleep(10 * time.Millisecond)
			for range 10 {
				gate.CountHit()
			}
			gate.ObserveSample(eventloop.Sample{MinQueueTime: time.Second})
		}
		for range 100 {
			addBacklogSample()
		}

		const videoCount = 100
		refusedCounts := map[string]int64{}
		retryDelays := map[string]bool{}
		for index := range videoCount {
			addBacklogSample()
			path, _ := videos.addVideo(100 + index)
			for kind, actual := range map[string]reply{
				"read":   sendRequest(http.MethodGet, path),
				"upload": sendRequest(http.MethodPost, videosPath, uploadAuthorization, "Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n0"),
			} {
				if actual.StatusCode >= http.StatusMultipleChoices {
					expectProblem(t, actual, http.StatusServiceUnavailable, "wait too long for a core")
					if cause := actual.Header.Get("Refusal-Cause"); kind == "read" && cause != "cores" {
						t.Errorf("cause=%q, expected cores", cause)
					}
					refusedCounts[kind]++
					retryDelays[kind+actual.Header.Get("Retry-After")] = true
				}
			}
			expectStatus(t, sendRequest(http.MethodGet, cachedPath), http.StatusOK)
		}
		fetchCount := videos.backend.fetchCount.Load() - 1
		if min(refusedCounts["read"], refusedCounts["upload"]) < 80 || fetchCount != videoCount-refusedCounts["read"] || len(retryDelays) != 6 {
			t.Errorf("refusedCounts=%v fetchCount=%d retryDelays=%v", refusedCounts, fetchCount, retryDelays)
		}
		emptyRefusalCount := 0
		for index := range videoCount {
			path, _ := videos.addVideo(1000 + index)
			actual := sendRequest(http.MethodGet, path+[]string{"", "?query"}[index%2], "Empty-Refusal: 1")
			if actual.StatusCode == http.StatusServiceUnavailable && actual.ContentLength == 0 && actual.Header.Get("Refusal-Cause") == "cores" {
				emptyRefusalCount++
			}
		}
		if emptyRefusalCount < 80 {
			t.Errorf("emptyRefusalCount=%d", emptyRefusalCount)
		}
		for index := range videoCount {
			path, _ := videos.addVideo(2000 + index)
			expectStatus(t, sendRequest(http.MethodGet, path+[]string{"", "?query"}[index%2], "Continues-View: 1"), http.StatusOK)
		}
		startedPath, _ := videos.addVideo(2 * videoid.ChunkBytes)
		expectStatus(t, sendRequest(http.MethodGet, startedPath, "Range: bytes=300000-"), http.StatusPartialContent)
	})
}

func TestMemoryShortageRefusesOnlyUploadsAndUncachedStarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := admission.NewGate()
		videos, sendRequest := startPipeServer(t, gate)
		cachedPath, _ := videos.addVideo(2 * videoid.ChunkBytes)
		uncachedPath, _ := videos.addVideo(20 * videoid.ChunkBytes)
		expectStatus(t, sendRequest(http.MethodGet, cachedPath), http.StatusOK)

		gate.ObserveMemory(admission.MemorySample{LiveHeapBytes: 2 << 30})
		expectStatus(t, sendRequest(http.MethodGet, cachedPath), http.StatusOK)
		for _, actual := range []reply{
			sendRequest(http.MethodGet, uncachedPath),
			sendRequest(http.MethodGet, uncachedPath, "Range: bytes=300000-"),
			sendRequest(http.MethodPost, videosPath, uploadAuthorization, "Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n0"),
		} {
			expectProblem(t, actual, http.StatusServiceUnavailable, "memory allowance")
		}

		expectStatus(t, sendRequest(http.MethodGet, uncachedPath, "Range: bytes=1048576-2097151"), http.StatusPartialContent)
		expectStatus(t, sendRequest(http.MethodGet, uncachedPath, "Range: bytes=5000000-"), http.StatusPartialContent)
		expectStatus(t, sendRequest(http.MethodGet, uncachedPath, "Range: bytes=0-99", "Continues-View: 1"), http.StatusPartialContent)

		gate.ObserveMemory(admission.MemorySample{})
		expectStatus(t, sendRequest(http.MethodGet, uncachedPath), http.StatusOK)
	})
}

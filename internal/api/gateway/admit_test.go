package gateway

import (
	"bufio"
	"net"
	"net/http"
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

func TestOverloadedNodeServesOnlyHitsAndViewsInProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chunks, err := cache.New(16 << 20)
		testsupport.RequireSuccess(t, err)
		defer chunks.Close()
		gate, listener := admission.NewGate(), make(pipeListener, 4)
		videos := &fixture{backend: &memoryBackend{chunks: chunks, videos: map[videoid.ID][]byte{}}}
		server := NewServer(Options{
			Backend: videos.backend, Signer: videotest.NewSigner(), Gate: gate, IsUploadToken: func(string) bool { return true },
			Loops: &eventloop.Group{}, // A pipe never reaches a loop.
		})
		go func() { _ = server.Serve(listener) }()
		defer func() { testsupport.RequireSuccess(t, server.Shutdown(t.Context())) }()
		sendRequest := func(method, path string, fields ...string) reply {
			client, accepted := net.Pipe()
			defer client.Close()
			listener <- accepted
			_, _ = client.Write([]byte(formatRequest(method, path, fields...)))
			response, err := http.ReadResponse(bufio.NewReader(client), nil)
			testsupport.RequireSuccess(t, err)
			return readBody(t, response)
		}
		cachedPath, _ := videos.addVideo(1)
		expectStatus(t, sendRequest(http.MethodGet, cachedPath), http.StatusOK)
		addBacklogSample := func() {
			time.Sleep(10 * time.Millisecond)
			for range 1000 {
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
		startedPath, _ := videos.addVideo(2 * videoid.ChunkBytes)
		expectStatus(t, sendRequest(http.MethodGet, startedPath, "Range: bytes=300000-"), http.StatusPartialContent)
	})
}

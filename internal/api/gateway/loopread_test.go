package gateway

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/api/gateway/httpserver"
	"github.com/coralreel/coralreel/internal/core/readtrace"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/read"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// The responses exceed the socket buffers, so one of them stalls on the loop. Each HEAD passes through a job.
func TestPausedClientGetsEveryPipelinedHitAndDelaysNoOther(t *testing.T) {
	const roundCount, hitsPerRound = 10, 50
	options := Options{Timeouts: httpserver.Timeouts{Transfer: scaledTimeout}}
	runWithAndWithoutTLS(t, options, func(t *testing.T, fixture *fixture) {
		path, content := fixture.addVideo(httpserver.MaxLoopBodyBytes)
		round := strings.Repeat(formatRequest("GET", path), hitsPerRound) + formatRequest("HEAD", path)
		stream := fixture.dialStream(round)
		go func() { _, _ = io.WriteString(stream, strings.Repeat(round, roundCount-1)) }() // A failure shows in the reads.
		fixture.waitForStalledCount(1)
		expectStatus(t, fixture.sendRequest("GET", path, nil), http.StatusOK)
		reader := bufio.NewReader(stream)
		for index := range roundCount * (hitsPerRound + 1) {
			method, expected := "GET", content
			if index%(hitsPerRound+1) == hitsPerRound {
				method, expected = "HEAD", nil
			}
			response, err := http.ReadResponse(reader, &http.Request{Method: method})
			testsupport.RequireSuccess(t, err)
			if !bytes.Equal(readBody(t, response).body, expected) {
				t.Fatalf("index=%d has wrong bytes", index)
			}
		}
	})
}

func TestIdleViewersHaveNoGoroutine(t *testing.T) {
	const viewerCount = 100
	runWithAndWithoutTLS(t, Options{}, func(t *testing.T, fixture *fixture) {
		path, _ := fixture.addVideo(1 << 20)
		initialCount := runtime.NumGoroutine()
		for range viewerCount {
			expectStatus(t, readStreamReply(t, fixture.dialStream(formatRequest("GET", path))), http.StatusOK)
		}
		testsupport.WaitUntil(t, time.Minute, "the viewers' goroutines end", func() bool {
			return runtime.NumGoroutine() < initialCount+viewerCount/2
		})
		if actualCount := fixture.server.connections.GetConnectionCount(); actualCount != viewerCount {
			t.Errorf("actualCount=%d viewerCount=%d", actualCount, viewerCount)
		}
	})
}

func TestMissOnALoopSendsItsRangeOrItsError(t *testing.T) {
	startRead := func(loop *eventloop.Loop, id videoid.ID, receiver read.ChunkReceiver) {
		loop.Post(eventloop.TaskFunc(func(loop *eventloop.Loop) {
			trace := &readtrace.Trace{Source: readtrace.SourceRebuild}
			if id.GetSizeBytes() == 10 {
				receiver.HandleChunk(loop, cache.Chunk{Data: []byte("0123456789")}, trace, nil)
			} else {
				receiver.HandleChunk(loop, cache.Chunk{}, trace, videoid.ErrDeleted)
			}
		}))
	}
	runWithAndWithoutTLS(t, Options{StartRead: startRead}, func(t *testing.T, fixture *fixture) {
		path, _ := fixture.addVideo(10)
		deletedPath, _ := fixture.addVideo(11)
		for range 2 {
			actual := fixture.sendRequest("GET", path, nil, "Range: bytes=2-4", "X-Request-Id: a")
			expectStatus(t, actual, http.StatusPartialContent, "Content-Range: bytes 2-4/10")
			expectTiming(t, actual, "rebuild")
			if string(actual.body) != "234" {
				t.Errorf("body=%q", actual.body)
			}
			expectProblem(t, fixture.sendRequest("GET", deletedPath, nil), http.StatusGone, "deleted")
		}
	})
}

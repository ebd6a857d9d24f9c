package gateway

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/readtrace"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/datapath/read"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

const interimRequestField = "Keep-Alive: processing=1"

// runWithBlockedMisses makes each miss wait for one value of release, on a loop and off it. The video has one chunk.
func runWithBlockedMisses(t *testing.T, test func(t *testing.T, fixture *fixture, path string, content []byte, release chan<- struct{})) {
	for name, isOnLoop := range map[string]bool{"on a loop": true, "off a loop": false} {
		t.Run(name, func(t *testing.T) {
			var options Options
			const sizeBytes = 100
			_, content := videotest.GenerateVideo(sizeBytes, 0, sizeBytes)
			release := make(chan struct{}, 1)
			if isOnLoop {
				options.StartRead = func(loop *eventloop.Loop, _ videoid.ID, receiver read.ChunkReceiver) {
					go func() {
						<-release
						chunk := cache.Chunk{Data: content}
						loop.Post(eventloop.TaskFunc(func(loop *eventloop.Loop) { receiver.HandleChunk(loop, chunk, &readtrace.Trace{}, nil) }))
					}()
				}
			}
			runWithAndWithoutTLS(t, options, func(t *testing.T, fixture *fixture) {
				fixture.backend.onReadChunk.Store(new(func(context.Context, int) error {
					<-release
					return nil
				}))
				path, _ := fixture.addVideo(sizeBytes)
				test(t, fixture, path, content, release)
			})
		})
	}
}

func readNextReply(t *testing.T, reader *bufio.Reader) reply {
	t.Helper()
	response, err := http.ReadResponse(reader, nil)
	testsupport.RequireSuccess(t, err)
	return readBody(t, response)
}

func TestWaitingReadSendsOneInterimResponse(t *testing.T) {
	runWithBlockedMisses(t, func(t *testing.T, fixture *fixture, path string, content []byte, release chan<- struct{}) {
		stream := fixture.dialStream(formatRequest("GET", healthPath))
		reader := bufio.NewReader(stream)
		expectStatus(t, readNextReply(t, reader), http.StatusOK)
		_, err := io.WriteString(stream, formatRequest("GET", path, interimRequestField)+formatRequest("GET", healthPath))
		testsupport.RequireSuccess(t, err)
		if status := readNextReply(t, reader).StatusCode; status != http.StatusProcessing {
			t.Errorf("status=%d, expected 102", status)
		}
		time.Sleep(20 * time.Millisecond) // A second interim response would be due.
		release <- struct{}{}
		if actual := readNextReply(t, reader); !bytes.Equal(actual.body, content) {
			t.Errorf("status=%d body=%q", actual.StatusCode, actual.body)
		}
		expectStatus(t, readNextReply(t, reader), http.StatusOK)
	})
}

func TestOtherReadsGetNoInterimResponse(t *testing.T) {
	for name, testCase := range map[string]struct{ version, field string }{
		"usual Keep-Alive": {"HTTP/1.1", "Keep-Alive: timeout=5"},
		"longer delay":     {"HTTP/1.1", "Keep-Alive: processing=99999"},
		"HTTP/1.0":         {"HTTP/1.0", interimRequestField},
	} {
		t.Run(name, func(t *testing.T) {
			runWithBlockedMisses(t, func(t *testing.T, fixture *fixture, path string, _ []byte, release chan<- struct{}) {
				stream := fixture.dialStream(strings.Replace(formatRequest("GET", path, testCase.field), "HTTP/1.1", testCase.version, 1))
				time.Sleep(20 * time.Millisecond)
				release <- struct{}{}
				expectStatus(t, readStreamReply(t, stream), http.StatusOK)
			})
		})
	}
}

func TestHedgeAddsNoHeat(t *testing.T) {
	fixture := startFixture(t, Options{})
	path, content := fixture.addVideo(100)
	// A miss, a hit, and a hit through the general parser.
	for _, target := range []string{path, path, path + "?a=b"} {
		if actual := fixture.sendRequest("GET", target, nil, "Hedged-Read: 1"); !bytes.Equal(actual.body, content) {
			t.Errorf("status=%d body=%q", actual.StatusCode, actual.body)
		}
	}
	// One connection serves its requests in order, so the health check ends after the read is counted.
	fixture.sendRequest("GET", path, nil)
	fixture.sendRequest("GET", healthPath, nil)
	if recordCount := fixture.backend.recordCount.Load(); recordCount != 1 {
		t.Errorf("recordCount=%d, expected only the read that is no hedge", recordCount)
	}
}

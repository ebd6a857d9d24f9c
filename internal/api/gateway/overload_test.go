package gateway

import (
	"bytes"
	"context"
	"net/http"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestHotReadIsServedWhileColdReadsHoldEveryConnection(t *testing.T) {
	const connectionCount = 4
	fixture := startFixture(t, Options{MaxConnections: connectionCount})
	hotID, content := videotest.GenerateVideo(1, 0, 1000)
	fixture.backend.chunks.Add(hotID, 0, content, 1)
	coldPath, _ := fixture.addVideo(2000)
	blocked := make(chan struct{})
	fixture.backend.onReadChunk.Store(new(func(ctx context.Context, _ int) error {
		blocked <- struct{}{}
		<-ctx.Done()
		return ctx.Err()
	}))
	for range connectionCount {
		fixture.dialRaw(formatRequest("GET", coldPath))
		<-blocked
	}
	hot := fixture.dialRaw(formatRequest("GET", videoPathPrefix+hotID.String()))
	if actual := hot.readReply("GET"); actual.StatusCode != http.StatusOK || !bytes.Equal(actual.body, content) {
		t.Errorf("a cached video got status=%d sizeBytes=%d", actual.StatusCode, len(actual.body))
	}
	hot.expectEOF()
	expectProblem(t, fixture.dialRaw(formatRequest("GET", coldPath)).readReply("GET"), http.StatusServiceUnavailable, "too many connections")

	// A player has read the start of this cold video, and its index at the end.
	coldID, content := videotest.GenerateVideo(2, 0, 3*videoid.ChunkBytes)
	fixture.backend.chunks.Add(coldID, 0, content[:videoid.ChunkBytes], 1)
	fixture.backend.chunks.Add(coldID, 2, content[2*videoid.ChunkBytes:], 1)
	expectProblem(t, fixture.sendRequest("GET", videoPathPrefix+coldID.String(), nil), http.StatusServiceUnavailable, "too many connections")
}

func TestHealthCheckPassesWhileColdReadsHoldEveryConnection(t *testing.T) {
	fixture := startFixture(t, Options{MaxConnections: 1})
	startBlockedRead(fixture, nil)
	expectStatus(t, fixture.sendRequest("GET", healthPath, nil), http.StatusOK)
}

func TestReserveForHotReadsIsBounded(t *testing.T) {
	runWithAndWithoutTLS(t, Options{MaxConnections: 4}, func(t *testing.T, fixture *fixture) {
		path := fixture.addHotVideo(2000)
		fixture.backend.onReadChunk.Store(new(func(ctx context.Context, _ int) error {
			<-ctx.Done()
			return ctx.Err()
		}))
		for index := range int64(5) {
			fixture.dialStream(formatRequest("GET", path))
			testsupport.WaitUntil(t, testTimeout, "the read has begun", func() bool { return fixture.backend.fetchCount.Load() > index })
		}
		expectProblem(t, fixture.sendRequest("GET", path, nil), http.StatusServiceUnavailable, "too many connections")
	})
}

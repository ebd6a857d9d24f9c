package gateway

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestWaitingReadEndsWhenItsClientLeaves(t *testing.T) {
	t.Parallel()
	runWithAndWithoutTLS(t, Options{}, func(t *testing.T, fixture *fixture) {
		t.Parallel()
		path, _ := fixture.addVideo(2 * videoid.ChunkBytes)
		blocked := make(chan struct{})
		fixture.backend.onReadChunk.Store(new(func(ctx context.Context, index int) error {
			if index > 0 {
				blocked <- struct{}{}
				<-ctx.Done()
			}
			return ctx.Err()
		}))
		for _, byteRange := range []string{"Range: bytes=-1", "Range: bytes=262143-"} { // Before and after the header.
			stream := fixture.dialStream(formatRequest("GET", path, byteRange))
			<-blocked
			stream.Close()
		}
		testsupport.WaitUntil(t, testTimeout, "both reads have ended", func() bool { return fixture.server.connections.GetConnectionCount() == 0 })
	})
}

func TestPausedClientThatHasHalfClosedGetsItsWholeVideo(t *testing.T) {
	t.Parallel()
	fixture := startFixture(t, Options{})
	path, content := fixture.addVideo(16 << 20)
	fixture.backend.onReadChunk.Store(new(func(ctx context.Context, _ int) error { return ctx.Err() }))
	client := fixture.dialRaw(formatRequest("GET", path))
	testsupport.WaitUntil(t, testTimeout, "the read is suspended", func() bool { return fixture.backend.suspendCount.Load() > 0 })
	testsupport.RequireSuccess(t, client.CloseWrite())
	time.Sleep(2500 * time.Millisecond) // Two scans for disconnected clients.
	if !bytes.Equal(client.readReply("GET").body, content) {
		t.Error("wrong bytes")
	}
}

func TestAdmittedViewThatWaitsSurvivesAHalfClose(t *testing.T) {
	t.Parallel()
	testsupport.RequireSuccess(t, readAfterHalfClose(t, videoid.ChunkBytes-1))
}

// readAfterHalfClose reads a video from firstByte on, and half-closes while the read waits for the second chunk.
func readAfterHalfClose(t *testing.T, firstByte int) error {
	t.Helper()
	fixture := startFixture(t, Options{})
	path, content := fixture.addVideo(2 * videoid.ChunkBytes)
	blocked := make(chan struct{})
	waitForScans := sync.OnceFunc(func() {
		close(blocked)
		time.Sleep(2500 * time.Millisecond) // Two scans for disconnected clients.
	})
	fixture.backend.onReadChunk.Store(new(func(ctx context.Context, index int) error {
		if index > 0 {
			waitForScans()
		}
		return ctx.Err()
	}))
	client := fixture.dialRaw(formatRequest("GET", path, fmt.Sprintf("Range: bytes=%d-", firstByte)))
	<-blocked
	testsupport.RequireSuccess(t, client.CloseWrite())
	if body := client.readReply("GET").body; !bytes.Equal(body, content[firstByte:]) {
		return fmt.Errorf("wrong body: sizeBytes=%d firstByte=%d", len(body), firstByte)
	}
	return nil
}

func TestLaterSliceThatWaitsSurvivesAHalfClose(t *testing.T) {
	t.Parallel()
	testsupport.RequireSuccess(t, readAfterHalfClose(t, videoid.ChunkBytes))
}

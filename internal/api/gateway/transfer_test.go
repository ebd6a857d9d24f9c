package gateway

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/admission"
)

// A stream holds a part of the memory budget for which AdmitRange waits, so enough such requests would deadlock.
func TestRangesAreAdmittedWithNoStreamOpen(t *testing.T) {
	fixture := startFixture(t, Options{})
	path, _ := fixture.addVideo(4 * videoid.ChunkBytes)
	expectStatus(t, fixture.sendRequest("GET", path, nil, "Range: bytes=0-99,600000-600099,-1000"), http.StatusPartialContent)
	if heldStreamCount := fixture.backend.heldStreamCount.Load(); heldStreamCount != 0 {
		t.Errorf("heldStreamCount=%d", heldStreamCount)
	}
}

// The backend gives each range a deadline of its own, and none to one that may continue a view.
func TestRangesOfAStartShareOneDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		videos, sendRequest := startPipeServer(t, admission.NewGate())
		path, _ := videos.addVideo(4 * videoid.ChunkBytes)
		videos.backend.onReadChunk.Store(new(func(ctx context.Context, _ int) error {
			select {
			case <-ctx.Done():
				return context.Cause(ctx)
			case <-time.After(time.Minute):
				return nil
			}
		}))
		startedAt := time.Now()
		expectStatus(t, sendRequest(http.MethodGet, path, "Range: bytes=0-99,600000-600099"), http.StatusServiceUnavailable)
		if elapsed := time.Since(startedAt); elapsed > 5*time.Second {
			t.Errorf("elapsed=%v", elapsed)
		}

		videos.backend.onReadChunk.Store(new(func(ctx context.Context, index int) error {
			time.Sleep(time.Duration(index) * time.Minute)
			return ctx.Err()
		}))
		expectStatus(t, sendRequest(http.MethodGet, path, "Range: bytes=0-99,600000-600099"), http.StatusPartialContent)
	})
}

package gateway

import (
	"net/http"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid"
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

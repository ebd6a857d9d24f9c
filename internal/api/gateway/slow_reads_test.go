package gateway

import (
	"context"
	"net/http"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestReadThatWaitsForTheClusterIsReportedByEveryNode(t *testing.T) {
	t.Parallel()
	waiting := startFixture(t, Options{})
	other := startFixture(t, Options{FindSlowRead: func(context.Context) bool { return waiting.server.HasSlowRead() }})
	pausedPath, _ := other.addVideo(16 << 20)
	other.dialRaw(formatRequest("GET", pausedPath))
	expectProblem(t, other.sendRequest("GET", httputil.SlowReadsPath, nil), http.StatusNotFound, "no read")

	path, _ := waiting.addVideo(2 * videoid.ChunkBytes)
	waiting.backend.onReadChunk.Store(new(func(ctx context.Context, index int) error {
		if index > 0 {
			<-ctx.Done()
		}
		return ctx.Err()
	}))
	waiting.dialRaw(formatRequest("GET", path))
	testsupport.WaitUntil(t, testTimeout, "the read is slow", waiting.server.HasSlowRead)
	for _, node := range []*fixture{waiting, other} {
		expectStatus(t, node.sendRequest("GET", httputil.SlowReadsPath, nil), http.StatusNoContent)
	}
	if other.server.HasSlowRead() {
		t.Error("a paused player counts as a slow read")
	}
}

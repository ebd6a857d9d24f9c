package gateway

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

func TestHotReadIsServedWhileColdReadsHoldEveryConnection(t *testing.T) {
	const connectionCount = 4
	fixture := startFixture(t, Options{MaxConnections: connectionCount})
	hotID, content := videotest.GenerateVideo(1, 0, 1000)
	fixture.backend.chunks.Add(hotID, 0, content)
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
	var violation error
	if actual := fixture.dialRaw(formatRequest("GET", videoPathPrefix+hotID.String())).readReply("GET"); actual.StatusCode != http.StatusOK {
		expectProblem(t, actual, http.StatusServiceUnavailable, "too many connections")
		violation = fmt.Errorf("a cached video got status=%d", actual.StatusCode)
	}
	knownbug.ExpectFailure(t, violation)
}

package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestVerificationEndsWhenItsClientLeaves(t *testing.T) {
	t.Parallel()
	runWithAndWithoutTLS(t, Options{}, func(t *testing.T, fixture *fixture) {
		t.Parallel()
		path, _ := fixture.addVideo(10)
		started := make(chan context.Context)
		fixture.backend.onReadChunk.Store(new(func(ctx context.Context, _ int) error {
			started <- ctx
			<-ctx.Done()
			return ctx.Err()
		}))
		stream := fixture.dialStream(formatRequest("GET", path+verificationSuffix, adminAuthorization))
		ctx := <-started
		stream.Close()
		testsupport.WaitUntil(t, testTimeout, "the verification is canceled", func() bool { return ctx.Err() != nil })
	})
}

func TestVerificationSurvivesAHalfClose(t *testing.T) {
	t.Parallel()
	fixture := startFixture(t, Options{})
	path, _ := fixture.addVideo(10)
	fixture.backend.onReadChunk.Store(new(func(ctx context.Context, _ int) error {
		time.Sleep(2500 * time.Millisecond) // Two scans for disconnected clients.
		return ctx.Err()
	}))
	client := fixture.dialRaw(formatRequest("GET", path+verificationSuffix, adminAuthorization))
	testsupport.RequireSuccess(t, client.CloseWrite())
	expectStatus(t, client.readReply("GET"), 204)
}

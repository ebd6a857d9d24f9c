package gateway

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestUploadThatWaitsSurvivesAHalfClose(t *testing.T) {
	t.Parallel()
	fixture := startFixture(t, Options{})
	// The data path waits like this on a full link.
	fixture.backend.onUpload.Store(new(func(ctx context.Context) error {
		wait.Sleep(ctx, testTimeout/2)
		return ctx.Err()
	}))
	client := fixture.dialRaw(formatRequest("POST", videosPath, uploadAuthorization, "Content-Length: 3") + "abc")
	testsupport.RequireSuccess(t, client.CloseWrite())
	var violation error
	if status := client.readReply("POST").StatusCode; status != http.StatusCreated {
		violation = fmt.Errorf("status=%d, expected 201", status)
	}
	knownbug.ExpectFailure(t, violation)
}

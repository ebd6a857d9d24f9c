package gateway

import (
	"context"
	"fmt"
	"io"
	"testing"

	"github.com/coralreel/coralreel/internal/datapath/upload"
)

func TestUploadWithUnknownOutcomeGetsNoResponse(t *testing.T) {
	t.Parallel()
	fixture := startFixture(t, Options{})
	fixture.backend.onUpload.Store(new(func(context.Context) error {
		return fmt.Errorf("%w; %w", upload.ErrNotDurable, upload.ErrOutcomeUnknown)
	}))
	client := fixture.dialRaw(formatRequest("POST", videosPath, uploadAuthorization, "Content-Length: 3") + "abc")
	if received, err := io.ReadAll(client); len(received) > 0 || err != nil {
		t.Errorf("received=%q err=%v, expected the connection to close without a response", received, err)
	}
}

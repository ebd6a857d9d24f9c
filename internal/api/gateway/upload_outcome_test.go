package gateway

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/datapath/upload"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// Clients silently repeat a request whose reused connection closes without a response.
func TestUploadWithUnknownOutcomeGetsGatewayTimeout(t *testing.T) {
	t.Parallel()
	fixture := startFixture(t, Options{})
	fixture.backend.onUpload.Store(new(func(context.Context) error {
		return fmt.Errorf("%w; %w", upload.ErrNotDurable, upload.ErrOutcomeUnknown)
	}))
	client := fixture.dialRaw(formatRequest("POST", videosPath, uploadAuthorization, "Content-Length: 3") + "abc")
	response, err := http.ReadResponse(bufio.NewReader(client), nil)
	testsupport.RequireSuccess(t, err)
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusGatewayTimeout || !strings.Contains(string(body), upload.ErrOutcomeUnknown.Error()) {
		t.Errorf("statusCode=%d body=%q, expected 504 with the cause", response.StatusCode, body)
	}
}

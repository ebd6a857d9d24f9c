package gateway

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/platform/wait"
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
	expectStatus(t, client.readReply("POST"), http.StatusCreated)
}

// startHalfClosedUpload returns once the waiting upload's client has received the first byte of its final response.
func startHalfClosedUpload(t *testing.T, fixture *fixture) (stream net.Conn, response *bufio.Reader) {
	const expectedText = "HTTP/1.1 100 Continue\r\n\r\nH"
	stream = fixture.dialStream(formatRequest("POST", videosPath, uploadAuthorization, "Content-Length: 3", "Expect: 100-continue") + "abc")
	socket := stream
	if tlsStream, isTLS := stream.(*tls.Conn); isTLS {
		testsupport.RequireSuccess(t, tlsStream.CloseWrite())
		socket = tlsStream.NetConn()
	}
	testsupport.RequireSuccess(t, socket.(interface{ CloseWrite() error }).CloseWrite())
	actualText := make([]byte, len(expectedText))
	if _, err := io.ReadFull(stream, actualText); err != nil || string(actualText) != expectedText {
		t.Fatalf("actualText=%q err=%v", actualText, err)
	}
	return stream, bufio.NewReader(io.MultiReader(strings.NewReader("H"), stream))
}

func TestHalfClosedUploadEndsOnlyIfItsClientCloses(t *testing.T) {
	t.Parallel()
	runWithAndWithoutTLS(t, Options{}, func(t *testing.T, fixture *fixture) {
		t.Parallel()
		resumed := make(chan struct{})
		fixture.backend.onUpload.Store(new(func(ctx context.Context) error {
			select {
			case <-ctx.Done():
			case <-resumed:
			}
			return ctx.Err()
		}))
		_, reader := startHalfClosedUpload(t, fixture)
		abandoned, _ := startHalfClosedUpload(t, fixture)
		_ = abandoned.Close() // It sends nothing, because its FIN is sent and its input is read.
		testsupport.WaitUntil(t, testTimeout, "the abandoned upload has ended", func() bool { return fixture.server.connections.GetConnectionCount() == 1 })
		close(resumed)
		response, err := http.ReadResponse(reader, nil)
		testsupport.RequireSuccess(t, err)
		expectStatus(t, readBody(t, response), http.StatusCreated)
	})
}

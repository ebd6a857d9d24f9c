package gateway

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/coralreel/coralreel/internal/api/gateway/httpserver"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// scaledTimeout replaces the timeouts of 5 s and more.
const scaledTimeout = 50 * time.Millisecond

// dialStream returns a connection that has sent text, through TLS if the fixture has it.
func (fixture *fixture) dialStream(text string) net.Conn {
	var stream net.Conn = fixture.dialRaw("").TCPConn
	if config := fixture.client.Transport.(*http.Transport).TLSClientConfig; strings.HasPrefix(fixture.baseURL, "https") {
		stream = tls.Client(stream, &tls.Config{RootCAs: config.RootCAs, ServerName: "127.0.0.1"})
	}
	_, err := io.WriteString(stream, text)
	testsupport.RequireSuccess(fixture.t, err)
	return stream
}

func (fixture *fixture) waitForStalledCount(expectedCount int) {
	fixture.t.Helper()
	testsupport.WaitUntil(fixture.t, testTimeout, fmt.Sprintf("stalledCount=%d", expectedCount), func() bool {
		return fixture.server.connections.GetStalledCount() == expectedCount
	})
}

func readStreamReply(t *testing.T, stream net.Conn) reply {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(stream), nil)
	testsupport.RequireSuccess(t, err)
	return readBody(t, response)
}

// The smaller video fits into the socket buffers, so its client pauses after the server's last write.
func TestPausedClientGetsItsWholeVideo(t *testing.T) {
	options := Options{Timeouts: httpserver.Timeouts{Idle: scaledTimeout, Transfer: scaledTimeout}}
	runWithAndWithoutTLS(t, options, func(t *testing.T, fixture *fixture) {
		for _, sizeBytes := range []int{16 << 20, 250 << 10} {
			path, content := fixture.addVideo(sizeBytes)
			stream := fixture.dialStream(formatRequest("GET", path))
			fixture.waitForStalledCount(1)
			time.Sleep(4 * scaledTimeout)
			if !bytes.Equal(readStreamReply(t, stream).body, content) {
				t.Errorf("sizeBytes=%d: wrong bytes", sizeBytes)
			}
			fixture.waitForStalledCount(0)
		}
	})
}

func TestConnectionLimitEvictsLongestStalledClient(t *testing.T) {
	options := Options{MaxConnections: 2, Timeouts: httpserver.Timeouts{Transfer: 10 * scaledTimeout}}
	runWithAndWithoutTLS(t, options, func(t *testing.T, fixture *fixture) {
		path, content := fixture.addVideo(16 << 20)
		older := fixture.dialStream(formatRequest("GET", path))
		fixture.waitForStalledCount(1)
		newer := fixture.dialStream(formatRequest("GET", path))
		fixture.waitForStalledCount(2)
		expectStatus(t, fixture.sendRequest("GET", "/healthz", nil), http.StatusOK)
		fixture.waitForStalledCount(1)
		if byteCount, err := io.Copy(io.Discard, older); err == nil {
			t.Errorf("the older connection was not reset: byteCount=%d", byteCount)
		}
		if !bytes.Equal(readStreamReply(t, newer).body, content) {
			t.Error("the newer connection got wrong bytes")
		}
	})
}

func TestShutdownDoesNotWaitForStalledClient(t *testing.T) {
	fixture := startFixture(t, Options{Timeouts: httpserver.Timeouts{Transfer: scaledTimeout}})
	path, _ := fixture.addVideo(16 << 20)
	fixture.dialStream(formatRequest("GET", path))
	fixture.waitForStalledCount(1)
	testsupport.RequireSuccess(t, fixture.server.Shutdown(t.Context()))
}

// One HTTP chunk takes longer than Timeouts.Transfer, and each of its bytes far less.
func TestUploadThatProgressesWithinOneChunkSucceeds(t *testing.T) {
	const byteCount, byteInterval = 120, 10 * time.Millisecond
	runWithAndWithoutTLS(t, Options{Timeouts: httpserver.Timeouts{Transfer: time.Second}}, func(t *testing.T, fixture *fixture) {
		t.Parallel()
		stream := fixture.dialStream(formatRequest("POST", videosPath, uploadAuthorization, "Transfer-Encoding: chunked") + fmt.Sprintf("%x\r\n", byteCount))
		for _, character := range strings.Repeat("a", byteCount) + "\r\n0\r\n\r\n" {
			time.Sleep(byteInterval)
			_, err := io.WriteString(stream, string(character))
			testsupport.RequireSuccess(t, err)
		}
		expectStatus(t, readStreamReply(t, stream), http.StatusCreated)
	})
}

// The client reads only after its last write, which comes after Timeouts.Linger.
func TestSlowRefusedUploadGetsItsStatus(t *testing.T) {
	const pieceCount, pieceBytes = 60, 10_000
	options := Options{MaxUploadBytes: pieceBytes, Timeouts: httpserver.Timeouts{Linger: 4 * scaledTimeout}}
	runWithAndWithoutTLS(t, options, func(t *testing.T, fixture *fixture) {
		t.Parallel()
		for authorization, expectedStatus := range map[string]int{uploadAuthorization: 413, "Authorization: Bearer wrong": 401} {
			piece := strings.Repeat("a", pieceBytes)
			stream := fixture.dialStream(formatRequest("POST", videosPath, authorization, fmt.Sprint("Content-Length: ", pieceCount*pieceBytes)) + piece)
			for range pieceCount - 1 {
				time.Sleep(10 * time.Millisecond)
				_, err := io.WriteString(stream, piece)
				testsupport.RequireSuccess(t, err)
			}
			expectStatus(t, readStreamReply(t, stream), expectedStatus)
		}
	})
}

func TestBackendRefusesTypedUploadBeforeItsBody(t *testing.T) {
	fixture := startFixture(t, Options{})
	fixture.backend.isUnavailable.Store(true)
	client := fixture.dialRaw(formatRequest("POST", videosPath, uploadAuthorization, "Content-Type: video/mp4", "Content-Length: 1000", "Expect: 100-continue"))
	expectStatus(t, client.readReply("POST"), http.StatusServiceUnavailable)
}

func TestRefusedUploadThatPausesGetsItsStatus(t *testing.T) {
	runWithAndWithoutTLS(t, Options{Timeouts: httpserver.Timeouts{Linger: scaledTimeout}}, func(t *testing.T, fixture *fixture) {
		stream := fixture.dialStream(formatRequest("POST", videosPath, "Authorization: Bearer wrong", "Content-Length: 16777216"))
		time.Sleep(6 * scaledTimeout)
		_, err := stream.Write(make([]byte, 16<<20))
		testsupport.RequireSuccess(t, err)
		expectStatus(t, readStreamReply(t, stream), http.StatusUnauthorized)
	})
}

func TestPagesInASendBufferCountUntilTheClientTakesThem(t *testing.T) {
	t.Parallel()
	fixture := startFixture(t, Options{})
	path, _ := fixture.addVideo(12 << 20)
	chunks := fixture.backend.chunks
	waitUntilUnshared := func() {
		t.Helper()
		testsupport.WaitUntil(t, testTimeout, "no page is shared", func() bool { return chunks.GetSharedBytes() == 0 })
	}
	for range 6 { // Later reads use sendfile.
		expectStatus(t, fixture.sendRequest("GET", path, nil), http.StatusOK)
	}
	waitUntilUnshared()
	stallCount := testutil.ToFloat64(fixture.server.metrics.stalls)
	resuming, leaving := fixture.dialStream(formatRequest("GET", path)), fixture.dialStream(formatRequest("GET", path))
	testsupport.WaitUntil(t, testTimeout, "both reads have stalled", func() bool { return testutil.ToFloat64(fixture.server.metrics.stalls) >= stallCount+2 })
	if time.Sleep(1200 * time.Millisecond); chunks.GetSharedBytes() == 0 { // A scan must not release them.
		t.Error("the pages of the paused clients do not count")
	}
	leaving.Close()
	readStreamReply(t, resuming)
	waitUntilUnshared()
}

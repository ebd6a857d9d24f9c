package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/api/gateway/httpserver"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// Fast and general requests alternate on one connection, in pieces of every size.
func TestPipelinedRequestsAreAnsweredInOrder(t *testing.T) {
	fixture := startFixture(t, Options{})
	path, content := fixture.addVideo(500)
	const roundCount = 8
	requests := strings.Repeat(formatRequest("GET", path)+formatRequest("HEAD", path+"a")+
		formatRequest("POST", videosPath, uploadAuthorization, "Content-Length: 3")+"abc\r\n"+
		formatRequest("HEAD", "/healthz")+formatRequest("GET", path, "Range: bytes=1-", "Content-Length: 0"), roundCount)
	for _, pieceBytes := range []int{1, 7, 150, 4096, len(requests)} {
		client := fixture.dialRaw("")
		for offset := 0; offset < len(requests); offset += pieceBytes {
			client.sendText(requests[offset:min(len(requests), offset+pieceBytes)])
		}
		for range roundCount {
			whole := client.readReply("GET")
			expectStatus(t, client.readReply("HEAD"), 404)
			expectStatus(t, client.readReply("POST"), 201)
			expectStatus(t, client.readReply("HEAD"), 200)
			if partial := client.readReply("GET"); !bytes.Equal(whole.body, content) || !bytes.Equal(partial.body, content[1:]) {
				t.Fatalf("pieceBytes=%d: wrong bytes", pieceBytes)
			}
		}
	}
}

func TestRequestThatArrivesDuringResponseIsServed(t *testing.T) {
	fixture := startFixture(t, Options{})
	path, _ := fixture.addVideo(10)
	client := fixture.dialRaw(formatRequest("HEAD", path))
	client.readReply("HEAD")
	isBlocked, resume := make(chan struct{}), make(chan struct{})
	fixture.backend.onReadChunk.Store(new(func(context.Context, int) error {
		close(isBlocked)
		<-resume
		return nil
	}))
	client.sendText(formatRequest("GET", path))
	<-isBlocked
	client.sendText(formatRequest("GET", path))
	close(resume)
	expectStatus(t, client.readReply("GET"), 200)
	expectStatus(t, client.readReply("GET"), 200)
}

func TestConnectionEnds(t *testing.T) {
	fixture := startFixture(t, Options{})
	path, _ := fixture.addVideo(10)
	for _, request := range []string{
		"GET " + path + " HTTP/1.0\r\n\r\n",
		"GET http://test" + path + " HTTP/1.1\nHost: test\nConnection: Close\n\n",
		formatRequest("GET", path, "Content-Length: 100") + formatRequest("GET", "/healthz"),
	} {
		client := fixture.dialRaw(request)
		expectStatus(t, client.readReply("GET"), 200)
		client.expectEOF()
	}
	halfClosed := fixture.dialRaw(formatRequest("GET", path))
	_ = halfClosed.CloseWrite()
	expectStatus(t, halfClosed.readReply("GET"), 200)
	halfClosed.expectEOF()
	persistent := fixture.dialRaw(strings.Repeat("GET "+path+" HTTP/1.0\r\nConnection: keep-alive\r\n\r\n", 2))
	for range 2 {
		expectStatus(t, persistent.readReply("GET"), 200, "Connection: keep-alive")
	}
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	fixture := startFixture(t, Options{})
	path, _ := fixture.addVideo(10)
	padding := httpserver.MaxHeaderBytes - len(formatRequest("GET", path, "Cookie: "))
	expectStatus(t, fixture.dialRaw(formatRequest("GET", path, "Cookie: "+strings.Repeat("a", padding))).readReply("GET"), 200)
	for _, testCase := range []struct {
		request, cause string
		status         int
	}{
		{formatRequest("GET", path, "Cookie: "+strings.Repeat("a", padding+1)), "maxBytes=16384", 431},
		{"GET /" + strings.Repeat("a", 1<<20), "maxBytes=16384", 414},
		{"GET http://test" + path + " HTTP/1.1\r\n\r\nHost: test\r\n", "Host", 400},
		{"GET http://test" + path + " HTTP/1.1\r\nHost: a b\r\n\r\n", "Host", 400},
		{"nonsense\r\n\r\n", "malformed", 400},
		{"\x16\x03\x01\x02\x00\x01\n", "malformed", 400},
		{"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", "use HTTP/1.1", 400},
		{"GET " + path + " HTTP/1.1\r\n\r\n", "Host", 400},
		{formatRequest("GET", path, "Host: other"), "Host", 400},
		{formatRequest("GET", path, "Content-Length : 5"), "field name", 400},
		{formatRequest("POST", videosPath, "Content-Length: 5", "Content-Length: 6"), "Content-Length", 400},
		{formatRequest("POST", videosPath, "Transfer-Encoding: gzip"), "transfer encoding", 400},
		{formatRequest("GET", path, "Expect: other"), "100-continue", 417},
	} {
		client := fixture.dialRaw(testCase.request)
		expectProblem(t, client.readReply("GET"), testCase.status, testCase.cause)
		client.expectEOF()
	}
}

func TestAbsoluteTargetWithHostIsServed(t *testing.T) {
	fixture := startFixture(t, Options{})
	path, _ := fixture.addVideo(10)
	for _, request := range []string{formatRequest("GET", "http://other"+path), "GET http://other" + path + " HTTP/1.0\r\n\r\n"} {
		expectStatus(t, fixture.dialRaw(request).readReply("GET"), http.StatusOK)
	}
}

func TestRefusedHeadHasNoBody(t *testing.T) {
	plain := startFixture(t, Options{})
	limited := startFixture(t, Options{MaxConnections: 1})
	limited.dialRaw(formatRequest("GET", healthPath)).readReply("GET")
	for _, testCase := range []struct {
		fixture        *fixture
		request        string
		expectedStatus int
	}{
		{plain, formatRequest("HEAD", healthPath, "Expect: other"), 417},
		{plain, formatRequest("HEAD", healthPath, "Host: other"), 400},
		{plain, formatRequest("HEAD", "/"+strings.Repeat("a", httpserver.MaxHeaderBytes)), 414},
		{plain, formatRequest("HEAD", healthPath, "Cookie: "+strings.Repeat("a", httpserver.MaxHeaderBytes)), 431},
		{limited, formatRequest("HEAD", videoPathPrefix+"a"), 503},
		{startTLSFixture(t, Options{}), formatRequest("HEAD", healthPath), 400},
	} {
		client := testCase.fixture.dialRaw(testCase.request)
		expectStatus(t, client.readReply("HEAD"), testCase.expectedStatus)
		client.expectEOF()
	}
}

func TestPlainRequestToTLSPortIsExplained(t *testing.T) {
	client := startTLSFixture(t, Options{}).dialRaw(formatRequest("GET", "/healthz"))
	expectProblem(t, client.readReply("GET"), http.StatusBadRequest, "https://")
}

func TestSilentClientsAreDisconnected(t *testing.T) {
	const timeout = 100 * time.Millisecond
	startFixture(t, Options{Timeouts: httpserver.Timeouts{Header: timeout}}).dialRaw("").expectEOF()

	options := Options{Timeouts: httpserver.Timeouts{Idle: timeout, Transfer: timeout}}
	idle := startFixture(t, options).dialRaw(formatRequest("GET", videoPathPrefix))
	idle.readReply("GET")
	idle.expectEOF()
}

func TestConnectionLimit(t *testing.T) {
	fixture := startFixture(t, Options{MaxConnections: 1})
	request := formatRequest("GET", "/healthz")
	first := fixture.dialRaw(request + "GET /") // The incomplete request keeps it from being idle.
	expectStatus(t, first.readReply("GET"), 200)
	refused := fixture.dialRaw(formatRequest("GET", videoPathPrefix))
	expectProblem(t, refused.readReply("GET"), 503, "http.max_connections=1", "Retry-After: 1")
	refused.expectEOF()
	first.Close()
	testsupport.WaitUntil(t, testTimeout, "the connection is closed", func() bool { return fixture.server.connections.GetConnectionCount() == 0 })
	expectStatus(t, fixture.dialRaw(request).readReply("GET"), 200)
}

func TestConnectionLimitClosesLongestIdleConnection(t *testing.T) {
	runWithAndWithoutTLS(t, Options{MaxConnections: 2}, func(t *testing.T, fixture *fixture) {
		t.Parallel()
		request := formatRequest("GET", "/healthz")
		expectService := func(stream net.Conn) {
			_, err := io.WriteString(stream, request)
			testsupport.RequireSuccess(t, err)
			expectStatus(t, readStreamReply(t, stream), 200)
		}
		first, second := fixture.dialStream(""), fixture.dialStream("")
		expectService(second)
		time.Sleep(1500 * time.Millisecond)
		expectService(first)
		time.Sleep(1500 * time.Millisecond)
		expectService(fixture.dialStream(""))
		expectService(first)
		if _, err := second.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("err=%v, expected the end of the longest-idle connection", err)
		}
	})
}

func TestPanicEndsOnlyItsConnection(t *testing.T) {
	fixture := startFixture(t, Options{})
	path, _ := fixture.addVideo(10)
	fixture.backend.onReadChunk.Store(new(func(context.Context, int) error { panic("injected") }))
	fixture.dialRaw(formatRequest("GET", path)).expectEOF()
	expectStatus(t, fixture.sendRequest("GET", "/healthz", nil), 200)
}

// startBlockedRead returns a client whose read waits in the Backend until resume is closed.
func startBlockedRead(fixture *fixture, resume <-chan struct{}) *rawClient {
	path, _ := fixture.addVideo(10)
	fixture.backend.onReadChunk.Store(new(func(ctx context.Context, _ int) error {
		select {
		case <-resume:
		case <-ctx.Done():
		}
		return ctx.Err()
	}))
	client := fixture.dialRaw(formatRequest("GET", path))
	testsupport.WaitUntil(fixture.t, testTimeout, "the read blocks", func() bool { return fixture.backend.fetchCount.Load() == 1 })
	return client
}

func TestShutdownFinishesRequestsInProgress(t *testing.T) {
	fixture, resume := startFixture(t, Options{}), make(chan struct{})
	idle := fixture.dialRaw(formatRequest("GET", "/healthz"))
	idle.readReply("GET")
	active := startBlockedRead(fixture, resume)
	shutdownErr := make(chan error)
	go func() { shutdownErr <- fixture.server.Shutdown(t.Context()) }()
	idle.expectEOF()
	close(resume)
	if actual := active.readReply("GET"); actual.StatusCode != http.StatusOK || !actual.Close {
		t.Errorf("status=%d close=%t", actual.StatusCode, actual.Close)
	}
	if err := <-shutdownErr; err != nil {
		t.Error(err)
	}
}

func TestShutdownAbortsAtItsDeadline(t *testing.T) {
	fixture := startFixture(t, Options{})
	startBlockedRead(fixture, nil)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if err := fixture.server.Shutdown(ctx); !errors.Is(err, context.DeadlineExceeded) || fixture.backend.openStreamCount.Load() != 0 {
		t.Errorf("err=%v openStreamCount=%d", err, fixture.backend.openStreamCount.Load())
	}
}

// Without a limit, a client that never lets its input drain would outlast every timeout, and Shutdown.
func TestTooManyEmptyLinesCloseConnection(t *testing.T) {
	fixture := startFixture(t, Options{})
	emptyLines, request := strings.Repeat("\r\n", httpserver.MaxHeaderBytes/2), formatRequest(http.MethodGet, healthPath)
	client := fixture.dialRaw(emptyLines + request + emptyLines + request)
	expectStatus(t, client.readReply(http.MethodGet), http.StatusOK)
	expectStatus(t, client.readReply(http.MethodGet), http.StatusOK)
	client.sendText(emptyLines + "\r\n" + request)
	client.expectEOF()
}

// The last request and the end of the stream arrive in one segment, and so cause one poll event.
func TestEndOfStreamBehindRequestClosesConnection(t *testing.T) {
	fixture := startFixture(t, Options{})
	path, _ := fixture.addVideo(100)
	client := fixture.dialRaw(formatRequest(http.MethodGet, path))
	expectStatus(t, client.readReply(http.MethodGet), http.StatusOK)
	rawConnection, err := client.SyscallConn()
	if err == nil {
		controlErr := rawConnection.Control(func(descriptor uintptr) {
			err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CORK, 1)
		})
		err = errors.Join(err, controlErr)
	}
	client.sendText(formatRequest(http.MethodGet, path))
	if err = errors.Join(err, client.CloseWrite()); err != nil {
		t.Fatal(err)
	}
	expectStatus(t, client.readReply(http.MethodGet), http.StatusOK)
	client.expectEOF()
}

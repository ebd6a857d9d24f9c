package admin

import (
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// pipeListener accepts in-memory connections, which have no buffer and work on a simulated clock.
type pipeListener chan net.Conn

func (listener pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-listener; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (listener pipeListener) Close() error   { close(listener); return nil }
func (listener pipeListener) Addr() net.Addr { return &net.UnixAddr{} }

// exchangeWithServer sends request, and returns what the client receives if it starts to read after readDelay.
func exchangeWithServer(t *testing.T, request string, readDelay time.Duration) (response string) {
	synctest.Test(t, func(t *testing.T) {
		server := NewServer(Options{IsAdminToken: func(token string) bool { return token == "admin" }, Metrics: prometheus.NewRegistry()})
		defer server.Close()
		listener := make(pipeListener)
		go func() { _ = server.Serve(WrapListener(listener)) }()
		connection, accepted := net.Pipe()
		listener <- accepted
		_, err := io.WriteString(connection, request)
		testsupport.RequireSuccess(t, err)
		time.Sleep(readDelay)
		output, err := io.ReadAll(connection)
		testsupport.RequireSuccess(t, err)
		response = string(output)
	})
	return response
}

func TestServerWaitsOnlyForAReaderWithTheToken(t *testing.T) {
	for request, expectsResponse := range map[string]bool{
		"GET /metrics HTTP/1.1\r\nHost: a\r\n\r\n":                                false,
		"GET /unknown HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer wrong\r\n\r\n": false,
		"GET /unknown HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer admin\r\n\r\n": true,
	} {
		if response := exchangeWithServer(t, request, 11*time.Second); (response != "") != expectsResponse {
			t.Errorf("request=%q response=%q expectsResponse=%t", request, response, expectsResponse)
		}
	}
}

func TestServerLimitsTheHeaderTo16KiB(t *testing.T) {
	const start, end = "GET /metrics HTTP/1.1\r\nHost: a\r\nCookie: ", "\r\n\r\n"
	for sizeBytes, expectedStatus := range map[int]string{16384: "200", 16385: "431", 20000: "431"} {
		response := exchangeWithServer(t, start+strings.Repeat("a", sizeBytes-len(start+end))+end, 0)
		if !strings.HasPrefix(response, "HTTP/1.1 "+expectedStatus) {
			t.Errorf("sizeBytes=%d expectedStatus=%s response=%.40q", sizeBytes, expectedStatus, response)
		}
	}
}

func TestServerRefusesALongTargetWith414(t *testing.T) {
	response := exchangeWithServer(t, "GET /metrics?"+strings.Repeat("a", 17_000)+" HTTP/1.1\r\nHost: a\r\n\r\n", 0)
	if !strings.HasPrefix(response, "HTTP/1.1 414") {
		t.Errorf("expectedStatus=414 response=%.40q", response)
	}
}

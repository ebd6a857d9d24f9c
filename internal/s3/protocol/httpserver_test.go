package protocol

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// exchangeMessages sends a request, and reads its response.
func (f *fixture) exchangeMessages(connection net.Conn, request string) reply {
	_, err := fmt.Fprint(connection, request)
	f.requireSuccess(err)
	return f.readReply(http.ReadResponse(bufio.NewReader(connection), nil))
}

func TestConnectionBeyondTheLimitGets503(t *testing.T) {
	serverConfig, clientConfig := createTLSConfigs()
	for name, config := range map[string]*tls.Config{"plaintext": nil, "TLS": serverConfig} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startGateway(t, time.Hour, func(options *Options) { options.TLSConfig, options.MaxConnections = config, 2 })
			checkHealth := func() (net.Conn, reply) {
				connection, err := net.Dial("tcp", f.address)
				f.requireSuccess(err)
				t.Cleanup(func() { _ = connection.Close() })
				if config != nil {
					connection = tls.Client(connection, clientConfig)
				}
				return connection, f.exchangeMessages(connection, "OPTIONS /_health HTTP/1.1\r\nHost: gateway\r\n\r\n")
			}
			first, firstReply := checkHealth()
			_, secondReply := checkHealth()
			_, thirdReply := checkHealth()
			f.expectEqual("statuses", []int{firstReply.status, secondReply.status, thirdReply.status}, []int{200, 200, 503})
			f.requireSuccess(first.Close())
			testsupport.WaitUntil(t, time.Minute, "a new connection is served", func() bool {
				_, actual := checkHealth()
				return actual.status == http.StatusOK
			})
		})
	}
}

// A connection that lingered would take lingerIdleTimeout to close, so all would take twice the timeout.
func TestShutdownClosesIdleConnectionsAtOnce(t *testing.T) {
	const connectionCount = 20
	t.Parallel()
	f := startGateway(t, time.Hour)
	for range connectionCount {
		connection, err := net.Dial("tcp", f.address)
		f.requireSuccess(err)
		defer connection.Close()
		actual := f.exchangeMessages(connection, "PUT /absent/clip HTTP/1.1\r\nHost: gateway\r\nTransfer-Encoding: chunked\r\n\r\n"+
			"400\r\n"+strings.Repeat("a", 0x400)+"\r\n0\r\n\r\n")
		f.expectReply(actual, http.StatusNotFound, "NoSuchBucket")
	}
	startedAt := time.Now()
	const timeout = connectionCount * lingerIdleTimeout / 2
	if err := f.server.Shutdown(timeout); err != nil || time.Since(startedAt) > timeout {
		t.Errorf("duration=%s err=%v", time.Since(startedAt), err)
	}
}

// failingListener fails every second accept, starting with the first.
type failingListener struct {
	net.Listener
	hasFailed bool
}

func (l *failingListener) Accept() (net.Conn, error) {
	if l.hasFailed = !l.hasFailed; l.hasFailed {
		return nil, syscall.EMFILE
	}
	return l.Listener.Accept()
}

func TestFailedAcceptIsRepeated(t *testing.T) {
	f := startFixture(t)
	options := f.server.backend.Options
	options.Registerer, options.Logger = nil, slog.New(slog.DiscardHandler)
	server, err := NewServer(options)
	f.requireSuccess(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	f.requireSuccess(err)
	defer listener.Close()
	go func() {
		_ = server.Serve(&failingListener{Listener: listener})
		_ = listener.Close()
	}()
	f.address = listener.Addr().String()
	f.expectReply(f.sendRequest(http.MethodOptions, HealthPath, ""), http.StatusOK, "")
}

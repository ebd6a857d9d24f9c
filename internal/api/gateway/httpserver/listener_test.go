package httpserver

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// failingListener fails its first accept.
type failingListener struct {
	net.Listener
	err error
}

func (listener *failingListener) Accept() (net.Conn, error) {
	if err := listener.err; err != nil {
		listener.err = nil
		return nil, &net.OpError{Op: "accept", Err: err}
	}
	return listener.Listener.Accept()
}

// sendOneRequest starts a server with TLS, and requires a response to a request of HTTP/1.0.
func sendOneRequest(t *testing.T, acceptErr error, protocols ...string) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	server := New(Options{
		ReadPrefix: testPrefix, HealthPath: testHealthPath, MaxConnections: 1, TLSConfig: certificateSource.TLS, Logger: slog.New(slog.DiscardHandler),
		ServeRead: func(_ context.Context, _ *ReadRequest, writer *ResponseWriter) error {
			writer.WriteStatus(http.StatusNoContent)
			writer.EndHeader()
			return nil
		},
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireSuccess(t, err)
	served := make(chan error, 1)
	go func() { served <- server.Serve(&failingListener{listener, acceptErr}) }()
	defer func() {
		testsupport.RequireSuccess(t, server.Shutdown(context.Background()))
		testsupport.RequireSuccess(t, <-served)
	}()
	configuration := certificateSource.Client().Transport.(*http.Transport).TLSClientConfig
	configuration.NextProtos = protocols
	connection, err := tls.Dial("tcp", listener.Addr().String(), configuration)
	testsupport.RequireSuccess(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, "GET "+testHealthPath+" HTTP/1.0\r\n\r\n")
	testsupport.RequireSuccess(t, err)
	if response, err := io.ReadAll(connection); !strings.Contains(string(response), " 204 ") {
		t.Errorf("response=%q err=%v", response, err)
	}
}

func TestHandshakeAcceptsHTTP10(t *testing.T) { sendOneRequest(t, nil, "http/1.0") }

func TestServerOutlastsAFailedAccept(t *testing.T) { sendOneRequest(t, syscall.ENOMEM) }

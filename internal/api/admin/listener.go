package admin

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/coralreel/coralreel/internal/api/gateway/httpserver"
)

// WrapListener lets the result of NewServer see the framing fields that net/http discards. It belongs above TLS.
func WrapListener(listener net.Listener) net.Listener { return framingListener{listener} }

type framingListener struct{ net.Listener }

func (listener framingListener) Accept() (net.Conn, error) {
	accepted, err := listener.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &framingConn{Conn: accepted}, nil
}

// framingConn passes its input on unchanged.
type framingConn struct {
	net.Conn
	scanner framingScanner
}

func (connection *framingConn) Read(buffer []byte) (int, error) {
	byteCount, err := connection.Conn.Read(buffer)
	connection.scanner.scanInput(buffer[:byteCount])
	// net/http sends such a response only on a bare *tls.Conn.
	if recordError, ok := errors.AsType[tls.RecordHeaderError](err); ok && recordError.Conn != nil {
		response := "HTTP/1.0 400 Bad Request\r\n\r\n"
		if !httpserver.IsHeadRequest(recordError.RecordHeader[:]) {
			response += "this port serves HTTPS: use an https:// URL\n"
		}
		_, _ = io.WriteString(recordError.Conn, response)
		_ = recordError.Conn.Close()
	}
	return byteCount, err
}

// CloseWrite is how net/http ends a response that precedes the end of its request.
func (connection *framingConn) CloseWrite() error {
	if halfCloser, ok := connection.Conn.(interface{ CloseWrite() error }); ok {
		return halfCloser.CloseWrite()
	}
	return nil
}

// framingScanner checks the header of each request of a connection. It stops at
// a malformed or chunked one, after which closeAmbiguousConnections allows no other.
type framingScanner struct {
	header             []byte
	remainingBodyBytes int64
	hasStopped         bool
	violation          atomic.Pointer[error] // net/http also reads while a handler runs
}

func (scanner *framingScanner) scanInput(input []byte) {
	for len(input) > 0 && !scanner.hasStopped {
		if skippedBytes := min(scanner.remainingBodyBytes, int64(len(input))); skippedBytes > 0 {
			input, scanner.remainingBodyBytes = input[skippedBytes:], scanner.remainingBodyBytes-skippedBytes
			continue
		}
		scanner.header, input = bytes.TrimLeft(append(scanner.header, input[0]), "\r\n"), input[1:]
		if bytes.HasSuffix(scanner.header, []byte("\n\r\n")) || bytes.HasSuffix(scanner.header, []byte("\n\n")) {
			scanner.checkHeader()
		}
	}
}

func (scanner *framingScanner) checkHeader() {
	if _, err := httpserver.CheckFraming(scanner.header); err != nil {
		scanner.violation.Store(&err)
	}
	request, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(scanner.header)))
	if scanner.header, scanner.hasStopped = nil, err != nil || request.ContentLength < 0; !scanner.hasStopped {
		scanner.remainingBodyBytes = request.ContentLength
	}
}

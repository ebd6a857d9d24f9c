package admin

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestAdminListenerRefusesAmbiguousFraming(t *testing.T) {
	server := httptest.NewUnstartedServer(nil)
	server.Config = NewServer(Options{IsAdminToken: func(string) bool { return true }, Metrics: prometheus.NewRegistry()})
	server.Listener = WrapListener(server.Listener)
	server.Start()
	defer server.Close()
	for name, request := range map[string]string{
		"chunked with length": "GET /metrics HTTP/1.1\r\nHost: a\r\nContent-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
		"asterisk form":       "OPTIONS * HTTP/1.1\r\nHost: a\r\nContent-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
		"chunked asterisk":    "OPTIONS * HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
		"chunked in HTTP 1.0": "GET /metrics HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			connection, err := net.Dial("tcp", server.Listener.Addr().String())
			testsupport.RequireSuccess(t, err)
			defer connection.Close()
			testsupport.RequireSuccess(t, connection.SetDeadline(time.Now().Add(time.Minute)))
			_, err = io.WriteString(connection, request)
			testsupport.RequireSuccess(t, err)
			response, err := http.ReadResponse(bufio.NewReader(connection), nil)
			testsupport.RequireSuccess(t, err)
			defer response.Body.Close()
			if response.StatusCode != http.StatusBadRequest || !response.Close {
				t.Errorf("statusCode=%d isClosed=%t, expected 400 and the end of the connection", response.StatusCode, response.Close)
			}
		})
	}
}

func TestAdminListenerWithTLSNamesItsScheme(t *testing.T) {
	server := httptest.NewUnstartedServer(nil)
	server.Listener = WrapListener(tls.NewListener(server.Listener, &tls.Config{}))
	server.Start()
	defer server.Close()
	response, err := server.Client().Get(server.URL)
	testsupport.RequireSuccess(t, err)
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusBadRequest || strings.Count(string(body), "HTTPS") != 1 {
		t.Errorf("statusCode=%d body=%q", response.StatusCode, body)
	}
}

// FuzzFramingScanner checks that no body and no size of reads hides a header, or is taken for one.
func FuzzFramingScanner(f *testing.F) {
	const ambiguousHeader = "PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n"
	f.Add("", uint8(0))
	f.Add(ambiguousHeader, uint8(6))
	f.Add("\n\n"+ambiguousHeader, uint8(255))
	f.Fuzz(func(t *testing.T, body string, readBytes uint8) {
		sized := fmt.Sprintf("GET / HTTP/1.1\nHost: a\n\nPOST / HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s\r\n", len(body), body)
		for input, isAmbiguous := range map[string]bool{
			sized + ambiguousHeader: true,
			sized + "PUT / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n" + body: false,
			ambiguousHeader + body: true,
		} {
			var scanner framingScanner
			for part := range slices.Chunk([]byte(input), int(readBytes)+1) {
				scanner.scanInput(part)
			}
			if (scanner.violation.Load() != nil) != isAmbiguous {
				t.Errorf("input=%q, expected isAmbiguous=%t", input, isAmbiguous)
			}
		}
		new(framingScanner).scanInput([]byte(body)) // It must not panic.
	})
}

package admin

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestAdminListenerRefusesAmbiguousFraming(t *testing.T) {
	server := httptest.NewUnstartedServer(nil)
	server.Config = NewServer(Options{IsAdminToken: func(string) bool { return true }, Metrics: prometheus.NewRegistry()})
	server.Start()
	defer server.Close()
	for name, request := range map[string]string{
		"chunked with length": "GET /metrics HTTP/1.1\r\nHost: a\r\nContent-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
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
			var violation error
			if response.StatusCode != http.StatusBadRequest {
				violation = fmt.Errorf("statusCode=%d, expected %d", response.StatusCode, http.StatusBadRequest)
			}
			knownbug.ExpectFailure(t, violation)
		})
	}
}

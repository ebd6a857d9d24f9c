package admin

import (
	"io"
	"net"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestAdminListenerRefusesPartialImportsAndClosesAfterAmbiguousFraming(t *testing.T) {
	server := httptest.NewServer(NewHandler(Options{IsAdminToken: func(string) bool { return true }, Metrics: prometheus.NewRegistry()}))
	defer server.Close()
	const nextRequest = "GET /metrics HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n"
	for _, testCase := range []struct {
		request, expectedText string
		expectedResponseCount int
	}{
		{"PUT /v1/videos/a HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\nContent-Range: bytes 1-1/2\r\n\r\na", "Content-Range", 2},
		{"PUT /v1/videos/a HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\nContent-Encoding: gzip\r\n\r\na", "Content-Encoding", 2},
		{"GET /metrics HTTP/1.1\r\nHost: a\r\nContent-Length: 60\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n", "200 OK", 1},
		{"GET /metrics HTTP/1.0\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked\r\n\r\n", "200 OK", 1},
	} {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		testsupport.RequireSuccess(t, err)
		testsupport.RequireSuccess(t, connection.SetDeadline(time.Now().Add(time.Minute)))
		_, err = io.WriteString(connection, testCase.request+nextRequest)
		testsupport.RequireSuccess(t, err)
		output, err := io.ReadAll(connection)
		testsupport.RequireSuccess(t, err)
		testsupport.RequireSuccess(t, connection.Close())
		if text := string(output); strings.Count(text, "\r\nDate: ") != testCase.expectedResponseCount || !strings.Contains(text, testCase.expectedText) {
			t.Errorf("testCase=%+v output=%q", testCase, output)
		}
	}
}

//go:build external

package deploy

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// refuseUpload answers as a node does: before the body, which it drains after its half-close.
func refuseUpload(_ string, writer http.ResponseWriter, request *http.Request) {
	if request.Method != http.MethodPost {
		return
	}
	connection, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	defer connection.Close()
	_, _ = io.WriteString(connection, "HTTP/1.1 401 Unauthorized\r\nContent-Length: 2\r\nConnection: close\r\n\r\n{}")
	_ = connection.(*net.TCPConn).CloseWrite()
	_, _ = io.Copy(io.Discard, connection)
}

func TestProxiesForwardTheRefusalOfAnUnfinishedUpload(t *testing.T) {
	t.Parallel()
	site := newMockSite(t, refuseUpload)
	proxyURLs := site.startPlainProxies()
	proxyURLs["s3"] = startPlainS3HAProxy(site, site.nodeAddresses["east-0"], site.nodeAddresses["east-1"])
	for name, proxyURL := range proxyURLs {
		lostCount := 0
		for range 40 {
			connection, err := net.Dial("tcp", strings.TrimPrefix(proxyURL, "http://"))
			testcluster.Require(t, err)
			testcluster.Require(t, connection.SetDeadline(time.Now().Add(30*time.Second)))
			go func() {
				_, _ = io.WriteString(connection, "POST /v1/videos HTTP/1.1\r\nHost: videos\r\nContent-Length: 2000000\r\n\r\n")
				_, _ = connection.Write(make([]byte, 2_000_000))
			}()
			statusLine := make([]byte, len("HTTP/1.1 401"))
			if _, _ = io.ReadFull(connection, statusLine); string(statusLine) != "HTTP/1.1 401" {
				lostCount++
			}
			_ = connection.Close()
		}
		if lostCount > 0 {
			t.Errorf("proxy=%s lostCount=%d", name, lostCount)
		}
	}
}

func TestProxiesForwardTheRefusalOfARequestForASignedURL(t *testing.T) {
	t.Parallel()
	for name, proxyURL := range newMockSite(t, refuseUpload).startPlainProxies() {
		for range 40 {
			if status, err := sendWithTimeout(t, http.MethodPost, proxyURL+"/v1/read-urls", 200, 30*time.Second); status != http.StatusUnauthorized {
				t.Fatalf("proxy=%s: status=%d err=%v", name, status, err)
			}
		}
	}
}

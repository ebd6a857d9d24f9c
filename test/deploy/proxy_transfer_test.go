//go:build external

package deploy

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// Over HTTP/2, Chromium ignores Content-Length and accepts any stream that ends without a reset.
// Go reports such a stream as io.ErrUnexpectedEOF.
func TestProxiesEndNoTruncatedStreamWithoutAReset(t *testing.T) {
	t.Parallel()
	content := testcluster.GenerateContent(4 << 20)
	site := newMockSite(t, func(_ string, writer http.ResponseWriter, request *http.Request) {
		serveMockVideo(writer, request, failingContent{bytes.NewReader(content), 1_500_000})
	})
	ca := testcluster.New(t, testcluster.Options{}).PrivateCA
	client := &http.Client{Timeout: time.Minute, Transport: &http.Transport{TLSClientConfig: ca.NewTLSConfig(), ForceAttemptHTTP2: true}}
	defer client.CloseIdleConnections()
	for name, address := range map[string]string{
		"haproxy": site.startHAProxy("/etc/haproxy/videos.pem", ca.ServerPath, "default-server ssl", "#"),
		"nginx":   site.startNginx(site.startHAProxyBehindNginx("default-server ssl", "#"), "/etc/nginx/videos.pem", ca.ServerPath),
	} {
		for range 10 {
			response, err := client.Get("https://" + address + mockVideoPath)
			testcluster.Require(t, err)
			_, err = io.Copy(io.Discard, response.Body)
			_ = response.Body.Close()
			if err == nil || os.IsTimeout(err) || response.ProtoMajor == 2 && errors.Is(err, io.ErrUnexpectedEOF) {
				t.Fatalf("proxy=%s protocol=%s: err=%v, expected a reset or a closed connection", name, response.Proto, err)
			}
		}
	}
}

func TestProxiesForwardHeaderFieldsWithAnySeparator(t *testing.T) {
	t.Parallel()
	site := newMockSite(t, func(_ string, writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Received-Values", request.Header.Get("chunk_index")+request.Header.Get("total.chunks"))
	})
	for name, proxyURL := range site.startPlainProxies() {
		response, err := fetchTarget(t, proxyURL, "/v1/videos", http.Header{"chunk_index": {"1"}, "total.chunks": {"2"}})
		if receivedValues := response.Header.Get("Received-Values"); err != nil || receivedValues != "12" {
			t.Errorf("proxy=%s: receivedValues=%q err=%v", name, receivedValues, err)
		}
	}
}

// startNginx takes the connection limits from the manual.
func TestNginxServesManyPausedRangesWithTheDocumentedLimits(t *testing.T) {
	t.Parallel()
	proxyURL := newMockSite(t, func(_ string, writer http.ResponseWriter, request *http.Request) {
		if !strings.HasPrefix(request.URL.Path, "/healthz") {
			writer.Header().Set("Content-Range", "bytes 1-1000000/1000001")
			writer.WriteHeader(http.StatusPartialContent)
			_, _ = writer.Write(make([]byte, 256<<10))
			<-t.Context().Done()
		}
	}).startPlainNginx()
	for index := range 300 {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, fmt.Sprintf("%s/v1/videos/%0104d", proxyURL, index), nil)
		testcluster.Require(t, err)
		request.Header.Set("Range", "bytes=1-")
		response, err := http.DefaultClient.Do(request)
		testcluster.Require(t, err)
		t.Cleanup(func() { _ = response.Body.Close() })
		if response.StatusCode != http.StatusPartialContent {
			t.Fatalf("status=%d with openRangeCount=%d", response.StatusCode, index)
		}
	}
}

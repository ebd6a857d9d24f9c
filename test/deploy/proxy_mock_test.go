//go:build external

package deploy

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/api/admin"
	"github.com/coralreel/coralreel/internal/core/routing"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

var mockVideoPath = "/v1/videos/" + videoid.GetBucketStart(0, 0).String()

// routedNodeName stores the video of mockVideoPath, according to withMockRoutes.
const routedNodeName = "east-1"

type mockHandler func(nodeName string, writer http.ResponseWriter, request *http.Request)

func (handler mockHandler) bindNode(nodeName string) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) { handler(nodeName, writer, request) }
}

// newMockSite returns a site whose nodes answer with serveRequest.
func newMockSite(t *testing.T, serveRequest mockHandler) proxySite {
	return newProxySite(t, testcluster.New(t, testcluster.Options{})).withMockNodes(serveRequest)
}

func (site proxySite) withMockNodes(serveRequest mockHandler) proxySite {
	for name := range site.nodeAddresses {
		node := httptest.NewServer(serveRequest.bindNode(name))
		site.t.Cleanup(node.Close)
		site.nodeAddresses[name] = node.Listener.Addr().String()
	}
	return site
}

// withTLSMockNodes is withMockNodes with TLS. Each handshake calls startHandshake first.
func (site proxySite) withTLSMockNodes(startHandshake func(nodeName string), serveRequest mockHandler) proxySite {
	for name := range site.nodeAddresses {
		node := httptest.NewUnstartedServer(serveRequest.bindNode(name))
		node.Config.ErrorLog = log.New(io.Discard, "", 0)
		node.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			startHandshake(name)
			return nil, nil
		}}
		node.StartTLS()
		site.t.Cleanup(node.Close)
		site.nodeAddresses[name] = node.Listener.Addr().String()
	}
	return site
}

// startNginxForTLSMocks returns the URL of an nginx whose HAProxy accepts the certificates of withTLSMockNodes.
func (site proxySite) startNginxForTLSMocks(haproxyReplacements ...string) (url string) {
	socketPath := site.startHAProxyBehindNginx(slices.Concat(haproxyReplacements, []string{"verify required", "verify none #"})...)
	return "http://" + site.startNginx(socketPath, " ssl http2", "", " ssl_certificate", " #")
}

// withMockRoutes returns a site whose configurations come from `coralreel routes`.
func (site proxySite) withMockRoutes() proxySite {
	var discovery admin.Discovery
	for _, name := range slices.Sorted(maps.Keys(site.nodeAddresses)) {
		region, _, _ := strings.Cut(name, "-")
		discovery.Nodes = append(discovery.Nodes, admin.DiscoveredNode{Name: name, Region: region, URL: "http://" + site.nodeAddresses[name]})
	}
	documents := map[string]any{"/v1/discovery": discovery, routing.Path: routing.Table{
		NodeKeys: []string{routing.ComputeNodeKey("http://" + site.nodeAddresses[routedNodeName])}, Groups: [][3][]int{{{0}}},
	}}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = json.NewEncoder(writer).Encode(documents[request.URL.Path])
	}))
	site.t.Cleanup(server.Close)
	commands := testcluster.New(site.t, testcluster.Options{})
	site.writeRoutes = func(path string) {
		for _, expectsChange := range []bool{true, false} {
			output, err := commands.NewCommand("routes", "--region", "east", "--endpoint", server.URL, "--token", "token",
				"--ca-file", commands.PrivateCA.ServerPath, path).CombinedOutput()
			if err != nil || (len(output) > 0) != expectsChange {
				site.t.Fatalf("expectsChange=%t output=%q err=%v", expectsChange, output, err)
			}
		}
	}
	return site
}

// serveMockVideo answers the health checks, and any other request with content as a cacheable video.
func serveMockVideo(writer http.ResponseWriter, request *http.Request, content io.ReadSeeker) {
	if !strings.HasPrefix(request.URL.Path, "/healthz") {
		writer.Header().Set("Cache-Control", "public, max-age=3600, immutable")
		writer.Header().Set("Content-Type", "video/mp4")
		writer.Header().Set("ETag", `"video"`)
		http.ServeContent(writer, request, "", time.Time{}, content)
	}
}

// fetchTarget sends target verbatim. It returns the received bytes even with an error.
func fetchTarget(t *testing.T, proxyURL, target string, header http.Header) (testcluster.Response, error) {
	request, err := http.NewRequest(http.MethodGet, proxyURL, nil)
	testcluster.Require(t, err)
	request.URL.Opaque, request.Header = target, header
	response, err := (&http.Client{Timeout: 20 * time.Second}).Do(request)
	testcluster.Require(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return testcluster.Response{Response: response, Content: content}, err
}

// failingContent fails the reads that include failedOffset.
type failingContent struct {
	*bytes.Reader
	failedOffset int
}

func (content failingContent) Read(buffer []byte) (int, error) {
	if offset := int(content.Size()) - content.Len(); offset <= content.failedOffset && content.failedOffset < offset+len(buffer) {
		return 0, io.ErrUnexpectedEOF
	}
	return content.Reader.Read(buffer)
}

func TestProxiesEndAResponseWhereItsNodeDoes(t *testing.T) {
	t.Parallel()
	content := testcluster.GenerateContent(4 << 20)
	site := newMockSite(t, func(_ string, writer http.ResponseWriter, request *http.Request) {
		serveMockVideo(writer, request, failingContent{bytes.NewReader(content), 1_500_000})
	})
	for name, proxyURL := range site.startPlainProxies() {
		for _, start := range []int{0, 0, 1000} { // The second read would find a truncated cache entry.
			response, err := fetchTarget(t, proxyURL, mockVideoPath, http.Header{"Range": {fmt.Sprintf("bytes=%d-", start)}})
			if isPrefix := bytes.HasPrefix(content[start:], response.Content); !isPrefix || err == nil || os.IsTimeout(err) {
				t.Fatalf("proxy=%s start=%d: receivedBytes=%d isPrefix=%t err=%v", name, start, len(response.Content), isPrefix, err)
			}
		}
	}
}

// A copy on the proxy's disk could be truncated by a power loss, or outlive its video.
func TestProxiesStoreNoResponse(t *testing.T) {
	t.Parallel()
	var generation atomic.Int64
	site := newMockSite(t, func(_ string, writer http.ResponseWriter, request *http.Request) {
		serveMockVideo(writer, request, strings.NewReader(fmt.Sprint(generation.Load())))
	})
	for name, proxyURL := range site.startPlainProxies() {
		for range 3 {
			expected := fmt.Sprint(generation.Add(1))
			if actual, err := fetchBody(proxyURL + mockVideoPath); string(actual) != expected {
				t.Errorf("proxy=%s: actual=%q expected=%q err=%v", name, actual, expected, err)
			}
		}
	}
}

//go:build external

package deploy

import (
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// Discarded handshakes delay nginx's event loop, so that further ones time out, and the lateness outlasts its cause.
func TestNginxKeepsALateHandshake(t *testing.T) {
	t.Parallel()
	var connections connectionCounter
	var handshakeCount atomic.Int64
	site := newProxySite(t, testcluster.New(t, testcluster.Options{}))
	for name := range site.nodeAddresses {
		node := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			connections.recordRequest(name, request)
			_, _ = io.WriteString(writer, name)
		}))
		node.Config.ErrorLog = log.New(io.Discard, "", 0)
		node.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			handshakeCount.Add(1)
			time.Sleep(200 * time.Millisecond)
			return nil, nil
		}}
		node.StartTLS()
		t.Cleanup(node.Close)
		site.nodeAddresses[name] = node.Listener.Addr().String()
	}
	proxyURL := "http://" + site.startNginx(" ssl http2", "", " ssl_certificate", " #", "proxy_ssl_trusted", "#", "proxy_ssl_verify", "#")
	for index := range 5 {
		findAnsweringNode(t, http.MethodGet, fmt.Sprintf("%s/v1/videos/%0104d", proxyURL, index), "")
	}
	var violation error
	if usedCount := connections.count.Load(); usedCount < handshakeCount.Load() {
		violation = fmt.Errorf("only usedCount=%d of handshakeCount=%d connections carried a request", usedCount, handshakeCount.Load())
	}
	knownbug.ExpectFailure(t, violation)
}

// The region's nodes answer every read at once, and no health check, as an overloaded node may. HAProxy keeps such a node.
func TestNginxAddsNoWorkToAnOverload(t *testing.T) {
	t.Parallel()
	var checkCount atomic.Int64
	proxyURL := newMockSite(t, func(nodeName string, writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(nodeName, "east") && strings.HasPrefix(request.URL.Path, "/healthz") {
			checkCount.Add(1)
			wait.Sleep(request.Context(), time.Minute)
		}
		_, _ = io.WriteString(writer, nodeName)
	}).startPlainNginx()
	var violation error
	if nodeName := findAnsweringNode(t, http.MethodGet, proxyURL+mockVideoPath, ""); !strings.HasPrefix(nodeName, "east") || checkCount.Load() > 1 {
		violation = fmt.Errorf("one read caused checkCount=%d checks in its region, and reached nodeName=%s", checkCount.Load(), nodeName)
	}
	knownbug.ExpectFailure(t, violation)
}

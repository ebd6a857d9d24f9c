//go:build external

package deploy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// See journal/bugs/proxies/haproxy-keeps-abandoned-verification.md.
func TestHAProxyEndsVerificationWhenItsClientCloses(t *testing.T) {
	t.Parallel()
	checkAbandonedVerification(t, http.StatusOK)
}

func TestHAProxyEndsVerificationOfAnIsolatedRegionWhenItsClientCloses(t *testing.T) {
	t.Parallel()
	checkAbandonedVerification(t, http.StatusServiceUnavailable)
}

// checkAbandonedVerification uses nodes that answer /healthz/regions with regionsStatus.
func checkAbandonedVerification(t *testing.T, regionsStatus int) {
	var checkCount atomic.Int64
	verificationPath := mockVideoPath + "/verification"
	clientContext, cancelClient := context.WithTimeout(t.Context(), time.Minute)
	defer cancelClient()
	nodeContext, cancelNode := context.WithCancel(t.Context())
	defer cancelNode()
	proxyURL := newMockSite(t, func(_ string, writer http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case "/healthz/regions":
			checkCount.Add(1)
			writer.WriteHeader(regionsStatus)
		case verificationPath:
			context.AfterFunc(request.Context(), cancelNode)
			cancelClient()
			<-nodeContext.Done()
		}
	}).startPlainHAProxy()
	waitUntilAtLeast(t, &checkCount, 15)
	request, err := http.NewRequestWithContext(clientContext, http.MethodGet, proxyURL+verificationPath, nil)
	testcluster.Require(t, err)
	if response, err := http.DefaultClient.Do(request); err == nil {
		_ = response.Body.Close()
		t.Fatalf("status=%d, expected no response", response.StatusCode)
	} else if !errors.Is(err, context.Canceled) {
		t.Fatalf("err=%v, expected a cancellation", err)
	}
	if wait.Sleep(nodeContext, time.Minute) {
		t.Error("the node's request is open a minute after its client has closed")
	}
}

// checkAbandonedUpload closes a client whose whole upload has reached a node. It returns an error if the node's request
// is still open after timeout.
func checkAbandonedUpload(t *testing.T, startProxy func(proxySite, ...string) string, timeout time.Duration) error {
	var checkCount atomic.Int64
	clientContext, cancelClient := context.WithTimeout(t.Context(), time.Minute)
	defer cancelClient()
	nodeContext, cancelNode := context.WithCancel(t.Context())
	defer cancelNode()
	var isReceived atomic.Bool
	proxyURL := startProxy(newMockSite(t, func(_ string, _ http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPost {
			checkCount.Add(1)
			return
		}
		body, _ := io.ReadAll(request.Body)
		isReceived.Store(string(body) == "video")
		context.AfterFunc(request.Context(), cancelNode)
		cancelClient()
		<-nodeContext.Done()
	}))
	waitUntilAtLeast(t, &checkCount, 30)
	request, err := http.NewRequestWithContext(clientContext, http.MethodPost, proxyURL+"/v1/videos", strings.NewReader("video"))
	testcluster.Require(t, err)
	if response, err := http.DefaultClient.Do(request); err == nil {
		_ = response.Body.Close()
		t.Fatalf("status=%d, expected no response", response.StatusCode)
	} else if !errors.Is(err, context.Canceled) || !isReceived.Load() {
		t.Fatalf("isReceived=%t err=%v, expected a cancellation after the whole body", isReceived.Load(), err)
	}
	if wait.Sleep(nodeContext, timeout) {
		return fmt.Errorf("the node's request is open timeout=%s after its client has closed", timeout)
	}
	return nil
}

// See journal/bugs/proxies/proxies-published-abandoned-upload.md.
func TestNginxEndsAnUploadWhenItsClientCloses(t *testing.T) {
	t.Parallel()
	testcluster.Require(t, checkAbandonedUpload(t, proxySite.startPlainNginx, time.Minute))
}

// HAProxy cannot tell a close from a half-close, which the next test requires it to ignore.
func TestHAProxyEndsAnUploadWhenItsClientCloses(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, checkAbandonedUpload(t, proxySite.startPlainHAProxy, 5*time.Second))
}

func TestHAProxyAnswersOtherRequestsAfterAHalfClose(t *testing.T) {
	t.Parallel()
	const bodyBytes = 8 << 20
	proxyURL := newMockSite(t, func(_ string, writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/v1/") && wait.Sleep(request.Context(), 100*time.Millisecond) {
			_, _ = writer.Write(make([]byte, bodyBytes))
		}
	}).startPlainHAProxy(noTimers...)
	for _, request := range []string{
		"GET " + mockVideoPath + " HTTP/1.1\r\nHost: videos\r\n\r\n",
		"POST /v1/videos HTTP/1.1\r\nHost: videos\r\nContent-Length: 1\r\n\r\na",
	} {
		connection, err := net.Dial("tcp", strings.TrimPrefix(proxyURL, "http://"))
		testcluster.Require(t, err)
		_, err = io.WriteString(connection, request)
		testcluster.Require(t, errors.Join(err, connection.(*net.TCPConn).CloseWrite(), connection.SetDeadline(time.Now().Add(time.Minute))))
		receivedBytes, err := io.Copy(io.Discard, connection)
		if err := errors.Join(err, connection.Close()); err != nil || receivedBytes < bodyBytes {
			t.Errorf("request=%.15q receivedBytes=%d err=%v", request, receivedBytes, err)
		}
	}
}

//go:build external

package deploy

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// Discarded handshakes delay a proxy's event loop, so that further ones time out, and the lateness outlasts its cause.
func TestNginxKeepsALateHandshake(t *testing.T) {
	t.Parallel()
	var connections connectionCounter
	var handshakeCount atomic.Int64
	site := newTLSMockSite(t, func(string) {
		handshakeCount.Add(1)
		time.Sleep(timerScale * 200 * time.Millisecond)
	}, func(nodeName string, writer http.ResponseWriter, request *http.Request) {
		connections.recordRequest(nodeName, request)
		_, _ = io.WriteString(writer, nodeName)
	})
	url := site.withSlowTimers().startNginxForTLSMocks()
	for index := range 5 {
		findAnsweringNode(t, http.MethodGet, fmt.Sprintf("%s/v1/videos/%0104d", url, index), "")
	}
	// The handshakes of health checks may be in progress. A discarded one stays in the difference for good.
	testcluster.WaitUntil(t, "each handshake has carried a request", func() error {
		if usedCount := connections.count.Load(); usedCount != handshakeCount.Load() {
			return fmt.Errorf("usedCount=%d handshakeCount=%d", usedCount, handshakeCount.Load())
		}
		return nil
	})
}

// The region's nodes answer every read at once, and no health check, as an overloaded node may.
func TestNginxAddsNoWorkToAnOverload(t *testing.T) {
	t.Parallel()
	var checkCount, receivedCount atomic.Int64
	var isOverloaded atomic.Bool
	proxyURL := newMockSite(t, func(nodeName string, writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == mockVideoPath {
			receivedCount.Add(1)
		} else if strings.HasPrefix(nodeName, "east") && isOverloaded.Load() {
			checkCount.Add(1)
			wait.Sleep(request.Context(), time.Minute)
		}
		_, _ = io.WriteString(writer, nodeName)
	}).withSlowTimers().startObservedProxy(proxySite.startPlainNginx, noMoves...).url
	isOverloaded.Store(true)
	var readCount int64
	startTime := time.Now()
	for ; time.Since(startTime) < timerScale*4*time.Second; readCount++ { // Health checks would remove a hung node within 3 s.
		if nodeName := findAnsweringNode(t, http.MethodGet, proxyURL+mockVideoPath, ""); !strings.HasPrefix(nodeName, "east") {
			t.Fatalf("a read reached nodeName=%s", nodeName)
		}
		time.Sleep(timerScale * 5 * time.Millisecond) // nginx closes a connection after 1,000 requests.
	}
	// Each of the two checks of three nodes lasts 1 s, whatever the number of reads.
	actualCheckCount := checkCount.Load()
	maxCheckCount := 6 * int64(time.Since(startTime)/(timerScale*time.Second)+1)
	if receivedCount.Load() != readCount || actualCheckCount > maxCheckCount {
		t.Errorf("readCount=%d receivedCount=%d checkCount=%d maxCheckCount=%d", readCount, receivedCount.Load(), actualCheckCount, maxCheckCount)
	}
}

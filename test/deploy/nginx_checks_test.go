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
		time.Sleep(200 * time.Millisecond)
	}, func(nodeName string, writer http.ResponseWriter, request *http.Request) {
		connections.recordRequest(nodeName, request)
		_, _ = io.WriteString(writer, nodeName)
	})
	// On a busy machine a handshake may exceed 700 ms, which rightly ends it. The next attempt has new proxies.
	testcluster.WaitUntil(t, "each handshake carries a request", func() error {
		previousUnusedCount := handshakeCount.Load() - connections.count.Load()
		url := site.startNginxForTLSMocks()
		for index := range 5 {
			if _, err := tryFindAnsweringNode(t, http.MethodGet, fmt.Sprintf("%s/v1/videos/%0104d", url, index), ""); err != nil {
				return err
			}
		}
		// The handshakes of health checks may be in progress.
		var unusedCount int64
		for range 100 {
			if unusedCount = handshakeCount.Load() - connections.count.Load() - previousUnusedCount; unusedCount == 0 {
				return nil
			}
			time.Sleep(50 * time.Millisecond)
		}
		return fmt.Errorf("unusedCount=%d of handshakeCount=%d", unusedCount, handshakeCount.Load())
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
	}).startPlainNginx()
	// On a busy machine a node may answer nothing for 500 ms, which rightly moves a read.
	testcluster.WaitUntil(t, "an overload of 4 s causes no additional request", func() error {
		isOverloaded.Store(false)
		waitUntilAvoided(t, http.MethodGet, proxyURL+mockVideoPath+"?", "central")
		checkCount.Store(0)
		receivedCount.Store(0)
		isOverloaded.Store(true)
		var readCount int64
		startTime := time.Now()
		for ; time.Since(startTime) < 4*time.Second; readCount++ { // Health checks would remove a hung node within 3 s.
			if nodeName := findAnsweringNode(t, http.MethodGet, proxyURL+mockVideoPath, ""); !strings.HasPrefix(nodeName, "east") {
				return fmt.Errorf("a read reached nodeName=%s", nodeName)
			}
			time.Sleep(5 * time.Millisecond)
		}
		// Each of the two checks of three nodes lasts 1 s, whatever the number of reads.
		maxCheckCount := 6 * int64(time.Since(startTime)/time.Second+1)
		if receivedCount.Load() != readCount || checkCount.Load() > maxCheckCount {
			return fmt.Errorf("readCount=%d receivedCount=%d checkCount=%d maxCheckCount=%d",
				readCount, receivedCount.Load(), checkCount.Load(), maxCheckCount)
		}
		return nil
	})
}

//go:build external

package deploy

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

// Discarded handshakes delay a proxy's event loop, so that further ones time out, and the lateness outlasts its cause.
func TestNginxKeepsALateHandshake(t *testing.T) {
	t.Parallel()
	runWithStallMonitor(t, moveStallLimit, func(t *testing.T, site proxySite) error {
		var connections connectionCounter
		var handshakeCount atomic.Int64
		url := site.withTLSMockNodes(func(string) {
			handshakeCount.Add(1)
			time.Sleep(200 * time.Millisecond)
		}, func(nodeName string, writer http.ResponseWriter, request *http.Request) {
			connections.recordRequest(nodeName, request)
			_, _ = io.WriteString(writer, nodeName)
		}).startNginxForTLSMocks()
		var slowestRead timeSpan // Only a read's handshake has a timeout below 5 s.
		for index := range 5 {
			startTime := time.Now()
			if _, err := fetchNodeName(t, http.MethodGet, fmt.Sprintf("%s/v1/videos/%0104d", url, index), ""); err != nil {
				return err
			}
			if time.Since(startTime) > slowestRead.end.Sub(slowestRead.start) {
				slowestRead = timeSpan{startTime, time.Now()}
			}
		}
		// The handshakes of health checks may be in progress. A discarded one stays in the difference for good.
		for deadline := time.Now().Add(10 * time.Second); connections.count.Load() != handshakeCount.Load(); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				err := fmt.Errorf("only usedCount=%d of handshakeCount=%d connections carried a request", connections.count.Load(), handshakeCount.Load())
				return requestError{err, slowestRead}
			}
		}
		return nil
	})
}

// The region's nodes answer every read at once, and no health check, as an overloaded node may.
func TestNginxAddsNoWorkToAnOverload(t *testing.T) {
	t.Parallel()
	runWithStallMonitor(t, moveStallLimit, func(t *testing.T, site proxySite) error {
		var checkCount, receivedCount atomic.Int64
		var isOverloaded atomic.Bool
		proxyURL := site.withMockNodes(func(nodeName string, writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == mockVideoPath {
				receivedCount.Add(1)
			} else if strings.HasPrefix(nodeName, "east") && isOverloaded.Load() {
				checkCount.Add(1)
				wait.Sleep(request.Context(), time.Minute)
			}
			_, _ = io.WriteString(writer, nodeName)
		}).startObservedProxy(proxySite.startPlainNginx).url
		var readCount int64
		startTime := time.Now()
		isOverloaded.Store(true)
		for ; time.Since(startTime) < 4*time.Second; readCount++ { // Health checks would remove a hung node within 3 s.
			readTime := time.Now()
			nodeName, err := fetchNodeName(t, http.MethodGet, proxyURL+mockVideoPath, "")
			if count := receivedCount.Load() - readCount; !strings.HasPrefix(nodeName, "east") || count != 1 {
				return attributeToRequest(readTime, errors.Join(err, fmt.Errorf("a read reached nodeName=%s with attemptCount=%d", nodeName, count)))
			}
			time.Sleep(5 * time.Millisecond) // nginx closes a connection after 1,000 requests.
		}
		// Each of the two checks of three nodes lasts 1 s, whatever the number of reads.
		actualCheckCount := checkCount.Load()
		maxCheckCount := 6 * int64(time.Since(startTime)/time.Second+1)
		if receivedCount.Load() != readCount || actualCheckCount > maxCheckCount {
			return fmt.Errorf("readCount=%d receivedCount=%d checkCount=%d maxCheckCount=%d", readCount, receivedCount.Load(), actualCheckCount, maxCheckCount)
		}
		return nil
	})
}

//go:build external

package deploy

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// refuseRead answers with 503, and the query of request as its cause.
func refuseRead(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Refusal-Cause", request.URL.RawQuery)
	writer.Header().Set("Retry-After", "2")
	writer.Header().Set("Cache-Control", "no-store")
	writer.WriteHeader(http.StatusServiceUnavailable)
}

func checkRefusal(response *http.Response) error {
	header := response.Header
	if response.StatusCode != http.StatusServiceUnavailable || header.Get("Refusal-Cause") != "cores" ||
		header.Get("Retry-After") == "" || header.Get("Cache-Control") != "no-store" {
		return fmt.Errorf("expected a refusal: status=%d header=%v", response.StatusCode, header)
	}
	return nil
}

func TestNginxRepeatsNoReadThatLacksCores(t *testing.T) {
	t.Parallel()
	site := newMockSite(t, func(nodeName string, writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == mockVideoPath && strings.HasPrefix(nodeName, "east") {
			refuseRead(writer, request)
		}
	}).withMockRoutes()
	proxyURL := site.startPlainNginx("25ms", "20s")
	response, _ := fetchTarget(t, proxyURL, mockVideoPath+"?cores", http.Header{})
	testcluster.Require(t, checkRefusal(response.Response))
	response, _ = fetchTarget(t, proxyURL, mockVideoPath, http.Header{})
	if response.StatusCode != http.StatusOK {
		t.Errorf("status=%d after a 503 without a cause, expected the other region's 200", response.StatusCode)
	}
}

func TestHAProxyLimitsUnansweredReadsOnlyWhileANodeLacksCores(t *testing.T) {
	t.Parallel()
	const burstCount = 100
	var heldCount, refusedCount atomic.Int64
	site := newMockSite(t, func(_ string, writer http.ResponseWriter, request *http.Request) {
		switch request.URL.RawQuery {
		case "cores":
			refuseRead(writer, request)
		case "held":
			heldCount.Add(1)
			<-t.Context().Done()
		}
	}).withMockRoutes()
	// Every read follows its route, and none moves.
	proxyURL := site.startPlainHAProxy("add(8)", "add(50000)", "add(50)", "add(50000)", "gt 20\n", "gt 2000000\n",
		"inspect-delay 500ms", "inspect-delay 1h")
	sendBurst := func() (burstRefusedCount int64) {
		heldCount.Store(0)
		refusedCount.Store(0)
		for range burstCount {
			go func() {
				if response, err := http.Get(proxyURL + mockVideoPath + "?held"); err == nil {
					defer response.Body.Close()
					if checkRefusal(response) == nil {
						refusedCount.Add(1)
					}
				}
			}()
		}
		testcluster.WaitUntil(t, "each read is held or refused", func() error {
			if heldCount.Load()+refusedCount.Load() != burstCount {
				return fmt.Errorf("heldCount=%d refusedCount=%d", heldCount.Load(), refusedCount.Load())
			}
			return nil
		})
		return refusedCount.Load()
	}
	if count := sendBurst(); count != 0 {
		t.Fatalf("refusedCount=%d before any refusal of the node", count)
	}
	// A refusal counts for a second, which can pass before the burst on a busy machine.
	testcluster.WaitUntil(t, "HAProxy refuses most of a burst", func() error {
		for range 5 {
			_, _ = fetchTarget(t, proxyURL, mockVideoPath+"?cores", http.Header{})
		}
		if count := sendBurst(); count < burstCount/2 || count > burstCount-16 {
			return fmt.Errorf("refusedCount=%d", count)
		}
		return nil
	})
	time.Sleep(2 * time.Second) // A rate counter covers two of its periods.
	if count := sendBurst(); count != 0 {
		t.Errorf("refusedCount=%d after the node's refusals have ended", count)
	}
}

//go:build external

package deploy

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// Each read starts its node's silence, which only the next health check ends.
func TestHAProxyRepeatsNoOverlappingSlowReads(t *testing.T) {
	t.Parallel()
	const readCount = 50
	var receivedCount atomic.Int64
	proxyURL := newMockSite(t, func(_ string, _ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == mockVideoPath {
			receivedCount.Add(1)
			wait.Sleep(request.Context(), 1500*time.Millisecond)
		}
	}).withMockRoutes().startPlainHAProxy()
	// On a busy machine a node may answer a check late, which rightly moves a read.
	testcluster.WaitUntil(t, "each read of one round reaches one node", func() error {
		receivedCount.Store(0)
		var reads errgroup.Group
		for range readCount {
			reads.Go(func() error {
				_, err := fetchBody(proxyURL + mockVideoPath)
				return err
			})
			time.Sleep(20 * time.Millisecond)
		}
		if err := reads.Wait(); err != nil || receivedCount.Load() != readCount {
			return errors.Join(err, fmt.Errorf("receivedCount=%d readCount=%d", receivedCount.Load(), readCount))
		}
		return nil
	})
}

// sendToHungNode sends one request through HAProxy. The first node that receives it answers nothing from then on.
func sendToHungNode(t *testing.T, method, path string, timeout time.Duration) error {
	var checkCount atomic.Int64
	var hungNodeName atomic.Pointer[string]
	proxyURL := newMockSite(t, func(nodeName string, _ http.ResponseWriter, request *http.Request) {
		checkCount.Add(1)
		if request.URL.Path == path {
			hungNodeName.CompareAndSwap(nil, &nodeName)
		}
		if hungName := hungNodeName.Load(); hungName != nil && *hungName == nodeName {
			<-t.Context().Done()
		}
	}).withMockRoutes().startPlainHAProxy()
	waitUntilAtLeast(t, &checkCount, 30)
	var body io.Reader
	if method == http.MethodPost {
		body = strings.NewReader("video")
	}
	request, err := http.NewRequest(method, proxyURL+path, body)
	testcluster.Require(t, err)
	response, err := (&http.Client{Timeout: timeout}).Do(request)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		t.Errorf("status=%d, expected 200", response.StatusCode)
	}
	return response.Body.Close()
}

func TestHAProxyMovesADeleteOffAHungNode(t *testing.T) {
	t.Parallel()
	// A check that the node answers just after the delete's arrival makes it a request in progress, which may wait.
	testcluster.WaitUntil(t, "a delete moves", func() error { return sendToHungNode(t, http.MethodDelete, mockVideoPath, 5*time.Second) })
}

// Health checks remove the node within 3 s.
func TestHAProxyEndsAnUploadOnAHungNode(t *testing.T) {
	t.Parallel()
	violation := sendToHungNode(t, http.MethodPost, "/v1/videos", 5*time.Second)
	if violation != nil && !os.IsTimeout(violation) {
		t.Fatalf("err=%v, expected a timeout", violation)
	}
	knownbug.ExpectFailure(t, violation)
}

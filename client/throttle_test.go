package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/throttle"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// Three reads get 503. Then readCount others start, while the node answers none.
func TestOverloadLimitsOnlyUnansweredNewViews(t *testing.T) {
	const refusedCount = 3
	id, content := videotest.GenerateVideo(1, 0, 10)
	for name, testCase := range map[string]struct {
		detail                           string
		continuesView, hasFailures       bool
		readCount, expectedReceivedCount int
	}{
		"pool of workers":       {detail: httputil.OverloadDetailPrefix, readCount: 100, expectedReceivedCount: throttle.MinLimit},
		"more than the budget":  {detail: httputil.OverloadDetailPrefix, readCount: 1000, expectedReceivedCount: throttle.MinLimit, hasFailures: true},
		"started views":         {detail: httputil.OverloadDetailPrefix, readCount: 1000, expectedReceivedCount: 1000, continuesView: true},
		"503 of another reason": {detail: "too few holders", readCount: 1000, expectedReceivedCount: 1000},
	} {
		synctest.Test(t, func(t *testing.T) {
			var requestCount, failureCount atomic.Int32
			mayRespond := make(chan struct{})
			c, _ := newSimulatedClient(t, 1, func(index int, writer http.ResponseWriter, _ *http.Request) {
				if requestCount.Add(1); index < refusedCount {
					httputil.WriteProblem(writer, http.StatusServiceUnavailable, testCase.detail)
					return
				}
				<-mayRespond
				_, _ = writer.Write(content) // The reader reports a failure.
			})
			var reads sync.WaitGroup
			startRead := func(openRange func(context.Context, string, int64, int64) (*Reader, error)) {
				reads.Go(func() {
					reader, err := openRange(t.Context(), id.String(), 0, -1)
					if errors.Is(err, ErrUnavailable) && errors.Is(err, errThrottled) {
						failureCount.Add(1)
						return
					} else if err != nil {
						t.Errorf("%s: err=%v", name, err)
						return
					}
					defer reader.Close()
					if received, err := io.ReadAll(reader); err != nil || !bytes.Equal(received, content) {
						t.Errorf("%s: received=%x err=%v", name, received, err)
					}
				})
				time.Sleep(10 * time.Microsecond)
			}
			for index := range refusedCount + testCase.readCount {
				if testCase.continuesView && index >= refusedCount {
					startRead(c.ContinueRange)
				} else {
					startRead(c.OpenRange)
				}
			}
			receivedCount := int(requestCount.Load()) - refusedCount
			close(mayRespond)
			reads.Wait()
			if receivedCount != testCase.expectedReceivedCount || failureCount.Load() > 0 != testCase.hasFailures {
				t.Errorf("%s: receivedCount=%d failureCount=%d testCase=%+v", name, receivedCount, failureCount.Load(), testCase)
			}
		})
	}
}

// Of three nodes, refusingCount refuse reads for an overload. The others respond only after all of those refusals.
func TestThrottleAppliesOnlyIfASecondNodeRefuses(t *testing.T) {
	id, content := videotest.GenerateVideo(1, 0, 10)
	for refusingCount, readCount := range map[int]int{1: 1500, 3: 30} { // The retry budget has room for all refusals of 30 reads.
		synctest.Test(t, func(t *testing.T) {
			mayRefuse, mayRespond := make(chan struct{}), make(chan struct{})
			c, _ := newSimulatedClient(t, 3, func(_ int, writer http.ResponseWriter, request *http.Request) {
				if int(request.URL.Hostname()[0]-'a') < refusingCount {
					<-mayRefuse
					httputil.WriteProblem(writer, http.StatusServiceUnavailable, httputil.OverloadDetailPrefix)
					return
				}
				<-mayRespond
				_, _ = writer.Write(content) // The reader reports a failure.
			})
			var failureCount atomic.Int32
			var reads sync.WaitGroup
			for range readCount {
				reads.Go(func() {
					if _, err := c.Download(t.Context(), id.String(), io.Discard); err != nil {
						failureCount.Add(1)
					}
				})
				synctest.Wait()
			}
			// One at a time, as in TestNodeThatAloneRefusesExhaustsNoRetryBudget.
			for isWaiting := true; isWaiting; synctest.Wait() {
				select {
				case mayRefuse <- struct{}{}:
				default:
					isWaiting = false
				}
			}
			isAdmitted := true
			for index := 0; isAdmitted && index <= throttle.MinLimit+readCount; index++ {
				_, isAdmitted = c.viewThrottle.TryStartView(true, c.getElapsed())
			}
			close(mayRefuse)
			close(mayRespond)
			reads.Wait()
			if isClusterOverloaded := refusingCount > 1; isAdmitted == isClusterOverloaded || failureCount.Load() > 0 && !isClusterOverloaded {
				t.Errorf("refusingCount=%d isAdmitted=%v failureCount=%d", refusingCount, isAdmitted, failureCount.Load())
			}
		})
	}
}

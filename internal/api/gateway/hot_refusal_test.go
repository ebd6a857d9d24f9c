package gateway

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// checkHotRead returns a violation for a refusal with expectedDetail, and fails the test for any other error.
func checkHotRead(t *testing.T, actual reply, expectedDetail string) (violation error) {
	t.Helper()
	if actual.StatusCode == http.StatusOK {
		return nil
	}
	expectProblem(t, actual, http.StatusServiceUnavailable, expectedDetail)
	return fmt.Errorf("a hot read got status=%d body=%s", actual.StatusCode, actual.body)
}

// Other processes cause a scheduling delay that no refusal lowers. On the clock of synctest, the views use no core time.
func TestHotViewsAreAdmittedBelowSaturation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const viewCount = 256
		gate := admission.NewGate()
		gate.StartPacing(func() time.Duration { return 20 * time.Millisecond })
		videos, sendRequest := startPipeServer(t, gate)
		path, _ := videos.addVideo(2 << 20)
		var views sync.WaitGroup
		var refusedCount atomic.Int64
		for range viewCount {
			time.Sleep(time.Second / 64)
			gate.ObserveSample(eventloop.Sample{})
			views.Go(func() {
				if checkHotRead(t, sendRequest(http.MethodGet, path), "wait too long for a core") != nil {
					refusedCount.Add(1)
				}
			})
		}
		views.Wait()
		var violation error
		if refusedCount.Load() > 0 {
			violation = fmt.Errorf("refusedCount=%d of viewCount=%d", refusedCount.Load(), viewCount)
		}
		knownbug.ExpectFailure(t, violation)
	})
}

func TestMemoryShortageAdmitsAViewOfAHotVideo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := admission.NewGate()
		videos, sendRequest := startPipeServer(t, gate)
		path, _ := videos.addVideo(1000)
		gate.ObserveMemory(admission.MemorySample{LiveHeapBytes: 2 << 30})
		var violation error
		for range 20 { // Two reads a second for 10 s make a video hot.
			time.Sleep(time.Second / 2)
			violation = checkHotRead(t, sendRequest(http.MethodGet, path), "memory allowance")
		}
		knownbug.ExpectFailure(t, violation)
	})
}

// The backend would answer the read at once, as it does from another node's replica.
func TestUncachedHotReadIsServedWhileColdReadsHoldEveryConnection(t *testing.T) {
	fixture := startFixture(t, Options{MaxConnections: 1})
	hotPath, _ := fixture.addVideo(1000)
	startBlockedRead(fixture, nil)
	fixture.backend.onReadChunk.Store(nil)
	knownbug.ExpectFailure(t, checkHotRead(t, fixture.sendRequest(http.MethodGet, hotPath, nil), "too many connections"))
}

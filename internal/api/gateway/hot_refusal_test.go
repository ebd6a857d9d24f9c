package gateway

import (
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/datapath/read"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
)

// addHotVideo adds an uncached video of which another node has a replica.
func (fixture *fixture) addHotVideo(sizeBytes int) (path string) {
	id, content := videotest.GenerateVideo(1, 0, sizeBytes)
	fixture.backend.setVideo(id, content)
	fixture.backend.hotIDs.Store(id, true)
	return videoPathPrefix + id.String()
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
		for range viewCount {
			time.Sleep(time.Second / 64)
			gate.ObserveSample(eventloop.Sample{})
			views.Go(func() {
				startedAt := time.Now()
				if actual := sendRequest(http.MethodGet, path); actual.StatusCode != http.StatusOK || time.Since(startedAt) > 100*time.Millisecond {
					t.Errorf("status=%d duration=%v", actual.StatusCode, time.Since(startedAt))
				}
			})
		}
		views.Wait()
	})
}

func TestMemoryShortageAdmitsAViewOfAHotVideo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := admission.NewGate()
		videos, sendRequest := startPipeServer(t, gate)
		path := videos.addHotVideo(1000)
		gate.ObserveMemory(admission.MemorySample{LiveHeapBytes: 2 << 30})
		for range 20 {
			time.Sleep(time.Second / 2)
			expectStatus(t, sendRequest(http.MethodGet, path), http.StatusOK)
			videos.backend.chunks.Clear()
		}
	})
}

func TestExhaustedMemoryRefusesAnUncachedViewOfAHotVideo(t *testing.T) {
	for _, sample := range []admission.MemorySample{
		{LiveHeapBytes: 2<<30 + 1}, {LiveHeapBytes: 385 << 20, OperatorLimitBytes: 384 << 20}, {LiveHeapBytes: 4<<30 + 1, OperatorLimitBytes: 4 << 30},
	} {
		synctest.Test(t, func(t *testing.T) {
			gate := admission.NewGate()
			videos, sendRequest := startPipeServer(t, gate)
			path := videos.addHotVideo(1000)
			gate.ObserveMemory(sample)
			expectProblem(t, sendRequest(http.MethodGet, path), http.StatusServiceUnavailable, "memory allowance")
			sample.LiveHeapBytes -= 2 << 20
			gate.ObserveMemory(sample)
			expectStatus(t, sendRequest(http.MethodGet, path), http.StatusOK)
		})
	}
}

// A small read starts on a loop, which cannot wait for the video's tier.
func TestMemoryShortageDecidesASmallReadByItsTier(t *testing.T) {
	gate := admission.NewGate()
	gate.ObserveMemory(admission.MemorySample{LiveHeapBytes: 2 << 30})
	fixture := startFixture(t, Options{Gate: gate, StartRead: func(*eventloop.Loop, videoid.ID, read.ChunkReceiver) {
		panic("the read has started on a loop")
	}})
	coldPath, _ := fixture.addVideo(2000)
	expectProblem(t, fixture.sendRequest(http.MethodGet, coldPath, nil), http.StatusServiceUnavailable, "memory allowance")
	expectStatus(t, fixture.sendRequest(http.MethodGet, fixture.addHotVideo(1000), nil), http.StatusOK)
}

// The backend would answer the read at once, as it does from another node's replica.
func TestUncachedHotReadIsServedWhileColdReadsHoldEveryConnection(t *testing.T) {
	fixture := startFixture(t, Options{MaxConnections: 1})
	hotPath := fixture.addHotVideo(1000)
	startBlockedRead(fixture, nil)
	fixture.backend.onReadChunk.Store(nil)
	expectStatus(t, fixture.sendRequest(http.MethodGet, hotPath, nil), http.StatusOK)
}

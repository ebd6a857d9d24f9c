package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestRepeatedUploadCheckAsksOneNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const checkCount, regionNodeCount = 100, 3
		search := newUploadSearch(newStubNetwork(t, &wire.FindUploadResponse{IsWaiting: true}, 0))
		search.registerHandler(func(string) bool { return false })
		for range checkCount {
			if !search.findWaitingUpload(t.Context(), "key") {
				t.Fatal("the upload was not found")
			}
		}
		if callCount := maxSearchCallBurst - search.calls.Tokens(); callCount != regionNodeCount+checkCount-1 {
			t.Errorf("callCount=%v", callCount)
		}
	})
}

func TestUploadSearchesHaveALimitedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const checkCount, nodeCount = 1000, 9
		search := newUploadSearch(newStubNetwork(t, &wire.FindUploadResponse{}, 0))
		search.registerHandler(func(string) bool { return false })
		startedAt := time.Now()
		for range checkCount {
			search.findWaitingUpload(t.Context(), "key")
		}
		minDuration := (checkCount*nodeCount - maxSearchCallBurst) / maxSearchCallsPerSecond * time.Second
		if duration := time.Since(startedAt); duration < minDuration {
			t.Errorf("duration=%v minDuration=%v", duration, minDuration)
		}
	})
}

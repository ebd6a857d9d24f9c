//go:build !race

package rpc

import (
	"runtime"
	"testing"
)

// The race detector makes a sync.Pool drop buffers at random.
func TestCallsStayWithinTheirAllocationBudget(t *testing.T) {
	const callCount = 400
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for _, responseBytes := range []int{8300, 256 << 10} {
		runCalls := startCallLoop(t, responseBytes)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		runCalls(callCount, 1)
		runtime.ReadMemStats(&after)
		if allocatedBytes := int(after.TotalAlloc-before.TotalAlloc) / callCount; allocatedBytes > 1024+responseBytes/20 {
			t.Errorf("allocatedBytes=%d per call, responseBytes=%d", allocatedBytes, responseBytes)
		}
	}
}

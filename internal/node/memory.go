package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

// minMemoryLimitBytes exceeds what the standard mix needs, so only a node with full budgets collects earlier.
const minMemoryLimitBytes = 576 << 20

// computeMemoryLimit always leaves room for garbage of half the live heap, so the collector never runs continuously.
func computeMemoryLimit(liveBytes, nonHeapBytes uint64) int64 {
	return int64(max(minMemoryLimitBytes, liveBytes+liveBytes/2+nonHeapBytes))
}

// limitGarbage adapts the runtime's soft memory limit until ctx ends, unless the operator has tuned the collector.
func limitGarbage(ctx context.Context) {
	if os.Getenv("GOMEMLIMIT") != "" || os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
	}
	var limitBytes int64
	wait.RunOnTicks(ctx, time.Second, func() {
		metrics.Read(samples)
		nonHeapBytes := samples[1].Value.Uint64()
		for _, sample := range samples[2:] {
			nonHeapBytes -= sample.Value.Uint64()
		}
		// A change stops the world.
		if nextBytes := computeMemoryLimit(samples[0].Value.Uint64(), nonHeapBytes); nextBytes != limitBytes {
			limitBytes = nextBytes
			debug.SetMemoryLimit(limitBytes)
		}
	})
}

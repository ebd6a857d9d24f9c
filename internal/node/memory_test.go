package node

import (
	"context"
	"log/slog"
	"runtime"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/admission"
)

func TestMemoryShortageEndsWithoutFurtherAllocations(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	t.Setenv("GOGC", "")
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		gate := admission.NewGate()
		node := &process{logger: slog.New(slog.DiscardHandler)}
		go node.limitMemory(ctx, gate, func() int64 { return 0 })

		liveMemory := make([]byte, 1300<<20) // It is never written, so it is not resident.
		runtime.GC()
		time.Sleep(2 * memorySampleInterval)
		if !gate.HasMemoryShortage() {
			t.Errorf("no shortage at liveBytes=%d", len(liveMemory))
		}
		runtime.KeepAlive(liveMemory)
		time.Sleep(2 * maxLiveHeapAge)
		if gate.HasMemoryShortage() {
			t.Error("the shortage outlasts its cause")
		}
	})
}

func TestIndexesCauseNoMemoryShortage(t *testing.T) {
	locatorBytes := int64(2 << 30)
	replicaCount := 2 << 20
	indexes := &indexEstimator{
		getLocatorBytes:   func() int64 { return locatorBytes },
		getCacheHeapBytes: func() int64 { return 2 << 30 },
		countReplicas:     func() int { return replicaCount },
	}
	gate := admission.NewGate()
	checkShortage := func(liveHeapBytes int64, expectsShortage bool) {
		t.Helper()
		gate.ObserveMemory(admission.MemorySample{LiveHeapBytes: liveHeapBytes, IndexBytes: indexes.estimateBytes()})
		if gate.HasMemoryShortage() != expectsShortage {
			t.Errorf("liveHeapBytes=%d locatorBytes=%d expectsShortage=%t", liveHeapBytes, locatorBytes, expectsShortage)
		}
	}
	checkShortage(7<<30, false)
	checkShortage(8<<30, true)

	// The records leave, and the tables keep their capacity.
	locatorBytes = 0
	replicaCount = 0
	checkShortage(7<<30, false)
}

package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/time/rate"

	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	memorySampleInterval       = time.Second
	nearShortageSampleInterval = 50 * time.Millisecond
	// maxLiveHeapAge applies during a shortage. A node that refuses requests allocates too little to start a
	// collection, and only a collection shows that the shortage has ended.
	maxLiveHeapAge = time.Second
	// replicaHeapBytes covers a replica's elements in the tables of its volume, of localstore and of the demotion scheduler.
	replicaHeapBytes = 1 << 10
)

// indexEstimator computes admission.MemorySample.IndexBytes. One goroutine uses it.
type indexEstimator struct {
	getLocatorBytes, getCacheHeapBytes func() int64
	countReplicas                      func() int
	// peakRecordBytes never falls, because the tables keep their capacity when records leave.
	peakRecordBytes int64
}

func (estimator *indexEstimator) estimateBytes() int64 {
	recordBytes := estimator.getLocatorBytes() + int64(estimator.countReplicas())*replicaHeapBytes
	estimator.peakRecordBytes = max(estimator.peakRecordBytes, recordBytes)
	return estimator.peakRecordBytes + estimator.getCacheHeapBytes()
}

// sampleMemory also returns the number of completed garbage collections.
func sampleMemory(indexBytes int64) (sample admission.MemorySample, collectionCount uint64) {
	values := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"},
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(values)
	sample = admission.MemorySample{
		LiveHeapBytes: int64(values[1].Value.Uint64()), NonHeapBytes: int64(values[2].Value.Uint64()), IndexBytes: indexBytes,
	}
	for _, heapClass := range values[3:] {
		sample.NonHeapBytes -= int64(heapClass.Value.Uint64())
	}
	return sample, values[0].Value.Uint64()
}

// limitMemory passes the memory in use to gate until ctx ends. It also adapts the runtime's soft limit, unless the
// operator has tuned the collector.
func (process *process) limitMemory(ctx context.Context, gate *admission.Gate, getIndexBytes func() int64) {
	var operatorLimitBytes int64
	if os.Getenv("GOMEMLIMIT") != "" {
		operatorLimitBytes = debug.SetMemoryLimit(-1) // A negative argument only reads the limit.
	}
	isTuned := os.Getenv("GOMEMLIMIT") != "" || os.Getenv("GOGC") != ""
	warnings := rate.Sometimes{Interval: time.Minute}
	var limitBytes int64
	var previousCollectionCount uint64
	var collectedAt time.Time
	for interval := memorySampleInterval; wait.SleepUntilTick(ctx, interval); {
		if gate.HasMemoryShortage() && time.Since(collectedAt) >= maxLiveHeapAge {
			runtime.GC()
		}
		sample, collectionCount := sampleMemory(getIndexBytes())
		if collectionCount != previousCollectionCount {
			previousCollectionCount = collectionCount
			collectedAt = time.Now()
		}
		sample.OperatorLimitBytes = operatorLimitBytes
		gate.ObserveMemory(sample)
		if gate.HasMemoryShortage() {
			warnings.Do(func() {
				process.logger.Warn("refusing uploads and cache misses of cold videos to stay within the memory allowance", "used_bytes", sample.GetUsedBytes())
			})
		}
		// A change stops the world.
		if nextBytes := sample.ComputeSoftLimit(); nextBytes != limitBytes && !isTuned {
			limitBytes = nextBytes
			debug.SetMemoryLimit(limitBytes)
		}
		interval = memorySampleInterval
		if sample.IsNearShortage() {
			interval = nearShortageSampleInterval
		}
	}
}

package admission

import "sync/atomic"

// A node keeps its memory within 2 GiB, besides its cache and its indexes. Each use has its own budget, so that
// none waits for another, but together the budgets exceed that allowance. So the node also measures their sum. Above
// maxUsedMemoryBytes it refuses new uploads and uncached views of cold videos, and its collector keeps garbage below
// maxSoftLimitBytes. It refuses an uncached view of a hot video only above the whole allowance.
//
// The 512 MiB between the two are for work that starts regardless, mostly the fragments of large videos.
// journal/memory-allowance.md has the measurements.
const (
	maxUsedMemoryBytes = 1280 << 20
	maxSoftLimitBytes  = 1792 << 20
	allowanceBytes     = 2 << 30
	// minShortageBytes exceeds the use of an idle node, so that no GOMEMLIMIT makes a shortage permanent.
	minShortageBytes = 128 << 20
	// minSoftLimitBytes exceeds what the standard mix needs, so only a node with full budgets collects earlier.
	minSoftLimitBytes = 576 << 20
	// The limit always leaves room for garbage of 1/minGarbageDivisor of the live heap, so the collector never runs continuously.
	minGarbageDivisor = 12
)

// MemorySample describes the memory of the Go runtime, which excludes the cached chunks.
type MemorySample struct {
	LiveHeapBytes      int64 // At the latest garbage collection.
	NonHeapBytes       int64 // Stacks, fragmentation and the runtime's metadata.
	IndexBytes         int64 // The part of the heap that grows with the stored records and the cache. No refusal frees it.
	OperatorLimitBytes int64 // GOMEMLIMIT, or 0. It replaces maxSoftLimitBytes.
}

// GetUsedBytes returns the memory that counts toward the allowance, and that no collection would free.
func (sample MemorySample) GetUsedBytes() int64 {
	exemptBytes := max(sample.IndexBytes, sample.OperatorLimitBytes-maxSoftLimitBytes)
	return sample.LiveHeapBytes + sample.NonHeapBytes - exemptBytes
}

// getShortageBytes returns the value of GetUsedBytes above which the node refuses work. It keeps its proportion to an
// OperatorLimitBytes below maxSoftLimitBytes.
func (sample MemorySample) getShortageBytes() int64 {
	if sample.OperatorLimitBytes == 0 || sample.OperatorLimitBytes >= maxSoftLimitBytes {
		return maxUsedMemoryBytes
	}
	return max(sample.OperatorLimitBytes*maxUsedMemoryBytes/maxSoftLimitBytes, minShortageBytes)
}

// getExhaustionBytes returns the value of GetUsedBytes above which no memory is left: the allowance, or OperatorLimitBytes.
func (sample MemorySample) getExhaustionBytes() int64 {
	if sample.OperatorLimitBytes == 0 {
		return allowanceBytes
	}
	return sample.getShortageBytes() * maxSoftLimitBytes / maxUsedMemoryBytes
}

// IsNearShortage reports whether one second of new requests could cause a shortage.
func (sample MemorySample) IsNearShortage() bool {
	return sample.GetUsedBytes() > sample.getShortageBytes()/2
}

// ComputeSoftLimit returns the argument of debug.SetMemoryLimit. It allows garbage of half the live heap, if that fits.
func (sample MemorySample) ComputeSoftLimit() int64 {
	retainedBytes := sample.LiveHeapBytes + sample.NonHeapBytes
	limitBytes := min(retainedBytes+sample.LiveHeapBytes/2, maxSoftLimitBytes+sample.IndexBytes)
	return max(limitBytes, retainedBytes+sample.LiveHeapBytes/minGarbageDivisor, minSoftLimitBytes)
}

// memoryGate is the part of a Gate that admits requests by the memory in use.
type memoryGate struct{ hasShortage, isExhausted atomic.Bool }

// ObserveMemory starts or ends a shortage.
func (gate *memoryGate) ObserveMemory(sample MemorySample) {
	gate.hasShortage.Store(sample.GetUsedBytes() > sample.getShortageBytes())
	gate.isExhausted.Store(sample.GetUsedBytes() > sample.getExhaustionBytes())
}

// IsMemoryExhausted reports whether to refuse the uncached starts of hot videos too.
func (gate *memoryGate) IsMemoryExhausted() bool { return gate.isExhausted.Load() }

// HasMemoryShortage reports whether to refuse uploads, and the uncached starts of cold videos.
func (gate *memoryGate) HasMemoryShortage() bool { return gate.hasShortage.Load() }

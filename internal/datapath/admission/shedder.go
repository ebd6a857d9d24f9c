package admission

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// targetLookupLatency is two waits for a core. A cold read has about seven, so above it cold reads miss
	// their limit of 200 ms anyway, and hot reads approach theirs.
	targetLookupLatency = 22 * time.Millisecond
	// maxLookupError bounds the weight of one lookup, in multiples of targetLookupLatency beyond it.
	maxLookupError = 3
	// Shedding starts at an excess of toleratedExcess, so a short stall sheds nothing, and is complete at maxExcess.
	toleratedExcess = 400 * time.Millisecond
	maxExcess       = 800 * time.Millisecond
	// maxLookupInterval is the interval above which cold reads cost too little to be worth shedding.
	maxLookupInterval = 40 * time.Millisecond
	// minReadsPerLookup keeps a load of mostly cold reads, which the resolvers' windows pace, from being shed.
	minReadsPerLookup = 4
)

// Shedder refuses cold reads at their gateway while its region lacks the cores to serve hot reads in time.
// Its signal is the latency of the lookups that found those videos cold, which read no video bytes. It sheds
// the share that holds their mean at targetLookupLatency. The zero value is ready, and is safe for concurrent use.
type Shedder struct {
	readCount atomic.Int64 // Since sampledAt.

	mutex          sync.Mutex
	sampledAt      time.Time
	readsPerLookup float64       // A moving average.
	excess         time.Duration // The integral over time of the latency's relative error.
	shedDebt       time.Duration // A read is shed for each maxExcess-toleratedExcess.
}

// CountRead counts a served read of any video.
func (shedder *Shedder) CountRead() { shedder.readCount.Add(1) }

// ShouldShed takes a lookup that ended at now, and reports whether to refuse its read.
func (shedder *Shedder) ShouldShed(latency time.Duration, now time.Time) bool {
	shedder.mutex.Lock()
	defer shedder.mutex.Unlock()
	interval, relativeError := now.Sub(shedder.sampledAt), min(float64(latency)/float64(targetLookupLatency)-1, maxLookupError)
	shedder.readsPerLookup += (float64(shedder.readCount.Swap(0)) - shedder.readsPerLookup) / 64
	if interval > maxLookupInterval+latency || shedder.readsPerLookup < minReadsPerLookup {
		relativeError = -1
	} else {
		interval = min(interval, maxLookupInterval)
	}
	shedder.sampledAt = now
	shedder.excess = min(max(shedder.excess+time.Duration(relativeError*float64(min(interval, maxExcess))), 0), maxExcess)
	if shedder.shedDebt += max(shedder.excess-toleratedExcess, 0); shedder.shedDebt < maxExcess-toleratedExcess {
		return false
	}
	shedder.shedDebt -= maxExcess - toleratedExcess
	return true
}

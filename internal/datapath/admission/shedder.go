package admission

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// targetLookupLatency is two waits for a core. A cold read has about seven, so above it cold reads miss
	// their limit of 200 ms anyway, and hot reads approach theirs.
	targetLookupLatency = 20 * time.Millisecond
	// maxLookupError bounds the weight of one lookup, in multiples of targetLookupLatency beyond it.
	maxLookupError = 3
	// Shedding starts at an excess of toleratedExcess, so a short stall sheds nothing, and is complete at maxExcess.
	toleratedExcess = 400 * time.Millisecond
	maxExcess       = 800 * time.Millisecond
	// maxLookupInterval is the interval above which cold reads cost too little to be worth shedding.
	maxLookupInterval = 40 * time.Millisecond
	// minReadsPerLookup keeps a load of mostly cold reads, which the resolvers' windows pace, from being shed.
	minReadsPerLookup = 4
	// maxReadsPerLookup keeps the reads before such a load from counting for long.
	maxReadsPerLookup = 100
)

// Shedder refuses cold reads at their gateway while its region lacks the cores to serve hot reads in time.
// Its signal is the latency of the lookups that found those videos cold, which read no video bytes. It sheds
// the share that holds their mean at targetLookupLatency. It is safe for concurrent use.
type Shedder struct {
	// GetSchedulingDelay tells a lack of cores from a slow link, for which shedding would free nothing.
	GetSchedulingDelay func() time.Duration

	readCount atomic.Int64 // Since sampledAt.

	mutex          sync.Mutex
	sampledAt      time.Time
	readsPerLookup float64       // A moving average.
	lookupInterval time.Duration // A moving average.
	excess         time.Duration // The integral over time of the latency's relative error.
	shedDebt       float64       // In reads.
}

// CountRead counts a served read of any video.
func (shedder *Shedder) CountRead() { shedder.readCount.Add(1) }

// IsArmed reports whether the present load is one that the Shedder would shed from.
func (shedder *Shedder) IsArmed(now time.Time) bool {
	shedder.mutex.Lock()
	defer shedder.mutex.Unlock()
	return shedder.isArmedLocked(now)
}

func (shedder *Shedder) isArmedLocked(now time.Time) bool {
	return shedder.readsPerLookup >= minReadsPerLookup && shedder.lookupInterval <= maxLookupInterval &&
		now.Sub(shedder.sampledAt) < maxExcess && shedder.GetSchedulingDelay() > minPacedDelay
}

// ShouldShed takes a lookup that ended at now, and reports whether to refuse its read.
func (shedder *Shedder) ShouldShed(latency time.Duration, now time.Time) bool {
	shedder.mutex.Lock()
	defer shedder.mutex.Unlock()
	interval, relativeError := now.Sub(shedder.sampledAt), min(float64(latency)/float64(targetLookupLatency)-1, maxLookupError)
	shedder.readsPerLookup += (float64(min(shedder.readCount.Swap(0), maxReadsPerLookup)) - shedder.readsPerLookup) / 64
	shedder.lookupInterval += (min(interval, maxExcess) - shedder.lookupInterval) / 64
	isArmed := shedder.isArmedLocked(now)
	if shedder.sampledAt = now; !isArmed {
		shedder.excess = 0
		return false
	}
	shedder.excess = min(max(shedder.excess+time.Duration(relativeError*float64(min(interval, maxLookupInterval))), 0), maxExcess)
	if shedder.excess <= toleratedExcess {
		return false
	}
	// The run queues integrate the excess load too, so without the proportional term the latency would oscillate.
	share := float64(shedder.excess-toleratedExcess)/float64(maxExcess-toleratedExcess) + relativeError/2
	if shedder.shedDebt += min(max(share, 0), 1); shedder.shedDebt < 1 {
		return false
	}
	shedder.shedDebt--
	return true
}

package rpc

import (
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/transport/health"
)

const (
	// dialSampleCount is the number of recent dials within the region whose median duration describes a working peer.
	dialSampleCount = 15
	// stalledDialFactor, times that median, is the duration after which a dial is slow because of its own peer.
	stalledDialFactor = 4
)

// dialDurations distinguishes a few stalled peers from a region in which all handshakes are slow. It is safe for concurrent use.
type dialDurations struct {
	mutex   sync.Mutex
	samples []time.Duration
}

func (durations *dialDurations) addSample(duration time.Duration) {
	durations.mutex.Lock()
	defer durations.mutex.Unlock()
	durations.samples = append(durations.samples[max(len(durations.samples)+1-dialSampleCount, 0):], duration)
}

// getStallTimeout returns how long a dial may count toward maxLimitedDialCount. Before the first sample there is no timeout.
func (durations *dialDurations) getStallTimeout() (timeout time.Duration, hasTimeout bool) {
	durations.mutex.Lock()
	defer durations.mutex.Unlock()
	if len(durations.samples) == 0 {
		return 0, false
	}
	sorted := slices.Sorted(slices.Values(durations.samples))
	return max(stalledDialFactor*sorted[len(sorted)/2], health.UnresponsiveTimeout), true
}

// scheduleDialSlotRelease releases an acquired slot of limitedDials at the stall timeout, or at the call of its result if that is
// earlier. Otherwise the dials to a stalled rack would delay those to working peers for all of handshakeGracePeriod.
func (transport *Transport) scheduleDialSlotRelease() (releaseSlot func()) {
	releaseOnce := sync.OnceFunc(func() { transport.limitedDials.Release(1) })
	timeout, hasTimeout := transport.dialDurations.getStallTimeout()
	if !hasTimeout {
		return releaseOnce
	}
	timer := time.AfterFunc(timeout, releaseOnce)
	return func() {
		timer.Stop()
		releaseOnce()
	}
}

package health

import (
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

const (
	// A response is late once it has taken toleranceFactor times the median, beyond the round trip.
	toleranceFactor = 3
	// The estimates start here, and reach any real value within about fifty responses.
	initialDelay      = 10 * time.Millisecond
	initialTimePerMiB = 64 * time.Millisecond
)

// Latency estimates how long the peers of one region take to answer reads, as
//
//	round trip + delay + bytes / throughput
//
// Both terms are medians, so a few slow peers do not hide themselves by raising them. The zero value is
// ready, and is safe for concurrent use.
type Latency struct {
	delay, timePerMiB median
}

// AddSample takes the latency of a response of sizeBytes, beyond the round trip.
func (latency *Latency) AddSample(sizeBytes int64, excess time.Duration) {
	if sizeBytes <= videoid.SmallBytes {
		latency.delay.addSample(excess, initialDelay)
		return
	}
	transferTime := excess - latency.delay.getValue(initialDelay)
	latency.timePerMiB.addSample(transferTime*(1<<10)/time.Duration(sizeBytes>>10), initialTimePerMiB)
}

// Predict returns the usual latency of a response of sizeBytes, beyond the round trip.
func (latency *Latency) Predict(sizeBytes int64) time.Duration {
	delay := latency.delay.getValue(initialDelay)
	if sizeBytes <= videoid.SmallBytes {
		return delay
	}
	return delay + latency.timePerMiB.getValue(initialTimePerMiB)*time.Duration(sizeBytes>>10)/(1<<10)
}

// GetLatencyLimit returns the latency above which a response is late, if usual is that of its peers.
// Both exclude the round trip.
func GetLatencyLimit(usual time.Duration) time.Duration { return suspectMargin + toleranceFactor*usual }

// median tracks the median of a stream by moving a sixteenth toward each sample. Concurrent samples may
// overwrite each other, which only drops one.
type median struct{ nanoseconds atomic.Int64 }

func (median *median) getValue(initial time.Duration) time.Duration {
	if value := median.nanoseconds.Load(); value != 0 {
		return time.Duration(value)
	}
	return initial
}

func (median *median) addSample(sample, initial time.Duration) {
	value := median.getValue(initial)
	step := value / 16
	median.nanoseconds.Store(int64(max(min(max(sample, value-step), value+step), time.Microsecond)))
}

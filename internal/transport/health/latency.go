package health

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/latency"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

const (
	// toleranceFactor is the multiple of the usual queue delay for which no peer is blamed.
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
	delay, timePerMiB latency.Median
}

// AddSample takes the latency of a response of sizeBytes, beyond the round trip.
func (estimate *Latency) AddSample(sizeBytes int64, excess time.Duration) {
	if sizeBytes <= videoid.SmallBytes {
		estimate.delay.AddSample(excess, initialDelay)
		return
	}
	transferTime := excess - estimate.delay.GetValue(initialDelay)
	estimate.timePerMiB.AddSample(transferTime*(1<<10)/time.Duration(sizeBytes>>10), initialTimePerMiB)
}

// Predict returns the usual latency of a response of sizeBytes, beyond the round trip.
func (estimate *Latency) Predict(sizeBytes int64) time.Duration {
	delay := estimate.delay.GetValue(initialDelay)
	if sizeBytes <= videoid.SmallBytes {
		return delay
	}
	return delay + estimate.timePerMiB.GetValue(initialTimePerMiB)*time.Duration(sizeBytes>>10)/(1<<10)
}

// GetLatencyLimit returns the latency above which a response is late, if usual is that of its peers.
// Both exclude the round trip.
func GetLatencyLimit(usual time.Duration) time.Duration { return latency.GetLateLimit(usual) }

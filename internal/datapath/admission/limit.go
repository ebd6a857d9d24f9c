package admission

import "time"

const (
	initialLimitBytes = 16 << 20
	// maxLimitBytes bounds the memory of the operations in progress.
	maxLimitBytes = 64 << 20
	// There is congestion while more than maxSlowShare of the recent operations were slow. A busy cluster
	// always has some, and shedding for those would only turn them into failures.
	maxSlowShare = 0.25
	// The share is averaged over one window of operations, within these counts.
	minSampleCount = 4
	maxSampleCount = 32
)

// byteLimit adapts the size of a Window to the latency of its operations.
type byteLimit struct {
	bytes       int64
	slowShare   float64
	decreasedAt time.Time
}

// addSample takes an operation that ended at now. activeBytes includes it.
func (limit *byteLimit) addSample(operation Operation, latency time.Duration, activeBytes int64, now time.Time) {
	cost := operation.getCost()
	weight := 1 / float64(min(max(activeBytes/cost, minSampleCount), maxSampleCount))
	limit.slowShare -= weight * limit.slowShare
	if latency <= operation.TargetLatency {
		// The limit doubles per round trip far from congestion, and grows by one operation near it.
		increase := cost
		if limit.slowShare > maxSlowShare/4 {
			increase = cost * cost / max(limit.bytes, cost)
		}
		// No latency was measured above activeBytes, and a limit far above it would admit the whole start of a flood.
		limit.bytes = min(limit.bytes+increase, max(initialLimitBytes, 2*activeBytes), maxLimitBytes)
		return
	}
	// Only an operation that started under the present limit says anything about it.
	if limit.slowShare += weight; limit.slowShare > maxSlowShare && now.Sub(limit.decreasedAt) > latency {
		// The throughput is activeBytes per latency, so by Little's law this limit meets the target.
		factor := max(float64(operation.TargetLatency)/float64(latency), 0.5) * 0.9
		// The last operations of a burst end in a nearly empty window, so activeBytes alone could be far too low.
		usedBytes := max(min(limit.bytes, activeBytes), limit.bytes/2)
		limit.bytes, limit.decreasedAt = max(int64(factor*float64(usedBytes)), 1), now
	}
}

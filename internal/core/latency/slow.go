package latency

import "time"

// The methods of this file serve a caller that has its own hedge rule, and also knows of sources without timing them.

const (
	// VerdictPeriod is how long a mean does not decay after a late verdict, unless a sample follows. The caller may have no other
	// evidence, and would pay for the next with a hedge.
	VerdictPeriod = 10 * time.Second
	// lateVerdictFactor is the sample of a late verdict, in slow limits. At maxSampleWeight, one stays just below the limit.
	lateVerdictFactor = 2.75
)

// RecordVerdict takes a request whose duration is no sample, such as a large transfer. Two late ones in a row make the source
// slow if Model.SlowSampleWeight is at least a quarter.
func (source *Source) RecordVerdict(isLate bool, now time.Duration) {
	if !isLate {
		source.addSample(source.model.GetTypicalLatency(), now)
		return
	}
	source.addSample(time.Duration(lateVerdictFactor*float64(source.model.getSlowLimit())), now)
	source.own.sampledAt.setTime(now + VerdictPeriod)
}

// MarkSlow makes the source slow, but not its machine. The mark decays after period. Unlike RecordFailure, it is undone by
// timely responses.
func (source *Source) MarkSlow(period, now time.Duration) {
	source.own.meanNanoseconds.Store(int64(source.own.getMean(source.model, maxSampleFactor*source.model.getSlowLimit(), now)))
	source.own.sampledAt.setTime(now + period)
}

// MayBeSlow is false if GetSlowLatency is 0 at any time, which saves the caller a reading of its clock.
func (source *Source) MayBeSlow() bool {
	return time.Duration(max(source.own.meanNanoseconds.Load(), source.machine.meanNanoseconds.Load())) > source.model.getSlowLimit()
}

// GetSlowLatency returns the mean latency of a slow source or of its machine, and 0 for any other. It ignores the present
// silence, so a first stall does not change it.
func (source *Source) GetSlowLatency(now time.Duration) time.Duration {
	slowLimit := source.model.getSlowLimit()
	if mean := source.machine.getMean(source.model, source.own.getMean(source.model, slowLimit, now), now); mean > slowLimit {
		return mean
	}
	return 0
}

// IsSilent reports whether a response of the source or of its machine is late now.
func (source *Source) IsSilent(now time.Duration) bool {
	return source.getLongestSilence(now) >= source.model.getLateLimit()
}

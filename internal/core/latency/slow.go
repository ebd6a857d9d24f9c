package latency

import "time"

// The methods of this file serve a caller that has its own hedge rule, and also knows of sources without timing them.

// RecordVerdict takes a request whose duration is no sample, such as a large transfer. Two late ones in a row make the source
// slow if Model.SlowSampleWeight is at least a quarter.
func (source *Source) RecordVerdict(isLate bool, now time.Duration) {
	sample := source.model.GetTypicalLatency()
	if isLate {
		sample = maxSampleFactor * source.model.getSlowLimit()
	}
	source.addSample(sample, now)
}

// MarkSlow makes the source slow, but not its machine. Unlike RecordFailure, it is undone by timely responses.
func (source *Source) MarkSlow(now time.Duration) {
	source.own.meanNanoseconds.Store(int64(source.own.getMean(source.model, maxSampleFactor*source.model.getSlowLimit(), now)))
	source.own.sampledAt.setTime(now)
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

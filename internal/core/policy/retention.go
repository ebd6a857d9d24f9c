package policy

import (
	"sort"
	"time"
)

// maxRetentionHalfLives bounds a prediction, because the mean size and evictions from the table also move a release.
const maxRetentionHalfLives = 4

// PredictRetention returns the time until ShouldRelease holds if the video is not read again, as a multiple of
// resolution. Reads only lengthen it, so it is a lower bound until GetRevision or the pin changes.
func (e *Engine) PredictRetention(video Video, replica Replica, now time.Time, resolution time.Duration) time.Duration {
	isReleasedAfter := func(stepCount int) bool {
		return e.ShouldRelease(video, replica, now.Add(time.Duration(stepCount)*resolution))
	}
	if isReleasedAfter(0) {
		return 0
	}
	stepCount := max(int(maxRetentionHalfLives*e.config.HalfLife/resolution), 1)
	if isReleasedAfter(stepCount) {
		stepCount = sort.Search(stepCount, isReleasedAfter)
	}
	return time.Duration(stepCount) * resolution
}

// GetRevision returns a number that changes with each reset or higher price, which can shorten a retention.
func (e *Engine) GetRevision() uint64 { return e.revision }

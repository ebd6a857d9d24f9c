package admission

import (
	"math"
	"time"
)

// Queues absorb a burst of cold views, and refuse only what overflows. In a lasting overload they would stay full, and
// make every view late. So an overloaded gateway lets no new view wait. If it lacks cores, it also starts one only while
// few of its fetches are in progress. See journal/lasting-overloads.md.
const (
	// A gateway is overloaded while minRefusedShare of its cold views in about refusalPeriod were refused, and at least
	// minRefusedCount.
	refusalPeriod   = time.Second
	minRefusedShare = 0.1
	minRefusedCount = 2.5
	// It is overloaded too after minBacklogTime with a backlog: many fetches for each processor, and a signal that is
	// backlogFactor times its target. A pool of workers with one connection each seldom has that many.
	minBacklogTime                           = 500 * time.Millisecond
	backlogFactor                            = 5
	minJobBacklogCount, minStartBacklogCount = 32, 128

	// The signals are the mean wait of a viewer's oldest job, and the mean latency of a first chunk beyond one round trip
	// between regions, over signalPeriod.
	targetJobQueueTime = 15 * time.Millisecond
	targetStartDelay   = 60 * time.Millisecond
	signalPeriod       = 200 * time.Millisecond
	// The logarithm of the limit changes by their relative error in each limitPeriod.
	limitPeriod = time.Second
	// minFetchLimit is the lowest limit for each processor.
	minFetchLimit = 4
	// saturationLifetime bridges the samples in which the limit has left the cores some idle time.
	saturationLifetime = 2 * time.Second
	// maxHotMissShare is the share of hot videos among the small misses up to which all are presumed to be cold.
	maxHotMissShare = 0.02
)

// viewLimiter is the state machine that admits a gateway's cold views.
type viewLimiter struct {
	processorCount int
	fetchCount     int // Of viewers, in progress. A paused viewer has none.
	fetchLimit     float64

	// These decay with refusalPeriod.
	admittedCount, refusedCount, hotCount float64
	// These decay with signalPeriod.
	startCount, startDelaySeconds float64
	jobQueueTime                  time.Duration

	updatedAt, jobSampledAt, saturationEndsAt time.Duration
	backlogTime                               time.Duration // For how long there has been one.
}

func computeDecay(elapsed, period time.Duration) float64 {
	return math.Exp(-elapsed.Seconds() / period.Seconds())
}

func (limiter *viewLimiter) isOverloaded() bool {
	return limiter.backlogTime >= minBacklogTime ||
		limiter.refusedCount >= max(minRefusedCount, minRefusedShare*(limiter.admittedCount+limiter.refusedCount))
}

func (limiter *viewLimiter) isLimiting() bool {
	return limiter.updatedAt < limiter.saturationEndsAt && limiter.isOverloaded()
}

func (limiter *viewLimiter) areMissesCold() bool {
	return limiter.hotCount < maxHotMissShare*limiter.admittedCount
}

// advanceClock precedes every other method. Unless isSaturated, a delay is that of a link, a disk or a fault.
func (limiter *viewLimiter) advanceClock(now time.Duration, isSaturated bool) {
	elapsed := max(now-limiter.updatedAt, 0)
	limiter.updatedAt += elapsed
	decay := computeDecay(elapsed, refusalPeriod)
	limiter.admittedCount *= decay
	limiter.refusedCount *= decay
	limiter.hotCount *= decay
	decay = computeDecay(elapsed, signalPeriod)
	limiter.startCount *= decay
	limiter.startDelaySeconds *= decay
	limiter.jobQueueTime = time.Duration(decay * float64(limiter.jobQueueTime))

	var jobLoad, startLoad float64 // As multiples of their targets.
	if isSaturated {
		limiter.saturationEndsAt = now + saturationLifetime
		jobLoad = float64(limiter.jobQueueTime) / float64(targetJobQueueTime)
		startLoad = limiter.startDelaySeconds / (limiter.startCount + 1) / targetStartDelay.Seconds()
	}
	elapsed = min(elapsed, signalPeriod)
	limiter.backlogTime += elapsed
	if count := limiter.fetchCount / limiter.processorCount; (jobLoad < backlogFactor || count < minJobBacklogCount) &&
		(startLoad < backlogFactor || count < minStartBacklogCount) {
		limiter.backlogTime = 0
	}
	limiter.adaptLimit(min(max(jobLoad, startLoad), maxRelativeError)-1, elapsed.Seconds()/limitPeriod.Seconds())
}

// adaptLimit takes the signals of the latest step, whose length is weight times limitPeriod.
func (limiter *viewLimiter) adaptLimit(relativeError, weight float64) {
	count := float64(limiter.fetchCount)
	switch isLimiting := limiter.isLimiting(); {
	case !isLimiting && relativeError < 0: // An overload starts with the number that the cores have served in time.
		limiter.fetchLimit += weight * (count - limiter.fetchLimit)
	// The signals say nothing about a limit that is unused, or that the earlier backlog still exceeds.
	case isLimiting && (relativeError < 0 && count >= limiter.fetchLimit/2 || relativeError > 0 && count <= 1.5*limiter.fetchLimit):
		limiter.fetchLimit *= math.Exp(-relativeError * weight)
	}
	limiter.fetchLimit = max(limiter.fetchLimit, float64(minFetchLimit*limiter.processorCount))
}

// addJobSample bounds the weight of a sample, because an idle loop takes none.
func (limiter *viewLimiter) addJobSample(queueTime time.Duration) {
	weight := 1 - computeDecay(min(limiter.updatedAt-limiter.jobSampledAt, maxSampleInterval), signalPeriod)
	limiter.jobSampledAt = limiter.updatedAt
	limiter.jobQueueTime += time.Duration(weight * float64(queueTime))
}

// hasRoom reports whether fetchCount fetches may be in progress.
func (limiter *viewLimiter) hasRoom(fetchCount int) bool {
	return !limiter.isLimiting() || float64(fetchCount) <= limiter.fetchLimit
}

// addStart bounds the weight of one view that has met a fault.
func (limiter *viewLimiter) addStart(delay time.Duration) {
	limiter.admittedCount++
	limiter.startCount++
	limiter.startDelaySeconds += min(max(delay, 0), 2*backlogFactor*targetStartDelay).Seconds()
}

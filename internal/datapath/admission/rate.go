package admission

import (
	"math"
	"time"

	"github.com/coralreel/coralreel/internal/platform/workclass"
)

const (
	// The logarithm of a rate changes by the scheduling delay's relative error in each ratePeriod.
	ratePeriod = 150 * time.Millisecond
	// saturatedDelay is the excess over a class's target at which its rate may fall to the minimum.
	saturatedDelay = 12 * time.Millisecond
	// maxRateHeadroom bounds a rate as a multiple of the throughput, above which no delay was measured.
	maxRateHeadroom         = 2
	unlimitedBytesPerSecond = 1 << 40
	// minSleepTime saves the wake-ups of shorter waits, whose cost accumulates instead.
	minSleepTime = 2 * time.Millisecond
)

// ratePolicy is the priority of a class. One with a lower targetDelay slows down first.
type ratePolicy struct {
	targetDelay time.Duration
	// minBytesPerSecond keeps the class from starving, and initialBytesPerSecond is its rate after a pause.
	minBytesPerSecond, initialBytesPerSecond float64
	// viewShare of the rate goes to new views during a backlog. The rest drains the queue.
	viewShare float64
}

// getRatePolicy gives each class a minimum of a few percent of a core. That of background work is 8 videos of the
// mean size, so that repair keeps up. Only uploads start slowly, because most of their cost follows on other nodes.
func getRatePolicy(class workclass.Class) ratePolicy {
	return [workclass.Count]ratePolicy{
		workclass.Hot:        {10 * time.Millisecond, 32 << 20, unlimitedBytesPerSecond, 0.75},
		workclass.Started:    {6 * time.Millisecond, 8 << 20, unlimitedBytesPerSecond, 0.125},
		workclass.Upload:     {2 * time.Millisecond, 1 << 20, 28 << 20, 0},
		workclass.Batch:      {2 * time.Millisecond, 8 << 20, unlimitedBytesPerSecond, 0},
		workclass.Background: {2 * time.Millisecond, 64 << 20, unlimitedBytesPerSecond, 0},
	}[class]
}

// byteRate adapts the rate of one class, so that the scheduling delay stays near its target.
type byteRate struct {
	ratePolicy
	bytesPerSecond         float64
	recentBytes            float64 // Decays with ratePeriod.
	unpaidViewBytes        float64
	updatedAt, nextStartAt time.Time
}

func (rate *byteRate) addSample(now time.Time, schedulingDelay time.Duration) {
	elapsed := min(now.Sub(rate.updatedAt), time.Minute)
	rate.updatedAt = now
	rate.recentBytes *= math.Exp(-elapsed.Seconds() / ratePeriod.Seconds())
	rate.unpaidViewBytes = max(rate.unpaidViewBytes-rate.viewShare*rate.bytesPerSecond*elapsed.Seconds(), 0)
	maxRate := maxRateHeadroom * rate.recentBytes / ratePeriod.Seconds()
	minRate := rate.minBytesPerSecond
	if excessDelay := schedulingDelay - rate.targetDelay; excessDelay > 0 {
		elapsed = min(elapsed, maxSampleInterval)
		// Other programs may cause the delay, so a small excess never causes a low rate.
		minRate = min(minRate*max(saturatedDelay.Seconds()/excessDelay.Seconds(), 1), rate.bytesPerSecond)
	} else {
		maxRate = max(maxRate, rate.initialBytesPerSecond)
	}
	relativeError := schedulingDelay.Seconds()/rate.targetDelay.Seconds() - 1
	factor := math.Exp(-relativeError * elapsed.Seconds() / ratePeriod.Seconds())
	rate.bytesPerSecond = max(min(rate.bytesPerSecond*factor, maxRate), minRate)
}

// tryStartBytes charges sizeBytes and returns 0, or returns the time until the previous ones are paid for.
func (rate *byteRate) tryStartBytes(now time.Time, schedulingDelay time.Duration, sizeBytes int64) time.Duration {
	rate.addSample(now, schedulingDelay)
	// A sleep ends late by about the delay, which must not lower the rate.
	sleepTime := max(rate.nextStartAt.Sub(now), -min(4*schedulingDelay, maxSampleInterval))
	if sleepTime >= minSleepTime {
		return sleepTime
	}
	rate.recentBytes += float64(sizeBytes)
	rate.nextStartAt = now.Add(sleepTime + time.Duration(float64(sizeBytes)/rate.bytesPerSecond*float64(time.Second)))
	return 0
}

// tryStartView charges sizeBytes, unless the previous views need more than ratePeriod at viewShare of the rate.
func (rate *byteRate) tryStartView(now time.Time, schedulingDelay time.Duration, sizeBytes int64) bool {
	rate.addSample(now, schedulingDelay)
	if rate.unpaidViewBytes > rate.viewShare*rate.bytesPerSecond*ratePeriod.Seconds() {
		return false
	}
	rate.unpaidViewBytes += float64(sizeBytes)
	return true
}

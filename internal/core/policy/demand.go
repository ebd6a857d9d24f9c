package policy

import (
	"math"

	"github.com/coralreel/coralreel/internal/core/heat"
)

// Times in this file are in half-lives and rates in views per half-life.
const (
	// confidenceWidth is the half-width, in standard deviations, of the interval
	// within which a shorter time scale accepts the estimate of a longer one.
	confidenceWidth = 0.5
	// minObservedTime bounds the rate that a few views of a new video imply.
	minObservedTime = 0.125
)

// predictViewRate estimates the current rate of a video from counts that have
// accumulated for observedTime, which is at most the age of the video.
//
// The longest scale has the least noise, and the shortest the least lag. So the
// estimate starts from the longest, and each shorter scale clamps it to its own
// Poisson confidence interval: low, steady demand is measured over days, and a
// burst or its end shows after a few views.
func predictViewRate(counts heat.Counts, observedTime float64) float64 {
	decay := heat.ComputeDecay(max(observedTime, minObservedTime))
	// A constant rate of 1 accumulates a count of getWindowTime(scale).
	getWindowTime := func(scale int) float64 { return heat.GetHalfLife(scale) / math.Ln2 * (1 - decay[scale]) }
	rate := counts[heat.ScaleLong] / getWindowTime(heat.ScaleLong)
	for scale := heat.ScaleLong - 1; scale >= heat.ScaleShort; scale-- {
		count, windowTime := counts[scale], getWindowTime(scale)
		// An exponentially decayed Poisson count has half the variance of a plain one.
		margin := confidenceWidth * math.Sqrt((count+1)/2)
		rate = min(max(rate, (count-margin)/windowTime), (count+1+margin)/windowTime)
	}
	return rate
}

const (
	// meanSizeSampleCount is the length of the moving average of video sizes.
	meanSizeSampleCount = 4096
	// pricedMeanBytes is the size at which a video of the observed mean size is
	// priced. It sets the weight of per-read prices against per-byte prices.
	pricedMeanBytes = 8.3e6
	// maxRelativeSize bounds the influence of size, in both directions.
	maxRelativeSize = 8
)

// meanSize is a moving average of the sizes of the videos that are read.
type meanSize struct {
	bytes       float64
	sampleCount uint32
}

func (m *meanSize) addSample(sizeBytes int64) {
	m.sampleCount = min(m.sampleCount+1, meanSizeSampleCount)
	m.bytes += (float64(max(1, sizeBytes)) - m.bytes) / float64(m.sampleCount)
}

// getRelativeSize returns sizeBytes as a bounded multiple of the mean.
func (m *meanSize) getRelativeSize(sizeBytes int64) float64 {
	if m.bytes < 1 {
		return 1
	}
	return min(max(float64(sizeBytes)/m.bytes, 1.0/maxRelativeSize), maxRelativeSize)
}

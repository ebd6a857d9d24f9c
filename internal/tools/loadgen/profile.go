package loadgen

import (
	"cmp"
	"math"
	"time"
)

// QuietLength is the time for which a transient workload keeps every region at Workload.BaseRate. The
// most read videos become hot in its first window, and its second shows their latency before the change.
const QuietLength = HotAge + WindowLength

// DefaultOverloadLength replaces a Workload.OverloadLength of 0.
const DefaultOverloadLength = time.Minute

// GetOverloadEnd returns the time in the measured interval at which PatternOverload returns to its base rate.
func (workload Workload) GetOverloadEnd() time.Duration {
	return QuietLength + cmp.Or(workload.OverloadLength, DefaultOverloadLength)
}

// clientRegions locates the regions that an instance sends from among all regions of the cluster, so
// that instances with different regions agree on where the peak is.
type clientRegions struct {
	clusterIndexes []int
	clusterCount   int
}

// rateProfile is one region's rate over time, as a share of its peak rate. Times are seconds since the
// start of the warm-up.
type rateProfile struct {
	baseShare                        float64 // outside the peak
	peakStartSeconds, peakEndSeconds float64
}

func newRateProfile(workload Workload, regionIndex, regionCount int) rateProfile {
	if !workload.Pattern.IsTransient() {
		return rateProfile{baseShare: 1}
	}
	profile := rateProfile{baseShare: workload.BaseRate / workload.Rate}
	startSeconds := (workload.WarmUp + QuietLength).Seconds()
	switch workload.Pattern {
	case PatternStep:
		profile.peakStartSeconds, profile.peakEndSeconds = startSeconds, math.Inf(1)
	case PatternOverload:
		profile.peakStartSeconds, profile.peakEndSeconds = startSeconds, (workload.WarmUp + workload.GetOverloadEnd()).Seconds()
	case PatternMove:
		peakSeconds := (workload.Duration - QuietLength).Seconds() / float64(regionCount)
		profile.peakStartSeconds = startSeconds + float64(regionIndex)*peakSeconds
		profile.peakEndSeconds = profile.peakStartSeconds + peakSeconds
	}
	return profile
}

// getMinShare returns the lowest share between fromSeconds and toSeconds.
func (profile rateProfile) getMinShare(fromSeconds, toSeconds float64) float64 {
	if fromSeconds >= profile.peakStartSeconds && toSeconds < profile.peakEndSeconds {
		return 1
	}
	return profile.baseShare
}

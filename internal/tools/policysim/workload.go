package policysim

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// Workload holds the parameters of a synthetic trace.
type Workload struct {
	Seed uint64
	// ReadCount is the exact number of reads after the warm-up.
	ReadCount int64
	// DayCount is the length of the trace after the warm-up. If it is 0, it follows from ReadCount.
	DayCount int
	// ReadsPerVideo is the mean over a video's 75 days in the library.
	ReadsPerVideo float64
	// PopularitySigma is the standard deviation of the logarithm of popularity.
	PopularitySigma float64
	// DecayOffset is τ of the median video in rate ∝ (1+age/τ)^-1.1.
	DecayOffset time.Duration
	// DriftAmplitude is the amplitude of a video's day-to-day variation in the logarithm of its rate.
	DriftAmplitude float64
	// The shares of all reads that come from revivals, viral bursts and crawlers.
	RevivalShare, BurstShare, CrawlerShare float64
}

const (
	// DefaultWorkloadName names the parameter set that follows the published figures.
	DefaultWorkloadName = "standard"

	minReadCount = 1000
	// maxVideoCount bounds memory, which is about 2 KB per video over all variants.
	maxVideoCount = 2_000_000
	minVideoCount = 500
	// A trace with few reads is shortened, down to minDayCount, before its library
	// shrinks below preferredVideoCount: a budget of a few dozen videos is mostly noise.
	preferredVideoCount = 20_000
	minDayCount         = 5
	maxDayCount         = 750
)

func getWorkloadVariations() map[string]func(*Workload) {
	return map[string]func(*Workload){
		DefaultWorkloadName: func(*Workload) {},
		"sparse":            func(w *Workload) { w.ReadsPerVideo = 75 },
		"dense":             func(w *Workload) { w.ReadsPerVideo = 6000 },
		"flat":              func(w *Workload) { w.PopularitySigma = 2 },
		"fast-decay":        func(w *Workload) { w.DecayOffset = 3 * time.Hour },
		"slow-decay":        func(w *Workload) { w.DecayOffset = 10 * day },
		"volatile":          func(w *Workload) { w.DriftAmplitude, w.RevivalShare, w.BurstShare = 1.5, 0.25, 0.15 },
		"crawled":           func(w *Workload) { w.CrawlerShare = 0.1 },
	}
}

// ListWorkloadNames returns the names that NewWorkload accepts.
func ListWorkloadNames() []string {
	return slices.Sorted(maps.Keys(getWorkloadVariations()))
}

// NewWorkload returns the named parameter set.
func NewWorkload(name string, seed uint64, readCount int64) (Workload, error) {
	applyVariation, ok := getWorkloadVariations()[strings.ToLower(strings.TrimSpace(name))]
	if !ok {
		return Workload{}, fmt.Errorf("unknown workload %q: expected one of %s", name, strings.Join(ListWorkloadNames(), ", "))
	}
	workload := Workload{
		Seed:            seed,
		ReadCount:       readCount,
		ReadsPerVideo:   750, // 30 billion reads and 40 million uploads a day
		PopularitySigma: 3.7,
		DecayOffset:     day,
		DriftAmplitude:  0.5,
		RevivalShare:    0.05,
		BurstShare:      0.03,
		CrawlerShare:    0.005,
	}
	applyVariation(&workload)
	return workload, nil
}

// computeDimensions returns the measured duration and the number of videos in the library.
func (w Workload) computeDimensions() (duration time.Duration, videoCount int, err error) {
	if w.ReadCount < minReadCount {
		return 0, 0, fmt.Errorf("readCount=%d is below the minimum of %d", w.ReadCount, minReadCount)
	}
	if w.DayCount < 0 || w.DayCount > maxDayCount {
		return 0, 0, fmt.Errorf("dayCount=%d is outside the range 0 to %d", w.DayCount, maxDayCount)
	}
	// The library holds this many videos if the trace lasts libraryAge.
	videosPerLibraryAge := float64(w.ReadCount) / w.ReadsPerVideo
	days := math.Ceil(min(1, videosPerLibraryAge/preferredVideoCount) * float64(libraryAge/day))
	duration = time.Duration(cmp.Or(w.DayCount, max(minDayCount, int(days)))) * day
	count := videosPerLibraryAge * float64(libraryAge) / float64(duration)
	if !(count <= maxVideoCount) {
		return 0, 0, fmt.Errorf("readCount=%d in %g days needs a library of %.0f videos, above the maximum of %d: use fewer reads or more days",
			w.ReadCount, duration.Hours()/24, count, maxVideoCount)
	}
	return duration, max(minVideoCount, int(count)), nil
}

package loadgen

import (
	"slices"

	"github.com/prometheus/procfs"
)

// maxStealShare is the share of an instance's cores above which its window does not measure the servers.
// Nothing else may exclude a window, because the client or the servers can cause anything else, such as lag.
const maxStealShare = 0.15

// stealMeter measures the share of this machine's cores that its host withholds.
type stealMeter struct{ stealSeconds, totalSeconds float64 }

// measureShare returns the share since the previous call. It is zero on a system without /proc.
func (m *stealMeter) measureShare() float64 {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, err := filesystem.Stat()
	if err != nil {
		return 0
	}
	return m.updateTimes(stat.CPUTotal)
}

func (m *stealMeter) updateTimes(times procfs.CPUStat) (stealShare float64) {
	previous := *m
	m.stealSeconds = times.Steal
	m.totalSeconds = times.User + times.Nice + times.System + times.Idle + times.Iowait + times.IRQ + times.SoftIRQ + times.Steal
	return divideOrZero(m.stealSeconds-previous.stealSeconds, m.totalSeconds-previous.totalSeconds)
}

// StealExclusion describes a merged run without the windows in which an instance's steal share exceeded maxStealShare.
type StealExclusion struct {
	ExcludedCount int `json:"excluded_windows"`
	WindowCount   int `json:"windows"` // summed over the instances
	// Kinds is nil if some region has fewer than half of its instances left in some window.
	Kinds map[string]KindSummary `json:"kinds,omitempty"`
}

// excludeStolenWindows returns nil if it excludes no window.
func excludeStolenWindows(results []*Result) *StealExclusion {
	type regionWindow struct {
		region      string
		windowIndex int
	}
	var exclusion StealExclusion
	var remainingSeries []Series
	margins := map[regionWindow]int{} // the remaining instances less the excluded ones
	for _, result := range results {
		for windowIndex, stealShare := range result.StealShares {
			series := slices.DeleteFunc(slices.Clone(result.Series), func(series Series) bool { return series.WindowIndex != windowIndex })
			margin := 1
			exclusion.WindowCount++
			if stealShare > maxStealShare {
				exclusion.ExcludedCount++
				margin = -1
			} else {
				remainingSeries = append(remainingSeries, series...)
			}
			for _, sum := range groupSeries(series, func(series *Series) { series.Kind = "" }) {
				margins[regionWindow{sum.Region, windowIndex}] += margin
			}
		}
	}
	if exclusion.ExcludedCount == 0 {
		return nil
	}
	for _, margin := range margins {
		if margin < 0 {
			return &exclusion
		}
	}
	exclusion.Kinds = summarizeKinds(remainingSeries)
	return &exclusion
}

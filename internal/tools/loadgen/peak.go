package loadgen

import (
	"fmt"
	"math"
	"strings"
)

const (
	maxTrialCount = 12
	maxPeakStep   = 2
	// peakPrecision is the ratio of the lowest failing to the highest passing rate at which the search ends.
	peakPrecision = 1.06
)

// Peak is the outcome of a search for the highest rate that holds the limits.
type Peak struct {
	// Rate is the highest rate that held the limits, or 0 if none did.
	Rate float64 `json:"peak_rate"`
	// CoreCount and ReadsPerCore are set if the servers were pinned.
	CoreCount    int     `json:"cores,omitempty"`
	ReadsPerCore float64 `json:"reads_per_second_per_core,omitempty"`
	Trials       []Trial `json:"trials"`
	// Result is the run at Rate, or the last run if no rate held the limits.
	Result *Result `json:"result"`
}

// Trial is one run of the search.
type Trial struct {
	Rate       float64  `json:"rate"`
	Violations []string `json:"violations,omitempty"`
	Warnings   []string `json:"warnings,omitempty"`
}

// FindPeak doubles or halves initialRate until it brackets the peak, and then bisects. No rate is tried
// twice. The search ends at once if a read got wrong bytes. coreCount is 0 if the servers are not pinned.
func FindPeak(initialRate float64, coreCount int, runAtRate func(rate float64) (*Result, error)) (*Peak, error) {
	return FindPeakNear(initialRate, maxPeakStep, coreCount, runAtRate)
}

// FindPeakNear is FindPeak for a good estimate: the first trial changes the rate by the factor step,
// which is then squared, up to 2, until the peak is bracketed.
func FindPeakNear(initialRate, step float64, coreCount int, runAtRate func(rate float64) (*Result, error)) (*Peak, error) {
	peak := &Peak{CoreCount: coreCount}
	failingRate := math.Inf(1)
	for rate := initialRate; len(peak.Trials) < maxTrialCount && failingRate > peak.Rate*peakPrecision && rate >= 1; {
		result, err := runAtRate(rate)
		if err == nil {
			err = result.CheckIntegrity()
		}
		if err != nil {
			return nil, fmt.Errorf("find peak: rate=%g: %w", rate, err)
		}
		peak.Trials = append(peak.Trials, Trial{rate, result.Summary.Violations, result.Summary.Warnings})
		if result.Summary.IsWithinLimits {
			peak.Rate, peak.Result = rate, result
			peak.ReadsPerCore = divideOrZero(result.Summary.ReadsPerSecond, float64(coreCount))
		} else {
			failingRate = rate
		}
		switch {
		case peak.Rate == 0:
			peak.Result, rate = result, rate/step
		case math.IsInf(failingRate, 1):
			rate *= step
		default:
			rate = math.Round(math.Sqrt(peak.Rate * failingRate))
		}
		step = min(step*step, maxPeakStep)
	}
	return peak, nil
}

// FormatPeak renders a search as text.
func FormatPeak(peak *Peak) string {
	var text strings.Builder
	text.WriteString(FormatReport(peak.Result) + "\n")
	for _, trial := range peak.Trials {
		outcome := "all limits hold"
		if len(trial.Violations) > 0 {
			outcome = trial.Violations[0]
		}
		fmt.Fprintf(&text, "%10s/s  %s\n", formatCount(trial.Rate), outcome)
	}
	switch {
	case peak.Rate == 0:
		text.WriteString("No rate held the limits.\n")
	case peak.CoreCount > 0:
		fmt.Fprintf(&text, "Peak: %s/s on %d cores, %s verified reads/s per core\n", formatCount(peak.Rate), peak.CoreCount, formatCount(peak.ReadsPerCore))
	default:
		fmt.Fprintf(&text, "Peak: %s/s\n", formatCount(peak.Rate))
	}
	return text.String()
}

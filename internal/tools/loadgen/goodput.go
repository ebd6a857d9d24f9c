package loadgen

import (
	"fmt"
	"time"
)

// maxRecoveryTime is the time after an overload with retries from which every limit must hold.
const maxRecoveryTime = 5 * time.Second

// ReadCounts counts the scheduled reads of one kind. A retry belongs to the read that it repeats.
type ReadCounts struct {
	OfferedCount uint64 `json:"offered"`
	InTimeCount  uint64 `json:"in_time"` // verified, and within the kind's latency limit
	FailedCount  uint64 `json:"failed"`
}

// SecondCounts holds the hot, warm and cold reads that were scheduled in one second, by Kind.
type SecondCounts [KindCold + 1]ReadCounts

// Goodput is the verified reads a second that met their latency limit, beside the scheduled ones.
type Goodput struct {
	OfferedPerSecond float64 `json:"offered_per_second"`
	InTimePerSecond  float64 `json:"in_time_per_second"`
	// The shares of the hot and of the cold reads that were in time, and the share of all reads that failed.
	HotShare    float64 `json:"hot_in_time_share"`
	ColdShare   float64 `json:"cold_in_time_share"`
	FailedShare float64 `json:"failed_share"`
}

// getLatencyLimit gives a warm read the limit of a cold one, because it may need a rebuild.
func getLatencyLimit(kind Kind) Milliseconds {
	if kind == KindHot || kind == KindHeld || kind == KindViral {
		return hotLatencyLimit
	}
	return coldLatencyLimit
}

func (outcome *measurement) isLate(kind Kind) bool {
	return convertToMilliseconds(outcome.latency) >= getLatencyLimit(kind)
}

func convertToMilliseconds(duration time.Duration) Milliseconds {
	return Milliseconds(duration.Seconds() * 1000)
}

func (counts *SecondCounts) addRead(kind Kind, outcome *measurement) {
	counts[kind].OfferedCount++
	if outcome.err != nil {
		counts[kind].FailedCount++
	} else if !outcome.isLate(kind) {
		counts[kind].InTimeCount++
	}
}

func (counts *ReadCounts) addCounts(other ReadCounts) {
	counts.OfferedCount += other.OfferedCount
	counts.InTimeCount += other.InTimeCount
	counts.FailedCount += other.FailedCount
}

func (counts *SecondCounts) addCounts(other SecondCounts) {
	for kind := range counts {
		counts[kind].addCounts(other[kind])
	}
}

func (counts *ReadCounts) getShare(count uint64) float64 {
	return divideOrZero(float64(count), float64(counts.OfferedCount))
}

// sumSeconds adds up the seconds of the measured interval that begin from start to before end.
func (result *Result) sumSeconds(start, end time.Duration) (sum SecondCounts) {
	for index, counts := range result.Seconds {
		if offset := time.Duration(index) * time.Second; offset >= start && offset < end {
			sum.addCounts(counts)
		}
	}
	return sum
}

// computeGoodput covers the overload of PatternOverload, and the whole measured interval of other patterns.
func computeGoodput(result *Result) Goodput {
	start, end := time.Duration(0), result.Workload.Duration
	if result.Workload.Pattern == PatternOverload {
		start, end = QuietLength, result.Workload.GetOverloadEnd()
	}
	kinds := result.sumSeconds(start, end)
	var total ReadCounts
	for _, counts := range kinds {
		total.addCounts(counts)
	}
	seconds := (end - start).Seconds()
	return Goodput{
		OfferedPerSecond: float64(total.OfferedCount) / seconds, InTimePerSecond: float64(total.InTimeCount) / seconds,
		HotShare: kinds[KindHot].getShare(kinds[KindHot].InTimeCount), ColdShare: kinds[KindCold].getShare(kinds[KindCold].InTimeCount),
		FailedShare: total.getShare(total.FailedCount),
	}
}

// computeRecoveryTime returns the time after the overload from which every WindowLength of reads, starting at any
// second, holds the limits.
func computeRecoveryTime(result *Result) (recoveryTime time.Duration, hasRecovered bool) {
	overloadEnd := result.Workload.GetOverloadEnd()
	for start := result.Workload.Duration - WindowLength; start >= overloadEnd; start -= time.Second {
		for _, counts := range result.sumSeconds(start, start+WindowLength) {
			if counts.getShare(counts.OfferedCount-counts.InTimeCount) > 0.01 || counts.getShare(counts.FailedCount) >= maxFailureShare {
				return recoveryTime, hasRecovered
			}
		}
		recoveryTime, hasRecovered = start-overloadEnd, true
	}
	return recoveryTime, hasRecovered
}

func describeRecovery(result *Result) string {
	if recoveryTime, hasRecovered := computeRecoveryTime(result); hasRecovered {
		return fmt.Sprintf("reads held their limits from %s after the overload on", recoveryTime)
	}
	return "reads still missed their limits at the end"
}

// listRecoveryViolations judges an overload with retries, which may exceed any capacity, by its aftermath alone.
func listRecoveryViolations(result *Result) []string {
	if recoveryTime, hasRecovered := computeRecoveryTime(result); hasRecovered && recoveryTime <= maxRecoveryTime {
		return nil
	}
	return []string{fmt.Sprintf("%s; the limit is %s", describeRecovery(result), maxRecoveryTime)}
}

func formatGoodput(result *Result) string {
	goodput := result.Summary.Goodput
	if goodput.OfferedPerSecond == 0 {
		return ""
	}
	rates := fmt.Sprintf("%s of %s reads/s met their latency limit", formatCount(goodput.InTimePerSecond), formatCount(goodput.OfferedPerSecond))
	if result.Workload.Pattern == PatternOverload {
		return fmt.Sprintf("Goodput in the overload: %s; %s\n", rates, describeRecovery(result))
	}
	return fmt.Sprintf("Goodput: %s\n", rates)
}

func formatBriefGoodput(result *Result) string {
	goodput := result.Summary.Goodput
	text := fmt.Sprintf(" goodput=%.0f hot_in_time=%.3f cold_in_time=%.3f failed_share=%.3f retries=%d",
		goodput.InTimePerSecond, goodput.HotShare, goodput.ColdShare, goodput.FailedShare, result.Client.RetryCount)
	if result.Workload.Pattern != PatternOverload {
		return text
	}
	if recoveryTime, hasRecovered := computeRecoveryTime(result); hasRecovered {
		return text + " recovery=" + recoveryTime.String()
	}
	return text + " recovery=none"
}

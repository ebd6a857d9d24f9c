package policysim

import (
	"slices"

	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/policy"
)

// Report compares the policies on one trace, at one budget and one set of prices.
type Report struct {
	Trace       TraceSummary  `json:"trace"`
	BudgetShare float64       `json:"budget_share"`
	Prices      policy.Prices `json:"prices"`
	headLayout  head.Layout
	StripeWidth int      `json:"stripe_width"`
	Policies    []Result `json:"policies"`
	// Extensions are reference policies improved beyond their original design.
	Extensions []Result `json:"extensions"`
	// StorageRatio is Options.StorageRatio. If it is set, BudgetShare is what the stripes of all videos leave of it.
	StorageRatio float64 `json:"storage_ratio,omitempty"`
}

// TraceSummary describes a trace after its warm-up.
type TraceSummary struct {
	IsSynthetic bool    `json:"synthetic"`
	Days        float64 `json:"days"`
	WarmUpDays  float64 `json:"warm_up_days"`
	ReadCount   int64   `json:"reads"`
	// VideoCount includes the videos that are uploaded or deleted during the trace.
	VideoCount int `json:"videos"`
	// TopPercentShare is the share of the reads that go to the most read 1% of the videos.
	TopPercentShare float64 `json:"top_percent_read_share"`
	UnreadShare     float64 `json:"unread_video_share"`
}

// Result is the outcome of one policy after the warm-up. Stored bytes are time averages.
type Result struct {
	Name string `json:"name"`
	// Parameters are those of the best variant of a reference policy.
	Parameters string `json:"parameters,omitempty"`
	// RebuildShare is the share of reads that found no replica in their region.
	RebuildShare float64 `json:"rebuild_share"`
	// StorageRatio is stored bytes, on both tiers, per byte of the library.
	StorageRatio float64 `json:"storage_ratio"`
	// Cost is what a policy can affect, in dollars: all of Costs but Stripes.
	Cost  float64 `json:"cost"`
	Costs Costs   `json:"costs"`
	// FastShare is fast-tier bytes, all copies counted, per byte of the library.
	FastShare     float64 `json:"fast_share"`
	PeakFastShare float64 `json:"peak_fast_share"`
	// MovesPerDay counts promotions and releases, once per video and region.
	MovesPerDay float64 `json:"moves_per_day"`
	Counters
	// SeeksPerRead and DiskSecondsPerRead are the modelled work of all capacity disks, divided by all reads.
	SeeksPerRead       float64 `json:"modelled_seeks_per_read"`
	DiskSecondsPerRead float64 `json:"modelled_disk_seconds_per_read"`
	// CrossRegionBytesPerRead counts the bytes of rebuilds and heads that cross regions, divided by all reads.
	CrossRegionBytesPerRead float64 `json:"cross_region_bytes_per_read"`
}

// Costs are dollars by cause.
type Costs struct {
	FastTier       float64 `json:"fast_tier"`
	CrossRegion    float64 `json:"cross_region"`
	DiskOperations float64 `json:"disk_operations"`
	SlowReads      float64 `json:"slow_reads"`
	Stripes        float64 `json:"stripes"`
}

// FindResult returns the result of the named policy. An access log has none for the oracle.
func (r Report) FindResult(name string) (Result, bool) {
	for _, result := range r.listResults() {
		if result.Name == name {
			return result, true
		}
	}
	return Result{}, false
}

func (r Report) listResults() []Result {
	return slices.Concat(r.Policies, r.Extensions)
}

func summarizeTrace(trace *Trace, readCounts []int64) TraceSummary {
	summary := TraceSummary{
		IsSynthetic: trace.IsSynthetic,
		Days:        float64(trace.Duration-trace.WarmUp) / float64(day),
		WarmUpDays:  float64(trace.WarmUp) / float64(day),
		VideoCount:  len(readCounts),
	}
	slices.Sort(readCounts)
	var topReadCount, unreadCount int64
	for index, count := range readCounts {
		summary.ReadCount += count
		if index >= len(readCounts)*99/100 {
			topReadCount += count
		}
		if count == 0 {
			unreadCount++
		}
	}
	summary.TopPercentShare = divideOrZero(float64(topReadCount), float64(summary.ReadCount))
	summary.UnreadShare = float64(unreadCount) / float64(len(readCounts))
	return summary
}

// selectBestResults keeps one result per policy: the lowest cost for the oracle,
// and the lowest rebuild share for the others, since those are what each is compared on.
func selectBestResults(simulations []*simulation, trace *Trace, prices policy.Prices) []Result {
	var results []Result
	for _, s := range simulations {
		result := s.computeResult(trace, prices)
		if len(results) == 0 || results[len(results)-1].Name != result.Name {
			results = append(results, result)
			continue
		}
		best := &results[len(results)-1]
		isBetter := result.RebuildShare < best.RebuildShare
		if result.Name == PolicyOracle {
			isBetter = result.Cost < best.Cost
		}
		if isBetter {
			*best = result
		}
	}
	return results
}

func (s *simulation) computeResult(trace *Trace, prices policy.Prices) Result {
	t := s.ledger.totals
	measured := float64(trace.Duration - trace.WarmUp)
	gbMonthsPerSampledByte := measured / float64(policy.Month) / policy.BytesPerGB / float64(t.sampleCount)
	costs := Costs{
		FastTier:       t.fastBytes * gbMonthsPerSampledByte * prices.FastPerGBMonth,
		CrossRegion:    t.crossRegionBytes / policy.BytesPerGB * prices.CrossRegionPerGB,
		DiskOperations: float64(t.diskOperationCount) * prices.PerDiskOperation,
		SlowReads:      float64(t.slowReadCount) * prices.PerSlowRead,
		Stripes:        t.stripeBytes * gbMonthsPerSampledByte * prices.CapacityPerGBMonth,
	}
	return Result{
		Name:          s.name,
		Parameters:    s.parameters,
		RebuildShare:  divideOrZero(float64(t.slowReadCount), float64(t.readCount)),
		StorageRatio:  divideOrZero(t.fastBytes+t.stripeBytes, t.libraryBytes),
		Cost:          costs.FastTier + costs.CrossRegion + costs.DiskOperations + costs.SlowReads,
		Costs:         costs,
		FastShare:     divideOrZero(t.fastBytes, t.libraryBytes),
		PeakFastShare: t.peakFastShare,
		MovesPerDay:   float64(t.Promotions+t.releaseCount) / (measured / float64(day)),
		Counters:      t.Counters,

		CrossRegionBytesPerRead: divideOrZero(t.crossRegionBytes, float64(t.readCount)),
		SeeksPerRead:            divideOrZero(float64(t.capacityDisks.seekCount), float64(t.readCount)),
		DiskSecondsPerRead:      divideOrZero(t.capacityDisks.computeBusySeconds(), float64(t.readCount)),
	}
}

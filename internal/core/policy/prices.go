package policy

import (
	"cmp"
	"time"
)

// ReplicasPerRegion is the number of replicas that a region has of a hot video.
const ReplicasPerRegion = 2

// The policy prices a plain 15-of-27 code at every stripe width. These values only weigh its
// thresholds. They are no estimate of stored bytes, which erasure.Codec.ComputeStripeBytes returns.
const (
	codeStorageRatio       = 1.8 // coded bytes per video byte
	rebuildCrossRegionRate = 0.4 // cross-region bytes per rebuilt byte
	rebuildDiskOperations  = 15
)

const (
	// BytesPerGB is the size of the gigabyte in Prices.
	BytesPerGB = 1e9
	// Month is the length of the month in Prices.
	Month = 30 * 24 * time.Hour

	// halfLivesPerMonth converts storage prices at any half-life as it does at
	// the default one, so that a shorter half-life compresses time and changes no decision.
	halfLivesPerMonth = float64(Month / DefaultHalfLife)
)

// Prices are in dollars. A zero field takes its default.
type Prices struct {
	FastPerGBMonth     float64 `json:"fast_per_gb_month"`
	CapacityPerGBMonth float64 `json:"capacity_per_gb_month"`
	CrossRegionPerGB   float64 `json:"cross_region_per_gb"`
	PerDiskOperation   float64 `json:"per_disk_operation"`
	// PerSlowRead is the penalty for a read that waits for a rebuild.
	PerSlowRead float64 `json:"per_slow_read"`
}

// WithDefaults returns p with the assumed prices in its zero fields.
func (p Prices) WithDefaults() Prices {
	return Prices{
		FastPerGBMonth:     cmp.Or(p.FastPerGBMonth, 0.08),
		CapacityPerGBMonth: cmp.Or(p.CapacityPerGBMonth, 0.015),
		CrossRegionPerGB:   cmp.Or(p.CrossRegionPerGB, 0.01),
		PerDiskOperation:   cmp.Or(p.PerDiskOperation, 1e-7),
		PerSlowRead:        cmp.Or(p.PerSlowRead, 5e-5),
	}
}

// ComputeColdReadCost returns the cost of one read that rebuilds servedBytes.
func (p Prices) ComputeColdReadCost(servedBytes float64) float64 {
	return servedBytes/BytesPerGB*rebuildCrossRegionRate*p.CrossRegionPerGB +
		rebuildDiskOperations*p.PerDiskOperation + p.PerSlowRead
}

// computeBreakEvenRate returns the views per half-life at which one region's
// replicas of a video cost as much as the rebuilds that they avoid. Until the
// stripe is committed, a release also causes the stripe to be stored, so its
// cost is credited to the replicas, up to half of their own.
func (p Prices) computeBreakEvenRate(sizeBytes float64, isCommitted bool) float64 {
	costPerGBMonth := ReplicasPerRegion * p.FastPerGBMonth
	if !isCommitted {
		costPerGBMonth -= min(costPerGBMonth/2, codeStorageRatio*p.CapacityPerGBMonth)
	}
	costPerHalfLife := sizeBytes / BytesPerGB * costPerGBMonth / halfLivesPerMonth
	return costPerHalfLife / p.ComputeColdReadCost(sizeBytes)
}

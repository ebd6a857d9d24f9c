package policy

import (
	"cmp"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
)

// ReplicasPerRegion is the number of replicas that a region has of a hot video.
const ReplicasPerRegion = 2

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

// ComputeCrossRegionShare returns the share of a rebuild's bytes that come from other regions, for a stripe of width.
func ComputeCrossRegionShare(width int) float64 {
	dataFragmentCount := clustermap.CountDataFragments(width)
	return float64(dataFragmentCount-width) / float64(dataFragmentCount)
}

// ComputeColdReadCost returns the cost of one read that rebuilds servedBytes from a stripe of width.
func (p Prices) ComputeColdReadCost(width int, servedBytes float64) float64 {
	return servedBytes/BytesPerGB*ComputeCrossRegionShare(width)*p.CrossRegionPerGB +
		float64(clustermap.CountDataFragments(width))*p.PerDiskOperation + p.PerSlowRead
}

// computeBreakEvenRate returns the views per half-life at which one region's
// replicas of a video cost as much as the rebuilds that they avoid. Until the
// stripe is committed, a release also causes the stripe to be stored, so its
// cost is credited to the replicas, up to half of their own.
func (p Prices) computeBreakEvenRate(width int, sizeBytes float64, isCommitted bool) float64 {
	costPerGBMonth := ReplicasPerRegion * p.FastPerGBMonth
	if !isCommitted {
		stripeRatio := float64(erasure.ComputePayloadBytes(width, int64(sizeBytes))) / sizeBytes
		costPerGBMonth -= min(costPerGBMonth/2, stripeRatio*p.CapacityPerGBMonth)
	}
	costPerHalfLife := sizeBytes / BytesPerGB * costPerGBMonth / halfLivesPerMonth
	return costPerHalfLife / p.ComputeColdReadCost(width, sizeBytes)
}

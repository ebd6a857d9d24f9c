// Package heat counts views per video with exponential decay at several time
// scales, in bounded memory.
//
// Invariants:
//   - A Table never holds more than its maximum entry count plus a sixteenth on probation,
//     and allocates only for the entries that it holds.
//   - An insertion never evicts an entry with more than one view that is hotter than the inserted one,
//     except from probation, so a flood of one-time reads cannot displace the heat of popular videos.
//   - Heat is zero once a video has had no view for ExpiryTime, however hot it was.
//   - Time is an input. A time before an entry's last update counts as equal to it.
//
// Nothing here is safe for concurrent use; the caller serializes access.
package heat

import "math"

// Time is a point in time, in base half-lives since an origin that the caller chooses.
type Time = float64

// ExpiryTime is the number of half-lives without a view after which heat is zero.
const ExpiryTime = 16

// The time scales, which index Counts.
const (
	ScaleShort  = iota // halves every half-life
	ScaleMedium        // halves every 4 half-lives
	ScaleLong          // halves every 16 half-lives
	ScaleCount
)

// GetHalfLife returns the half-life of scale, in base half-lives.
func GetHalfLife(scale int) float64 {
	return float64(int(1) << (2 * scale))
}

// Counts holds one exponentially decayed view count per time scale.
type Counts [ScaleCount]float64

// ComputeDecay returns the factor by which each scale decays in elapsed half-lives.
func ComputeDecay(elapsed float64) Counts {
	if elapsed <= 0 {
		return Counts{1, 1, 1}
	}
	long := math.Exp(elapsed * (-math.Ln2 / 16))
	medium := long * long * long * long
	return Counts{medium * medium * medium * medium, medium, long}
}

// Heat is the demand for one video at one time. The zero value means no recorded view.
type Heat struct {
	Counts Counts
	// IdleTime is the number of half-lives since the last view.
	IdleTime float64
}

type entry struct {
	key       uint64
	updatedAt Time
	counts    [ScaleCount]float32 // as of updatedAt
	next      link                // in its bucket
}

func (e *entry) isExpired(now Time) bool {
	return now-e.updatedAt >= ExpiryTime
}

func (e *entry) getHeat(now Time) Heat {
	if e.isExpired(now) {
		return Heat{}
	}
	result := Heat{IdleTime: max(0, now-e.updatedAt)}
	for scale, factor := range ComputeDecay(result.IdleTime) {
		result.Counts[scale] = float64(e.counts[scale]) * factor
	}
	return result
}

func (e *entry) addViews(views float64, now Time) {
	for scale, count := range e.getHeat(now).Counts {
		e.counts[scale] = float32(min(count+views, math.MaxFloat32))
	}
	e.updatedAt = max(e.updatedAt, now)
}

// getEvictionScore orders entries for eviction: the lowest score goes first.
func (e *entry) getEvictionScore(now Time) float64 {
	return e.getHeat(now).Counts[ScaleLong]
}

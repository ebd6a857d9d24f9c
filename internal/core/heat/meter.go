package heat

import (
	"math"
	"time"
)

const (
	// meterHalfLife smooths reports that arrive once a second to within 7%, and shows 90% of a change after 17 s.
	meterHalfLife = 5 * time.Second
	// maxMeterEntryCount bounds a RateMeter to about 2 MiB.
	maxMeterEntryCount = 1 << 15
)

// RateMeter measures each video's current view rate, for display. Unlike the policy's counts, it does not depend on the
// configured half-life.
type RateMeter struct {
	table     *Table
	startedAt time.Time
}

// NewRateMeter returns a meter without views.
func NewRateMeter(now time.Time) *RateMeter {
	return &RateMeter{table: NewTable(maxMeterEntryCount), startedAt: now}
}

// AddViews counts views of key. It ignores a number that is not positive and finite.
func (meter *RateMeter) AddViews(key uint64, views float64, now time.Time) {
	if views > 0 && !math.IsInf(views, 1) {
		meter.table.AddViews(key, views, meter.convertTime(now))
	}
}

// PrefetchKeys is Table.PrefetchKeys.
func (meter *RateMeter) PrefetchKeys(keys []uint64) { meter.table.PrefetchKeys(keys) }

// GetViewsPerSecond returns the rate of key, which is 0 from 80 s after its last view.
func (meter *RateMeter) GetViewsPerSecond(key uint64, now time.Time) float64 {
	return meter.table.GetHeat(key, meter.convertTime(now)).Counts[ScaleShort] * math.Ln2 / meterHalfLife.Seconds()
}

func (meter *RateMeter) convertTime(now time.Time) Time {
	return float64(now.Sub(meter.startedAt)) / float64(meterHalfLife)
}

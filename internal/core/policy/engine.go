// Package policy decides, per video and region, whether replicas are worth
// their fast-tier bytes: it compares the predicted view rate (demand.go) with
// the rate at which replicas cost as much as the rebuilds that they avoid
// (prices.go), at a price of fast bytes that rises under pressure (pressure.go).
//
// Invariants:
//   - Decisions affect cost and latency only. Durability is checked elsewhere.
//   - Every time constant is a multiple of the half-life, and sizes count
//     relative to their mean, so scaling time or sizes changes no decision.
//     The exceptions are the lead times of Config, which are absolute.
//   - Nothing is released within one half-life of the engine's start.
//   - The promotion threshold is above the release threshold.
//   - Memory is bounded.
//
// The package is pure: time is an input, and the caller serializes access.
package policy

import (
	"cmp"
	"math"
	"time"

	"github.com/coralreel/coralreel/internal/core/heat"
)

const (
	// DefaultHalfLife is the default of Config.HalfLife.
	DefaultHalfLife = 2 * time.Hour

	maxHeatEntryCount  = 1 << 18
	defaultStripeWidth = 9
)

// Video identifies a video and holds the properties that the policy uses.
type Video struct {
	Key       uint64 // the hash of the video ID
	SizeBytes int64
	CreatedAt time.Time
	// StripeWidth sets the cost of the stripe and of a rebuild. 0 means defaultStripeWidth.
	StripeWidth int
	// PinnedUntil is the time until which the region needs replicas whatever the heat.
	PinnedUntil time.Time
}

func (video Video) isPinned(now time.Time) bool { return now.Before(video.PinnedUntil) }

// Replica describes the local replica of a video.
type Replica struct {
	StoredAt    time.Time // when it was written, or the process start
	IsCommitted bool      // the video has a committed stripe
	IsDemoted   bool      // it was stored before a forced demotion
}

// Config holds the parameters of an Engine. A zero field takes its default.
type Config struct {
	HalfLife time.Duration
	Prices   Prices
	// ReleaseLeadTime is how long before its idle timeout a release is urgent, so that it has ended by then. At most HalfLife.
	ReleaseLeadTime time.Duration
	// BatchLeadTime is how much earlier than that the replica is due, so that its release can wait for a batch.
	BatchLeadTime time.Duration
}

// Engine is the tiering policy of one node, for its region.
type Engine struct {
	config    Config
	startedAt time.Time // the origin of heat.Time
	// observedSince is when the counts began to accumulate: 0, or negative after RestoreSnapshot.
	observedSince heat.Time
	latestTime    time.Time // of the latest reads or pressure; the time of a snapshot
	table         *heat.Table
	meanSize      meanSize
	pressure      pressure
	revision      uint64
}

// NewEngine returns an engine without heat that starts at now.
func NewEngine(config Config, now time.Time) *Engine {
	config.HalfLife = cmp.Or(config.HalfLife, DefaultHalfLife)
	config.Prices = config.Prices.WithDefaults()
	return &Engine{
		config:     config,
		startedAt:  now,
		latestTime: now,
		table:      heat.NewTable(maxHeatEntryCount),
		pressure:   pressure{priceFactor: 1, admissionFactor: 1},
	}
}

// RecordViews adds a sum of ComputeViews to the heat of video. It ignores one that is not positive and finite.
func (e *Engine) RecordViews(video Video, views float64, now time.Time) {
	if !(views > 0) || math.IsInf(views, 1) {
		return
	}
	e.latestTime = now
	if e.table.AddViews(video.Key, views, e.convertTime(now)) {
		e.meanSize.addSample(video.SizeBytes)
	}
}

// PrefetchHeat loads the heat of the videos with the given Video.Key into the processor's cache.
func (e *Engine) PrefetchHeat(keys []uint64) { e.table.PrefetchKeys(keys) }

// ShouldPromote reports whether this region should store replicas of a video that it has none of.
func (e *Engine) ShouldPromote(video Video, now time.Time) bool {
	return e.decidePromotion(video, now).needsReplicas()
}

// ShouldRelease reports whether this region no longer needs its replicas of video.
func (e *Engine) ShouldRelease(video Video, replica Replica, now time.Time) bool {
	return !e.decideRelease(video, replica, now).needsReplicas()
}

// ObservePressure adapts the thresholds so that usedBytes stays under
// budgetBytes; a budget of 0 is unlimited. Call it before each poll of the
// replicas, about four times per half-life.
func (e *Engine) ObservePressure(usedBytes, budgetBytes int64, now time.Time) {
	e.latestTime = now
	priceFactor := e.pressure.priceFactor
	if e.pressure.observeUsage(usedBytes, budgetBytes, e.convertTime(now)); e.pressure.priceFactor > priceFactor {
		e.revision++
	}
}

// Reset discards the heat of video.
func (e *Engine) Reset(video Video) {
	e.table.RemoveKey(video.Key)
	e.revision++
}

func (e *Engine) getHeat(video Video, now time.Time) heat.Heat {
	return e.table.GetHeat(video.Key, e.convertTime(now))
}

func (e *Engine) convertTime(now time.Time) heat.Time {
	return e.countHalfLives(e.startedAt, now)
}

func (e *Engine) countHalfLives(from, to time.Time) float64 {
	return float64(to.Sub(from)) / float64(e.config.HalfLife)
}

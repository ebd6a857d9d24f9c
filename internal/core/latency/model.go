// Package latency decides which machine gets a request, and when a second one gets it too. It estimates the latency of
// each source (source.go), orders sources (rank.go), and times and budgets hedges (hedge.go, budget.go).
//
// The package reads no clock and does no I/O. Each now is a monotonic, non-negative offset from one origin per Model.
// No function of a request allocates, and all are safe for concurrent use. Concurrent samples may overwrite each other, which only drops one.
//
// Invariant: its results affect cost and latency only. A slow or failed source is ordered last, and never excluded.
package latency

import (
	"sync/atomic"
	"time"
)

const (
	// A source is slow if its prediction exceeds slowMargin plus slowFactor times the typical latency.
	slowMargin = 2 * time.Millisecond
	slowFactor = 2
	// A response is late after lateMargin plus lateFactor times the typical latency. The factor covers the round trips of a new TLS connection.
	lateMargin = 10 * time.Millisecond
	lateFactor = 3
	// A source is above the load bound if its open requests exceed the mean by a quarter and by maxExcessOpenCount.
	maxExcessOpenCount = 8
)

// Model is the state that the sources of one caller share. They should be equally fast when healthy, as the nodes of one region are.
// The zero value is ready.
type Model struct {
	// AcceptedLatency is a mean latency up to which no source is slow. Set it before the first use.
	AcceptedLatency time.Duration
	// HalfLife replaces defaultHalfLife, unless it is 0. Set it before the first use.
	HalfLife time.Duration
	// SlowSampleWeight is the least weight of a sample above the slow limit. A caller with few samples of each source sets it
	// before the first use, to find a slow one sooner.
	SlowSampleWeight float64

	typical                Median
	sourceCount, openCount atomic.Int64
	drawCount              atomic.Uint64
	hedgeBudgets           [hedgeCauseCount]Budget
	probeBudget            Budget
	lagNanoseconds         atomic.Int64 // of the check at laggedAt
	laggedAt               instant
	// hasInterimResponses is false until a source sends one. Proxies may never do so.
	hasInterimResponses atomic.Bool
}

// GetTypicalLatency returns the median of all samples, or 0 before the first.
func (model *Model) GetTypicalLatency() time.Duration { return model.typical.GetValue(0) }

// GetLateLimit returns the time after which a response is late, if the typical one takes typical.
func GetLateLimit(typical time.Duration) time.Duration { return lateMargin + lateFactor*typical }

func (model *Model) getLateLimit() time.Duration { return GetLateLimit(model.GetTypicalLatency()) }

func (model *Model) getSlowLimit() time.Duration {
	return max(slowMargin+slowFactor*model.GetTypicalLatency(), min(model.AcceptedLatency, maxSample))
}

// Median tracks the median of a stream by moving a sixteenth toward each sample, so a few slow sources cannot hide by raising it.
// The zero value has no sample.
type Median struct{ nanoseconds atomic.Int64 }

// GetValue returns initial before the first sample.
func (median *Median) GetValue(initial time.Duration) time.Duration {
	if value := median.nanoseconds.Load(); value != 0 {
		return time.Duration(value)
	}
	return initial
}

// AddSample moves the median, which starts at initial, toward sample.
func (median *Median) AddSample(sample, initial time.Duration) {
	value := median.GetValue(initial)
	step := value / 16
	median.nanoseconds.Store(int64(max(min(max(sample, value-step), value+step), time.Microsecond)))
}

// instant is an atomic time. The zero value is unset.
type instant struct{ offsetPlusOne atomic.Int64 }

func (i *instant) setTime(now time.Duration) { i.offsetPlusOne.Store(int64(now) + 1) }

func (i *instant) setTimeIfUnset(now time.Duration) {
	if i.offsetPlusOne.Load() == 0 {
		i.offsetPlusOne.CompareAndSwap(0, int64(now)+1)
	}
}

func (i *instant) clearTime() {
	if i.offsetPlusOne.Load() != 0 {
		i.offsetPlusOne.Store(0)
	}
}

// getAge returns unsetAge if the instant is unset.
func (i *instant) getAge(now, unsetAge time.Duration) time.Duration {
	stored := i.offsetPlusOne.Load()
	if stored == 0 {
		return unsetAge
	}
	return max(now-time.Duration(stored-1), 0)
}

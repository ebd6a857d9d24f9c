// Package policysim replays a trace of uploads and reads through the production
// tiering policy and through reference policies, and compares their costs.
//
// It models one node's share of the library in each of three regions. The two
// replica holders of a region receive the same reports and decide alike, so one
// policy.Engine stands for both. Gateway memory caches are not modelled.
//
// Invariants:
//   - Every policy sees the same trace and the same budget, and is charged by
//     the same ledger. Only the oracle sees true request rates.
//   - A result is a function of the trace and the options, whatever the number of cores.
package policysim

import (
	"iter"
	"time"
)

// RegionCount is the number of regions in a trace.
const RegionCount = 3

const (
	day = 24 * time.Hour
	// stepsPerHalfLife is how often a node polls its replicas.
	stepsPerHalfLife = 4
	// libraryAge is the time that a video stays in the library.
	libraryAge = 75 * day
	// maxWarmUp is the unmeasured start of a trace. The initial library is all
	// cold, and the share of videos without a stripe takes weeks to converge.
	maxWarmUp = 30 * day
)

// VideoIndex is an index into Trace.Videos.
type VideoIndex int32

// Video is one video of a trace. Times in a trace are offsets from its start.
type Video struct {
	SizeBytes int64
	// CreatedAt is negative for a video that is in the library, and cold, at the start.
	CreatedAt time.Duration
}

// Read is one request for a range of a video.
type Read struct {
	Time   time.Duration
	Video  VideoIndex
	Region uint8
	// IsPrefetch marks a read that is no view. It starts at 0.
	IsPrefetch bool
	// The range starts at StartFraction of the video's size, and ends at Fraction, in (0, 1].
	// A read with a positive StartFraction continues a view, and is not counted as another one.
	StartFraction, Fraction float32
}

func (read Read) startsView() bool { return read.StartFraction == 0 && !read.IsPrefetch }

// Demand is the true request rate of one video, which only the oracle may use.
type Demand struct {
	ReadsPerStep [RegionCount]float32
	MeanFraction float32
}

// Step is the interval between two polls. Deletions, then uploads, happen at its start.
type Step struct {
	Start              time.Duration
	Deletions, Uploads []VideoIndex
	Reads              []Read // ascending by time
	// Demands[i] belongs to video FirstVideo+i. It is nil for an access log.
	Demands    []Demand
	FirstVideo VideoIndex
}

// Trace is a library and the requests to it.
type Trace struct {
	Videos   []Video
	HalfLife time.Duration
	// WarmUp and Duration are multiples of the step duration. Duration includes WarmUp.
	WarmUp, Duration time.Duration
	// IsSynthetic is true for a generated trace, whose steps have Demands.
	IsSynthetic bool
	// Steps yields the same steps at every call. A step is valid until the next one.
	Steps iter.Seq[*Step]
}

// GetStepDuration returns the length of each step.
func (t *Trace) GetStepDuration() time.Duration {
	return t.HalfLife / stepsPerHalfLife
}

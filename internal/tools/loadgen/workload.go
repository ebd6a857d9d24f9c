package loadgen

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"
)

// Pattern names the traffic that Workload.Rate drives.
type Pattern string

// The patterns.
const (
	PatternMix     Pattern = "mix"     // the standard mix
	PatternFeed    Pattern = "feed"    // the videos of the standard mix, as prefetches and sliced views
	PatternHot     Pattern = "hot"     // whole reads of a fixed hot set
	PatternCold    Pattern = "cold"    // whole reads, uniform over the cold videos
	PatternUploads Pattern = "uploads" // uploads only
	PatternViral   Pattern = "viral"   // no traffic besides Workload.Viral

	// The transient patterns send the standard mix at Workload.BaseRate for QuietLength.
	PatternStep     Pattern = "step"     // then every region rises to its share of Workload.Rate at once
	PatternRamp     Pattern = "ramp"     // then Workload.Viral starts
	PatternMove     Pattern = "move"     // then one region after the other has its share of Workload.Rate
	PatternOverload Pattern = "overload" // then Workload.Rate lasts for Workload.OverloadLength, and the base rate returns
)

// IsTransient reports whether the pattern measures a change of load.
func (pattern Pattern) IsTransient() bool {
	return pattern == PatternStep || pattern == PatternRamp || pattern == PatternMove || pattern == PatternOverload
}

// hasMixShares reports whether requests are drawn with the shares of the standard mix.
func (pattern Pattern) hasMixShares() bool { return pattern.hasDrift() || pattern.IsTransient() }

// hasDrift reports whether reserve videos replace those of the hot set.
func (pattern Pattern) hasDrift() bool {
	return pattern == PatternMix || pattern == PatternFeed || pattern == PatternOverload
}

// The standard mix.
const (
	mixHotShare          = 0.85
	mixRecentShare       = 0.10
	mixColdShare         = 1 - mixHotShare - mixRecentShare
	mixPrefixShare       = 0.25
	prefixDivisor        = 8
	mixReadCount         = 600_000.0
	mixUploadsPerRead    = 1400 / mixReadCount
	mixPromotionsPerRead = 116 / mixReadCount
	// recentUploadAge is the age up to which an upload counts as recent.
	recentUploadAge = 10 * time.Second
)

// The measurement rules.
const (
	// A video is hot once a region has been scheduled to read it at hotReadRate for HotAge.
	hotReadRate = 2.0
	// HotAge is therefore the shortest warm-up after which the hot set counts as hot.
	HotAge = 10 * time.Second
	// WindowLength is the length of the windows into which results are divided.
	WindowLength = 10 * time.Second
	// viralStartLength is the time after a viral video's first read that is reported separately.
	viralStartLength = time.Second
	// latencyBytes is the prefix of a larger response whose arrival ends the latency measurement.
	latencyBytes = 256 << 10

	maxRate      = 1e8
	maxRunLength = 24 * time.Hour
)

// ParsePattern accepts the name of a pattern.
func ParsePattern(text string) (Pattern, error) {
	switch pattern := Pattern(strings.ToLower(strings.TrimSpace(text))); pattern {
	case PatternMix, PatternFeed, PatternHot, PatternCold, PatternUploads, PatternViral, PatternStep, PatternRamp, PatternMove, PatternOverload:
		return pattern, nil
	default:
		return "", fmt.Errorf("unknown workload=%q: expected mix, feed, hot, cold, uploads, viral, step, ramp, move or overload", text)
	}
}

// Workload describes the traffic of a run. Rates are totals over all shards, and divide evenly among
// the clients' regions.
type Workload struct {
	Pattern  Pattern       `json:"pattern"`
	Rate     float64       `json:"rate"`                // reads per second; uploads per second for PatternUploads
	BaseRate float64       `json:"base_rate,omitempty"` // reads per second of a transient pattern outside its peak
	Viral    Viral         `json:"viral,omitzero"`
	IsRouted bool          `json:"routed,omitempty"` // reads enter at a node that stores their video
	WarmUp   time.Duration `json:"warm_up_ns"`
	Duration time.Duration `json:"duration_ns"`

	// ColdShare and UploadRate replace those of the standard mix, unless they are 0. The other reads keep their proportions.
	ColdShare  float64 `json:"cold_share,omitempty"`
	UploadRate float64 `json:"upload_rate,omitempty"`

	HasRetries     bool          `json:"retries,omitempty"`      // selects the client of retry.go
	HasRetryBudget bool          `json:"retry_budget,omitempty"` // limits those retries as the Go client does
	OverloadLength time.Duration `json:"overload_ns,omitempty"`

	IsPlain   bool `json:"plain_client,omitempty"` // selects the client of plain.go, as HasRetries does
	IsSteered bool `json:"steered,omitempty"`      // reads take their nodes from play URLs
	IsCapped  bool `json:"capped,omitempty"`       // a prefetch of the feed is the prefetch_bytes of its play URLs
	// HasViewerConnections opens new connections for each ten steered reads, as a new viewer does.
	HasViewerConnections bool `json:"viewer_connections,omitempty"`
}

// Viral describes cold videos that become popular Delay after the start of the measured interval, or
// after the QuietLength of a transient pattern.
type Viral struct {
	VideoCount int           `json:"videos"`
	Rate       float64       `json:"rate"`    // final reads per second, over all the videos; 0 disables
	Ramp       time.Duration `json:"ramp_ns"` // length of the linear rise from 0; 0 is a step
	Delay      time.Duration `json:"delay_ns,omitempty"`
	IsLargest  bool          `json:"largest"` // use the largest reserve videos
}

// Validate checks that the workload can run on a library of the given shape.
func (workload Workload) Validate(shape LibraryShape) error {
	needsHot := workload.Pattern.hasMixShares() || workload.Pattern == PatternHot
	needsCold := workload.Pattern.hasMixShares() || workload.Pattern == PatternCold
	viral := workload.Viral
	switch {
	case workload.Pattern != PatternViral && !isValidRate(workload.Rate):
		return fmt.Errorf("rate=%g must be above 0 and at most %g", workload.Rate, maxRate)
	case (workload.Pattern == PatternViral || workload.Pattern == PatternRamp || viral.Rate != 0) && !isValidRate(viral.Rate):
		return fmt.Errorf("viralRate=%g must be above 0 and at most %g", viral.Rate, maxRate)
	case workload.Duration <= 0 || workload.WarmUp < 0 || viral.Ramp < 0 || max(workload.Duration, workload.WarmUp) > maxRunLength:
		return fmt.Errorf("duration=%s must be positive, warmUp=%s and viralRamp=%s must not be negative, and the limit is %s",
			workload.Duration, workload.WarmUp, viral.Ramp, maxRunLength)
	case workload.Pattern.IsTransient() && (!isValidRate(workload.BaseRate) || workload.BaseRate > workload.Rate):
		return fmt.Errorf("baseRate=%g must be above 0 and at most rate=%g", workload.BaseRate, workload.Rate)
	case workload.Pattern.IsTransient() && workload.Duration < QuietLength+WindowLength:
		return fmt.Errorf("duration=%s must be at least %s: the load changes after %s", workload.Duration, QuietLength+WindowLength, QuietLength)
	case workload.OverloadLength < 0 || workload.OverloadLength > maxRunLength || workload.OverloadLength%time.Second != 0:
		return fmt.Errorf("overloadLength=%s must be whole seconds, at most %s", workload.OverloadLength, maxRunLength)
	case workload.Pattern == PatternOverload && workload.Duration < workload.GetOverloadEnd()+2*WindowLength:
		return fmt.Errorf("duration=%s must be at least %s to include the recovery", workload.Duration, workload.GetOverloadEnd()+2*WindowLength)
	case viral.Delay < 0 || workload.GetViralDelay() >= workload.Duration:
		return fmt.Errorf("viralDelay=%s must not be negative, and must end within duration=%s", viral.Delay, workload.Duration)
	case !(workload.ColdShare >= 0 && workload.ColdShare < 1) || workload.UploadRate != 0 && !isValidRate(workload.UploadRate):
		return fmt.Errorf("coldShare=%g must be from 0 to below 1, and uploadRate=%g from 0 to %g", workload.ColdShare, workload.UploadRate, maxRate)
	case workload.HasRetryBudget && !workload.HasRetries:
		return errors.New("only a run with retries has a retry budget")
	case workload.IsCapped && workload.Pattern != PatternFeed:
		return fmt.Errorf("only the feed has prefetches to cap: workload=%s", workload.Pattern)
	case workload.HasViewerConnections && !workload.IsSteered:
		return errors.New("only a steered run has viewers with their own connections")
	case needsHot && shape.HotCount == 0:
		return errors.New("the workload needs hot videos, and the library has none")
	case needsCold && shape.ColdCount == 0:
		return errors.New("the workload needs cold videos, and the library has none")
	case workload.Pattern.hasDrift() && shape.ReserveCount == 0:
		return errors.New("the hot set drifts onto reserve videos, and the library has none")
	case viral.Rate > 0 && (viral.VideoCount < 1 || viral.VideoCount > shape.ReserveCount):
		return fmt.Errorf("viralVideos=%d must be between 1 and the library's reserveVideos=%d", viral.VideoCount, shape.ReserveCount)
	}
	return nil
}

func (workload Workload) needsPlayURLs() bool { return workload.IsSteered || workload.IsCapped }

func isValidRate(rate float64) bool { return rate > 0 && rate <= maxRate }

// GetViralDelay returns the time from the start of the measured interval to the start of the viral reads.
func (workload Workload) GetViralDelay() time.Duration {
	if workload.Pattern.IsTransient() {
		return QuietLength + workload.Viral.Delay
	}
	return workload.Viral.Delay
}

func (workload Workload) getReadRate() float64 {
	if workload.Pattern == PatternUploads || workload.Pattern == PatternViral {
		return 0
	}
	return workload.Rate
}

// getShareScale returns the factor by which ColdShare changes the shares of the hot set and of recent uploads.
func (workload Workload) getShareScale() float64 {
	return (1 - cmp.Or(workload.ColdShare, mixColdShare)) / (1 - mixColdShare)
}

func (workload Workload) getUploadRate() float64 {
	switch {
	case workload.Pattern.hasMixShares():
		return cmp.Or(workload.UploadRate, workload.Rate*mixUploadsPerRead)
	case workload.Pattern == PatternUploads:
		return workload.Rate
	default:
		return 0
	}
}

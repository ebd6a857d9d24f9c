package policy

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/coralreel/coralreel/internal/core/heat"
)

// Explanation says why one region does or does not keep replicas of a video.
// Rates and thresholds are in views per half-life.
type Explanation struct {
	// Action is "keep" or "release" with a replica, and "promote" or "none" without.
	Action             string  `json:"action"`
	Reason             string  `json:"reason"`
	HalfLifeSeconds    float64 `json:"half_life_seconds"`
	ViewRate           float64 `json:"views_per_half_life"`
	PromotionThreshold float64 `json:"promotion_threshold"`
	ReleaseThreshold   float64 `json:"release_threshold"`
	// MinPromotionViews is the least value of the last of DecayedViews at which a video is promoted, whatever its rate.
	MinPromotionViews float64 `json:"min_promotion_views"`
	// PriceFactor is 1 unless the fast tier is near its budget.
	PriceFactor float64 `json:"price_factor"`
	// DecayedViews are the view counts that halve every 1, 4 and 16 half-lives.
	DecayedViews heat.Counts `json:"decayed_views"`
	PinnedUntil  time.Time   `json:"pinned_until,omitzero"`
}

// Explain describes the result of ShouldRelease, or of ShouldPromote if replica is nil.
func (e *Engine) Explain(video Video, replica *Replica, now time.Time) Explanation {
	videoHeat := e.getHeat(video, now)
	explanation := Explanation{
		HalfLifeSeconds:    e.config.HalfLife.Seconds(),
		ViewRate:           e.predictRate(video, videoHeat, now),
		PromotionThreshold: e.getPromotionThreshold(video),
		ReleaseThreshold:   e.getReleaseThreshold(video, replica == nil || replica.IsCommitted),
		MinPromotionViews:  minPromotionViews,
		PriceFactor:        e.pressure.priceFactor,
		DecayedViews:       videoHeat.Counts,
	}
	if video.isPinned(now) {
		explanation.PinnedUntil = video.PinnedUntil
	}
	if replica == nil {
		result := e.decidePromotion(video, now)
		explanation.Action = selectAction(result, "promote", "none")
		explanation.Reason = e.formatReason(result, videoHeat, explanation, "promotion", explanation.PromotionThreshold)
	} else {
		result := e.decideRelease(video, *replica, now)
		explanation.Action = selectAction(result, "keep", "release")
		explanation.Reason = e.formatReason(result, videoHeat, explanation, "release", explanation.ReleaseThreshold)
	}
	return explanation
}

func selectAction(result decision, withReplicas, withoutReplicas string) string {
	if result.needsReplicas() {
		return withReplicas
	}
	return withoutReplicas
}

func (e *Engine) formatReason(result decision, videoHeat heat.Heat, explanation Explanation, thresholdName string, threshold float64) string {
	const rateFormat = "The predicted rate of %s views per half-life is %s the %s threshold of %s."
	views := videoHeat.Counts[heat.ScaleLong]
	switch result {
	case decisionPinned:
		return fmt.Sprintf("The video is pinned until %s.", explanation.PinnedUntil.UTC().Format(time.RFC3339))
	case decisionStartup:
		return fmt.Sprintf("The node started less than one half-life (%s) ago and releases nothing yet.", formatDuration(e.config.HalfLife))
	case decisionNewReplica:
		return "The replica is too new for its demand to be known."
	case decisionHighRate:
		return fmt.Sprintf(rateFormat, formatNumber(explanation.ViewRate), "at or above", thresholdName, formatNumber(threshold))
	case decisionLowRate:
		return fmt.Sprintf(rateFormat, formatNumber(explanation.ViewRate), "below", thresholdName, formatNumber(threshold))
	case decisionFewViews:
		return fmt.Sprintf("Recent views in this region: %s. Promotion needs at least %d.", formatNumber(views), minPromotionViews)
	case decisionIdle:
		if views > 0 {
			return fmt.Sprintf("The video has had no read in this region for %s half-lives.", formatNumber(videoHeat.IdleTime))
		}
	}
	return "The video has no recent reads in this region."
}

// formatNumber writes value without an exponent. It keeps only the decimals within three significant digits.
func formatNumber(value float64) string {
	const significantDigits, maxDecimals = 3, 9
	decimalCount := min(max(significantDigits-1-math.Floor(math.Log10(value)), 0), maxDecimals)
	scale := math.Pow(10, decimalCount)
	return humanize.Commaf(math.Round(value*scale) / scale)
}

// formatDuration omits trailing units that are zero: it returns "2h" instead of "2h0m0s".
func formatDuration(duration time.Duration) string {
	return strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace(duration.String())
}

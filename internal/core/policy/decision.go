package policy

import (
	"cmp"
	"time"

	"github.com/coralreel/coralreel/internal/core/heat"
)

// Times in this file are in half-lives and rates in views per half-life.
const (
	// hysteresisFactor is the promotion threshold divided by the release threshold.
	hysteresisFactor = 1.5
	// minPromotionViews is the long-scale count below which nothing is promoted:
	// above two scans or a hundred prefetches, and below ten views.
	minPromotionViews = 6
	// startupTime is how long after its start the engine releases nothing.
	startupTime = 1
	// A new replica is kept for maxResidenceTime, divided by the price factor
	// but at least minResidenceTime, so that its demand can show.
	maxResidenceTime = 2
	minResidenceTime = 0.25
	// idleTimePerView extends the idle timeout per long-scale view. At this
	// value a video that times out before heat.ExpiryTime has at most 3.5 views
	// left, so two more reads stay under minPromotionViews.
	idleTimePerView = 4
)

// decision is an outcome together with its cause.
type decision uint8

const (
	decisionPinned decision = iota
	decisionStartup
	decisionNewReplica
	decisionHighRate
	// The decisions below need no replicas.
	decisionLowRate
	decisionIdle
	decisionFewViews
)

func (d decision) needsReplicas() bool {
	return d <= decisionHighRate
}

func (e *Engine) decidePromotion(video Video, now time.Time) decision {
	if video.isPinned(now) {
		return decisionPinned
	}
	videoHeat := e.getHeat(video, now)
	switch {
	case videoHeat.Counts[heat.ScaleLong] < minPromotionViews:
		return decisionFewViews
	case e.predictRate(video, videoHeat, now) < e.getPromotionThreshold(video):
		return decisionLowRate
	default:
		return decisionHighRate
	}
}

func (e *Engine) decideRelease(video Video, replica Replica, now time.Time) decision {
	switch {
	case video.isPinned(now):
		return decisionPinned
	case replica.IsDemoted: // Only reads since the demotion keep it.
	case e.convertTime(now) < startupTime:
		return decisionStartup
	case e.countHalfLives(replica.StoredAt, now) < max(minResidenceTime, maxResidenceTime/e.pressure.priceFactor):
		return decisionNewReplica
	}
	return e.decideByHeat(video, replica.IsCommitted, now)
}

func (e *Engine) decideByHeat(video Video, isCommitted bool, now time.Time) decision {
	videoHeat := e.getHeat(video, now)
	dueIdleTime, _ := e.getIdleLimits(videoHeat)
	switch {
	case videoHeat.Counts[heat.ScaleLong] == 0 || videoHeat.IdleTime >= dueIdleTime:
		return decisionIdle
	case e.predictRate(video, videoHeat, now) < e.getReleaseThreshold(video, isCommitted):
		return decisionLowRate
	default:
		return decisionHighRate
	}
}

// IsReleaseUrgent reports whether video has been watched, and its idle timeout is within Config.ReleaseLeadTime or past.
func (e *Engine) IsReleaseUrgent(video Video, now time.Time) bool {
	videoHeat := e.getHeat(video, now)
	_, urgentIdleTime := e.getIdleLimits(videoHeat)
	return videoHeat.IdleTime >= urgentIdleTime
}

// getIdleLimits returns the idle times from which a replica is due, and from which its release is urgent.
func (e *Engine) getIdleLimits(videoHeat heat.Heat) (dueIdleTime, urgentIdleTime float64) {
	halfLife := float64(e.config.HalfLife)
	extension := min(idleTimePerView*videoHeat.Counts[heat.ScaleLong], heat.ExpiryTime-maxResidenceTime)
	urgentIdleTime = maxResidenceTime + extension - float64(e.config.ReleaseLeadTime)/halfLife
	// With a half-life of seconds, BatchLeadTime can exceed the whole timeout of a video with few views.
	batchLeadTime := min(float64(e.config.BatchLeadTime)/halfLife, extension/2)
	return urgentIdleTime - batchLeadTime, urgentIdleTime
}

func (e *Engine) predictRate(video Video, videoHeat heat.Heat, now time.Time) float64 {
	age := e.countHalfLives(video.CreatedAt, now)
	return predictViewRate(videoHeat.Counts, min(age, e.convertTime(now)-e.observedSince))
}

func (e *Engine) getReleaseThreshold(video Video, isCommitted bool) float64 {
	pricedBytes := pricedMeanBytes * e.meanSize.getRelativeSize(video.SizeBytes)
	width := cmp.Or(video.StripeWidth, defaultStripeWidth)
	return e.pressure.priceFactor * e.config.Prices.computeBreakEvenRate(width, pricedBytes, isCommitted)
}

func (e *Engine) getPromotionThreshold(video Video) float64 {
	return hysteresisFactor * e.pressure.admissionFactor * e.getReleaseThreshold(video, true)
}

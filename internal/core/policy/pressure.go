package policy

import (
	"math"

	"github.com/coralreel/coralreel/internal/core/heat"
)

const (
	// targetUtilization is the share of the budget that the controller fills.
	// The rest absorbs the uploads and promotions between two polls.
	targetUtilization = 0.945
	// priceGain is the change in the logarithm of the price factor per half-life
	// and per unit of error, where the error is log(used/target).
	priceGain = 3.0
	// admissionGain raises the promotion threshold at once by
	// (used/target)^admissionGain, which damps the integral controller.
	admissionGain = 8.0
	// maxPriceFactor bounds windup while releases are impossible (a region is
	// down, or demotion is paused), so that viral videos are always promoted.
	maxPriceFactor = 4096
	// maxAdmissionFactor bounds the admission factor for the same reason.
	maxAdmissionFactor = 4
	// maxControlInterval bounds the effect of one observation, in half-lives.
	maxControlInterval = 0.5
)

// pressure turns fast-tier utilization into a price. A budget is equivalent to
// the higher price of fast bytes at which demand for them equals the budget, so
// the replicas that remain are those that save the most per byte.
type pressure struct {
	priceFactor     float64 // in [1, maxPriceFactor]; 1 while the budget does not bind
	admissionFactor float64 // in [1, maxAdmissionFactor]; applies to promotions only
	observedAt      heat.Time
}

func (p *pressure) observeUsage(usedBytes, budgetBytes int64, now heat.Time) {
	interval := min(max(now-p.observedAt, 0), maxControlInterval)
	p.observedAt = now
	usageError := -1.0
	if budgetBytes > 0 && usedBytes > 0 {
		usageError = min(max(math.Log(float64(usedBytes)/(targetUtilization*float64(budgetBytes))), -1), 1)
	}
	p.priceFactor = min(max(p.priceFactor*math.Exp(priceGain*usageError*interval), 1), maxPriceFactor)
	p.admissionFactor = min(max(math.Exp(admissionGain*usageError), 1), maxAdmissionFactor)
}

// ComputeRatioBudget returns the budget for ObservePressure at which the replicas and otherBytes together take
// storageRatio times videoBytes on average. If otherBytes leave nothing, it returns the smallest budget.
func ComputeRatioBudget(storageRatio float64, videoBytes, otherBytes int64) int64 {
	return max(1, int64((storageRatio*float64(videoBytes)-float64(otherBytes))/targetUtilization))
}

package policysim

import (
	"errors"
	"fmt"
	"math"
)

// ErrUnreachableRatio means that the stripes alone take at least Options.StorageRatio.
var ErrUnreachableRatio = errors.New("the storage ratio is unreachable")

const (
	// ratioGain is the share of the ratio error that one step corrects. Its time constant of 16 half-lives is far
	// above that of the production policy's pressure controller, so that the two do not oscillate together.
	ratioGain = 1.0 / (16 * stepsPerHalfLife)
	// maxCorrectionShare bounds the correction, relative to the bytes that the stripes leave.
	// It limits windup while a policy has no demand for its budget.
	maxCorrectionShare = 0.25
)

// ratioController sets the fast-tier budget at which one policy's mean storage ratio equals targetRatio.
//
// The budget is the bytes that the stripes leave, plus the integral of the ratio error. The integral is needed
// because policies differ in how much of a budget they fill.
type ratioController struct {
	targetRatio float64
	correction  float64 // in bytes per byte of the library
}

// updateBudgetShare returns the budget for the next step. All values are in bytes per byte of the library.
func (controller *ratioController) updateBudgetShare(stripeShare, fastShare float64) float64 {
	availableShare := max(0, controller.targetRatio-stripeShare)
	maxCorrection := maxCorrectionShare * availableShare
	controller.correction += ratioGain * (availableShare - fastShare)
	controller.correction = min(max(controller.correction, -maxCorrection), maxCorrection)
	return availableShare + controller.correction
}

// computeAvailableShare returns the part of options.StorageRatio that is left if every video of trace has a stripe.
func computeAvailableShare(trace *Trace, options Options) (float64, error) {
	stripe := newStripeModel(options)
	var stripeBytes, videoBytes float64
	for _, video := range trace.Videos {
		stripeBytes += float64(stripe.computeStoredBytes(video.SizeBytes))
		videoBytes += float64(video.SizeBytes)
	}
	stripeShare := divideOrZero(stripeBytes, videoBytes)
	if options.StorageRatio <= stripeShare {
		minRatio := (math.Floor(1000*stripeShare) + 1) / 1000
		return 0, fmt.Errorf("%w: storageRatio=%g is below the minimum of %.3f, which stripes alone take at stripeWidth=%d",
			ErrUnreachableRatio, options.StorageRatio, minRatio, options.StripeWidth)
	}
	return options.StorageRatio - stripeShare, nil
}

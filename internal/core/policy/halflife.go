package policy

import "time"

// minWideStripeWidth is the width from which a rarely watched library cannot fill, at DefaultHalfLife, the bytes that
// its stripes save.
const minWideStripeWidth = 11

// GetDefaultHalfLife returns the default of heat.half_life for a cluster that was created with stripeWidth.
func GetDefaultHalfLife(stripeWidth int) time.Duration {
	if stripeWidth >= minWideStripeWidth {
		return 2 * DefaultHalfLife
	}
	return DefaultHalfLife
}

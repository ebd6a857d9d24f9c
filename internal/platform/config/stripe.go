package config

import (
	"fmt"
	"slices"
	"strconv"
)

// A head has at least one chunk, and at most those of one message between nodes.
const (
	minHeadBytes = 256 << 10
	maxHeadBytes = 4 << 20
	regionCount  = 3
)

// bindWidth returns the field of stripe.width.
func (stripe *Stripe) bindWidth() field {
	return bindField(&stripe.Width, func(text string) (int, error) {
		stripe.IsWidthSet = true
		return newIntegerParser(minStripeWidth, maxStripeWidth)(text)
	})
}

// CheckWidth fails if stripe.width is set to a value that is not one of mapWidths, the widths of the cluster's groups.
// So the value of a cluster's creation stays valid after the width is raised.
func (stripe *Stripe) CheckWidth(mapWidths []int) error {
	if stripe.IsWidthSet && !slices.Contains(mapWidths, stripe.Width) {
		return fmt.Errorf("stripe.width=%d differs from the cluster map's widths=%v: remove the setting, "+
			"which only `init` needs; `coralreel cluster set stripe.width=N` raises the width", stripe.Width, mapWidths)
	}
	return nil
}

// parseStorageRatio refuses a ratio that is below that of the widest stripe.
func parseStorageRatio(text string) (float64, error) {
	const minRatio, maxRatio = 1.6, 100
	ratio, err := strconv.ParseFloat(text, 64)
	if isValid := ratio == 0 || ratio >= minRatio && ratio <= maxRatio; err != nil || !isValid {
		return 0, fmt.Errorf("expected stored bytes per byte of video from %v to %v, or 0 for no limit", minRatio, maxRatio)
	}
	return ratio, nil
}

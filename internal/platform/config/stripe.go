package config

import (
	"fmt"
	"slices"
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

package config

import "fmt"

// bindWidth returns the field of stripe.width.
func (stripe *Stripe) bindWidth() field {
	return bindField(&stripe.Width, func(text string) (int, error) {
		stripe.IsWidthSet = true
		return newIntegerParser(minStripeWidth, maxStripeWidth)(text)
	})
}

// CheckWidth fails if stripe.width is set to another value than mapWidth.
func (stripe *Stripe) CheckWidth(mapWidth int) error {
	if stripe.IsWidthSet && stripe.Width != mapWidth {
		return fmt.Errorf("stripe.width=%d differs from the cluster's width of %d, which cannot change: "+
			"correct or remove the setting", stripe.Width, mapWidth)
	}
	return nil
}

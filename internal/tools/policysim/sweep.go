package policysim

import (
	"context"
	"fmt"
)

// priceVariationFactor is what SimulatePrices multiplies and divides each price by.
const priceVariationFactor = 3

// PriceVariation is a report at prices of which one is scaled.
type PriceVariation struct {
	Price  string  `json:"price"`
	Factor float64 `json:"factor"`
	Report
}

// SimulatePrices repeats the simulation with each of four prices multiplied and divided by 3.
func SimulatePrices(ctx context.Context, trace *Trace, options Options) ([]PriceVariation, error) {
	varied := options.withDefaults()
	var variations []PriceVariation
	for _, price := range []struct {
		name  string
		value *float64
	}{
		{"fast", &varied.Prices.FastPerGBMonth},
		{"capacity", &varied.Prices.CapacityPerGBMonth},
		{"cross_region", &varied.Prices.CrossRegionPerGB},
		{"slow_read", &varied.Prices.PerSlowRead},
	} {
		original := *price.value
		for _, factor := range []float64{priceVariationFactor, 1.0 / priceVariationFactor} {
			*price.value = original * factor
			report, err := Simulate(ctx, trace, varied)
			if err != nil {
				return nil, fmt.Errorf("price=%s factor=%.2f: %w", price.name, factor, err)
			}
			variations = append(variations, PriceVariation{Price: price.name, Factor: factor, Report: report})
		}
		*price.value = original
	}
	return variations, nil
}

// SimulateBudgets repeats the simulation behind base at budgets from a quarter
// to four times its own. The result is ascending by budget and includes base.
func SimulateBudgets(ctx context.Context, trace *Trace, base Report) ([]Report, error) {
	var reports []Report
	for _, factor := range []float64{0.25, 0.5, 1, 2, 4} {
		report := base
		if factor != 1 {
			var err error
			options := Options{BudgetShare: min(factor*base.BudgetShare, unlimitedBudgetShare), Prices: base.Prices}
			options.StripeWidth, options.HeadLayout = base.StripeWidth, base.headLayout
			if base.StorageRatio > 0 {
				options.StorageRatio = min(base.StorageRatio+(factor-1)*base.BudgetShare, MaxStorageRatio)
			}
			if report, err = Simulate(ctx, trace, options); err != nil {
				return nil, fmt.Errorf("budgetShare=%g: %w", options.BudgetShare, err)
			}
		}
		reports = append(reports, report)
	}
	return reports, nil
}

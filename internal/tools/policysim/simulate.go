package policysim

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/policy"
	"github.com/coralreel/coralreel/internal/platform/config"
)

// DefaultBudgetShare is the default of Options.BudgetShare.
const DefaultBudgetShare = 0.06

// unlimitedBudgetShare is far above six replicas of the whole library.
const unlimitedBudgetShare = 100

// MaxStorageRatio is the limit of Options.StorageRatio.
const MaxStorageRatio = unlimitedBudgetShare

// Options holds the conditions of a simulation. A zero field takes its default.
type Options struct {
	// BudgetShare is the fast-tier budget, all copies counted, as a share of the
	// library's bytes. Each region has a third.
	BudgetShare float64
	Prices      policy.Prices
	// StripeWidth is stripe.width.
	StripeWidth int
	// HeadLayout is stripe.head_bytes and stripe.head_regions.
	HeadLayout head.Layout
	// StorageRatio, unless it is 0, replaces BudgetShare: each policy gets the budget at which its
	// Result.StorageRatio has this value. A policy without demand for that budget stays below it.
	StorageRatio float64
}

func (o Options) withDefaults() Options {
	return Options{
		BudgetShare: cmp.Or(o.BudgetShare, DefaultBudgetShare), Prices: o.Prices.WithDefaults(),
		StripeWidth: cmp.Or(o.StripeWidth, config.Default().Stripe.Width), StorageRatio: o.StorageRatio,
		HeadLayout: o.HeadLayout,
	}
}

func (o Options) validateRanges() error {
	if !(o.BudgetShare > 0 && o.BudgetShare <= unlimitedBudgetShare) {
		return fmt.Errorf("budgetShare=%g must be above 0 and at most %d", o.BudgetShare, unlimitedBudgetShare)
	}
	if !(o.StorageRatio >= 0 && o.StorageRatio <= MaxStorageRatio) {
		return fmt.Errorf("storageRatio=%g must be from 0 to %d", o.StorageRatio, MaxStorageRatio)
	}
	if o.StripeWidth < clustermap.MinWidth || o.StripeWidth > clustermap.MaxWidth {
		return fmt.Errorf("stripeWidth=%d must be from %d to %d", o.StripeWidth, clustermap.MinWidth, clustermap.MaxWidth)
	}
	p := o.Prices
	for _, price := range []float64{p.FastPerGBMonth, p.CapacityPerGBMonth, p.CrossRegionPerGB, p.PerDiskOperation, p.PerSlowRead} {
		if !(price > 0) || math.IsInf(price, 0) {
			return fmt.Errorf("price=%g must be positive and finite: %+v", price, p)
		}
	}
	return nil
}

// simulation is the state of one variant.
type simulation struct {
	variant
	ledger   *ledger
	policies [RegionCount]regionPolicy
}

func newSimulation(v variant, trace *Trace, options Options) *simulation {
	s := &simulation{variant: v, ledger: newLedger(trace, options)}
	for region := range s.policies {
		s.policies[region] = v.newPolicy(s.ledger, region)
	}
	return s
}

func (s *simulation) runStep(step *Step, warmUp time.Duration) {
	if step.Start == warmUp {
		s.ledger.totals = totals{}
	}
	for _, video := range step.Deletions {
		s.ledger.deleteVideo(video)
	}
	for _, video := range step.Uploads {
		s.ledger.uploadVideo(video)
	}
	for _, regional := range s.policies {
		regional.handleLibraryChanges(step)
	}
	s.ledger.samplePeak()
	for _, regional := range s.policies {
		regional.pollReplicas(step)
	}
	s.ledger.sampleStorage()
	for _, read := range step.Reads {
		// The reference policies count requests, so they see only the first one of a view.
		if _, isProduction := s.policies[read.Region].(*productionPolicy); isProduction || read.startsView() {
			s.policies[read.Region].handleRead(read)
		} else {
			s.ledger.serveRead(read)
		}
	}
	s.ledger.sampleStorage()
	s.ledger.updateBudget()
}

// Simulate replays trace through every policy, in parallel.
func Simulate(ctx context.Context, trace *Trace, options Options) (Report, error) {
	options = options.withDefaults()
	return simulateVariants(ctx, trace, options, listVariants(trace, options))
}

func simulateVariants(ctx context.Context, trace *Trace, options Options, variants []variant) (Report, error) {
	if err := options.validateRanges(); err != nil {
		return Report{}, fmt.Errorf("simulate: %w", err)
	}
	if options.StorageRatio > 0 {
		availableShare, err := computeAvailableShare(trace, options)
		if err != nil {
			return Report{}, err
		}
		options.BudgetShare = availableShare
	}
	simulations := make([]*simulation, len(variants))
	for index, v := range variants {
		simulations[index] = newSimulation(v, trace, options)
	}
	readCounts := make([]int64, len(trace.Videos))
	for step := range trace.Steps {
		if err := ctx.Err(); err != nil {
			return Report{}, fmt.Errorf("simulate: traceTime=%s: %w", step.Start, err)
		}
		var group sync.WaitGroup
		for _, s := range simulations {
			group.Go(func() { s.runStep(step, trace.WarmUp) })
		}
		if step.Start >= trace.WarmUp {
			for _, read := range step.Reads {
				if read.startsView() {
					readCounts[read.Video]++
				}
			}
		}
		group.Wait()
	}
	report := Report{
		Trace: summarizeTrace(trace, readCounts), BudgetShare: options.BudgetShare, Prices: options.Prices,
		StripeWidth: options.StripeWidth, StorageRatio: options.StorageRatio, headLayout: options.HeadLayout,
	}
	for _, result := range selectBestResults(simulations, trace, options.Prices) {
		if result.Name == PolicyTinyLFUSized {
			report.Extensions = append(report.Extensions, result)
		} else {
			report.Policies = append(report.Policies, result)
		}
	}
	return report, nil
}

package policysim

import (
	"fmt"
	"slices"
)

// The names of the policies in a Report.
const (
	PolicyCoralreel  = "coralreel"
	PolicyAge        = "age"
	PolicyLastAccess = "last_access"
	PolicyLRU        = "lru"
	PolicyTinyLFU    = "tinylfu"
	PolicyOracle     = "oracle"
	// PolicyTinyLFUSized is W-TinyLFU with size-aware admission.
	PolicyTinyLFUSized = "tinylfu_sized"
)

// regionPolicy decides for one region, by calling the ledger.
type regionPolicy interface {
	// handleLibraryChanges runs once the ledger has applied the deletions and uploads of step.
	handleLibraryChanges(step *Step)
	// pollReplicas runs after handleLibraryChanges and before the reads of step.
	pollReplicas(step *Step)
	// handleRead must call ledger.serveRead once.
	handleRead(read Read)
}

// variant is a policy with one choice of parameters.
type variant struct {
	name       string
	parameters string
	newPolicy  func(ledger *ledger, region int) regionPolicy
}

// listVariants returns every variant to simulate, grouped by name. The report
// shows the best variant of each reference policy, so those are tuned in
// hindsight on the trace itself. The production policy has one variant.
func listVariants(trace *Trace, options Options) []variant {
	return slices.Concat(
		[]variant{
			newProductionVariant(trace, options),
			{PolicyAge, "", func(l *ledger, region int) regionPolicy { return newAgePolicy(l, region) }},
			{PolicyLastAccess, "", func(l *ledger, region int) regionPolicy {
				return &lastAccessPolicy{agePolicy: newAgePolicy(l, region), warmUp: trace.WarmUp}
			}},
		},
		listLRUVariants(),
		listTinyLFUVariants(PolicyTinyLFU, trace),
		listOracleVariants(trace, options),
		listTinyLFUVariants(PolicyTinyLFUSized, trace),
	)
}

func newProductionVariant(trace *Trace, options Options) variant {
	return variant{PolicyCoralreel, "", func(l *ledger, region int) regionPolicy { return newProductionPolicy(l, region, trace, options) }}
}

func listLRUVariants() (variants []variant) {
	for _, ignoresPrefixReads := range []bool{false, true} {
		for _, releasesUnread := range []bool{false, true} {
			parameters := fmt.Sprintf("ignore_prefix_reads=%t release_unread=%t", ignoresPrefixReads, releasesUnread)
			variants = append(variants, variant{PolicyLRU, parameters, func(l *ledger, region int) regionPolicy {
				return &lruPolicy{agePolicy: newAgePolicy(l, region), ignoresPrefixReads: ignoresPrefixReads, releasesUnread: releasesUnread}
			}})
		}
	}
	return variants
}

// listTinyLFUVariants returns the points of a larger grid that were best on some workload.
func listTinyLFUVariants(name string, trace *Trace) (variants []variant) {
	for _, point := range []struct {
		windowShare float64
		stepCount   int
	}{{0.002, 4}, {0.002, 6}, {0.002, 12}, {0.01, 6}, {0.05, 24}} {
		p := tinyLFUParameters{point.windowShare, point.stepCount, name == PolicyTinyLFUSized}
		parameters := fmt.Sprintf("window=%g%% halving=%.3gh", 100*p.windowShare, trace.GetStepDuration().Hours()*float64(p.halvingStepCount))
		variants = append(variants, variant{name, parameters, func(l *ledger, region int) regionPolicy { return newTinyLFUPolicy(l, region, p) }})
	}
	return variants
}

func listOracleVariants(trace *Trace, options Options) (variants []variant) {
	if !trace.IsSynthetic {
		return nil
	}
	for _, retentionFactor := range []float64{1.1, 1.4} {
		variants = append(variants, variant{PolicyOracle, fmt.Sprintf("retention=%g", retentionFactor), func(l *ledger, region int) regionPolicy {
			return newOraclePolicy(l, region, trace, options.Prices, retentionFactor)
		}})
	}
	return variants
}

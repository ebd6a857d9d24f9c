package promotion

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// PinError reports the regions in which a video did not get its replicas, and those in which it did.
type PinError struct {
	PromotedRegions []string
	// Causes has one element per failed region, and each names its region.
	Causes []error
}

func (pinError *PinError) Error() string {
	var clauses []string
	if len(pinError.PromotedRegions) > 0 {
		clauses = append(clauses, "promoted in "+strings.Join(pinError.PromotedRegions, " and "))
	}
	for _, cause := range pinError.Causes {
		clauses = append(clauses, cause.Error())
	}
	return strings.Join(clauses, "; ")
}

func (pinError *PinError) Unwrap() []error { return pinError.Causes }

// regionOutcome is the result of pinning one video in one region.
type regionOutcome struct {
	replicaCount int
	err          error // The last refusal of a holder.
}

// combineOutcomes returns nil if each of regions has both replicas, and otherwise a *PinError.
func combineOutcomes(clusterMap *clustermap.Map, regions []int, outcomes [clustermap.RegionCount]regionOutcome) error {
	var pinError PinError
	for _, region := range regions {
		if name, outcome := clusterMap.Regions[region], outcomes[region]; outcome.replicaCount >= clustermap.PrimaryCount {
			pinError.PromotedRegions = append(pinError.PromotedRegions, name)
		} else {
			pinError.Causes = append(pinError.Causes, fmt.Errorf("%s confirmed %d of %d replicas: %w",
				name, outcome.replicaCount, clustermap.PrimaryCount, cmp.Or(outcome.err, wire.ErrFailed)))
		}
	}
	if len(pinError.Causes) == 0 {
		return nil
	}
	return &pinError
}

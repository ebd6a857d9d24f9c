package hiding

import (
	"flag"
	"strings"
	"testing"
)

var includesLargeModel = flag.Bool("large", false, "also search three requests with every fault")

var (
	oneRequest    = Model{RequestCount: 1, HasDisconnections: true}
	threeRequests = Model{RequestCount: 3}
)

func TestRulesKeepTheInvariants(t *testing.T) {
	models := []Model{oneRequest, threeRequests}
	if *includesLargeModel {
		models = append(models, Model{RequestCount: 3, HasDisconnections: true})
	}
	for _, model := range models {
		violated, result := FindViolation(model)
		t.Logf("model=%+v stateCount=%d", model, result.StateCount)
		if violated != "" {
			t.Errorf("invariant=%q is violated after: %s", violated, strings.Join(result.Trace, "; "))
		}
	}
}

func TestEachOmittedGuardViolatesAnInvariant(t *testing.T) {
	for guard, expected := range map[Guard]Invariant{
		HidingNeedsFinalizedUpgrade: HiddenInTime,
		AnnouncementIsNoDeletion:    NeverErased,
		HolderAnswersNoDeletion:     NeverErased,
		LogKeyHasBallot:             HiddenInTime,
		CandidateStoresAnnouncement: HiddenInTime,
		NewCandidateMergesLog:       HiddenInTime,
		RoundPullsRecords:           HiddenInTime,
		HistoryHasRecords:           HiddenInTime,
		HiddenResponseIsStale:       HiddenInTime,
		FragmentsAloneAreStale:      HiddenInTime,
		GatewayKeepsHighestBallot:   HiddenInTime,
		TableKeepsLoggedRecord:      HiddenInTime,
		HidingEvictsCache:           HiddenInTime,
		HidingCancelsFetch:          HiddenInTime,
		HidingRemovesEvidence:       HiddenInTime,
		HidingVoidsLookup:           HiddenInTime,
		EvidenceOutranksHiding:      HiddenInTime,
		RefusalNeedsRecentLookup:    VisibleInTime,
		IsolationReadsRegionRecords: StaysHidden,
	} {
		t.Run(string(guard), func(t *testing.T) {
			model := threeRequests
			if expected == StaysHidden {
				model = oneRequest
			}
			model.OmittedGuard = guard
			violated, result := FindViolation(model)
			if violated != expected {
				t.Errorf("violated=%q expected=%q stateCount=%d", violated, expected, result.StateCount)
			}
			t.Logf("stepCount=%d: %s", len(result.Trace), strings.Join(result.Trace, "; "))
		})
	}
}

func TestVideoIsServedAgainWhileCandidateStillHidesIt(t *testing.T) {
	model := threeRequests
	result := model.buildSpace().FindState(func(current *state) bool {
		return current.acknowledgedBallot == 2 && current.candidateRecord.isHidden() && current.knownRecord == 2 &&
			current.cache == currentCopy && model.servesVideo(current)
	})
	if result.Trace == nil {
		t.Errorf("no read succeeds in stateCount=%d", result.StateCount)
	}
}

package deletion

import (
	"strings"
	"testing"
)

func TestRulesMeetTheDeadline(t *testing.T) {
	t.Parallel()
	result := FindMissedDeadline(Model{})
	t.Logf("stateCount=%d", result.StateCount)
	if result.Trace != nil {
		t.Errorf("a deleted video is served after: %s", strings.Join(result.Trace, "; "))
	}
}

func TestEachOmittedGuardMissesTheDeadline(t *testing.T) {
	t.Parallel()
	for _, guard := range []Guard{
		GapMarksCache, GapMarksFetch, GapMarksRecords, GapDiscardsEvidence, GapVoidsLookup, GapVoidsRound, MarkerIsGap,
		HistoryIsCopied, StartNeedsRound, BehindMarksResponse, LateGatewayNeedsLookup, LookupExpires,
		DeletionRemovesEvidence, ExceptionNeedsRecords, ExceptionClearsNoMark, IsolationAsksRegion,
	} {
		t.Run(string(guard), func(t *testing.T) {
			result := FindMissedDeadline(Model{OmittedGuard: guard})
			if result.Trace == nil {
				t.Errorf("no violation in stateCount=%d", result.StateCount)
			}
			t.Logf("stepCount=%d: %s", len(result.Trace), strings.Join(result.Trace, "; "))
		})
	}
}

func TestRestartsAloneCauseNoLookup(t *testing.T) {
	if result := FindLookup(Model{HasOnlyRestarts: true}); result.Trace != nil {
		t.Errorf("a read needs a lookup after: %s", strings.Join(result.Trace, "; "))
	}
	if FindLookup(Model{}).Trace == nil {
		t.Error("no read needs a lookup even after the other faults")
	}
}

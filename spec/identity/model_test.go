package identity

import (
	"strings"
	"testing"
)

func TestFormerProcessCostsNoAcknowledgedRecord(t *testing.T) {
	t.Parallel()
	result := Search(NoGuard)
	t.Logf("stateCount=%d", result.StateCount)
	if result.Violation != "" {
		t.Errorf("%s after: %s", result.Violation, strings.Join(result.Trace, "; "))
	}
}

func TestEachOmittedGuardViolatesAnInvariant(t *testing.T) {
	t.Parallel()
	for _, guard := range []Guard{
		FormerDisksDoNotAcknowledge, PendingDisksDoNotAcknowledge, FormerDisksDoNotAnswer, PendingDisksDoNotAnswer, ReceiverCatchesUp,
		CommitRaisesVersion, CommitWithdrawsClaims, CommitEndsRound, CommitComparesEpoch, FormerDisksDoNotPropose,
	} {
		t.Run(string(guard), func(t *testing.T) {
			result := Search(guard)
			if result.Violation == "" {
				t.Errorf("no violation in stateCount=%d", result.StateCount)
			}
			t.Logf("%s: stepCount=%d: %s", result.Violation, len(result.Trace), strings.Join(result.Trace, "; "))
		})
	}
}

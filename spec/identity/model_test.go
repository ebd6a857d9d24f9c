package identity

import (
	"flag"
	"strings"
	"testing"
)

var isLarge = flag.Bool("large", false, "add a second replacement, which takes minutes and several GB")

func TestFormerProcessCostsNoAcknowledgedRecord(t *testing.T) {
	t.Parallel()
	result := Search(Model{HasSecondReplacement: *isLarge})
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
			result := Search(Model{OmittedGuard: guard})
			if result.Violation == "" {
				t.Errorf("no violation in stateCount=%d", result.StateCount)
			}
			t.Logf("%s: stepCount=%d: %s", result.Violation, len(result.Trace), strings.Join(result.Trace, "; "))
		})
	}
}

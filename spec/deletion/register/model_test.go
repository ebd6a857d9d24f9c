package register

import (
	"flag"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/core/durability"
)

var includesLargeModels = flag.Bool("large", false, "search the models without their reductions or with three candidates, and three larger ones")

func newModel(candidateCount int, fault Fault, operations ...Operation) Model {
	return Model{CandidateCount: candidateCount, Fault: fault, Operations: operations, IsReduced: len(operations) == maxRequestCount || fault == Replacement}
}

func newConditionalModel(candidateCount int, fault Fault, operations ...Operation) Model {
	model := newModel(candidateCount, fault, operations...)
	model.HasPreconditions = true
	return model
}

var (
	lateRequest     = newConditionalModel(3, NoFault, Delete, Restore)
	lateBlock       = newConditionalModel(2, NoFault, Block, Unblock, Block)
	otherField      = newConditionalModel(3, NoFault, Block, Restore)
	lostRestore     = newModel(3, LossBeyondBudget, Restore, Expire)
	singleRace      = newModel(3, NoFault, Restore, Expire)
	retriedRestore  = newModel(3, NoFault, Restore, Expire, Restore)
	secondDeletion  = newModel(3, NoFault, Restore, Delete, Expire)
	blockedRestore  = newModel(3, NoFault, Block, Restore, Expire)
	repeatedBlock   = newModel(3, NoFault, Block, Unblock, Block)
	racingPurge     = newModel(3, Replacement, Purge, Restore)
	replacedHolder  = newModel(3, Replacement, Restore, Expire)
	lostRecord      = newModel(3, RecordLoss, Restore, Expire)
	smallReadQuorum = newModel(2, Replacement, Restore, Expire)
)

func TestRulesKeepTheInvariants(t *testing.T) {
	models := map[string]Model{
		"retried restore": retriedRestore, "two expiries": newModel(3, NoFault, Restore, Expire, Expire),
		"second deletion": secondDeletion, "blocked restore": blockedRestore, "repeated block": repeatedBlock,
		"racing purge": racingPurge, "replaced holder": replacedHolder, "lost record": lostRecord, "small read quorum": smallReadQuorum,
		"single race": singleRace, "late request": lateRequest, "late block": lateBlock, "other field": otherField,
		"late request with a replaced holder": newConditionalModel(2, Replacement, Delete, Restore),
		"late request with an expiry":         newConditionalModel(2, NoFault, Delete, Restore, Expire),
		"late request with a lost record":     newConditionalModel(3, RecordLoss, Delete, Restore),
	}
	if *includesLargeModels {
		for name, model := range models {
			if model.HasPreconditions {
				model.CandidateCount = maxCandidateCount
			} else {
				model.IsReduced = false
			}
			models[name] = model
		}
		models["block with a replaced holder"] = newModel(3, Replacement, Block, Unblock)
		models["retried restore with a small read quorum"] = newModel(2, Replacement, Restore, Expire, Restore)
		models["retried restore with a lost record"] = newModel(3, RecordLoss, Restore, Expire, Restore)
	}
	for name, model := range models {
		t.Run(name, func(t *testing.T) {
			violated, result := FindViolation(model, OneWinner, LastRequestHolds, PurgeIsFinal, DueVideoExpires, RefusalHasCause)
			t.Logf("stateCount=%d", result.StateCount)
			if violated != "" {
				t.Errorf("invariant=%q is violated after: %s", violated, strings.Join(result.Trace, "; "))
			}
		})
	}
}

func TestEachOmittedGuardViolatesAnInvariant(t *testing.T) {
	for _, testCase := range []struct {
		guard    Guard
		model    Model
		expected Invariant
	}{
		{PrepareStoresPromise, singleRace, OneWinner},
		{PrepareNeedsHigherBallot, singleRace, OneWinner},
		{PrepareNeedsDurableSet, smallReadQuorum, OneWinner},
		{AcceptChecksPromise, singleRace, OneWinner},
		{AcceptNeedsDurableSet, smallReadQuorum, OneWinner},
		{UnchangedValueIsWritten, retriedRestore, OneWinner},
		{ChangeKeepsOtherField, newModel(3, NoFault, Block, Restore), LastRequestHolds},
		{FailedRequestStops, newModel(3, NoFault, Unblock, Block), LastRequestHolds},
		{ExpiredValueIsFinal, singleRace, OneWinner},
		{ExpiryRechecksDeadline, secondDeletion, OneWinner},
		{ExpiryIgnoresBlock, newModel(3, NoFault, Block, Expire), DueVideoExpires},
		{TombstoneFollowsAccept, singleRace, OneWinner},
		{TombstoneNeedsOwnVotes, singleRace, OneWinner},
		{TombstoneRefusesVotes, racingPurge, PurgeIsFinal},
		{PurgeCountsOnlySynced, racingPurge, PurgeIsFinal},
		{RecordIsNeverEvicted, singleRace, OneWinner},
		{UnsyncedDoesNotVote, replacedHolder, LastRequestHolds},
		{PullCopiesPromise, replacedHolder, OneWinner},
		{VoteChecksGroupVersion, newModel(3, Replacement, Restore), LastRequestHolds},
		{PullAfterLossAwaitsTimeout, lostRecord, OneWinner},
		{TimeoutFollowsLastVote, lostRecord, OneWinner},
		{DeleteHasPrecondition, lateRequest, LastRequestHolds},
		{RestoreHasPrecondition, lateRequest, LastRequestHolds},
		{PreconditionIsAcceptedBallot, newConditionalModel(3, NoFault, Expire, Delete, Restore), LastRequestHolds},
		{PreconditionIsPerField, otherField, RefusalHasCause},
		{UnchangedFieldGetsBallot, lateRequest, LastRequestHolds},
		{SupersededFieldGetsBallot, lateBlock, LastRequestHolds},
		{RoundWithoutQuorumSuspends, lostRestore, OneWinner},
		{PullCopiesSuspension, lostRestore, OneWinner},
		{PrepareReturnsSuspension, lostRestore, OneWinner},
	} {
		t.Run(string(testCase.guard), func(t *testing.T) {
			testCase.model.OmittedGuard = testCase.guard
			violated, result := FindViolation(testCase.model, testCase.expected)
			if violated != testCase.expected {
				t.Errorf("violated=%q expected=%q stateCount=%d", violated, testCase.expected, result.StateCount)
			}
			t.Logf("stepCount=%d: %s", len(result.Trace), strings.Join(result.Trace, "; "))
		})
	}
}

// A loss beyond the budget can undo a restore, so LastRequestHolds does not apply.
func TestLostRestoreDoesNotEraseTheVideoAtOnce(t *testing.T) {
	if violated, result := FindViolation(lostRestore, OneWinner); violated != "" {
		t.Errorf("invariant=%q is violated after: %s", violated, strings.Join(result.Trace, "; "))
	}
}

func TestEitherRequestCanWinAfterAFault(t *testing.T) {
	for name, hasWon := range map[string]func(*state) bool{
		"restore": func(current *state) bool { return current.hasRestoreWon },
		"expiry":  func(current *state) bool { return current.isPurged },
	} {
		// Both candidates must vote, so the fault that precedes every request has been repaired.
		model := smallReadQuorum
		model.IsReduced = false
		space := model.buildSpace()
		model.injectFault(&space.Initial)
		space.Initial.candidates[previousIndex].groupVersion = space.Initial.groupVersion
		if space.FindState(hasWon).Trace == nil {
			t.Errorf("request=%s never wins", name)
		}
	}
}

// The model's quorums stand for the real ones only if those intersect in the same way.
func TestRealQuorumsIntersectAsInTheModel(t *testing.T) {
	const candidateCount, allSlots = 9, 1<<9 - 1
	listHolders := func(slots int) (holders []durability.Holder) {
		for slot := range candidateCount {
			if slots&(1<<slot) != 0 {
				holders = append(holders, durability.Holder{Region: slot / 3, Machine: slot})
			}
		}
		return holders
	}
	for slots := range allSlots + 1 {
		if !durability.IsDurable(listHolders(slots), 1) {
			continue
		}
		// Both properties are monotonic, so the complement is the only disjoint set that needs a check.
		if durability.IsDurable(listHolders(allSlots&^slots), 1) {
			t.Errorf("durableSlots=%09b: the other candidates are durable too", slots)
		}
		if durability.IsWithinFaultBudget(listHolders(slots)) {
			t.Errorf("durableSlots=%09b: the other candidates are a read quorum", slots)
		}
	}
}

package spec

import (
	"flag"
	"maps"
	"strings"
	"testing"
)

var runsLargeModels = flag.Bool("large", false, "also search the models with millions of states")

// Node 3 is a spare. Slot 0 is a primary, and slot 2 a candidate.
func listModels() map[string]Model {
	minimal := Layout{SlotCount: 3, CandidateCount: 3, PrimaryCount: 2, DataFragmentCount: 2, FaultBudget: 1}
	slack := Layout{SlotCount: 4, CandidateCount: 3, PrimaryCount: 3, DataFragmentCount: 2, FaultBudget: 1}
	twoFaults := Layout{SlotCount: 4, CandidateCount: 4, PrimaryCount: 3, DataFragmentCount: 2, FaultBudget: 2}
	backAndForth := []Move{{0, 3}, {0, 0}, {0, 3}}
	return map[string]Model{
		"racing coordinators":            {Layout: minimal, CoordinatorCount: 2, HasDiskLoss: true},
		"promotion":                      {Layout: minimal, CoordinatorCount: 1, HasPromotion: true, HasDiskLoss: true, RenewsBudget: true},
		"corruption":                     {Layout: minimal, CoordinatorCount: 1, HasCorruption: true, RenewsBudget: true},
		"slack":                          {Layout: slack, CoordinatorCount: 1, HasPromotion: true, HasDiskLoss: true, RenewsBudget: true},
		"two faults":                     {Layout: twoFaults, CoordinatorCount: 1, HasDiskLoss: true},
		"demotion with a move":           {Layout: minimal, CoordinatorCount: 1, Moves: backAndForth[:1]},
		"hot back and forth":             {Layout: minimal, Moves: backAndForth, HasDiskLoss: true, RenewsBudget: true},
		"cold back and forth":            {Layout: minimal, Moves: backAndForth, StartsCold: true, HasDiskLoss: true, RenewsBudget: true},
		"hot change of slot":             {Layout: minimal, Moves: []Move{{0, 3}, {1, 0}}, HasDiskLoss: true, RenewsBudget: true},
		"third candidate back and forth": {Layout: minimal, Moves: []Move{{2, 3}, {2, 2}, {2, 3}}, UsesThirdCandidate: true, HasDiskLoss: true, RenewsBudget: true},
		"primary and third candidate":    {Layout: minimal, Moves: []Move{{0, 3}, {2, 4}}, UsesThirdCandidate: true, HasDiskLoss: true},
		"cold change of slot":            {Layout: minimal, Moves: []Move{{0, 3}, {1, 0}}, StartsCold: true, HasDiskLoss: true},
		"new node marked down":           {Layout: minimal, Moves: []Move{{0, 3}, {0, 4}}, StartsCold: true},
	}
}

func listLargeModels() map[string]Model {
	minimal := listModels()["promotion"].Layout
	return map[string]Model{
		"racing coordinators with promotion": {Layout: minimal, CoordinatorCount: 2, HasPromotion: true, HasDiskLoss: true, RenewsBudget: true},
		"demotion with a move and losses":    {Layout: minimal, CoordinatorCount: 1, Moves: []Move{{0, 3}}, HasDiskLoss: true, RenewsBudget: true},
		"demotion with a move back":          {Layout: minimal, CoordinatorCount: 1, Moves: []Move{{0, 3}, {0, 0}}},
		"promotion with a move":              {Layout: minimal, CoordinatorCount: 1, Moves: []Move{{0, 3}}, HasPromotion: true},
	}
}

func requireNoViolation(t *testing.T, model Model) Result {
	t.Helper()
	result := SearchStates(model)
	if result.Violation != "" {
		t.Fatalf("violation=%q after:\n%s", result.Violation, strings.Join(result.Trace, "\n"))
	}
	t.Logf("stateCount=%d", result.StateCount)
	return result
}

func TestInvariantsHoldInEveryState(t *testing.T) {
	models := listModels()
	if *runsLargeModels {
		maps.Copy(models, listLargeModels())
	}
	for name, model := range models {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := requireNoViolation(t, model)
			// A model that never deletes a record would satisfy every invariant.
			if model.CoordinatorCount > 0 && result.StepKinds["node %d releases its replica for coordinator %d"] == 0 {
				t.Error("no state follows a release")
			}
			if len(model.Moves) > 0 && result.StepKinds["node %d drops the record that it handed off"] == 0 {
				t.Error("no state follows a handoff")
			}
		})
	}
}

func TestOmittedGuardHasACounterexample(t *testing.T) {
	testCases := map[Guard]struct {
		name, modelName   string
		expectedViolation Invariant
	}{
		CommitNeedsDurableStripe:            {"CommitNeedsDurableStripe", "promotion", CommitOrder},
		ReleaseNeedsDurableMarker:           {"ReleaseNeedsDurableMarker", "promotion", CommitOrder},
		ReleaseNeedsOwnMarker:               {"ReleaseNeedsOwnMarker", "promotion", StableRelease},
		ReleaseNeedsDurableStripe:           {"ReleaseNeedsDurableStripe", "promotion", Durability},
		ReleaseChecksLease:                  {"ReleaseChecksLease", "promotion", Durability},
		InspectionVerifiesFragment:          {"InspectionVerifiesFragment", "corruption", Durability},
		RestoreChecksMarker:                 {"RestoreChecksMarker", "slack", StableRelease},
		ReceiverCatchesUp:                   {"ReceiverCatchesUp", "hot back and forth", Durability},
		AcknowledgementChecksVersion:        {"AcknowledgementChecksVersion", "hot back and forth", Durability},
		FragmentHandoffNeedsAcknowledgement: {"FragmentHandoffNeedsAcknowledgement", "cold back and forth", Durability},
		ReplicaHandoffNeedsDurablePrimaries: {"ReplicaHandoffNeedsDurablePrimaries", "hot back and forth", Durability},
		PrimaryKeepsReplica:                 {"PrimaryKeepsReplica", "hot back and forth", Durability},
		MarkerHandoffNeedsDurableMarker:     {"MarkerHandoffNeedsDurableMarker", "cold change of slot", Repairability},
		HandoffChecksVersion:                {"HandoffChecksVersion", "cold back and forth", Durability},
		HandoffChecksLease:                  {"HandoffChecksLease", "cold back and forth", Durability},
		MoveEndNeedsEmptyHolder:             {"MoveEndNeedsEmptyHolder", "cold back and forth", Durability},
		MoveEndChecksVersion:                {"MoveEndChecksVersion", "cold back and forth", Durability},
	}
	for guard := NoGuard + 1; guard < guardCount; guard++ {
		testCase, isListed := testCases[guard]
		if !isListed && guard != ReleaseChecksVersion {
			t.Fatalf("guard=%d has no test case", guard)
		} else if !isListed {
			continue
		}
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			model := listModels()[testCase.modelName]
			model.OmittedGuard = guard
			result := SearchStates(model)
			if result.Violation != testCase.expectedViolation {
				t.Errorf("violation=%q, expected %q", result.Violation, testCase.expectedViolation)
			}
			t.Logf("stepCount=%d:\n%s", len(result.Trace), strings.Join(result.Trace, "\n"))
		})
	}
}

// A holder may not have seen the newer map, so safety cannot depend on this check.
func TestVersionCheckOfReleaseIsRedundant(t *testing.T) {
	t.Parallel()
	model := listModels()["demotion with a move"]
	model.OmittedGuard = ReleaseChecksVersion
	requireNoViolation(t, model)
}

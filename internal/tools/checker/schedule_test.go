package checker

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestRoundSpendsExactlyTheFaultBudgetAndUndoesEveryFault(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		regions := newRegions(rapid.IntRange(3, 10).Draw(t, "nodesPerRegion"))
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		drawn := drawRound(random, regions)
		expectFaultsWithinBudget(t, regions, slices.Concat(drawn.inject, drawn.undo), drawn.connected)
		drawn.exhaustBudget(regions, false)
		expectFaultsWithinBudget(t, regions, slices.Concat(drawn.inject, drawn.exhaust, drawn.undo), drawn.survivors)

		lasting, first := drawOpening(random, regions, 2)
		expectFaultsWithinBudget(t, regions, slices.Concat(first.inject, first.undo), first.survivors)
		for _, fault := range lasting.inject {
			if !slices.Contains(first.survivors, fault.targets[0]) {
				t.Fatalf("the opening round hides the lasting fault=%+v", fault)
			}
		}
		if expectedCount := len(regions)*2/3 - maxFailedMachines; len(drawn.survivors) != expectedCount || len(first.survivors) != expectedCount {
			t.Fatalf("survivors=%v and %v, expected %d each", drawn.survivors, first.survivors, expectedCount)
		}
	})
}

func expectFaultsWithinBudget(t *rapid.T, regions map[string]string, steps []step, auditedNodes []string) {
	record, isRecovered, diskFaults := Record{Header: Header{Regions: regions}}, map[string]bool{}, map[string]string{}
	for second, current := range steps {
		record.Events = append(record.Events, newStep(second, current.operation, current.targets...))
		for _, node := range expandTargets(regions, current.targets) {
			switch previous := diskFaults[node]; {
			case current.operation == OperationDisk:
				diskFaults[node] = current.diskFault
				isRecovered[node] = current.diskFault == diskHealthy && slices.Contains([]string{diskFull, diskBadSectors, diskSlow, diskStalled}, previous)
			case current.operation == OperationRestart && previous == diskHealthy:
				isRecovered[node] = true
			}
		}
	}
	for node, outages := range buildTimeline(record).disconnected {
		isRecovered[node] = outages[len(outages)-1].end != never && (diskFaults[node] == "" || isRecovered[node])
	}
	countsByRegion, largestCount := map[string]int{}, 0
	for node := range isRecovered {
		countsByRegion[regions[node]]++
		largestCount = max(largestCount, countsByRegion[regions[node]])
		if slices.Contains(auditedNodes, node) || !isRecovered[node] {
			t.Fatalf("node=%s is audited during its fault, or never recovers: %+v", node, steps)
		}
	}
	if len(isRecovered)-largestCount > maxFailedMachines || len(isRecovered)+len(auditedNodes) != len(regions) {
		t.Fatalf("countsByRegion=%v exceeds a region plus two machines, or a connected node is not audited: %+v", countsByRegion, steps)
	}
}

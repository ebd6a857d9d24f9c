package checker

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestRoundStaysWithinFaultBudgetAndUndoesEveryFault(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		regions := newRegions(rapid.IntRange(3, 10).Draw(t, "nodesPerRegion"))
		drawn := drawRound(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), regions)
		record, isRecovered, diskFaults := Record{Header: Header{Regions: regions}}, map[string]bool{}, map[string]string{}
		for second, current := range slices.Concat(drawn.inject, drawn.undo) {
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
			if slices.Contains(drawn.connected, node) || !isRecovered[node] {
				t.Fatalf("node=%s is audited during its fault, or never recovers: %+v", node, drawn)
			}
		}
		if len(isRecovered)-largestCount > maxFailedMachines || len(isRecovered)+len(drawn.connected) != len(regions) {
			t.Fatalf("countsByRegion=%v exceeds a region plus two machines, or a connected node is not audited: %+v", countsByRegion, drawn)
		}
	})
}

package checker

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"
)

// detectionTime is how long status may take to report a disk fault.
const detectionTime = 10 * time.Second

// drawOpening returns the start of a cycle: three disk faults that stay in place once they are repaired, and a round
// that spares their nodes. That round destroys a region and two machines, so every video then depends on the repair.
func drawOpening(random *rand.Rand, regionsByNode map[string]string, capacityDiskCount int) (lasting, first round) {
	nodes := slices.Sorted(maps.Keys(regionsByNode))
	shuffleElements(random, nodes)
	region := regionsByNode[nodes[0]]
	nodes = slices.DeleteFunc(nodes, func(node string) bool { return regionsByNode[node] == region })

	first = round{region: region, holdTime: minHoldTime, connected: nodes[maxFailedMachines:]}
	for _, target := range append([]string{region}, nodes[:maxFailedMachines]...) {
		first.inject = append(first.inject, step{operation: OperationWipe, targets: []string{target}})
		first.undo = append(first.undo, drawStep(random, OperationRestart, target))
	}
	first.exhaustBudget(regionsByNode, true)

	for index, fault := range []string{diskDead, diskStalled, diskStalled} {
		targets, class := first.connected[index:index+1], "fast"
		// Repair needs another capacity disk on the node. It puts the replicas of a fast disk on any.
		if capacityDiskCount > 1 && (fault == diskStalled || random.IntN(2) == 0) {
			class = "capacity-" + strconv.Itoa(1+random.IntN(capacityDiskCount))
		}
		lasting.inject = append(lasting.inject, step{operation: OperationDisk, targets: targets, diskFault: fault, diskClass: class, isLasting: true})
		lasting.undo = append(lasting.undo, step{operation: OperationDisk, targets: targets, diskFault: diskHealthy})
	}
	// A stalled disk returns to service by itself, and a dead one at a restart.
	lasting.undo = append(lasting.undo, drawStep(random, OperationRestart, first.connected[0]))
	lasting.holdTime = detectionTime
	return lasting, first
}

// exhaustBudget adds the steps that kill what the round's faults leave of a region plus two machines.
func (r *round) exhaustBudget(regionsByNode map[string]string, restartsSurvivors bool) {
	isInRegion := func(node string) bool { return regionsByNode[node] == r.region }
	outsideCount := len(slices.DeleteFunc(slices.Collect(maps.Keys(regionsByNode)), isInRegion))
	connected := slices.DeleteFunc(slices.Clone(r.connected), isInRegion)
	spareCount := maxFailedMachines - (outsideCount - len(connected))
	targets := slices.Clone(connected[:spareCount])
	if len(connected) < len(r.connected) {
		targets = append(targets, r.region)
	}
	for _, target := range targets {
		r.exhaust = append(r.exhaust, step{operation: OperationKill, targets: []string{target}})
		r.undo = append(r.undo, step{operation: OperationRestart, targets: []string{target}})
	}
	if r.survivors = connected[spareCount:]; restartsSurvivors {
		r.exhaust = append(r.exhaust, step{operation: OperationRestart, targets: r.survivors})
	}
}

package checker

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/tools/devcluster/netsim"
)

const (
	maxFailedMachines = 2
	maxStepDelay      = 1500 * time.Millisecond
	// Faults last from minHoldTime, which outlasts failure detection, to beyond a delete's deadline.
	minHoldTime  = 3 * time.Second
	maxHoldTime  = 12 * time.Second
	maxFlapCount = 6
	// A cycle is the replacement of a node, an opening round (see drawOpening) and eight random rounds.
	roundsPerCycle = 9
)

// Faults of `coralreel dev disk`.
const (
	diskHealthy    = "healthy"
	diskFull       = "full"
	diskBadSectors = "bad-sectors"
	diskSlow       = "slow"
	diskStalled    = "stalled"
	diskDead       = "dead"

	// slowDiskDelay is ten times the access time of a hard disk.
	slowDiskDelay = 80 * time.Millisecond
)

// limitedBandwidth is the limit of OperationLimit.
const limitedBandwidth netsim.Bandwidth = 200e6

// step is one `coralreel dev` command, which runs delay after the previous one.
type step struct {
	delay                time.Duration
	operation            Operation
	targets              []string
	diskFault, diskClass string
	isLasting            bool
}

func (s step) buildEvent() Event {
	return Event{Operation: s.operation, Targets: s.targets, DiskFault: s.diskFault, DiskClass: s.diskClass, IsLasting: s.isLasting}
}

// drawReplacement adds a node to a region, and then drains and removes an older one there. It uses no fault budget.
func drawReplacement(random *rand.Rand, regionsByNode map[string]string) []step {
	node := drawElement(random, slices.Sorted(maps.Keys(regionsByNode)))
	return []step{{operation: OperationAdd, targets: []string{regionsByNode[node]}}, drawStep(random, OperationRemove, node)}
}

// round uses the fault budget once: it injects faults, holds them, exhausts the rest of the budget, and undoes both.
type round struct {
	inject, exhaust, undo []step
	region                string // The one that the budget covers.
	holdTime              time.Duration
	connected             []string // The nodes that must serve every video while the faults are held.
	survivors             []string // Those of connected that must do so after exhaust.
	// failedDiskTargets restart after their disks work again, because a volume stays failed until then.
	failedDiskTargets []string
}

// drawRound impairs at most one region, or one link, plus maxFailedMachines nodes outside that region.
func drawRound(random *rand.Rand, regionsByNode map[string]string) round {
	regions := slices.Compact(slices.Sorted(maps.Values(regionsByNode)))
	shuffleElements(random, regions)
	nodes := slices.Sorted(maps.Keys(regionsByNode))
	shuffleElements(random, nodes)

	result := round{region: regions[0], holdTime: minHoldTime + drawDuration(random, maxHoldTime-minHoldTime)}
	isRegionImpaired := true
	switch choice := random.IntN(10); {
	case choice < 5:
		result.addMachineFault(random, regions[0])
	case choice < 7:
		result.addCut(random, regions[:1])
	case choice < 9:
		result.addCut(random, regions[:2])
		isRegionImpaired = false
	default:
		isRegionImpaired = false
	}
	if isRegionImpaired {
		nodes = slices.DeleteFunc(nodes, func(node string) bool { return regionsByNode[node] == regions[0] })
	}
	failedCount := min(1+random.IntN(3), maxFailedMachines)
	for _, node := range nodes[:failedCount] {
		result.addMachineFault(random, node)
	}
	result.connected = nodes[failedCount:]
	if random.IntN(3) == 0 { // A limit uses no fault budget.
		result.inject = append(result.inject, drawStep(random, OperationLimit))
		result.undo = append(result.undo, drawStep(random, OperationUnlimit))
	}
	shuffleElements(random, result.undo)
	for _, target := range result.failedDiskTargets {
		result.undo = append(result.undo, drawStep(random, OperationRestart, target))
	}
	return result
}

func (r *round) addMachineFault(random *rand.Rand, target string) {
	if random.IntN(2) == 0 {
		r.addProcessFault(random, target)
	} else {
		r.addDiskFault(random, target)
	}
}

// addDiskFault impairs one disk of target or both. A node must outlast a slow, stalled or full disk and bad
// sectors without help, and in one of three rounds it must also start with the last two.
func (r *round) addDiskFault(random *rand.Rand, target string) {
	inject := drawStep(random, OperationDisk, target)
	inject.diskFault = drawElement(random, []string{
		diskFull, diskFull, diskBadSectors, diskBadSectors, diskSlow, diskStalled, diskStalled, "write-errors", "sync-errors", diskDead,
	})
	inject.diskClass = drawElement(random, []string{"", "", "fast", "capacity"})
	undo := drawStep(random, OperationDisk, target)
	undo.diskFault = diskHealthy
	r.inject, r.undo = append(r.inject, inject), append(r.undo, undo)
	switch inject.diskFault {
	case diskSlow, diskStalled:
	case diskFull, diskBadSectors:
		if random.IntN(3) == 0 {
			r.inject = append(r.inject, drawStep(random, OperationRestart, target))
		}
	default:
		r.failedDiskTargets = append(r.failedDiskTargets, target)
	}
}

func (r *round) addProcessFault(random *rand.Rand, target string) {
	faults := [][2]Operation{{OperationKill, OperationRestart}, {OperationWipe, OperationRestart}, {OperationPause, OperationResume}}
	fault := faults[random.IntN(len(faults))]
	r.inject = append(r.inject, drawStep(random, fault[0], target))
	r.undo = append(r.undo, drawStep(random, fault[1], target))
}

// addCut cuts the links that regions names. In one of three rounds they flap first.
func (r *round) addCut(random *rand.Rand, regions []string) {
	if random.IntN(3) == 0 {
		for range 1 + random.IntN(maxFlapCount) {
			r.inject = append(r.inject, drawStep(random, OperationCut, regions...), drawStep(random, OperationHeal, regions...))
		}
	}
	r.inject = append(r.inject, drawStep(random, OperationCut, regions...))
	r.undo = append(r.undo, drawStep(random, OperationHeal, regions...))
}

func drawStep(random *rand.Rand, operation Operation, targets ...string) step {
	return step{delay: drawDuration(random, maxStepDelay), operation: operation, targets: targets}
}

func shuffleElements[Element any](random *rand.Rand, elements []Element) {
	random.Shuffle(len(elements), func(left, right int) { elements[left], elements[right] = elements[right], elements[left] })
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

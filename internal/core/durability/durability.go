// Package durability defines the one rule behind every acknowledgement, commit
// and release: data must outlive the loss of any one region plus any two
// further machines.
//
// Invariants that callers uphold:
//   - A Holder stands for a record that is fsynced and verified.
//   - All holders of one call come from one version of the group's slot list.
//     Otherwise a record in handoff is counted on both of its nodes.
package durability

import (
	"math/bits"
	"slices"
)

const (
	// MachineFailureCount is the number of machines that may fail in addition
	// to one region.
	MachineFailureCount = 2

	// MaxFragmentCount bounds Holder.Fragment.
	MaxFragmentCount = 64
)

// Holder is one record on one machine.
type Holder struct {
	// Machine is unique across regions: it always appears with the same Region.
	Region, Machine int
	// Fragment is the fragment index, and 0 for replicas and commit markers. A holder
	// with an index outside [0, MaxFragmentCount) is not counted.
	Fragment int
}

// machineFragments is the set of fragments on one machine, a bit per index.
type machineFragments struct {
	region, machine int
	fragments       uint64
}

// IsDurable reports whether at least k distinct fragments remain after the loss
// of any one region and then any two machines. For replicas k is 1. It does not
// allocate for up to MaxFragmentCount machines.
func IsDurable(holders []Holder, k int) bool {
	if len(holders) < k {
		return false
	}
	var buffer [MaxFragmentCount]machineFragments
	machines := groupByMachine(buffer[:0], holders)
	for index, machine := range machines {
		if hasRegion(machines[:index], machine.region) {
			continue
		}
		if countWorstCaseFragments(machines, machine.region) < k {
			return false
		}
	}
	return len(machines) > 0 || k <= 0
}

// IsWithinFaultBudget reports whether one region plus two machines cover every
// holder in missing. If so, the holders that are not missing include one of
// every set that satisfied IsDurable.
func IsWithinFaultBudget(missing []Holder) bool {
	for _, holder := range missing {
		if isCoveredOutsideRegion(missing, holder.Region) {
			return true
		}
	}
	return len(missing) == 0
}

// isCoveredOutsideRegion reports whether the holders outside region are on at
// most MachineFailureCount machines.
func isCoveredOutsideRegion(holders []Holder, region int) bool {
	var machines [MachineFailureCount]int
	machineCount := 0
	for _, holder := range holders {
		if holder.Region == region || slices.Contains(machines[:machineCount], holder.Machine) {
			continue
		}
		if machineCount == len(machines) {
			return false
		}
		machines[machineCount] = holder.Machine
		machineCount++
	}
	return true
}

func groupByMachine(machines []machineFragments, holders []Holder) []machineFragments {
	// A one-word Bloom filter skips the search for most new machines.
	var seen uint64
	for _, holder := range holders {
		if holder.Fragment < 0 || holder.Fragment >= MaxFragmentCount {
			continue
		}
		index := len(machines)
		if bit := uint64(1) << (holder.Machine & 63); seen&bit == 0 {
			seen |= bit
		} else {
			index = findMachine(machines, holder.Machine)
		}
		if index == len(machines) {
			machines = append(machines, machineFragments{region: holder.Region, machine: holder.Machine})
		}
		machines[index].fragments |= 1 << holder.Fragment
	}
	return machines
}

// findMachine returns the index of machine, or len(machines) if it is absent.
func findMachine(machines []machineFragments, machine int) int {
	for index := range machines {
		if machines[index].machine == machine {
			return index
		}
	}
	return len(machines)
}

func hasRegion(machines []machineFragments, region int) bool {
	for index := len(machines) - 1; index >= 0; index-- {
		if machines[index].region == region {
			return true
		}
	}
	return false
}

// countWorstCaseFragments returns how many distinct fragments remain after the
// loss of lostRegion and of the worst two machines outside it.
//
// Two machines destroy the fragments that only one of them holds, plus those
// that both of them and no third machine hold.
func countWorstCaseFragments(machines []machineFragments, lostRegion int) int {
	var onOneOrMore, onTwoOrMore, onThreeOrMore uint64
	for _, machine := range machines {
		if machine.region != lostRegion {
			onThreeOrMore |= onTwoOrMore & machine.fragments
			onTwoOrMore |= onOneOrMore & machine.fragments
			onOneOrMore |= machine.fragments
		}
	}
	onExactlyOne, onExactlyTwo := onOneOrMore&^onTwoOrMore, onTwoOrMore&^onThreeOrMore

	var worstLoss, worstSingleLoss int
	for index, machine := range machines {
		if machine.region == lostRegion {
			continue
		}
		singleLoss := bits.OnesCount64(machine.fragments & onExactlyOne)
		worstLoss = max(worstLoss, singleLoss+worstSingleLoss)
		worstSingleLoss = max(worstSingleLoss, singleLoss)

		shared := machine.fragments & onExactlyTwo
		if shared == 0 {
			continue
		}
		for _, other := range machines[:index] {
			if other.region != lostRegion {
				otherLoss := bits.OnesCount64(other.fragments & (onExactlyOne | shared))
				worstLoss = max(worstLoss, singleLoss+otherLoss)
			}
		}
	}
	return bits.OnesCount64(onOneOrMore) - worstLoss
}

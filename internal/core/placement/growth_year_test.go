package placement

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
)

// These tests simulate a year in which the library grows from 25 to 146 PB, and equal cells are added to keep the fleet's
// fill constant. journal/growth.md compares the policies. The product has defaultPolicy, and newMovePolicy with a rebalance.
// The unit of bytes is the capacity of one cell.
const (
	initialCellCount = 50
	yearlyGrowth     = (146.0 - 25) / 25
	stepsPerDay      = 4
	// movedBytesPerDay is 380 MB/s into each machine of 24 TB.
	movedBytesPerDay = 1.37
	maxLoadRatio     = 2
	// Above maxCheckedFill, a cell that waits for its turn as a donor exceeds the tolerance of meetsTarget.
	maxCheckedFill = 0.9
)

var printsGrowthTable = flag.Bool("growth-table", false, "simulate the year for more policies and fills")

type growthPolicy struct {
	name string
	// hasFixedLimit gives no cell more than maxLoadRatio times the mean uploads of the others, however full they are.
	hasFixedLimit bool
	// hasUploadLimit applies the product's limit.
	hasUploadLimit bool
	// donorCount is the number of the fullest cells that move groups into a new cell, until all have the same fill.
	donorCount int
	// hasReplicaGroups spreads the replicas evenly, apart from the stripes.
	hasReplicaGroups bool
}

var (
	freeSpacePolicy     = growthPolicy{name: "free space"}
	limitPolicy         = growthPolicy{name: "fixed limit", hasFixedLimit: true}
	defaultPolicy       = growthPolicy{name: "limit", hasUploadLimit: true}
	replicaGroupsPolicy = growthPolicy{name: "replica groups", hasReplicaGroups: true}
)

func newMovePolicy(donorCount int) growthPolicy {
	return growthPolicy{name: fmt.Sprintf("limit, moves from %d", donorCount), hasUploadLimit: true, donorCount: donorCount}
}

type simulatedCell struct {
	fill float64
	// The demand for a video halves each day. It goes to the cell of its replicas, and once it is cold to that of its stripe.
	replicaDemand, stripeDemand float64
	donors                      []*simulatedCell
	targetFill                  float64
}

// yearResult has the worst value of any step. Each ratio compares the busiest cell with the mean of the others.
type yearResult struct {
	replicaRatio, readRatio, stripeRatio float64
	maxFills                             []float64 // By step.
	// refusedShare and movedShare are per uploaded byte.
	refusedShare, movedShare float64
}

func (result yearResult) computeFillExcess(baseline yearResult) (excess float64) {
	for step, fill := range result.maxFills {
		excess = max(excess, fill-baseline.maxFills[step])
	}
	return excess
}

func (result yearResult) meetsTarget(baseline yearResult) bool {
	return max(result.replicaRatio, result.readRatio) < maxLoadRatio+1e-6 && result.refusedShare < 1e-6 && result.computeFillExcess(baseline) < 0.001
}

func (result yearResult) describeResult(policy growthPolicy, baseline yearResult) string {
	return fmt.Sprintf("%-20s replicaRatio=%.2f readRatio=%.2f maxFill=%.3f fillExcess=%.4f refusedShare=%.3f movedShare=%.2f", policy.name,
		result.replicaRatio, result.readRatio, slices.Max(result.maxFills), result.computeFillExcess(baseline), result.refusedShare, result.movedShare)
}

type growthSimulation struct {
	growthPolicy
	yearResult
	cells []*simulatedCell
}

func simulateYear(policy growthPolicy, fleetFill float64) yearResult {
	simulation := growthSimulation{growthPolicy: policy}
	yearBytes := yearlyGrowth * initialCellCount * fleetFill
	stepBytes := yearBytes / (365 * stepsPerDay)
	initialDemand := stepBytes / initialCellCount / (1 - math.Exp2(-1.0/stepsPerDay))
	for range initialCellCount {
		simulation.cells = append(simulation.cells, &simulatedCell{fill: fleetFill, replicaDemand: initialDemand, stripeDemand: initialDemand})
	}
	for step := range 365 * stepsPerDay {
		if initialCellCount+float64(step+1)*stepBytes/fleetFill > float64(len(simulation.cells)) {
			simulation.addCell()
		}
		for _, cell := range simulation.cells {
			simulation.movedShare += cell.receiveGroups() / yearBytes
		}
		simulation.refusedShare += simulation.storeUploads(stepBytes) / yearBytes
		simulation.maxFills = append(simulation.maxFills, slices.MaxFunc(simulation.cells, compareFills).fill)
	}
	return simulation.yearResult
}

func compareFills(a, b *simulatedCell) int { return cmp.Compare(a.fill, b.fill) }

func (simulation *growthSimulation) addCell() {
	added := &simulatedCell{}
	added.donors = slices.SortedStableFunc(slices.Values(simulation.cells), compareFills)[len(simulation.cells)-simulation.donorCount:]
	for _, donor := range added.donors {
		added.targetFill += donor.fill / float64(simulation.donorCount+1)
	}
	simulation.cells = append(simulation.cells, added)
}

// receiveGroups runs one step of the moves into cell. A group takes the demand for its videos along.
func (cell *simulatedCell) receiveGroups() (movedBytes float64) {
	for ; len(cell.donors) > 0; cell.donors = cell.donors[1:] {
		donor := cell.donors[0]
		surplusBytes := max(0, donor.fill-cell.targetFill)
		sizeBytes := min(surplusBytes, movedBytesPerDay/stepsPerDay-movedBytes)
		movedDemand := donor.stripeDemand * sizeBytes / donor.fill
		donor.fill, cell.fill = donor.fill-sizeBytes, cell.fill+sizeBytes
		donor.stripeDemand, cell.stripeDemand = donor.stripeDemand-movedDemand, cell.stripeDemand+movedDemand
		donor.replicaDemand, cell.replicaDemand = donor.stripeDemand, cell.stripeDemand
		if movedBytes += sizeBytes; sizeBytes < surplusBytes {
			break
		}
	}
	return movedBytes
}

func (simulation *growthSimulation) storeUploads(stepBytes float64) (refusedBytes float64) {
	uploads := simulation.divideUploads(stepBytes)
	replicas := slices.Clone(uploads)
	var replicaDemands, stripeDemands []float64
	refusedBytes = stepBytes
	for index, cell := range simulation.cells {
		if simulation.hasReplicaGroups {
			replicas[index] = stepBytes / float64(len(replicas))
		}
		cell.fill += uploads[index]
		refusedBytes -= uploads[index]
		cell.replicaDemand = cell.replicaDemand*math.Exp2(-1.0/stepsPerDay) + replicas[index]
		cell.stripeDemand = cell.stripeDemand*math.Exp2(-1.0/stepsPerDay) + uploads[index]
		replicaDemands, stripeDemands = append(replicaDemands, cell.replicaDemand), append(stripeDemands, cell.stripeDemand)
	}
	simulation.replicaRatio = max(simulation.replicaRatio, computeLoadRatio(replicas))
	simulation.readRatio = max(simulation.readRatio, computeLoadRatio(replicaDemands))
	simulation.stripeRatio = max(simulation.stripeRatio, computeLoadRatio(stripeDemands))
	return max(0, refusedBytes)
}

// divideUploads follows the product's weights. What a cell cannot take goes to the others, as after a redraw.
func (simulation *growthSimulation) divideUploads(stepBytes float64) []float64 {
	freeBytes, maxBytes := make([]float64, len(simulation.cells)), math.Inf(1)
	for index, cell := range simulation.cells {
		freeBytes[index] = 1e12 * (1 - cell.fill)
	}
	if simulation.hasUploadLimit {
		isRebalancing := slices.ContainsFunc(simulation.cells, func(cell *simulatedCell) bool { return len(cell.donors) > 0 })
		maxBytes = computeUploadLimit(freeBytes, freeBytes, isRebalancing)
	}
	groupBytes := map[int]int64{}
	for index, cellBytes := range freeBytes {
		groupBytes[index] = int64(min(cellBytes, maxBytes))
	}
	// A cell has more than groupsPerNode equal groups, so the emptiest one alone sets the scale of the weights.
	for copyIndex := 1; copyIndex < groupsPerNode; copyIndex++ {
		groupBytes[-copyIndex] = int64(min(slices.Max(freeBytes), maxBytes))
	}
	weights := computeUploadWeights(groupBytes)
	limitBytes := stepBytes
	if simulation.hasFixedLimit {
		limitBytes *= maxLoadRatio / float64(len(simulation.cells)-1+maxLoadRatio)
	}
	getLimit := func(index int) float64 { return min(limitBytes, 1-simulation.cells[index].fill) }
	order, totalWeight := make([]int, len(simulation.cells)), 0.0
	saturations := make([]float64, len(order))
	for index := range order {
		order[index], saturations[index] = index, getLimit(index)/float64(weights[index])
		totalWeight += float64(weights[index])
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(saturations[a], saturations[b]) })
	uploads := make([]float64, len(order))
	for _, index := range order {
		uploads[index] = min(getLimit(index), stepBytes*float64(weights[index])/totalWeight)
		stepBytes -= uploads[index]
		totalWeight -= float64(weights[index])
	}
	return uploads
}

func computeLoadRatio(loads []float64) float64 {
	totalLoad, maxLoad := 0.0, slices.Max(loads)
	for _, load := range loads {
		totalLoad += load
	}
	return maxLoad / ((totalLoad - maxLoad) / float64(len(loads)-1))
}

func TestGrowthPoliciesOverAYear(t *testing.T) {
	fleetFills := []float64{0.8}
	policies := []growthPolicy{freeSpacePolicy, limitPolicy, defaultPolicy, replicaGroupsPolicy, newMovePolicy(16)}
	if *printsGrowthTable {
		fleetFills = []float64{0.7, 0.8, 0.9, 0.95}
		policies = append(policies, newMovePolicy(1), newMovePolicy(4), newMovePolicy(8), newMovePolicy(32))
	}
	expectedOutcomes := map[growthPolicy]bool{freeSpacePolicy: false, limitPolicy: false, replicaGroupsPolicy: true, newMovePolicy(16): true}
	for _, fleetFill := range fleetFills {
		baseline := simulateYear(freeSpacePolicy, fleetFill)
		for _, policy := range policies {
			result := baseline
			if policy != freeSpacePolicy {
				result = simulateYear(policy, fleetFill)
			}
			t.Logf("fleetFill=%.2f %s stripeRatio=%.2f", fleetFill, result.describeResult(policy, baseline), result.stripeRatio)
			if policy.hasUploadLimit && result.refusedShare > 1e-6 {
				t.Errorf("fleetFill=%v policy=%q: refusedShare=%v", fleetFill, policy.name, result.refusedShare)
			}
			isTargetMet := result.meetsTarget(baseline)
			if expected, isChecked := expectedOutcomes[policy]; isChecked && fleetFill <= maxCheckedFill && isTargetMet != expected {
				t.Errorf("fleetFill=%v policy=%q: isTargetMet=%t", fleetFill, policy.name, isTargetMet)
			}
		}
	}
}

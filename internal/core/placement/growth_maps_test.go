package placement

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// mapYear is the year of growth_year_test.go on real maps. The product plans the cells, the weights and the exchanges, and each
// group has a size. Nothing fails. A step is one round of moves, which takes as long as the receiver needs for its bytes, or else a day.
type mapYear struct {
	*storedCluster
	yearResult
	policy growthPolicy
	// demands is the demand for the videos of each group. It halves each day.
	demands     map[int]float64
	maxNodeFill float64
}

func simulateYearOnMaps(t *testing.T, policy growthPolicy, f fleet, cellCount int, fleetFill float64) *mapYear {
	const dayCount = 365
	cluster := createGrownCluster(t, f, slices.Repeat([]float64{fleetFill}, cellCount)...)
	cluster.skipsChecks = true
	year := &mapYear{storedCluster: cluster, policy: policy, demands: map[int]float64{}}
	for index := range year.m.Groups {
		year.demands[index] = 1 / math.Ln2 / float64(len(year.m.Groups))
	}
	cellBytes := clustermap.RegionCount * float64(f.nodeCount) * testCapacityBytes
	initialBytes := float64(cellCount) * cellBytes * fleetFill
	yearBytes := yearlyGrowth * initialBytes
	for day := range dayCount {
		if initialBytes+yearBytes*float64(day+1)/dayCount > float64(cellCount)*cellBytes*fleetFill {
			year.applyChange(Change{Add: f.buildAllRegions(cellCount*f.nodeCount, f.nodeCount), Grow: true})
			year.applyChange(describeJoins(year.m))
			if cellCount++; policy.donorCount > 0 {
				year.startRebalance(policy.donorCount)
			}
		}
		for remainingDays := 1.0; remainingDays > 0; {
			stepDays, movedBytes := remainingDays, year.movedBytes
			if len(year.m.Exchanges) > 0 && year.runRound() {
				stepDays = min(stepDays, (year.movedBytes-movedBytes)/cellBytes/movedBytesPerDay)
			}
			year.adjustWeights()
			year.refusedShare += year.storeUploads(stepDays, yearBytes/dayCount) / yearBytes
			remainingDays -= stepDays
		}
		year.maxFills = append(year.maxFills, slices.Max(year.measureCellFills()))
		year.maxNodeFill = max(year.maxNodeFill, slices.Max(year.sumNodeBytes())/testCapacityBytes)
	}
	year.movedShare = year.movedBytes / yearBytes
	return year
}

// adjustWeights also records the loads, which change with each map of an exchange.
func (year *mapYear) adjustWeights() {
	freeBytes := year.observeSpace().FreeBytes
	if year.policy == freeSpacePolicy {
		if weights := computeUploadWeights(measureGroupSpace(year.m, freeBytes)); isWorthChanging(year.m, weights) {
			year.m = applyWeights(year.m, weights)
		}
	} else if next, hasChanged := FollowFreeSpace(year.m, freeBytes); hasChanged {
		year.m = next
	}
	replicas, reads := make([]float64, year.m.GetCellCount()), make([]float64, year.m.GetCellCount())
	for index, group := range year.m.Groups {
		for slot := range year.m.GetPrimarySlots(uint32(index)).All() {
			cell := year.m.GetNodeSide(group.Slots[slot].Node)
			replicas[cell], reads[cell] = replicas[cell]+float64(group.UploadWeight), reads[cell]+year.demands[index]
		}
	}
	year.replicaRatio, year.readRatio = max(year.replicaRatio, computeLoadRatio(replicas)), max(year.readRatio, computeLoadRatio(reads))
}

// storeUploads omits the groups with a full holder, as the redraw of an upload does.
func (year *mapYear) storeUploads(stepDays, bytesPerDay float64) (refusedBytes float64) {
	stepBytes, decay := stepDays*bytesPerDay, math.Exp2(-stepDays)
	nodeBytes, weights, totalWeight := year.sumNodeBytes(), map[int]float64{}, 0.0
	for index, group := range year.m.Groups {
		year.demands[index] *= decay
		if !slices.ContainsFunc(group.Slots, func(slot clustermap.Slot) bool { return nodeBytes[slot.Node] >= testCapacityBytes }) {
			weights[index] = float64(group.UploadWeight)
			totalWeight += weights[index]
		}
	}
	if totalWeight == 0 {
		return stepBytes
	}
	for index, weight := range weights {
		year.slotBytes[index] += stepBytes * weight / totalWeight / float64(len(year.m.Groups[index].Slots))
		year.demands[index] += (1 - decay) / math.Ln2 * weight / totalWeight
	}
	return 0
}

func TestRebalancedYearOnMapsMeetsTheTarget(t *testing.T) {
	const cellCount = 3
	f, fleetFills := fleet{3, 12, 1, false}, []float64{0.8}
	policies := []growthPolicy{newMovePolicy(DefaultDonorCount)}
	if *printsGrowthTable {
		f, fleetFills = fleet{9, 16, 1, false}, []float64{0.8, 0.9}
		policies = append(policies, freeSpacePolicy, defaultPolicy)
	}
	for _, fleetFill := range fleetFills {
		baseline := simulateYearOnMaps(t, freeSpacePolicy, f, cellCount, fleetFill)
		for _, policy := range policies {
			year := baseline
			if policy != freeSpacePolicy {
				year = simulateYearOnMaps(t, policy, f, cellCount, fleetFill)
			}
			description := fmt.Sprintf("fleetFill=%.2f %s maxNodeFill=%.3f cellCount=%d groupCount=%d",
				fleetFill, year.describeResult(policy, baseline.yearResult), year.maxNodeFill, year.m.GetCellCount(), len(year.m.Groups))
			t.Log(description)
			if policy.donorCount > 0 && (!year.meetsTarget(baseline.yearResult) || year.maxNodeFill >= 1) {
				t.Errorf("the target is missed: %s", description)
			}
		}
	}
}

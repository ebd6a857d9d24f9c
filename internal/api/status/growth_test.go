package status

import (
	"cmp"
	"math"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
)

// growthFixture adds fragments of 600 bytes, so the number that an interval adds is its rate in bytes per second.
type growthFixture struct {
	growthWindow
	sample growthSample
}

func newGrowthFixture(t *testing.T) *growthFixture {
	fixture := &growthFixture{sample: growthSample{clusterMap: placementtest.CreateMap(t, 3, 3)}}
	fixture.addIntervals(1, 0)
	return fixture
}

func (fixture *growthFixture) addIntervals(intervalCount int, fragmentCount int64) {
	for range intervalCount {
		fixture.sample.Fragments += fragmentCount
		fixture.sample.FragmentBytes += 600 * fragmentCount
		fixture.addSample(fixture.sample)
	}
}

// changeOwnSlot publishes a map in which a slot of node 0 has the previous holder previous.
func (fixture *growthFixture) changeOwnSlot(previous clustermap.NodeIndex, raisesVersion bool) {
	next := fixture.sample.clusterMap.Clone()
	next.Epoch++
	slot, _ := next.FindSlot(0, 0)
	next.Groups[0].Slots = append([]clustermap.Slot(nil), next.Groups[0].Slots...)
	next.Groups[0].Slots[slot].Previous = previous
	if raisesVersion {
		next.Groups[0].Version = next.Epoch
	}
	fixture.sample.clusterMap = next
}

func TestGrowthRateIsTheMeanOfTheLastDay(t *testing.T) {
	fixture := newGrowthFixture(t)
	for _, step := range []struct {
		intervalCount                         int
		fragmentCount, expectedBytesPerSecond int64
	}{{5, 100, 0}, {1, 100, 100}, {138, 100, 100}, {72, 300, 200}, {144, -50, -50}} {
		fixture.addIntervals(step.intervalCount, step.fragmentCount)
		if actual := fixture.computeBytesPerSecond(); actual != step.expectedBytesPerSecond {
			t.Errorf("step=%+v: bytesPerSecond=%d", step, actual)
		}
	}
}

func TestGrowthRateIgnoresRepairsAndMoves(t *testing.T) {
	for name, addEvent := range map[string]func(*growthFixture){
		"repair": func(fixture *growthFixture) {
			fixture.sample.RepairedRecords += 9000
			fixture.addIntervals(1, 9100)
		},
		"handoff": func(fixture *growthFixture) {
			fixture.sample.HandedOffRecords += 9000
			fixture.addIntervals(1, -8900)
		},
		"failed volume": func(fixture *growthFixture) {
			fixture.sample.FailedVolumes++
			fixture.addIntervals(1, -9000)
		},
		"move within one interval": func(fixture *growthFixture) {
			fixture.changeOwnSlot(clustermap.NoNode, true)
			fixture.addIntervals(1, 9000)
		},
		"long move": func(fixture *growthFixture) {
			fixture.changeOwnSlot(1, true)
			fixture.addIntervals(3, 9000)
			fixture.changeOwnSlot(clustermap.NoNode, false)
			fixture.addIntervals(1, 9000)
		},
	} {
		fixture := newGrowthFixture(t)
		fixture.addIntervals(5, 100)
		addEvent(fixture)
		fixture.sample.RepairedRecords += 10 // A few repairs are normal.
		fixture.addIntervals(1, 100)
		if actual := fixture.computeBytesPerSecond(); actual != 100 {
			t.Errorf("event=%q: bytesPerSecond=%d expectedBytesPerSecond=100", name, actual)
		}
	}
}

// reportGrowth gives the first nodes of each region the rates, 300 days of space at 1 byte per second, and 60 such days of fragments.
func reportGrowth(clusterMap *clustermap.Map, bytesPerSecond [clustermap.RegionCount][]int64) nodeReports {
	reports := nodeReports{}
	for index, node := range clusterMap.Nodes {
		if rates := bytesPerSecond[node.Region]; len(rates) > 0 {
			reports[clustermap.NodeIndex(index)] = nodeReport{Report: Report{
				CapacityAvailableBytes: 300 * secondsPerDay, FragmentBytes: 60 * secondsPerDay, FragmentGrowthBytesPerSecond: rates[0],
			}}
			bytesPerSecond[node.Region] = rates[1:]
		}
	}
	return reports
}

func expectDaysUntilFull(t *testing.T, clusterMap *clustermap.Map, bytesPerSecond [clustermap.RegionCount][]int64, expectedDayCount float64) {
	t.Helper()
	dayCount := cmp.Or(computeDaysUntilFull(clusterMap, reportGrowth(clusterMap, bytesPerSecond)), new(math.Inf(1)))
	if *dayCount != expectedDayCount {
		t.Errorf("dayCount=%v expectedDayCount=%v", *dayCount, expectedDayCount)
	}
}

func TestDaysUntilFullAreThoseOfTheFirstRegion(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 3, 3)
	if dayCount := computeDaysUntilFull(clusterMap, reportGrowth(clusterMap, [...][]int64{{}, {0}, {5, -7}})); dayCount != nil {
		t.Errorf("dayCount=%v without growth", *dayCount)
	}
	expectDaysUntilFull(t, clusterMap, [...][]int64{{10}, {10, 20}, {-1}}, 20)
}

func TestDaysUntilFullCountOnlySpaceThatGetsFragments(t *testing.T) {
	rates := [...][]int64{{10, 10, 10, 0}, {}, {}}
	changeLastNode := func(change func(*clustermap.Node)) *clustermap.Map {
		clusterMap := placementtest.CreateMap(t, 3, 4).Clone()
		index, _ := placementtest.CreateMap(t, 3, 4).FindNode("east-3")
		change(&clusterMap.Nodes[index])
		return clusterMap
	}
	expectDaysUntilFull(t, changeLastNode(func(*clustermap.Node) {}), rates, 40)
	expectDaysUntilFull(t, changeLastNode(func(held *clustermap.Node) { held.Cell = 1 }), rates, 30)
	expectDaysUntilFull(t, changeLastNode(func(node *clustermap.Node) { node.State = clustermap.StateDraining }), rates, 28)
}

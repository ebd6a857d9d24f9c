package placement

import (
	"bytes"
	"math"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// The expected result is computed from the map alone, without package durability.
func TestEveryGroupSurvivesEveryRegionPlusTwoMachines(t *testing.T) {
	for _, f := range []fleet{{3, 3, 1, false}, {9, 10, 1, false}, {9, 27, 3, true}, {5, 14, 2, true}} {
		created := f.createMap(t)
		moving := applyChange(t, created, Change{Add: f.buildAllRegions(30, 3), Drain: []string{"east-0"}, Grow: true}).Map
		for _, m := range []*clustermap.Map{created, moving} {
			for region := range clustermap.RegionCount {
				for first := range m.Machines {
					for second := range first {
						checkSurvival(t, m, region, first, second)
					}
				}
			}
		}
	}
}

// checkSurvival counts a moving slot as lost if either of its nodes is.
func checkSurvival(t *testing.T, m *clustermap.Map, region, firstMachine, secondMachine int) {
	isLost := func(index clustermap.NodeIndex) bool {
		if index == clustermap.NoNode {
			return false
		}
		node := &m.Nodes[index]
		return node.Region == region || node.Machine == firstMachine || node.Machine == secondMachine
	}
	for index, group := range m.Groups {
		var survivors clustermap.SlotSet
		for slotIndex, slot := range group.Slots {
			if !isLost(slot.Node) && !isLost(slot.Previous) {
				survivors = survivors.With(slotIndex)
			}
		}
		if survivors.Count() < m.GetDataFragmentCount(0)+1 || (survivors&m.GetPrimarySlots(0)).Count() < 2 {
			t.Fatalf("group=%d region=%d machines=%d,%d: survivors=%b leave no slack", index, region, firstMachine, secondMachine, survivors)
		}
	}
}

func TestCreatedMapsAreBalanced(t *testing.T) {
	for _, f := range []fleet{{9, 10, 1, false}, {21, 22, 1, false}, {9, 40, 1, true}, {9, 300, 20, false}, {9, 800, 20, true}, {9, 800, 1, true}, {9, 3334, 1, true}} {
		m := f.createMap(t)
		if _, fraction := measureImbalance(m, m.UploadWidth); fraction > 0.05 || len(m.Groups) != groupsPerNode*f.nodeCount {
			t.Errorf("%v: imbalance=%.3f groupCount=%d", f, fraction, len(m.Groups))
		}
		if slotCount, _ := measureImbalance(m, 1); slotCount > 3 {
			t.Errorf("%v: an owner is %.1f slots from its share of the region", f, slotCount)
		}
		for positionCount := 1; positionCount <= clustermap.CandidateCount; positionCount++ {
			if slotCount := measureCellImbalance(m, positionCount); slotCount > 3 {
				t.Errorf("%v: positionCount=%d: a node is %.1f slots from its share", f, positionCount, slotCount)
			}
		}
		for cell := range m.GetCellCount() {
			if size := len(m.GetCellNodes(cell, 0)); size > getSplitCellSize(f.width) || size < min(getSplitCellSize(f.width)/2, f.nodeCount) {
				t.Errorf("%v: cell=%d has %d nodes per region", f, cell, size)
			}
		}
		if plan := applyChange(t, m, Change{Grow: true}); !plan.IsEmpty() || plan.DeferredMoveCount > 0 {
			t.Errorf("%v: a new map has moveCount=%d deferredCount=%d", f, len(plan.Moves), plan.DeferredMoveCount)
		}
	}
}

// The limit is on CPU time, which other processes on the machine do not inflate.
func TestLargeMixedMapsAreFastAndFillDisksEvenly(t *testing.T) {
	for _, f := range []fleet{{9, 800, 1, true}, {9, 800, 20, true}, {9, 3334, 1, true}, {9, 3334, 20, true}} {
		startTime := readCPUTime(t)
		m := f.createMap(t)
		cpuTime := readCPUTime(t) - startTime
		if fraction := measureFillImbalance(m); cpuTime >= 5*time.Second || fraction > 0.05 {
			t.Errorf("%v: cpuTime=%s imbalance=%.3f, expected under 5s and at most 0.05", f, cpuTime, fraction)
		}
	}
}

func readCPUTime(t *testing.T) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// When an owner fails, its groups must not all fall to one second candidate.
func TestSecondCandidatesVary(t *testing.T) {
	for _, f := range []fleet{{9, 10, 1, false}, {9, 80, 1, false}} {
		m := f.createMap(t)
		secondsByOwner := make(map[clustermap.NodeIndex]map[clustermap.NodeIndex]int)
		for _, group := range m.Groups {
			for region := range clustermap.RegionCount {
				owner, second := group.Slots[region*m.UploadWidth].Node, group.Slots[region*m.UploadWidth+1].Node
				if secondsByOwner[owner] == nil {
					secondsByOwner[owner] = make(map[clustermap.NodeIndex]int)
				}
				secondsByOwner[owner][second]++
			}
		}
		for owner, seconds := range secondsByOwner {
			if len(seconds) < 5 {
				t.Errorf("%v: owner=%d has second candidates %v", f, owner, seconds)
			}
		}
	}
}

func TestCellsKeepASpareMachine(t *testing.T) {
	// With ten machines of mixed weights, only large cells can fill the heaviest machine.
	for f, minCellCount := range map[fleet]int{{9, 400, 40, false}: 17, {9, 400, 40, true}: 4} {
		m := f.createMap(t)
		if _, fraction := measureImbalance(m, m.UploadWidth); fraction > 0.05 || m.GetCellCount() < minCellCount {
			t.Errorf("%v: imbalance=%.3f cellCount=%d", f, fraction, m.GetCellCount())
		}
		for cell := range m.GetCellCount() {
			for region := range clustermap.RegionCount {
				nodes := m.GetCellNodes(cell, region)
				if machineCount := countMachines(m, nodes); machineCount != 10 || !f.hasMixedWeights && len(nodes) > getSplitCellSize(f.width) {
					t.Errorf("%v: cell=%d machineCount=%d nodeCount=%d", f, cell, machineCount, len(nodes))
				}
			}
		}
	}
}

func TestCellsGrowUntilTheirHeaviestMachineCanBeFilled(t *testing.T) {
	const nodeCount = 400
	for _, testCase := range []struct {
		heavyWeight      uint32
		maxCellNodeCount int
		isBalanced       bool
	}{{18, 16, true}, {48, 34, true}, {1000, maxCellSize, false}} {
		spec := fleet{9, nodeCount, 1, false}.buildSpec()
		for index := 0; index < len(spec.Nodes); index += 10 {
			spec.Nodes[index].Weight = testCase.heavyWeight
		}
		m, err := CreateMap(spec)
		if err != nil {
			t.Fatal(err)
		}
		_, fraction := measureImbalance(m, m.UploadWidth)
		if meanNodeCount := nodeCount / m.GetCellCount(); meanNodeCount > testCase.maxCellNodeCount || testCase.isBalanced && fraction > 0.05 {
			t.Errorf("%+v: meanNodeCount=%d imbalance=%.3f", testCase, meanNodeCount, fraction)
		}
	}
}

func TestHeavyMachineHoldsOneSlotPerGroup(t *testing.T) {
	spec := fleet{9, 12, 1, false}.buildSpec()
	spec.Nodes[0].Weight, spec.Nodes[1].Weight = math.MaxUint32, 1
	m, err := CreateMap(spec)
	if err != nil {
		t.Fatal(err)
	}
	if counts := countNodeSlots(m, m.UploadWidth); int(counts[0]) != len(m.Groups) || counts[1] > counts[2]/10 {
		t.Errorf("slotCounts=%v groupCount=%d", counts[:12], len(m.Groups))
	}
}

func TestCreateMapIsDeterministicAndNormalizesNames(t *testing.T) {
	f := fleet{9, 120, 2, false}
	spec := f.buildSpec()
	spec.Nodes[1].Name, spec.Nodes[1].Region, spec.Nodes[1].Machine, spec.Nodes[1].Weight = " east-1\r", "EAST ", "East-Machine-0", 0
	if m, err := CreateMap(spec); err != nil || !bytes.Equal(m.Encode(), f.createMap(t).Encode()) {
		t.Errorf("maps differ: err=%v", err)
	}
}

func TestCreateMapNamesTheCause(t *testing.T) {
	for expectedMessage, modify := range map[string]func(*ClusterSpec){
		"stripe width 2":               func(spec *ClusterSpec) { spec.Width = 2 },
		"distinct":                     func(spec *ClusterSpec) { spec.Regions[1] = "East" },
		"cluster ID":                   func(spec *ClusterSpec) { spec.ClusterID = "" },
		`region "east" has 0 machines`: func(spec *ClusterSpec) { spec.Nodes = nil },
		`region "east" has 8 machines`: func(spec *ClusterSpec) { spec.Nodes[0].Machine = spec.Nodes[1].Machine },
		`region "north"`:               func(spec *ClusterSpec) { spec.Nodes[0].Region = "north" },
		"name is empty":                func(spec *ClusterSpec) { spec.Nodes[0].Name = " " },
		"name belongs":                 func(spec *ClusterSpec) { spec.Nodes[1].Name = "east-0" },
		`belongs to node "east-0"`:     func(spec *ClusterSpec) { spec.Nodes[1].Address = spec.Nodes[0].Address },
		"cannot also be in region":     func(spec *ClusterSpec) { spec.Nodes[9].Machine = spec.Nodes[0].Machine },
	} {
		spec := fleet{9, 9, 1, false}.buildSpec()
		modify(&spec)
		if _, err := CreateMap(spec); err == nil || !strings.Contains(err.Error(), expectedMessage) {
			t.Errorf("err=%v, expected %q", err, expectedMessage)
		}
	}
}

func BenchmarkCreateMap(b *testing.B) {
	for _, f := range []fleet{{9, 10, 1, false}, {9, 800, 20, true}, {9, 800, 1, true}, {9, 3334, 1, true}} {
		b.Run(f.String(), func(b *testing.B) {
			var m *clustermap.Map
			for b.Loop() {
				m = f.createMap(b)
			}
			_, fraction := measureImbalance(m, m.UploadWidth)
			ownerSlots, _ := measureImbalance(m, 1)
			b.ReportMetric(100*fraction, "imbalance-%")
			b.ReportMetric(100*measureFillImbalance(m), "fill-imbalance-%")
			b.ReportMetric(ownerSlots, "owner-imbalance-slots")
			b.ReportMetric(float64(len(m.Encode())), "encoded-bytes")
		})
	}
}

package clustermap_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
)

func createMap(t testing.TB, width, nodesPerRegion int) *clustermap.Map {
	t.Helper()
	spec := placement.ClusterSpec{
		ClusterID: "test", Width: width, Regions: [3]string{"east", "central", "west"},
		Controllers: []clustermap.Controller{{Name: "controller", Region: 2, Endpoint: clustermap.Endpoint{Address: "a:1", ExternalAddress: "b:2"}, PeerURL: "https://c:3"}},
	}
	for _, region := range spec.Regions {
		for index := range nodesPerRegion {
			name := fmt.Sprintf("%s-%d", region, index)
			spec.Nodes = append(spec.Nodes, placement.NodeSpec{
				Name: name, Region: region, URL: "http://" + name + ":7000", AdminURL: "http://" + name + ":7001",
				Endpoint: clustermap.Endpoint{Address: name + ":7002", ExternalAddress: name + ":7003"},
			})
		}
	}
	m, err := placement.CreateMap(spec)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func planChange(t testing.TB, m *clustermap.Map, change placement.Change) *clustermap.Map {
	t.Helper()
	plan, err := placement.PlanChange(m, change)
	if err != nil {
		t.Fatal(err)
	}
	return plan.Map
}

func TestSlotSets(t *testing.T) {
	m := &clustermap.Map{UploadWidth: 4}
	for name, testCase := range map[string]struct {
		actual   clustermap.SlotSet
		expected []int
	}{
		"region":     {m.GetRegionSlots(0, 1), []int{4, 5, 6, 7}},
		"candidates": {m.GetCandidateSlots(0), []int{0, 1, 2, 4, 5, 6, 8, 9, 10}},
		"primaries":  {m.GetPrimarySlots(0).Without(4).Without(3).With(62), []int{0, 1, 5, 8, 9, 62}},
	} {
		if actual := slices.Collect(testCase.actual.All()); !slices.Equal(actual, testCase.expected) || testCase.actual.Count() != len(actual) {
			t.Errorf("%s: actual=%v expected=%v", name, actual, testCase.expected)
		}
	}
	if all := (&clustermap.Map{UploadWidth: clustermap.MaxWidth}).GetAllSlots(0); all.Count() != 63 || all.Has(63) {
		t.Errorf("all slots at the maximum width: %b", all)
	}
}

func TestEpochsOrderByGenerationFirst(t *testing.T) {
	older, newer := clustermap.NewEpoch(1, 1<<40-1), clustermap.NewEpoch(2, 7)
	if older >= newer || newer.GetGeneration() != 2 || newer != 2<<40|7 {
		t.Errorf("older=%x newer=%x", older, newer)
	}
}

func TestDurabilityOfSlotSets(t *testing.T) {
	m := createMap(t, 9, 10)
	all, primaries := m.GetAllSlots(0), m.GetPrimarySlots(0)
	for name, isCorrect := range map[string]bool{
		"five primaries":          m.AreReplicasDurable(5, primaries.Without(0)),
		"four primaries":          !m.AreReplicasDurable(5, primaries.Without(0).Without(9)),
		"3+3":                     m.AreReplicasDurable(5, m.GetCandidateSlots(0)&^m.GetRegionSlots(0, 1)),
		"26 fragments":            m.IsStripeDurable(5, all.Without(3)),
		"25 fragments":            !m.IsStripeDurable(5, all.Without(3).Without(26)),
		"bits beyond the group":   !m.IsStripeDurable(5, ^m.GetRegionSlots(0, 2)),
		"region and two missing":  m.IsWithinFaultBudget(5, m.GetRegionSlots(0, 2).With(0).With(9)),
		"region and three absent": !m.IsWithinFaultBudget(5, m.GetRegionSlots(0, 2).With(0).With(1).With(9)),
	} {
		if !isCorrect {
			t.Errorf("%s: wrong result", name)
		}
	}
}

func TestLookupsMatchAScan(t *testing.T) {
	m := planChange(t, createMap(t, 9, 36), placement.Change{Drain: []string{"east-1"}, MarkDown: []string{"west-2"}, Remove: []string{"west-3"}})
	for index, node := range m.Nodes {
		nodeIndex := clustermap.NodeIndex(index)
		var expectedGroups []uint32
		for groupIndex, group := range m.Groups {
			if slices.ContainsFunc(group.Slots, func(slot clustermap.Slot) bool { return slot.Node == nodeIndex || slot.Previous == nodeIndex }) {
				expectedGroups = append(expectedGroups, uint32(groupIndex))
			}
			expectedSlot := slices.IndexFunc(group.Slots, func(slot clustermap.Slot) bool { return slot.Node == nodeIndex })
			if slot, ok := m.FindSlot(uint32(groupIndex), nodeIndex); ok != (expectedSlot >= 0) || ok && slot != expectedSlot {
				t.Fatalf("node=%s group=%d: slot=%d ok=%t, expected %d", node.Name, groupIndex, slot, ok, expectedSlot)
			}
		}
		if actual, _ := m.FindNode(node.Name); actual != nodeIndex || !slices.Equal(m.GetNodeGroups(nodeIndex), expectedGroups) ||
			slices.Contains(m.GetCellNodes(node.Cell, node.Region), nodeIndex) != node.State.IsServing() {
			t.Fatalf("node=%+v: index=%d groups=%v, expected %v", node, actual, m.GetNodeGroups(nodeIndex), expectedGroups)
		}
	}
	_, hasName := m.FindNode("north-0")
	_, hasGroup := m.FindSlot(math.MaxUint32, 0)
	_, hasNode := m.FindSlot(0, clustermap.NoNode)
	if hasName || hasGroup || hasNode || m.GetNodeGroups(clustermap.NoNode) != nil || m.GetCellCount() != 2 {
		t.Errorf("hasName=%t hasGroup=%t hasNode=%t cellCount=%d", hasName, hasGroup, hasNode, m.GetCellCount())
	}
}

func TestUploadGroupsFollowWeightsAndPreferTheOwnCell(t *testing.T) {
	// Three equal cells with upload shares of 0, 1/4 and 3/4.
	m := createMap(t, 9, 48).Clone()
	for index := range m.Groups {
		m.Groups[index].UploadWeight = uint32([]int{0, 1, 3}[m.Groups[index].Cell] * (1 + index%2))
	}
	const sampleCount = 360_000
	random := rand.New(rand.NewPCG(1, 2))
	var cellShares [3]float64
	var localShare, oddShare float64
	for index := range sampleCount {
		gateway := clustermap.NodeIndex(index % len(m.Nodes))
		group := m.SampleUploadGroup(gateway, random)
		cellShares[m.Groups[group].Cell] += 1.0 / sampleCount
		oddShare += float64(group%2) / sampleCount
		if m.Groups[group].Cell == m.Nodes[gateway].Cell {
			localShare += 1.0 / sampleCount
		}
	}
	if cellShares[0] != 0 || math.Abs(cellShares[1]-0.25) > 0.005 || math.Abs(oddShare-2.0/3) > 0.005 || math.Abs(localShare-(0.25+1.0/3)) > 0.005 {
		t.Errorf("cellShares=%v oddShare=%v localShare=%v", cellShares, oddShare, localShare)
	}
	if group := m.SampleUploadGroup(clustermap.NoNode, random); m.Groups[group].UploadWeight == 0 {
		t.Errorf("group=%d has no upload weight", group)
	}
}

func TestFewPairsOfCellsExchangeUploads(t *testing.T) {
	m := createMap(t, 9, 800).Clone()
	random := rand.New(rand.NewPCG(1, 2))
	cellWeights := random.Perm(m.GetCellCount())
	expectedWeights, totalWeight := make([]float64, len(cellWeights)), 0.0
	for index := range m.Groups {
		group := &m.Groups[index]
		group.UploadWeight = uint32(50 + cellWeights[group.Cell])
		expectedWeights[group.Cell] += float64(group.UploadWeight)
		totalWeight += float64(group.UploadWeight)
	}
	const sampleCount = 2_400_000
	uploadCounts := make([]float64, len(cellWeights))
	isPairUsed := map[[2]int]bool{}
	for index := range sampleCount {
		gateway := clustermap.NodeIndex(index % len(m.Nodes))
		sourceCell, targetCell := m.Nodes[gateway].Cell, m.Groups[m.SampleUploadGroup(gateway, random)].Cell
		uploadCounts[targetCell]++
		if sourceCell != targetCell {
			isPairUsed[[2]int{sourceCell, targetCell}] = true
		}
	}
	if len(isPairUsed) >= len(cellWeights) {
		t.Errorf("pairCount=%d, expected fewer than cellCount=%d", len(isPairUsed), len(cellWeights))
	}
	for cell, uploadCount := range uploadCounts {
		if expectedCount := sampleCount * expectedWeights[cell] / totalWeight; math.Abs(uploadCount/expectedCount-1) > 0.02 {
			t.Errorf("cell=%d uploadCount=%.0f expectedCount=%.0f", cell, uploadCount, expectedCount)
		}
	}
}

func TestValidateNamesTheViolation(t *testing.T) {
	valid := createMap(t, 3, 4)
	for expectedMessage, modify := range map[string]func(*clustermap.Map){
		"cluster ID":          func(m *clustermap.Map) { m.ClusterID = "" },
		"width=22":            func(m *clustermap.Map) { m.UploadWidth = 22 },
		"distinct":            func(m *clustermap.Map) { m.Regions[2] = "east" },
		"not unique":          func(m *clustermap.Map) { m.Controllers[0].Name = "east-0" },
		"region=3":            func(m *clustermap.Map) { m.Nodes[0].Region = 3 },
		"machine=-1":          func(m *clustermap.Map) { m.Nodes[0].Machine = -1 },
		"cell=99":             func(m *clustermap.Map) { m.Nodes[0].Cell = 99 },
		"state=9":             func(m *clustermap.Map) { m.Nodes[0].State = 9 },
		"weight is 0":         func(m *clustermap.Map) { m.Nodes[0].Weight = 0 },
		"also in region":      func(m *clustermap.Map) { m.Nodes[11].Machine = 0 },
		"shares machine":      func(m *clustermap.Map) { m.Nodes[1].Machine = 0 },
		"with another holder": func(m *clustermap.Map) { m.Groups[0].Slots[0].Previous = m.Groups[0].Slots[1].Node },
		"expected region=0":   func(m *clustermap.Map) { m.Groups[0].Slots[0].Node = 11 },
		"cell=1":              func(m *clustermap.Map) { m.Groups[0].Cell = 1 },
		"node=-1":             func(m *clustermap.Map) { m.Groups[0].Slots[0].Node = clustermap.NoNode },
		"slotCount=8":         func(m *clustermap.Map) { m.Groups[0].Slots = m.Groups[0].Slots[1:] },
		"version=2":           func(m *clustermap.Map) { m.Groups[0].Version = 2 },
		"upload weight":       func(m *clustermap.Map) { m.Groups = nil },
	} {
		invalid := valid.Clone()
		modify(invalid)
		if err := invalid.Validate(); err == nil || !strings.Contains(err.Error(), expectedMessage) {
			t.Errorf("err=%v, expected %q", err, expectedMessage)
		}
	}
	if err := valid.Validate(); err != nil {
		t.Errorf("a clone shares state with its original: %v", err)
	}
}

package liveness

import (
	"fmt"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
)

func TestUnstartedNodesAreNoMassFailure(t *testing.T) {
	first := placementtest.CreateMap(t, 3, 4)
	var addition placement.Change
	var responsive NodeSet
	for index := range first.Nodes {
		responsive.Add(clustermap.NodeIndex(index))
		addition.Add = append(addition.Add, placement.NodeSpec{Name: fmt.Sprint("added-", index), Region: first.Regions[index%clustermap.RegionCount]})
	}
	added, err := placement.PlanChange(first, addition)
	if err != nil {
		t.Fatal(err)
	}
	joined, err := placement.PlanJoin(added.Map, placement.Change{})
	if err != nil {
		t.Fatal(err)
	}
	for current, expected := range map[*clustermap.Map]bool{added.Map: false, joined.Map: true} {
		if actual := findMassFailures(current, responsive); actual != [...]bool{expected, expected, expected} {
			t.Errorf("epoch=%d: isMassFailure=%v, expected %t in every region", current.Epoch, actual, expected)
		}
	}
}

// Restarted controllers would otherwise commit nothing, not even the join of the first added node.
func TestUnstartedNodesAreNotPartOfTheSample(t *testing.T) {
	first := placementtest.CreateMap(t, 3, 3)
	var addition placement.Change
	var observed NodeSet
	for index := range first.Nodes {
		observed.Add(clustermap.NodeIndex(index))
	}
	for index := range 3 * len(first.Nodes) {
		addition.Add = append(addition.Add, placement.NodeSpec{Name: fmt.Sprint("added-", index), Region: first.Regions[index%clustermap.RegionCount]})
	}
	added, err := placement.PlanChange(first, addition)
	if err != nil {
		t.Fatal(err)
	}
	joined, err := placement.PlanJoin(added.Map, placement.Change{})
	if err != nil {
		t.Fatal(err)
	}
	for current, expected := range map[*clustermap.Map]bool{added.Map: true, joined.Map: false} {
		if actual := IsSampleSufficient(current, observed); actual != expected {
			t.Errorf("epoch=%d: isSampleSufficient=%t, expected %t", current.Epoch, actual, expected)
		}
	}
}

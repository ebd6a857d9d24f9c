package placement_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// applyAndDecode returns the map after change, and checks that its full encoding and its delta preserve it.
func applyAndDecode(t *testing.T, current *clustermap.Map, change placement.Change) *clustermap.Map {
	t.Helper()
	plan, err := placement.PlanChange(current, change)
	testsupport.RequireSuccess(t, err)
	checkEncodings(t, current, plan.Map)
	return plan.Map
}

func checkEncodings(t *testing.T, current, next *clustermap.Map) {
	t.Helper()
	fromFull, err := clustermap.Decode(next.Encode())
	testsupport.RequireSuccess(t, err)
	fromDelta, err := current.ApplyDelta(clustermap.EncodeDelta(current, next))
	testsupport.RequireSuccess(t, err)
	for _, decoded := range []*clustermap.Map{fromFull, fromDelta} {
		if !slices.Equal(decoded.Nodes, next.Nodes) || !reflect.DeepEqual(decoded.Groups, next.Groups) {
			t.Fatalf("the map of epoch=%d changes in its encoding", next.Epoch)
		}
	}
}

func describeGrowth(current *clustermap.Map, countPerRegion int) placement.Change {
	change := placement.Change{Grow: true}
	for _, region := range current.Regions {
		for index := range countPerRegion {
			name := fmt.Sprintf("added-%s-%d", region, index)
			change.Add = append(change.Add, placement.NodeSpec{Name: name, Region: region, Endpoint: clustermap.Endpoint{Address: name + ":1"}})
		}
	}
	return change
}

func TestAddedNodeIsRegisteredOnce(t *testing.T) {
	first := placementtest.CreateMap(t, 3, 3)
	grown, added := applyAndDecode(t, first, describeGrowth(first, 4)), clustermap.NodeIndex(len(first.Nodes))
	registered := applyAndDecode(t, grown, placement.Change{DiskIDs: map[clustermap.NodeIndex]uint64{0: 5, added: 1 << 63}})
	if nodes := registered.Nodes; nodes[added].IsJoining || nodes[0] != first.Nodes[0] || nodes[added].DiskID != 1<<63 || !nodes[added+1].IsJoining {
		t.Errorf("nodes=%+v, expected the registration of only node=%d", nodes, added)
	}
	repeated := applyAndDecode(t, registered, placement.Change{DiskIDs: map[clustermap.NodeIndex]uint64{added: 7}})
	if !slices.Equal(repeated.Nodes, registered.Nodes) {
		t.Error("later disks were registered too")
	}
}

func TestUnmovedSlotsOmitEverySlotThatHasMoved(t *testing.T) {
	first := placementtest.CreateMap(t, 3, 3)
	join, err := placement.PlanJoin(applyAndDecode(t, first, describeGrowth(first, 4)), placement.Change{})
	testsupport.RequireSuccess(t, err)
	grown := join.Map
	group := len(grown.Groups) - 1
	names := []string{grown.Nodes[grown.Groups[group].Slots[0].Node].Name}
	moved := applyAndDecode(t, grown, placement.Change{MarkDown: names})
	returned := applyAndDecode(t, moved, placement.Change{MarkUp: names})
	if actual, expected := moved.Groups[group].GetUnmovedSlots(), grown.GetAllSlots(uint32(group)).Without(0); actual != expected {
		t.Errorf("unmovedSlots=%b, expected %b", actual, expected)
	}
	if returned.Groups[group].GetUnmovedSlots().Has(0) {
		t.Error("a slot that has moved counts as unmoved again")
	}
}

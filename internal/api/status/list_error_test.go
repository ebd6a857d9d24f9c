package status

import (
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

func TestListingErrorNamesNoRemovedNode(t *testing.T) {
	first := placementtest.CreateMap(t, 3, 4)
	removedName := first.Nodes[first.Groups[0].Slots[0].Node].Name
	plan, err := placement.PlanChange(first, placement.Change{Remove: []string{removedName}})
	testsupport.RequireSuccess(t, err)
	receiverName := plan.Map.Nodes[plan.Map.Groups[0].Slots[0].Node].Name
	err = explainMissingSlots(peer.View{Map: plan.Map}, 0, clustermap.SlotSet(0).With(0), func(clustermap.NodeIndex) bool { return false })
	if !strings.HasSuffix(err.Error(), "no answer from "+receiverName) {
		t.Errorf("err=%v, expected node=%s and not the removed node=%s", err, receiverName, removedName)
	}
}

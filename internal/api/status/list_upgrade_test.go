package status

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestUnverifiedAnswerDoesNotCountTowardListing(t *testing.T) {
	const unverifiedSlot = 4
	clusterMap := placementtest.CreateMap(t, 3, 4)
	answers := map[clustermap.NodeIndex]*wire.ListVideosResponse{}
	for slot := range clusterMap.GetCandidateSlots(0).All() {
		answers[clusterMap.Groups[0].Slots[slot].Node] = &wire.ListVideosResponse{IsSynced: true, IsVerified: slot != unverifiedSlot}
	}
	if actual := findMissingSlots(clusterMap, 0, answers); actual != 1<<unverifiedSlot {
		t.Errorf("missingSlots=%09b, expected only slot=%d", actual, unverifiedSlot)
	}
}

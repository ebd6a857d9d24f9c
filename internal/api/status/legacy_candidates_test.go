package status

import (
	"errors"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The holder of slot 0 is silent, the other primaries are unverified, and the rest run release 0.3.0: see journal/stopped-upgrade-blocks-listing.md.
func TestListingFailsDuringUpgradeWithoutLastHolder(t *testing.T) {
	view, answers := peer.View{Map: placementtest.CreateMap(t, 3, 4)}, map[clustermap.NodeIndex]*wire.ListVideosResponse{}
	for slot := range view.GetCandidateSlots().Without(0).All() {
		answers[view.GetNode(0, slot)] = &wire.ListVideosResponse{IsSynced: true, TracksRepairs: view.GetPrimarySlots().Has(slot)}
	}
	var violation error
	if view.IsWithinFaultBudget(0, findMissingSlots(view.Map, 0, answers)) && len(findRequiredAbsentNodes(view, 0, answers)) == 0 {
		violation = errors.New("the listing succeeds, although the silent node may have a last replica")
	}
	knownbug.ExpectFailure(t, violation)
}

// No node was ever replaced, which release 0.3.0 does not tell its peers: see journal/status-omitted-videos-of-stopped-holder.md.
func TestStatusAssessesGroupOfLegacyNodesWithoutOneNode(t *testing.T) {
	outcome := assessFaults(placementtest.CreateMap(t, 3, 4), func(member holder) holderFaults {
		return holderFaults{isStopped: member.slot == 0, isLegacy: member.slot >= clustermap.CandidateCount}
	})
	if !outcome.hasReachableReplica {
		t.Fatal("the video has no reachable replica")
	}
	var violation error
	if outcome.cluster.UnassessedGroups > 0 {
		violation = errors.New("the group is unassessed, although only one node is missing")
	}
	knownbug.ExpectFailure(t, violation)
}

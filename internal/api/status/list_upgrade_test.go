package status

import (
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestListingRequiresAbsentNodeOnlyAmongUpgradedUnverifiedCandidates(t *testing.T) {
	view := peer.View{Map: placementtest.CreateMap(t, 3, 4)}
	answersByCode := map[rune]*wire.ListVideosResponse{
		'L': {IsSynced: true},
		'U': {IsSynced: true, TracksRepairs: true},
		'F': {IsSynced: true, TracksRepairs: true, HasFailedVolume: true},
		'V': {IsSynced: true, TracksRepairs: true, IsVerified: true},
	}
	candidates := view.GetHolders(0, view.GetCandidateSlots())
	// Each code describes a candidate, and "-" a silent one.
	for codes, isFirstRequired := range map[string]bool{
		"-UUUUUUUU": true, "FUUUUUUUU": true, "-UVUUVUUV": true,
		"UUUUUUUUU": false, "-UUUUUUUL": false, "-----LLLL": false, "-----VVVV": false, "-UUUUVVVV": false,
	} {
		answers := map[clustermap.NodeIndex]*wire.ListVideosResponse{}
		for index, code := range codes {
			if code != '-' {
				answers[candidates[index]] = answersByCode[code]
			}
		}
		var expected []string
		if isFirstRequired {
			expected = []string{view.Nodes[candidates[0]].Name}
		}
		if actual := findRequiredAbsentNodes(view, 0, answers); !slices.Equal(actual, expected) {
			t.Errorf("codes=%s: actual=%v expected=%v", codes, actual, expected)
		}
	}
}

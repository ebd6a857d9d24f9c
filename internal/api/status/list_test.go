package status

import (
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Each of three videos is absent, live or deleted in each list. The merged list has the highest of its two states.
func TestMergeListsKeepsEveryVideoAndDeletion(t *testing.T) {
	for combination := range 9 * 9 * 9 {
		var lists [3][]wire.ListedVideo
		for index, states := range []int{combination % 9, combination / 9 % 9, combination / 81} {
			for side, state := range []int{states % 3, states / 3, max(states%3, states/3)} {
				if state > 0 {
					lists[side] = append(lists[side], wire.ListedVideo{ID: videoid.ID{byte(index)}, IsDeleted: state == 2})
				}
			}
		}
		if actual := mergeLists(lists[0], lists[1]); !slices.Equal(actual, lists[2]) {
			t.Fatalf("combination=%d actual=%v expected=%v", combination, actual, lists[2])
		}
	}
}

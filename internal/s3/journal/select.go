package journal

import (
	"cmp"
	"slices"
)

// SelectWithAncestors returns the videos that isIncluded accepts, and the segments that were durable before one of their
// batches began. isIncluded can miss such a segment: its writer's clock was ahead, or a listing passed its ID too early.
func SelectWithAncestors(videos []Video, isIncluded func(Video) bool) []Video {
	parentIDs := map[BatchID]bool{}
	isSelected := func(video Video) bool {
		return isIncluded(video) || video.Kind == KindSegment && parentIDs[video.BatchID]
	}
	newestFirst := func(left, right Video) int { return cmp.Compare(right.Sequence, left.Sequence) }
	for _, video := range slices.SortedFunc(slices.Values(videos), newestFirst) {
		if (video.Kind == KindSegment || video.Kind == KindMarker) && isSelected(video) {
			parentIDs[video.ParentID] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(videos), func(video Video) bool { return !isSelected(video) })
}

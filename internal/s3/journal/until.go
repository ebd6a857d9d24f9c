package journal

import (
	"cmp"
	"slices"
)

// SelectUntil returns the videos whose time is at most untilMillis, and the ancestors of such segments. A parent has a
// later time than its child if the clock of its writer was ahead.
func SelectUntil(videos []Video, untilMillis int64) []Video {
	parentIDs := map[BatchID]bool{}
	isSelected := func(video Video) bool {
		return video.UnixMillis <= untilMillis || video.Kind == KindSegment && parentIDs[video.BatchID]
	}
	newestFirst := func(left, right Video) int { return cmp.Compare(right.Sequence, left.Sequence) }
	for _, video := range slices.SortedFunc(slices.Values(videos), newestFirst) {
		if video.Kind == KindSegment && isSelected(video) {
			parentIDs[video.ParentID] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(videos), func(video Video) bool { return !isSelected(video) })
}

package journal

import (
	"reflect"
	"testing"
)

func TestSelectUntilKeepsAncestorsWithLaterTimes(t *testing.T) {
	var videos []Video
	for index, unixMillis := range []int64{10, 31, 32, 19, 21, 22} {
		videos = append(videos, Video{Header: Header{
			Kind: KindSegment, Sequence: int64(index + 1), UnixMillis: unixMillis, BatchID: BatchID{byte(index + 1)}, ParentID: BatchID{byte(index)},
		}})
	}
	for untilMillis, expectedCount := range map[int64]int{9: 0, 18: 1, 20: 4, 21: 5, 40: 6} {
		isEarlier := func(video Video) bool { return video.UnixMillis <= untilMillis }
		if selected := SelectWithAncestors(videos, isEarlier); !reflect.DeepEqual(selected, videos[:expectedCount]) {
			t.Errorf("untilMillis=%d selectedCount=%d expectedCount=%d", untilMillis, len(selected), expectedCount)
		}
	}
}

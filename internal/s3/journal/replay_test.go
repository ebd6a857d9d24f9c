package journal

import (
	"errors"
	"slices"
	"testing"
)

// buildSegment names a batch with one letter, which is also the ID of its video.
func buildSegment(name, parent byte, epoch, sequence int64) Video {
	header := Header{Kind: KindSegment, Epoch: epoch, Sequence: sequence, BatchID: BatchID{name}, ParentID: BatchID{parent}}
	return Video{Header: header, ID: string(name)}
}

func buildVideo(kind Kind, id string, batch Video, startSequence int64, pageIDs ...string) Video {
	batch.Kind = kind
	return Video{Header: batch.Header, ID: id, StartSequence: startSequence, PageIDs: pageIDs}
}

func TestPlanReplay(t *testing.T) {
	a := buildSegment('a', 0, 1, 1)
	b := buildSegment('b', 'a', 1, 2)
	c := buildSegment('c', 'b', 2, 3)
	d := buildSegment('d', 'c', 2, 4)
	late := buildSegment('x', 'b', 1, 3)
	page := buildVideo(KindPage, "page", b, 0)
	testCases := map[string]struct {
		videos      []Video
		last        Video
		expectedIDs string
		expectedErr error
	}{
		"no segment":         {[]Video{page}, b, "", ErrGap},
		"duplicate":          {[]Video{a, b, b, c}, c, "abc", nil},
		"late segment":       {[]Video{a, b, c, late}, c, "abc", nil},
		"longer old history": {[]Video{a, b, c, late, buildSegment('y', 'x', 1, 4)}, c, "abc", nil},
		"gap":                {[]Video{a, c, d}, d, "", ErrGap},
		"late one in a gap":  {[]Video{a, b, late, d}, d, "", ErrGap},
		"checkpoint":         {[]Video{b, c, d, page, buildVideo(KindCheckpoint, "1", c, 2, "page")}, d, "1bcd", nil},
		"missing page":       {[]Video{b, c, buildVideo(KindCheckpoint, "1", c, 2, "page")}, c, "", ErrGap},
		"gap after start":    {[]Video{c, d, buildVideo(KindCheckpoint, "1", d, 1)}, d, "", ErrGap},
		"other history":      {[]Video{a, b, c, late, buildVideo(KindCheckpoint, "1", late, 2)}, c, "abc", nil},
		"overlapping checkpoints": {
			[]Video{a, b, c, d, buildVideo(KindCheckpoint, "1", d, 1), buildVideo(KindCheckpoint, "2", c, 3)}, d, "2cd", nil,
		},
	}
	for name, testCase := range testCases {
		for range 2 {
			replay, err := PlanReplay(testCase.videos, testCase.last.Header)
			actualIDs := replay.Checkpoint.ID
			for _, segment := range replay.Segments {
				actualIDs += segment.ID
			}
			if actualIDs != testCase.expectedIDs || !errors.Is(err, testCase.expectedErr) {
				t.Errorf("%s: IDs=%q error=%v, expected %q and %v", name, actualIDs, err, testCase.expectedIDs, testCase.expectedErr)
			}
			slices.Reverse(testCase.videos)
		}
	}
}

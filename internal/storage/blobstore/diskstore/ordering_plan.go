package diskstore

import (
	"slices"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

const (
	// A run is a sequence of fragments that are adjacent both in CompareLogOrder and in the log, so one seek reads them.
	// It is long from minRunBytes, whose transfer takes as long as two seeks, or from minRunLength fragments, so that
	// small ones are not copied again and again.
	minRunBytes, minRunLength = 3 << 20, 8
	// minMergedRunCount consecutive short runs are worth a rewrite.
	minMergedRunCount = 4
	// Fragments with a smaller mean size stay as they are: their dead copies would start compactions.
	minMeanFragmentBytes = minPunchBytes
	// maxOrderingStepBytes bounds the fragments that one commit moves, which are in memory meanwhile.
	maxOrderingStepBytes = 8 << 20
)

// storedFragment is a fragment and its bytes in the log.
type storedFragment struct {
	blobstore.Key
	segmentRange
}

// listStoredFragments returns the fragments of entries in CompareLogOrder.
func listStoredFragments(entries []videoEntry) (fragments []storedFragment) {
	for _, video := range entries {
		for _, record := range video.entry {
			if start := int64(record.Offset); record.Kind == blobstore.KindFragment && record.Blob == 0 {
				stored := segmentRange{record.Segment, byteRange{start, start + record.GetSegmentBytes()}}
				fragments = append(fragments, storedFragment{record.GetKey(video.id), stored})
			}
		}
	}
	slices.SortStableFunc(fragments, func(left, right storedFragment) int { return blobstore.CompareLogOrder(left.ID, right.ID) })
	return fragments
}

// measureRun returns the length and the bytes of the run with which fragments start.
func measureRun(fragments []storedFragment) (length int, sizeBytes int64) {
	for ; length < len(fragments); length++ {
		next := &fragments[length]
		if length > 0 {
			previous := &fragments[length-1]
			if next.segment != previous.segment || next.start < previous.end || next.start > previous.end+maxLoadGapBytes {
				break
			}
		}
		sizeBytes += next.end - next.start
	}
	return length, sizeBytes
}

// planOrderingSteps takes a bucket's fragments in CompareLogOrder. It returns those to append to the log, in that order
// and divided into commits. Appending them leaves fewer runs, so repeated plans end with an empty one.
func planOrderingSteps(fragments []storedFragment) (steps [][]storedFragment) {
	for len(fragments) > 0 {
		var mergedLength, runCount, longRunLength int
		var mergedBytes int64
		for mergedLength < len(fragments) && longRunLength == 0 {
			if length, sizeBytes := measureRun(fragments[mergedLength:]); sizeBytes >= minRunBytes || length >= minRunLength {
				longRunLength = length
			} else {
				mergedLength, mergedBytes, runCount = mergedLength+length, mergedBytes+sizeBytes, runCount+1
			}
		}
		if runCount >= minMergedRunCount && mergedBytes >= int64(mergedLength)*minMeanFragmentBytes {
			steps = appendOrderingSteps(steps, fragments[:mergedLength])
		}
		fragments = fragments[mergedLength+longRunLength:]
	}
	return steps
}

func appendOrderingSteps(steps [][]storedFragment, fragments []storedFragment) [][]storedFragment {
	first, stepBytes := 0, int64(0)
	for index, fragment := range fragments {
		sizeBytes := fragment.end - fragment.start
		if index > first && (stepBytes+sizeBytes > maxOrderingStepBytes || index-first == maxStepVideoCount) {
			steps, first, stepBytes = append(steps, fragments[first:index]), index, 0
		}
		stepBytes += sizeBytes
	}
	return append(steps, fragments[first:])
}

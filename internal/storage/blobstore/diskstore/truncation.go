package diskstore

import (
	"math"
	"slices"

	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
)

// A restore can put older segments beside a newer state file, which then vouches for tombstones that are gone. So
// the state file lists the segment ends after the last checkpoint, and the checkpoint file those of the segments with
// live records. An intact log never counts as truncated, because these invariants hold:
//
//   - A recorded end was fsynced in a segment that existed. Segments never shrink, and their numbers are not reused.
//   - A segment is unlinked only once the checkpoint file omits it, and has a LogEnd that covers its recorded ends.
//   - That LogEnd never decreases.
//
// Invalid bytes in the last commit of a segment are a torn commit, which was never acknowledged, or corruption. The
// replay after a crash tells them apart by the recorded ends, and later checkpoints record how many bytes it skipped.
// Any other invalid bytes before a checkpoint are lost records.

// getCheckpointEnd returns the end of the log at the last complete checkpoint.
func (index *index) getCheckpointEnd() logformat.Position {
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	return index.checkpointEnd
}

// listTailEnds returns the end of the log, after the ends of the earlier segments that the last checkpoint does not cover.
// It omits the segments that are already unlinked or shorter. Valid headers are contiguous from that checkpoint to each end.
func (index *index) listTailEnds() (ends []logformat.Position) {
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	for _, end := range append(slices.Clip(index.sealedTailEnds), index.summary.LogEnd) {
		if offset, isReplayed := index.contiguousEnds[end.Segment]; isReplayed {
			end.Offset = min(end.Offset, offset)
		}
		if segment := index.segments[end.Segment]; segment != nil && !segment.isDamaged && segment.SizeBytes >= int64(end.Offset) {
			ends = append(ends, end)
		}
	}
	return ends
}

// listRecordedTailEnds returns the ends of the state file that the checkpoint file does not cover.
func (replayer *replayer) listRecordedTailEnds() []logformat.Position {
	return slices.DeleteFunc(slices.Clone(replayer.state.TailEnds), func(end logformat.Position) bool {
		return !replayer.latest.LogEnd.IsBefore(end)
	})
}

// recordShortLog notes that the log lacks bytes for which a document vouches.
func (replayer *replayer) recordShortLog() {
	volume := replayer.volume
	// A copy is known to be old, and a volume without a state file has no values.
	if !volume.isCopy && volume.storedState != nil {
		replayer.hasLostRecords = true
	}
	// A lost drop revives a record whose tombstone may be on another volume.
	volume.index.requestReconciliation()
}

// checkRecordedEnds detects a log that lacks a recorded end. It covers the ends up to scannedEnd.
func (replayer *replayer) checkRecordedEnds(scannedEnd logformat.Position) {
	// The index knows the keys before replayer.start.
	isScanned := func(end logformat.Position) bool { return replayer.start.IsBefore(end) && !scannedEnd.IsBefore(end) }
	lacksTailEnd := slices.ContainsFunc(replayer.listRecordedTailEnds(), func(end logformat.Position) bool {
		return isScanned(end) && replayer.contiguousEnds[end.Segment] < end.Offset
	})
	lacksSegmentEnd := slices.ContainsFunc(replayer.latest.SegmentEnds, func(end logformat.Position) bool {
		segment, _ := replayer.volume.index.getSegment(end.Segment)
		return isScanned(end) && segment.SizeBytes < int64(end.Offset)
	})
	// Without the last checkpoint file, nothing shows whether the segments before its LogEnd are complete.
	checkpointEnd := replayer.state.CheckpointEnd
	lacksCheckpoint := replayer.start.IsBefore(checkpointEnd) && replayer.latest.LogEnd.IsBefore(checkpointEnd)
	if lacksTailEnd || lacksSegmentEnd || lacksCheckpoint {
		replayer.recordShortLog()
	}
}

// countMissingSegments returns the number of segments with a recorded end after replayer.start that are not in segments.
func (replayer *replayer) countMissingSegments(segments []uint32) int {
	missing := map[uint32]bool{}
	for _, end := range slices.Concat(replayer.listRecordedTailEnds(), replayer.latest.SegmentEnds) {
		if _, isPresent := slices.BinarySearch(segments, end.Segment); !isPresent && replayer.start.IsBefore(end) {
			missing[end.Segment] = true
		}
	}
	return len(missing)
}

// checkSkippedBytes detects lost records among the bytes that records has skipped so far.
func (replayer *replayer) checkSkippedBytes(records *logformat.Scanner) {
	if records.HasLostRecords || records.HasBadSector {
		replayer.hasLostRecords = true
	}
	if records.SkippedBytes == 0 {
		return
	}
	index, recordedBytes := replayer.volume.index, replayer.latest.SkippedBytes[records.Segment]
	if records.SkippedBytes > recordedBytes && records.FirstGap.IsBefore(index.checkpointEnd) {
		replayer.recordShortLog()
	}
	replayer.volume.hasLogGap = true
	index.updateSegment(records.Segment, func(segment *segmentState) {
		segment.SkippedBytes = max(segment.SkippedBytes, records.SkippedBytes)
		segment.isDamaged = segment.isDamaged || records.HasBadSector
	})
}

// checkMarkedSegment detects invalid bytes that the replay has not seen. They may have been a tombstone in place.
func (replayer *replayer) checkMarkedSegment(records *logformat.Scanner) {
	if records.SkippedBytes > replayer.latest.SkippedBytes[records.Segment] && records.FirstGap.IsBefore(replayer.start) {
		replayer.recordShortLog()
	}
}

// compareWithDocuments follows the replay.
func (replayer *replayer) compareWithDocuments() {
	index, start := replayer.volume.index, replayer.start
	replayer.checkRecordedEnds(logformat.Position{Segment: math.MaxUint32})
	index.alignWithDocuments(replayer.latest, replayer.listRecordedTailEnds(), replayer.contiguousEnds)
	// contiguousEnds is valid for listTailEnds only if it was measured from the LogEnd that the checkpoint file has.
	if _, isReplayed := replayer.contiguousEnds[start.Segment]; isReplayed && replayer.latest.LogEnd.IsBefore(start) {
		replayer.contiguousEnds[start.Segment] = 0
	}
	index.contiguousEnds = replayer.contiguousEnds
}

// alignWithDocuments keeps a replay from moving the end of the log back over compacted segments or erased records.
// It makes a checkpoint due if latest does not describe the log. The index is not shared yet.
func (index *index) alignWithDocuments(latest checkpointDocument, tailEnds []logformat.Position, contiguousEnds map[uint32]uint32) {
	for _, end := range append(slices.Clip(tailEnds), latest.LogEnd) {
		if index.summary.LogEnd.IsBefore(end) {
			index.summary.LogEnd, index.summary.LastFile = end, max(index.summary.LastFile, end.Segment)
		}
	}
	// A void record may span an end that the state file recorded earlier, and no replay can start inside a record.
	logEnd := &index.summary.LogEnd
	logEnd.Offset = max(logEnd.Offset, contiguousEnds[logEnd.Segment])
	isOutdated := func(end logformat.Position) bool {
		segment, _ := index.getSegment(end.Segment)
		return segment.LiveBytes == 0 || segment.SizeBytes < int64(end.Offset)
	}
	if index.summary.LogEnd != latest.LogEnd || slices.ContainsFunc(latest.SegmentEnds, isOutdated) {
		index.tailRecordCount = max(index.tailRecordCount, 1)
	}
}

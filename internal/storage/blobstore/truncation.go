package blobstore

import "slices"

// A restore can put older segments beside a newer state file, which then vouches for tombstones that are gone. So
// the state file lists the segment ends after the last checkpoint, and the checkpoint file those of the segments with
// live records. All are fsynced, segments never shrink, and only a later checkpoint lets compaction unlink one.

// listTailEnds returns the end of the log, after the ends of the earlier segments that the last checkpoint does not cover.
func (index *index) listTailEnds() []position {
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	return append(slices.Clone(index.sealedTailEnds), index.summary.LogEnd)
}

// detectTruncation reports whether the replayed log, whose replay began at replayStart, is shorter than a document has recorded.
func (volume *volume) detectTruncation(latest checkpointDocument, replayStart position) (isTruncated bool) {
	// A copy is known to be old. An earlier release, which records no ends, may have outdated latest.
	if volume.isCopy || volume.storedState == nil || len(volume.storedState.TailEnds) == 0 {
		return false
	}
	isMissing := func(end position) bool {
		segment, _ := volume.index.getSegment(end.Segment)
		return replayStart.isBefore(end) && segment.SizeBytes < int64(end.Offset) // The index knows the keys before replayStart.
	}
	return slices.ContainsFunc(latest.SegmentEnds, isMissing) ||
		slices.ContainsFunc(volume.storedState.TailEnds, func(end position) bool { return latest.LogEnd.isBefore(end) && isMissing(end) })
}

// alignWithCheckpointFile keeps a rebuild from moving the end of the log back over compacted segments, which would then
// count as missing. It makes a checkpoint due if latest does not describe the log. The index is not shared yet.
func (index *index) alignWithCheckpointFile(latest checkpointDocument, isTruncated bool) {
	if index.summary.LogEnd.isBefore(latest.LogEnd) {
		index.summary.LogEnd, index.summary.LastFile = latest.LogEnd, max(index.summary.LastFile, latest.LogEnd.Segment)
	}
	if isTruncated || index.summary.LogEnd != latest.LogEnd {
		index.tailRecordCount = max(index.tailRecordCount, 1)
	}
}

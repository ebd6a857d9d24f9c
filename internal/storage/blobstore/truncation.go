package blobstore

import (
	"crypto/rand"
	"slices"
)

// A restore can put older segments beside a newer state file, which then vouches for tombstones that are gone. So
// the state file lists the segment ends after the last checkpoint, and the checkpoint file those of the segments with
// live records. An intact log never counts as truncated, because these invariants hold within a log epoch:
//
//   - A recorded end was fsynced in a segment that existed. Segments never shrink, and their numbers are not reused.
//   - A segment is unlinked only once the checkpoint file omits it, and has a LogEnd that covers its recorded ends.
//   - That LogEnd never decreases.
//
// Whatever may violate them unlinks the epoch file first, and the ends of another epoch are ignored.

// epochFileName is the one file that releases up to 0.3.0, which keep none of the invariants, unlink at every start.
const epochFileName = "checkpoint.tmp"

type epochDocument struct {
	FormatVersion int    `json:"format_version"`
	LogEpoch      string `json:"log_epoch"`
}

// readLogEpoch returns "" if the volume has no epoch.
func (volume *volume) readLogEpoch() (string, error) {
	var document epochDocument
	_, err := volume.readOptionalDocument(epochFileName, &document)
	return document.LogEpoch, err
}

// readOrCreateLogEpoch returns "" if the volume has no epoch, and no space for the file.
func (volume *volume) readOrCreateLogEpoch() (string, error) {
	if epoch, err := volume.readLogEpoch(); epoch != "" || err != nil {
		return epoch, err
	}
	// After a crash of an earlier release, the file may hold a large table.
	if err := volume.removeFile(epochFileName); err != nil || volume.hasSpaceOnlyForTombstones() {
		return "", err
	}
	epoch := rand.Text()
	err := volume.writeDocument(epochFileName, epochDocument{formatVersion, epoch})
	if isOutOfSpace(err) {
		return "", volume.removeFile(epochFileName + temporarySuffix)
	}
	return epoch, err
}

// listTailEnds returns the end of the log, after the ends of the earlier segments that the last checkpoint does not cover.
// It omits the segments that are already unlinked or shorter.
func (index *index) listTailEnds() []position {
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	return slices.DeleteFunc(append(slices.Clone(index.sealedTailEnds), index.summary.LogEnd), func(end position) bool {
		segment := index.segments[end.Segment]
		return segment == nil || segment.isDamaged || segment.SizeBytes < int64(end.Offset)
	})
}

// listExpectedEnds returns the recorded ends that an intact log must have.
func (volume *volume) listExpectedEnds(latest checkpointDocument) (ends []position, err error) {
	epoch, err := volume.readLogEpoch()
	if epoch == "" {
		return nil, err
	}
	if state := volume.storedState; state != nil && state.LogEpoch == epoch {
		ends = slices.DeleteFunc(slices.Clone(state.TailEnds), func(end position) bool { return !latest.LogEnd.isBefore(end) })
	}
	if latest.LogEpoch == epoch {
		ends = append(ends, latest.SegmentEnds...)
	}
	return ends, nil
}

// detectTruncation reports whether the replayed log, whose replay began at replayStart, lacks one of expectedEnds.
func (volume *volume) detectTruncation(expectedEnds []position, replayStart position) (isTruncated bool) {
	// A copy is known to be old, and a volume without a state file vouches for nothing.
	return !volume.isCopy && volume.storedState != nil && slices.ContainsFunc(expectedEnds, func(end position) bool {
		segment, _ := volume.index.getSegment(end.Segment)
		return replayStart.isBefore(end) && segment.SizeBytes < int64(end.Offset) // The index knows the keys before replayStart.
	})
}

// alignWithDocuments keeps a replay from moving the end of the log back over compacted segments or erased records.
// It makes a checkpoint due if latest does not describe the log. The index is not shared yet.
func (index *index) alignWithDocuments(latest checkpointDocument, expectedEnds []position) {
	for _, end := range append(slices.Clip(expectedEnds), latest.LogEnd) {
		if index.summary.LogEnd.isBefore(end) {
			index.summary.LogEnd, index.summary.LastFile = end, max(index.summary.LastFile, end.Segment)
		}
	}
	isOutdated := func(end position) bool {
		segment, _ := index.getSegment(end.Segment)
		return latest.LogEpoch != index.logEpoch || segment.LiveBytes == 0 || segment.SizeBytes < int64(end.Offset)
	}
	if index.summary.LogEnd != latest.LogEnd || slices.ContainsFunc(latest.SegmentEnds, isOutdated) {
		index.tailRecordCount = max(index.tailRecordCount, 1)
	}
}

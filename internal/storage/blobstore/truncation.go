package blobstore

import (
	"cmp"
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

// initializeLogEpoch continues the stored epoch, or starts a new one.
func (volume *volume) initializeLogEpoch() error {
	epoch, err := volume.readLogEpoch()
	volume.index.logEpoch = cmp.Or(epoch, rand.Text())
	if volume.isLogEpochSaved.Store(epoch != ""); err != nil {
		return err
	}
	return volume.saveLogEpoch()
}

// saveLogEpoch ignores a lack of space, because each write of the state file calls it again.
func (volume *volume) saveLogEpoch() error {
	if volume.isLogEpochSaved.Load() {
		return nil
	}
	// After a crash of an earlier release, the file may hold a large table.
	if err := volume.removeFile(epochFileName); err != nil || volume.hasSpaceOnlyForTombstones() {
		return err
	}
	err := volume.writeDocument(epochFileName, epochDocument{formatVersion, volume.index.logEpoch})
	if volume.isLogEpochSaved.Store(err == nil); isOutOfSpace(err) {
		return nil
	}
	return err
}

// listTailEnds returns the end of the log, after the ends of the earlier segments that the last checkpoint does not cover.
// It omits the segments that are already unlinked or shorter. Valid headers are contiguous from that checkpoint to each end.
func (index *index) listTailEnds() (ends []position) {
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

// compareWithDocuments follows the replay, which began at start in epoch. It detects a log that lacks a recorded end.
func (replayer *replayer) compareWithDocuments(start position, epoch string) {
	volume, latest := replayer.volume, replayer.latest
	state := cmp.Or(volume.storedState, &stateDocument{})
	// No release recreates the identity file. A restore does, and may have omitted or replaced the epoch file.
	if state.IdentityBirthTime != 0 && volume.identityBirthTime != 0 && state.IdentityBirthTime != volume.identityBirthTime {
		epoch = state.LogEpoch
	}
	tailEnds := slices.DeleteFunc(slices.Clone(state.TailEnds), func(end position) bool { return !latest.LogEnd.isBefore(end) })
	// The index knows the keys before start.
	lacksTailEnd := slices.ContainsFunc(tailEnds, func(end position) bool {
		return start.isBefore(end) && replayer.contiguousEnds[end.Segment] < end.Offset
	})
	lacksSegmentEnd := slices.ContainsFunc(latest.SegmentEnds, func(end position) bool {
		segment, _ := volume.index.getSegment(end.Segment)
		return start.isBefore(end) && segment.SizeBytes < int64(end.Offset)
	})
	// A copy is known to be old, and a volume without a state file vouches for nothing.
	if epoch != "" && !volume.isCopy && volume.storedState != nil &&
		(lacksTailEnd && state.LogEpoch == epoch || lacksSegmentEnd && latest.LogEpoch == epoch) {
		replayer.hasLostRecords = true
	}
	// A lost drop revives a record whose tombstone may be on another volume. A needless scan is safe, so any epoch counts.
	if replayer.hasLostRecords || lacksTailEnd || lacksSegmentEnd {
		volume.index.requestReconciliation()
	}
	if epoch == "" || state.LogEpoch != epoch {
		tailEnds = nil
	}
	volume.index.alignWithDocuments(latest, tailEnds)
	// contiguousEnds is valid for listTailEnds only if it was measured from the LogEnd that the checkpoint file has now.
	for number := range replayer.contiguousEnds {
		if replayer.hasWrittenCheckpoint || number == start.Segment && latest.LogEnd.isBefore(start) {
			replayer.contiguousEnds[number] = 0
		}
	}
	volume.index.contiguousEnds = replayer.contiguousEnds
}

// alignWithDocuments keeps a replay from moving the end of the log back over compacted segments or erased records.
// It makes a checkpoint due if latest does not describe the log. The index is not shared yet.
func (index *index) alignWithDocuments(latest checkpointDocument, tailEnds []position) {
	for _, end := range append(slices.Clip(tailEnds), latest.LogEnd) {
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

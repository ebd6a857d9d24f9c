package diskstore

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

// A tombstone that no volume can append overwrites the header of a live record of its own video, which allocates nothing.
// It keeps that record's length, so the segment remains a contiguous sequence of records, and the payload becomes garbage.
//
// The position may precede the start of the next replay. So the segment gets an erasure mark first, and keeps it until a
// checkpoint has the tombstone. A start finds the tombstone when it verifies the marked segments.

// inPlaceFormatVersion excludes the releases that would ignore the tombstone at a start.
const inPlaceFormatVersion = clustermap.FormatVersion3

var errNoErasureMark = fmt.Errorf("%w: the file system has no file modes for an erasure mark", blobstore.ErrFull)

func (volume *volume) canOverwriteRecords() bool {
	return clustermap.FormatVersion(volume.storedFormatVersion.Load()) >= inPlaceFormatVersion && !volume.erasureTakesSpace
}

// findOverwriteTarget returns the smallest live record of video, because a live header keeps its page allocated.
func (batch *putBatch) findOverwriteTarget(video *videoState) (target recordCopy, isFound bool) {
	for volumeIndex, entry := range video.entries {
		volume := batch.volumes[volumeIndex]
		if len(entry) == 0 || !volume.canOverwriteRecords() || batch.refusals[volumeIndex] != nil || volume.checkWritable() != nil {
			continue
		}
		for _, record := range entry {
			if record.Kind != blobstore.KindTombstone && (!isFound || record.GetSegmentBytes() < target.GetSegmentBytes()) {
				target, isFound = recordCopy{record, volumeIndex}, true
			}
		}
	}
	return target, isFound
}

// planOverwrite is the rest of planRecord for a tombstone in place. Without a target, the previous error of the record remains.
func (batch *putBatch) planOverwrite(video *videoState, record *blobstore.Record, recordIndex int) error {
	target, isFound := batch.findOverwriteTarget(video)
	if !isFound {
		return batch.errs[recordIndex]
	}
	replaced := target.GetHeader(video.id)
	queued := batch.queueRecord(video, target.volumeIndex, logformat.Header{
		Key: record.Key, Action: logformat.ActionPut, IsInPlace: true, Length: replaced.GetInlineBytes(),
	})
	queued.at = target.Position
	batch.addPlan(queued, recordIndex)
	return nil
}

// commitOverwrites commits the tombstones in place among batch, and returns the other operations.
func (log *segmentLog) commitOverwrites(batch []*operation) (appends []*operation) {
	isInPlace := func(op *operation) bool { return op.IsInPlace }
	if !slices.ContainsFunc(batch, isInPlace) {
		return batch
	}
	bySegment := map[uint32][]*operation{}
	for _, op := range batch {
		if op.IsInPlace {
			bySegment[op.at.Segment] = append(bySegment[op.at.Segment], op)
		}
	}
	for _, number := range slices.Sorted(maps.Keys(bySegment)) {
		if err := log.overwriteDurably(number, bySegment[number]); err != nil {
			failOperations(bySegment[number], log.volume.handleError(fmt.Errorf("overwrite records: segment=%d: %w", number, err)))
		}
	}
	return slices.DeleteFunc(slices.Clone(batch), isInPlace)
}

// overwriteDurably writes, fsyncs and indexes operations, whose positions are in the segment with that number.
func (log *segmentLog) overwriteDurably(number uint32, operations []*operation) error {
	volume := log.volume
	if err := volume.checkWritable(); err != nil {
		return err
	}
	if err := log.syncTruncation(); err != nil {
		return err
	}
	tombstones := make([]scannedRecord, len(operations))
	for index, op := range operations {
		tombstones[index] = scannedRecord{op.Header, op.at}
	}
	err := volume.runInterruptibly(func() error { return volume.overwriteHeaders(number, tombstones) })
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, blobstore.ErrCorrupt) { // It is not wrapped, because the tombstones are not corrupt.
		return fmt.Errorf("%w: %s", blobstore.ErrFull, err.Error())
	} else if err != nil {
		return err
	}
	volume.index.applyOverwrites(operations)
	return volume.checkHealthy()
}

// overwriteHeaders writes nothing unless each position has a header of the tombstone's video.
func (volume *volume) overwriteHeaders(number uint32, tombstones []scannedRecord) error {
	file, err := volume.OpenForUpdate(volumedir.FileName{Number: number}.String())
	if err != nil {
		return err
	}
	defer volumedir.CloseQuietly(file)
	if file.Fd() == vfs.InvalidFd {
		return errNoErasureMark
	}
	reader := volume.wrapFile(file, volumedir.FileName{Number: number})
	for index := range tombstones {
		tombstone := &tombstones[index]
		replaced, err := volume.codec.ReadHeader(reader, tombstone.at)
		if err != nil {
			return err
		}
		if replaced.ID != tombstone.ID || replaced.GetRecordBytes() != tombstone.GetRecordBytes() {
			return fmt.Errorf("header differs from the index: offset=%d: %w", tombstone.at.Offset, blobstore.ErrCorrupt)
		}
		tombstone.IsBatchStart = replaced.IsBatchStart
	}
	if err := volume.markSegment(number); err != nil {
		return err
	}
	for _, tombstone := range tombstones {
		if _, err := file.WriteAt(volume.codec.AppendHeader(nil, &tombstone.Header, tombstone.at), int64(tombstone.at.Offset)); err != nil {
			return err
		}
	}
	return file.SyncData()
}

// recoverTombstoneInPlace applies a tombstone of a marked segment, if the index still has the record that it overwrote.
func (replayer *replayer) recoverTombstoneInPlace(record *logformat.Header, at logformat.Position) error {
	volume := replayer.volume
	entry, err := volume.index.appendEntry(nil, &record.ID)
	if err != nil || entry.HasKind(blobstore.KindTombstone) || entry.FindLiveBytes(at) == 0 {
		return err
	}
	volume.index.applyOverwrites([]*operation{{Header: *record, entry: &entry, at: at}})
	replayer.inPlaceCount++
	volume.recordReplayedTombstone(record)
	replayer.suspectIDs = append(replayer.suspectIDs, record.ID)
	return nil
}

package blobstore

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// recovery reports what opening a volume found.
type recovery struct {
	replayedCount int
	// indexErr is the reason for which the index was discarded and rebuilt, if it was.
	indexErr error
	// hasLostRecords reports acknowledged records of unknown keys, possibly tombstones, that are gone.
	hasLostRecords bool
	// suspectIDs are the videos whose removal from other volumes a crash may have interrupted.
	suspectIDs []videoid.ID
}

// open touches the directory only if it has the expected identity. A non-nil indexErr forces a rebuild.
func (v *volume) open(indexErr error) (result recovery, err error) {
	if v.codec, err = v.loadCodec(); err != nil {
		return result, err
	}
	lock, err := v.fileSystem.Lock(v.getPath(lockFileName))
	if err != nil {
		return result, fmt.Errorf("lock the directory, which another process may be using: %w", err)
	}
	v.lock = lock
	v.badSectors = &badSectorTracker{directory: v.directory, sectors: map[filePage]struct{}{}}
	v.files = fileCache{directory: v.directory, badSectors: v.badSectors, files: map[fileName]*sharedFile{}}
	v.log.volume, v.log.leaderLeft.L = v, &v.log.mutex
	v.initializeSpace()
	v.resetIndex()
	// A crash may have interrupted the rename of IDENTITY or STATE, or the creation of the index.
	if err := v.syncEntries(); err != nil {
		return result, fmt.Errorf("fsync the directory: %w", err)
	}
	if indexErr == nil {
		if result, err = v.recoverIndex(); !errors.Is(err, errIndexCorrupt) {
			return result, err
		}
		indexErr = err
	}
	if err := v.discardIndex(); err != nil {
		return result, errors.Join(indexErr, err)
	}
	result, err = v.recoverIndex()
	result.indexErr = indexErr
	return result, err
}

func (v *volume) resetIndex() {
	v.index = newIndex(newDatabase(v.directory, v.badSectors, v.blockCache, func(err error) {
		// During recovery the next lookup meets the same corruption, and rebuilds the index.
		if v.maintenance.isStarted() || !errors.Is(err, errIndexCorrupt) {
			_ = v.handleError(err) // A shortage is retried by the next checkpoint.
		}
	}), v.residentLimit)
}

// discardIndex renames first, because a partly removed database could open as an older checkpoint.
func (v *volume) discardIndex() error {
	if err := v.index.database.close(); errors.Is(err, errIndexFatal) {
		return err
	}
	v.resetIndex()
	discardedPath := v.getPath(indexDirectoryName + temporarySuffix)
	if err := v.fileSystem.RemoveAll(discardedPath); err != nil {
		return err
	}
	if err := v.fileSystem.Rename(v.getPath(indexDirectoryName), discardedPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(v.syncEntries(), v.fileSystem.RemoveAll(discardedPath))
}

func (v *volume) recoverIndex() (result recovery, err error) {
	if err := v.index.database.openReadOnly(); err != nil {
		if isOutOfResources(err) || isOutOfSpace(err) || errors.Is(err, errIndexFatal) {
			return result, err
		}
		return result, fmt.Errorf("%w: %w", errIndexCorrupt, err)
	}
	if err := v.index.loadCheckpoint(); err != nil {
		return result, err
	}
	segments, blobs, err := v.listFiles()
	if err != nil {
		return result, err
	}
	replay := replayer{volume: v, blobs: blobs}
	replay.suspectIDs = slices.Collect(maps.Keys(v.index.suspects))
	clear(v.index.suspects)
	if err := replay.replaySegments(segments); err != nil {
		return result, err
	}
	v.auditSegments(segments)
	return replay.recovery, v.removeOrphanBlobs(blobs)
}

// listFiles returns the segment numbers in ascending order, and the set of blob numbers.
func (v *volume) listFiles() (segments []uint32, blobs map[uint32]bool, err error) {
	names, err := v.fileSystem.List(v.path)
	blobs = map[uint32]bool{}
	for _, text := range names {
		name, isValid := parseFileName(text)
		if !isValid {
			continue
		}
		v.index.summary.LastFile = max(v.index.summary.LastFile, name.number)
		if name.isBlob {
			blobs[name.number] = true
		} else {
			segments = append(segments, name.number)
		}
	}
	slices.Sort(segments)
	return segments, blobs, err
}

// auditSegments compares the segment files with the index, and submits all of them to reclamation.
func (v *volume) auditSegments(segments []uint32) {
	for _, number := range slices.Concat(segments, slices.Collect(maps.Keys(v.index.segments))) {
		_, isPresent := slices.BinarySearch(segments, number)
		v.index.updateSegment(number, func(segment *segmentState) { segment.isDamaged = segment.isDamaged || !isPresent })
	}
}

// removeOrphanBlobs unlinks uncommitted staged replicas and dropped ones.
func (v *volume) removeOrphanBlobs(blobs map[uint32]bool) error {
	v.index.deadBlobs = nil
	for _, blob := range v.index.replicas {
		delete(blobs, blob)
	}
	for blob := range blobs {
		if err := v.files.removeFile(fileName{number: blob, isBlob: true}); err != nil {
			return err
		}
	}
	return v.removeFile(ingestFileName)
}

// replayer applies the records after the checkpoint to the index.
type replayer struct {
	recovery
	volume *volume
	blobs  map[uint32]bool
}

func (r *replayer) replaySegments(segments []uint32) error {
	start := r.volume.index.summary.LogEnd
	for _, number := range segments {
		from := position{Segment: number}
		if number < start.Segment {
			continue
		} else if number == start.Segment {
			from = start
		}
		if err := r.replaySegment(from); err != nil {
			return fmt.Errorf("replay segment=%d: %w", number, err)
		}
	}
	return nil
}

func (r *replayer) replaySegment(from position) error {
	v := r.volume
	file, err := v.files.openFile(fileName{number: from.Segment})
	if err != nil {
		return err
	}
	defer file.release()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	v.index.updateSegment(from.Segment, func(segment *segmentState) {
		segment.isDamaged = info.Size() < int64(from.Offset)
		segment.SizeBytes, segment.HoleBytes = info.Size(), getHoleBytes(info)
	})
	if info.Size() <= int64(from.Offset) {
		return nil
	}
	if err := v.syncAndEvictFile(fileName{number: from.Segment}.String()); err != nil {
		return err
	}
	records := newScanner(v.codec, file, from)
	err = records.scanRecords(func(record *header, at position) error { return r.replayRecord(records, record, at) })
	r.hasLostRecords = r.hasLostRecords || records.hasLostRecords || records.hasBadSector
	if records.hasBadSector {
		v.index.updateSegment(from.Segment, func(segment *segmentState) { segment.isDamaged = true })
	}
	return err
}

func (r *replayer) replayRecord(records *scanner, record *header, at position) error {
	v := r.volume
	entry, err := v.index.appendEntry(nil, &record.ID)
	if err != nil {
		return err
	}
	if isIntact, err := r.isPayloadIntact(records, record, at, entry); err != nil || !isIntact {
		return err
	}
	v.index.applyOperations([]*operation{{header: *record, entry: &entry, at: at}})
	r.replayedCount++
	if canSupersedeRemotely(record) {
		r.suspectIDs = append(r.suspectIDs, record.ID)
	}
	if v.index.getUsage().tailRecordCount < maxReplayRecordCount {
		return nil
	}
	// This is a rebuild. The checkpoint bounds its memory, but takes the suspects out of the tail.
	r.suspectIDs = nil
	v.index.setNeedsReconciliation(true)
	return v.index.persistCheckpoint(v.index.captureCheckpoint())
}

// isPayloadIntact reports false for a torn, corrupt or reclaimed record, which must not replace the older one in entry.
func (r *replayer) isPayloadIntact(records *scanner, record *header, at position, entry locations) (bool, error) {
	v := r.volume
	if record.action == actionDrop || record.action == actionVoid {
		return record.action == actionDrop, nil
	}
	name, payload := v.locatePayload(&record.ID, locations{}.applyRecord(record, at)[0])
	var err error
	if record.action == actionPut {
		err = payload.verifyBlocks(records)
	} else {
		// The number must not be used again while this record exists, even though its blob is gone.
		v.index.summary.LastFile = max(v.index.summary.LastFile, name.number)
		// A blob is fsynced before its link is written, so it is read only if it would replace another copy.
		if older, hasOlder := entry.findRecord(KindReplica, 0); !r.blobs[name.number] || !hasOlder || older.blob == name.number {
			return r.blobs[name.number], nil
		}
		err = v.withReopenedFile(nil, name, func(file *sharedFile) error { return payload.verifyBlocks(file) })
	}
	if errors.Is(err, ErrCorrupt) {
		return false, nil
	}
	return true, err
}

// getHoleBytes returns the part of a file that occupies no blocks.
func getHoleBytes(info vfs.FileInfo) int64 {
	if status, hasStatus := info.Sys().(*syscall.Stat_t); hasStatus {
		return max(0, info.Size()-status.Blocks*512)
	}
	return 0
}

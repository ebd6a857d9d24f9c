package diskstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/badsector"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

// recovery reports what opening a volume found.
type recovery struct {
	replayedCount int
	// indexErr is the reason for which the index was discarded and rebuilt, if it was.
	indexErr error
	// hasLostRecords reports acknowledged records of unknown keys, possibly tombstones, that are gone.
	hasLostRecords bool
	// missingSegmentCount is the number of absent segments that the replay needed.
	missingSegmentCount int
	// lostBlobIDs are the videos whose acknowledged replica has no blob file.
	lostBlobIDs []videoid.ID
	// suspectIDs are the videos whose removal from other volumes a crash may have interrupted.
	suspectIDs []videoid.ID
}

// open touches the directory only if it has the expected identity. A non-nil indexErr forces a rebuild.
// loadValueFiles precedes the replay, so that the store has those values even if it starts without the volume.
func (volume *volume) open(indexErr error, loadValueFiles func(*volume) error) (result recovery, err error) {
	if err := volume.openHandle(); err != nil {
		return result, err
	}
	var storedVersion clustermap.FormatVersion
	if volume.codec, storedVersion, err = volume.readCodec(); err != nil {
		return result, err
	}
	volume.storedFormatVersion.Store(uint32(storedVersion))
	if volume.isCopy, err = hasCopiedDocument(volume.Directory); err != nil {
		return result, err
	}
	volume.isCopy = volume.isCopy || errors.Is(indexErr, errVolumeCopied)
	if volume.isCopy || !hasOriginalDocuments(volume.Directory) {
		volume.knownFiles = &knownFileSet{}
	}
	lock, err := volume.FileSystem.Lock(volume.GetPath(volumedir.LockFileName))
	if err != nil {
		return result, fmt.Errorf("lock the directory: %w", err)
	}
	volume.lock = lock
	volume.badSectors = badsector.NewTracker(volume.Directory, volume.monitor)
	volume.files = fileCache{volume: volume, files: map[volumedir.FileName]*sharedFile{}}
	volume.log.volume, volume.log.leaderLeft.L = volume, &volume.log.mutex
	volume.initializeSpace()
	volume.resetIndex()
	// A crash may have interrupted the rename of IDENTITY or STATE, or the creation of the index.
	if err := volume.SyncEntries(); err != nil {
		return result, fmt.Errorf("fsync the directory: %w", err)
	}
	// Only the directory's owner may set its flags. Without them the volume still serves.
	if volume.shouldRewriteSegments, err = volume.DisableCopyOnWrite(); err != nil && !errors.Is(err, fs.ErrPermission) && !volumedir.IsOutOfSpace(err) {
		return result, fmt.Errorf("disable copy-on-write: %w", err)
	}
	volume.erasureTakesSpace = !volume.shouldRewriteSegments && volume.IsOnCopyOnWriteFileSystem()
	document := &stateDocument{}
	if isFound, err := volume.ReadOptionalDocument(stateFileName, document); err != nil {
		return result, err
	} else if isFound {
		volume.storedState = document
	} else if volume.CheckExists(ballastFileName) != nil { // A new volume can fill before its first maintenance.
		if err := volume.restoreBallast(); err != nil && !volumedir.IsOutOfSpace(err) {
			return result, fmt.Errorf("allocate the ballast: %w", err)
		}
	}
	if err := loadValueFiles(volume); err != nil {
		return result, err
	}
	if volume.isCopy {
		indexErr = errVolumeCopied
	}
	if indexErr == nil {
		if result, err = volume.recoverIndex(false); !errors.Is(err, indexdb.ErrIndexCorrupt) {
			return result, err
		}
		indexErr = err
	}
	if err := volume.discardIndex(); err != nil {
		return result, errors.Join(indexErr, err)
	}
	// A rebuild may revive a record whose drop was compacted, although another volume has its tombstone.
	volume.index.requestReconciliation()
	volume.maintenance.tailStartedAt = time.Now().Add(-busyTailFactor * maxTailAge) // A checkpoint is due at once.
	result, err = volume.recoverIndex(true)
	result.indexErr = indexErr
	return result, err
}

func (volume *volume) resetIndex() {
	isStopping := func() bool {
		return volume.isStoreClosed.Load() || !volume.isHealthy() || !volume.maintenance.isStarted()
	}
	onError := func(err error) {
		// During recovery the next lookup meets the same corruption, and rebuilds the index.
		if volume.maintenance.isStarted() || !errors.Is(err, indexdb.ErrIndexCorrupt) {
			_ = volume.handleError(err) // A shortage is retried by the next checkpoint.
		}
	}
	volume.index = newIndex(indexdb.New(volume.Directory, volume.badSectors, volume.blockCache, onError, isStopping), volume.residentLimit)
}

// discardIndex renames first, because a partly removed database could open as an older checkpoint.
func (volume *volume) discardIndex() error {
	if err := volume.index.database.Close(); errors.Is(err, indexdb.ErrIndexFatal) {
		return err
	}
	volume.resetIndex()
	discardedPath := volume.GetPath(indexdb.DirectoryName + volumedir.TemporarySuffix)
	if err := volume.FileSystem.RemoveAll(discardedPath); err != nil {
		return err
	}
	if err := volume.FileSystem.Rename(volume.GetPath(indexdb.DirectoryName), discardedPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(volume.SyncEntries(), volume.FileSystem.RemoveAll(discardedPath))
}

func (volume *volume) recoverIndex(isRebuild bool) (result recovery, err error) {
	defer volume.index.database.BeginSweep()()
	if err := volume.index.database.OpenReadOnly(); err != nil {
		if volumedir.IsShortage(err) || errors.Is(err, indexdb.ErrIndexFatal) {
			return result, err
		}
		return result, fmt.Errorf("%w: %w", indexdb.ErrIndexCorrupt, err)
	}
	if err := volume.index.loadCheckpoint(); err != nil {
		return result, err
	}
	var latest checkpointDocument
	if _, err := volume.ReadOptionalDocument(checkpointFileName, &latest); err != nil {
		return result, err
	}
	if !isRebuild {
		if err := volume.checkCheckpointIsLatest(latest); err != nil {
			return result, err
		}
	}
	segments, blobs, err := volume.listFiles()
	if err != nil {
		return result, err
	}
	replay := volume.newReplayer(latest, blobs)
	if !isRebuild && latest.RebuildEnd == (logformat.Position{}) {
		replay.isBlobMissing = map[videoid.ID]bool{}
	}
	replay.suspectIDs = slices.Collect(maps.Keys(volume.index.suspects))
	clear(volume.index.suspects)
	if err := replay.replaySegments(segments, isRebuild); err != nil {
		return result, err
	}
	replay.compareWithDocuments()
	replay.missingSegmentCount = replay.countMissingSegments(segments)
	volume.auditSegments(segments)
	tombstoneCount := volume.index.getUsage().RecordCounts[blobstore.KindTombstone]
	if err := replay.verifyMarkedSegments(segments); err != nil {
		return result, err
	}
	// The replay has not found the copy of a relocated tombstone.
	replay.hasLostRecords = replay.hasLostRecords || volume.index.getUsage().RecordCounts[blobstore.KindTombstone] < tombstoneCount+replay.inPlaceCount
	replay.findLostBlobs()
	if err := volume.dropReplicasWithoutBlob(blobs); err != nil {
		return result, err
	}
	return replay.recovery, volume.removeOrphanBlobs(blobs)
}

// listFiles returns the segment numbers in ascending order, and the set of blob numbers.
func (volume *volume) listFiles() (segments []uint32, blobs map[uint32]bool, err error) {
	names, err := volume.FileSystem.List(volume.Path)
	blobs = map[uint32]bool{}
	for _, text := range names {
		name, isValid := volumedir.ParseFileName(text)
		if !isValid {
			continue
		}
		volume.knownFiles.addFile(name)
		volume.index.summary.LastFile = max(volume.index.summary.LastFile, name.Number)
		if name.IsBlob {
			blobs[name.Number] = true
		} else {
			segments = append(segments, name.Number)
		}
	}
	slices.Sort(segments)
	return segments, blobs, err
}

// removeOrphanBlobs unlinks uncommitted staged replicas and dropped ones.
func (volume *volume) removeOrphanBlobs(blobs map[uint32]bool) error {
	volume.index.deadBlobs = nil
	for _, blob := range volume.index.replicas {
		delete(blobs, blob)
	}
	for blob := range blobs {
		if err := volume.files.removeFile(volumedir.FileName{Number: blob, IsBlob: true}); err != nil {
			return err
		}
	}
	return volume.RemoveFile(indexdb.IngestFileName)
}

// replayer applies the records after the checkpoint to the index.
type replayer struct {
	recovery
	volume *volume
	blobs  map[uint32]bool
	start  logformat.Position
	state  *stateDocument // empty if the volume has none
	latest checkpointDocument
	// contiguousEnds has, per replayed segment, the offset of the first byte after latest.LogEnd that no valid header covers.
	contiguousEnds map[uint32]uint32
	// pending has the scanned records that are not applied yet, so that one sweep of the index finds all their entries.
	pending []scannedRecord
	// inPlaceCount is the number of tombstones that recoverTombstoneInPlace has added.
	inPlaceCount int64
	// isBlobMissing is filled by trackBlob. It is nil in a rebuild, which also meets link records whose removal only the old index had.
	isBlobMissing map[videoid.ID]bool
}

type scannedRecord struct {
	logformat.Header
	at logformat.Position
}

// newReplayer also gives the index what the documents of the volume say about its log.
func (volume *volume) newReplayer(latest checkpointDocument, blobs map[uint32]bool) *replayer {
	index, state := volume.index, cmp.Or(volume.storedState, &stateDocument{})
	index.checkpointEnd = latest.LogEnd
	return &replayer{
		volume: volume, blobs: blobs, start: index.summary.LogEnd, state: state, latest: latest,
		contiguousEnds: map[uint32]uint32{},
	}
}

func (replayer *replayer) replaySegments(segments []uint32, isRebuild bool) error {
	start := replayer.volume.index.summary.LogEnd
	for _, number := range segments {
		from := logformat.Position{Segment: number}
		if number < start.Segment {
			continue
		} else if number == start.Segment {
			from = start
		}
		if isTail := start != (logformat.Position{}) || !isRebuild && number == segments[len(segments)-1]; isTail {
			replayer.volume.badSectors.AddTail(replayer.volume.GetPath(volumedir.FileName{Number: number}.String()), int64(from.Offset))
		}
		if err := replayer.replaySegment(from); err != nil {
			return fmt.Errorf("replay segment=%d: %w", number, err)
		}
	}
	return replayer.applyPendingRecords()
}

func (replayer *replayer) replaySegment(from logformat.Position) error {
	volume := replayer.volume
	file, err := volume.files.openFile(volumedir.FileName{Number: from.Segment})
	if err != nil {
		return err
	}
	defer file.release()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	volume.knownFiles.addReplayedSegment(info)
	volume.index.updateSegment(from.Segment, func(segment *segmentState) {
		segment.isDamaged = info.Size() < int64(from.Offset)
		segment.SizeBytes, segment.HoleBytes = info.Size(), getHoleBytes(info)
	})
	replayer.contiguousEnds[from.Segment] = from.Offset
	if checkpointEnd := replayer.latest.LogEnd; checkpointEnd.Segment == from.Segment {
		replayer.contiguousEnds[from.Segment] = max(from.Offset, checkpointEnd.Offset)
	}
	if info.Size() <= int64(from.Offset) {
		return nil
	}
	if err := volume.SyncAndEvictFile(volumedir.FileName{Number: from.Segment}.String()); err != nil {
		return err
	}
	records := logformat.NewScanner(volume.codec, file, from)
	err = records.ScanRecords(func(record *logformat.Header, at logformat.Position) error {
		if end := int64(at.Offset) + record.GetRecordBytes(); at.Offset == replayer.contiguousEnds[at.Segment] && end <= info.Size() {
			replayer.contiguousEnds[at.Segment] = uint32(end)
		}
		return replayer.replayRecord(records, record, at)
	})
	replayer.checkSkippedBytes(records)
	return err
}

func (replayer *replayer) replayRecord(records *logformat.Scanner, record *logformat.Header, at logformat.Position) error {
	volume := replayer.volume
	if volume.isStoreClosed.Load() {
		return errClosed
	}
	replayer.trackBlob(record)
	if isIntact, err := replayer.isRecordIntact(records, record, at); err != nil || !isIntact {
		return err
	}
	replayer.pending = append(replayer.pending, scannedRecord{*record, at})
	if volume.index.getUsage().tailRecordCount+int64(len(replayer.pending)) < maxReplayRecordCount {
		return nil
	}
	if err := replayer.applyPendingRecords(); err != nil {
		return err
	}
	return replayer.writeIntermediateCheckpoint(records, at)
}

func (replayer *replayer) applyPendingRecords() error {
	volume, pending := replayer.volume, replayer.pending
	replayer.pending = pending[:0]
	var loaded map[videoid.ID]indexdb.Locations
	for position := range pending {
		record := &pending[position]
		if volume.isStoreClosed.Load() {
			return errClosed
		}
		// Memory has every entry that has changed since loaded was read.
		entry, isKnown := volume.index.appendEntryFromMemory(nil, &record.ID, allKinds)
		if !isKnown && loaded == nil {
			var ids []videoid.ID
			for _, remaining := range pending[position:] {
				ids = append(ids, remaining.ID)
			}
			var err error
			if loaded, err = volume.index.loadEntries(ids); err != nil {
				return err
			}
		}
		if !isKnown {
			entry = loaded[record.ID]
		}
		if isIntact, err := replayer.isBlobIntact(record, entry); err != nil {
			return err
		} else if !isIntact {
			continue
		}
		volume.index.applyOperations([]*operation{{Header: record.Header, entry: &entry, at: record.at}})
		replayer.replayedCount++
		volume.recordReplayedTombstone(&record.Header)
		if canSupersedeRemotely(&record.Header) {
			replayer.suspectIDs = append(replayer.suspectIDs, record.ID)
		}
	}
	return nil
}

// writeIntermediateCheckpoint bounds the memory of a rebuild that has reached scannedEnd, and lets a restart resume it.
func (replayer *replayer) writeIntermediateCheckpoint(records *logformat.Scanner, scannedEnd logformat.Position) error {
	volume := replayer.volume
	// Later replays start after the checkpoint and cannot find suspectIDs again, so reconciliation must scan every video.
	replayer.suspectIDs = nil
	replayer.isBlobMissing = nil // It would grow without bound.
	volume.index.requestReconciliation()
	// Nor can they find a loss again. Without its state file, the volume does not pass for intact after a crash.
	replayer.checkSkippedBytes(records)
	replayer.checkRecordedEnds(scannedEnd)
	if replayer.hasLostRecords {
		if err := errors.Join(volume.RemoveFile(stateFileName), volume.SyncEntries()); err != nil {
			return err
		}
	}
	captured := volume.index.captureCheckpoint()
	captured.document = replayer.latest // It still describes the log.
	captured.document.FormatVersion = formatVersion
	captured.document.RebuildEnd = captured.logEnd
	return volume.index.persistCheckpoint(captured)
}

// isRecordIntact reports false for a torn, corrupt or reclaimed record, which must not replace an older one.
func (replayer *replayer) isRecordIntact(records *logformat.Scanner, record *logformat.Header, at logformat.Position) (bool, error) {
	volume := replayer.volume
	switch record.Action {
	case logformat.ActionPut:
		_, payload := volume.locatePayload(&record.ID, indexdb.Locations{}.ApplyRecord(record, at)[0])
		return classifyVerification(payload.VerifyBlocks(records, volume.buffers, volume.getMaxReadBytes()))
	case logformat.ActionLink:
		// The number must not be used again while this record exists, even though its blob is gone.
		volume.index.summary.LastFile = max(volume.index.summary.LastFile, record.Argument)
		return replayer.blobs[record.Argument], nil
	default:
		return record.Action == logformat.ActionDrop, nil
	}
}

// isBlobIntact reports true for a record without a blob. A blob is fsynced before its link record is written, so its existence
// normally suffices. Its blocks are verified only if it is a copy, or the link would replace older, a replica in another file.
func (replayer *replayer) isBlobIntact(record *scannedRecord, entry indexdb.Locations) (bool, error) {
	volume := replayer.volume
	older, hasOlder := entry.FindRecord(blobstore.KindReplica, 0)
	if needsVerification := volume.isCopy || hasOlder && older.Blob != record.Argument; record.Action != logformat.ActionLink || !needsVerification {
		return true, nil
	}
	name, payload := volume.locatePayload(&record.ID, indexdb.Locations{}.ApplyRecord(&record.Header, record.at)[0])
	return classifyVerification(volume.withReopenedFile(name, func(file *sharedFile) error {
		return payload.VerifyBlocks(file, volume.buffers, volume.getMaxReadBytes())
	}))
}

func classifyVerification(err error) (isIntact bool, _ error) {
	if errors.Is(err, blobstore.ErrCorrupt) {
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

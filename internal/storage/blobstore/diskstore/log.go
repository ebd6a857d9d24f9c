package diskstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/platform/fsutil"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

// maxWriteBytes bounds the buffer of a commit. It holds the fragment of a mean video.
const maxWriteBytes = 1 << 20

// operation is one record on its way into the log. Its submitter holds the video's lock.
type operation struct {
	logformat.Header
	payload logformat.PayloadParts
	entry   *indexdb.Locations // the video's entry on the volume; the commit updates it
	// isRelocation marks a move whose source is freed at once, so it may take the last free space.
	isRelocation bool
	// isForced marks a drop that takes effect even if it cannot be logged.
	isForced bool

	// Results.
	at       logformat.Position // set by the submitter for a tombstone in place
	previous indexdb.Locations
	err      error
}

// segmentLog appends records with group commit. The first submitter to find the log idle becomes the
// leader and commits, on its own goroutine, everything that is queued; the others wait for it.
type segmentLog struct {
	volume      *volume
	commitCount atomic.Uint64
	// unsyncedSegment was truncated by undoWrite, and its fdatasync lacked space. It is 0 otherwise.
	unsyncedSegment atomic.Uint32

	mutex          sync.Mutex
	leaderLeft     sync.Cond
	hasLeader      bool
	queue          []*operation // bounded by the number of blocked submitters
	startedBatches uint64
	endedBatches   uint64
	batchStartedAt time.Time // of the latest batch
	// exclusiveWaiterCount gives runExclusively priority over commits, which could otherwise starve it.
	exclusiveWaiterCount int

	// Owned by the leader. A segment is never reopened for appending, so a torn tail stays a tail.
	file vfs.File
	path string
	end  logformat.Position
}

// commitOperations returns once every operation is fsynced and indexed, or has its err set.
func (log *segmentLog) commitOperations(operations []*operation) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.queue = append(log.queue, operations...)
	ownBatch := log.startedBatches + 1
	log.deferCommit(ownBatch)
	for (log.hasLeader || log.exclusiveWaiterCount > 0) && log.endedBatches < ownBatch {
		if err := log.volume.checkWritable(); err != nil && log.startedBatches < ownBatch {
			log.withdrawOperations(operations, err)
			return
		}
		waitForBroadcast(&log.leaderLeft)
	}
	if log.endedBatches < ownBatch {
		batch := log.queue
		log.queue, log.startedBatches = nil, ownBatch
		log.batchStartedAt = time.Now()
		log.runAsLeader(func() { log.commitBatch(batch) })
		log.endedBatches = ownBatch
	}
}

// withdrawOperations fails the operations of one submitter, which are still adjacent in the queue.
func (log *segmentLog) withdrawOperations(operations []*operation, err error) {
	first := slices.Index(log.queue, operations[0])
	log.queue = slices.Delete(log.queue, first, first+len(operations))
	failOperations(operations, err)
}

func failOperations(operations []*operation, err error) {
	for _, op := range operations {
		op.err = err
	}
}

// runExclusively runs action between two commits.
func (log *segmentLog) runExclusively(action func()) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.exclusiveWaiterCount++
	for log.hasLeader {
		log.leaderLeft.Wait()
	}
	log.exclusiveWaiterCount--
	log.runAsLeader(action)
}

// runAsLeader is called with the mutex, and releases it during action.
func (log *segmentLog) runAsLeader(action func()) {
	log.hasLeader = true
	log.mutex.Unlock()
	action()
	log.mutex.Lock()
	log.hasLeader = false
	log.leaderLeft.Broadcast()
}

// sealSegment ensures that the segment receives no more records, and reports whether it was the active one.
func (log *segmentLog) sealSegment(number uint32) (wasActive bool) {
	log.runExclusively(func() {
		if wasActive = log.end.Segment == number && log.file != nil; wasActive {
			log.closeSegment()
		}
	})
	return wasActive
}

func (log *segmentLog) closeSegment() {
	if log.file != nil {
		log.volume.closeFile(log.file)
		log.file = nil
	}
}

// commitBatch needs one fdatasync, plus one for each segment boundary that the batch crosses.
func (log *segmentLog) commitBatch(batch []*operation) {
	log.commitCount.Add(1)
	for batch = log.commitOverwrites(batch); len(batch) > 0; {
		committedCount, err := log.appendDurably(batch)
		if errors.Is(err, volumedir.ErrFileDamaged) {
			committedCount, err = log.appendDurably(batch)
		}
		if err != nil {
			failOperations(batch, log.volume.handleError(fmt.Errorf("append records: recordCount=%d: %w", len(batch), err)))
			return
		}
		log.volume.index.applyOperations(batch[:committedCount])
		if err := log.volume.checkHealthy(); err != nil { // handleFailure may have found the volume empty.
			failOperations(batch, err)
			return
		}
		batch = batch[committedCount:]
	}
}

// appendDurably writes and fsyncs the operations that start within the active segment.
func (log *segmentLog) appendDurably(batch []*operation) (committedCount int, err error) {
	if err := log.volume.checkWritable(); err != nil {
		return 0, err
	}
	if err := log.syncTruncation(); err != nil {
		return 0, err
	}
	if err := log.prepareSegment(); err != nil {
		return 0, err
	}
	end := int64(log.end.Offset)
	for ; committedCount < len(batch) && end < log.volume.space.getSegmentBytes(); committedCount++ {
		op := batch[committedCount]
		op.at, op.IsBatchStart = logformat.Position{Segment: log.end.Segment, Offset: uint32(end)}, committedCount == 0
		end += op.GetRecordBytes()
	}
	switch err := log.writeRecords(batch[:committedCount], end-int64(log.end.Offset)); {
	case errors.Is(err, volumedir.ErrFileDamaged):
		log.closeSegment()
		log.volume.markSegmentDamaged(log.end.Segment)
		return 0, err
	case err != nil: // After a failed fsync the kernel may have dropped the dirty pages: no retry can be trusted.
		return 0, log.undoWrite(err)
	}
	log.end.Offset = uint32(end)
	return committedCount, nil
}

func (log *segmentLog) prepareSegment() error {
	volume := log.volume
	if err := volume.checkHealthy(); err != nil || (log.file != nil && int64(log.end.Offset) < volume.space.getSegmentBytes()) {
		return err
	}
	log.closeSegment()
	name := volumedir.FileName{Number: volume.index.allocateFile()}
	file, err := callInterruptibly(volume, func() (vfs.File, error) { return volume.createSegmentFile(name) })
	if err != nil {
		return err
	}
	log.file, log.path, log.end = volume.wrapFile(file, name), volume.GetPath(name.String()), logformat.Position{Segment: name.Number}
	return nil
}

func (volume *volume) createSegmentFile(name volumedir.FileName) (vfs.File, error) {
	file, err := volume.createDataFile(name)
	if err != nil {
		return nil, err
	}
	if err := volume.SyncEntries(); err != nil {
		return nil, errors.Join(err, file.Close(), volume.RemoveFile(name.String()))
	}
	return file, nil
}

// writeRecords appends the operations, which take totalBytes, and fsyncs them.
func (log *segmentLog) writeRecords(operations []*operation, totalBytes int64) error {
	volume, file, path := log.volume, log.file, log.path
	commit := log.beginQueuedCommit(operations)
	defer commit.endCommit()
	owner := volume.buffers.Get(int(min(totalBytes, maxWriteBytes)))
	encoded, fileOffset := owner.Bytes()[:0], int64(log.end.Offset)
	for _, op := range operations {
		payloadBytes, seed := int(op.GetInlineBytes()), volume.codec.ComputeInlineSeed(op.at, &op.Key, op.Argument)
		for start := 0; start == 0 || start < payloadBytes; start += logformat.BlockBytes {
			if len(encoded)+logformat.HeaderBytes+logformat.StoredBlockBytes > maxWriteBytes {
				if err := volume.writeInterruptibly(file, encoded, fileOffset); err != nil {
					return err
				}
				encoded, fileOffset = encoded[:0], fileOffset+int64(len(encoded))
				if err := commit.yieldDisk(file, fileOffset); err != nil {
					return err
				}
			}
			if start == 0 {
				encoded = volume.codec.AppendHeader(encoded, &op.Header, op.at)
			}
			encoded = op.payload.AppendBlocks(encoded, seed, start, min(start+logformat.BlockBytes, payloadBytes))
		}
	}
	last, lastOffset := encoded, fileOffset
	err := volume.runInterruptibly(func() error { return volume.writeAndSync(file, path, last, lastOffset) })
	logformat.ReleaseUnlessAbandoned(owner, err)
	return err
}

// writeAndSync returns ErrFileDamaged for an unlinked file, whose writes succeed but are not durable.
func (volume *volume) writeAndSync(file vfs.File, path string, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	syncStart := time.Now()
	if err := file.SyncData(); err != nil {
		return fmt.Errorf("fdatasync: path=%q: %w", path, err)
	}
	volume.metrics.syncSeconds.Observe(time.Since(syncStart).Seconds())
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	var status syscall.Stat_t
	if err := fsutil.RetryOnEINTR(func() error { return syscall.Fstat(int(file.Fd()), &status) }); err != nil || status.Nlink > 0 {
		return err
	}
	return fmt.Errorf("path=%q: %w", path, volumedir.ErrFileDamaged)
}

// writeInterruptibly may keep using data after an error.
func (volume *volume) writeInterruptibly(file vfs.File, data []byte, offset int64) error {
	_, err := callInterruptibly(volume, func() (int, error) { return file.WriteAt(data, offset) })
	return err
}

// undoWrite removes a write for which the write or its fdatasync lacked space. Otherwise the next replay would
// apply a refused drop, and remove a record that a later Put has found already stored and acknowledged.
func (log *segmentLog) undoWrite(writeErr error) error {
	if !volumedir.IsOutOfSpace(writeErr) {
		return log.volume.markFailed(writeErr)
	}
	info, err := log.file.Stat()
	if err == nil && info.Size() > int64(log.end.Offset) {
		log.unsyncedSegment.Store(log.end.Segment)
		err = fsutil.RetryOnEINTR(func() error { return syscall.Ftruncate(int(log.file.Fd()), int64(log.end.Offset)) })
	}
	if err != nil {
		return log.volume.markFailed(errors.Join(writeErr, err))
	}
	return cmp.Or(log.syncTruncation(), writeErr)
}

// syncTruncation makes the last undoWrite durable. No commit proceeds before it has succeeded.
func (log *segmentLog) syncTruncation() error {
	number := log.unsyncedSegment.Load()
	if number == 0 {
		return nil
	}
	file, err := log.volume.OpenForUpdate(volumedir.FileName{Number: number}.String())
	if err == nil {
		err = errors.Join(file.SyncData(), file.Close())
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // Compaction may have unlinked the segment.
		return err
	}
	log.unsyncedSegment.Store(0)
	return nil
}

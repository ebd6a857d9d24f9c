package blobstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// operation is one record on its way into the log. Its submitter holds the video's lock.
type operation struct {
	header
	payload []byte
	entry   *locations // the video's entry on the volume; the commit updates it

	// Results.
	at       position
	previous locations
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

	// Owned by the leader. A segment is never reopened for appending, so a torn tail stays a tail.
	file vfs.File
	path string
	end  position
}

// commitOperations returns once every operation is fsynced and indexed, or has its err set.
func (l *segmentLog) commitOperations(operations []*operation) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queue = append(l.queue, operations...)
	ownBatch := l.startedBatches + 1
	for l.hasLeader && l.endedBatches < ownBatch {
		if err := l.volume.checkWritable(); err != nil && l.startedBatches < ownBatch {
			l.withdrawOperations(operations, err)
			return
		}
		waitForBroadcast(&l.leaderLeft)
	}
	if l.endedBatches < ownBatch {
		// Runnable submitters join first. An fdatasync would keep their processor, and each would start its own.
		l.runAsLeader(runtime.Gosched)
		batch := l.queue
		l.queue, l.startedBatches = nil, ownBatch
		l.runAsLeader(func() { l.commitBatch(batch) })
		l.endedBatches = ownBatch
	}
}

// withdrawOperations fails the operations of one submitter, which are still adjacent in the queue.
func (l *segmentLog) withdrawOperations(operations []*operation, err error) {
	first := slices.Index(l.queue, operations[0])
	l.queue = slices.Delete(l.queue, first, first+len(operations))
	failOperations(operations, err)
}

func failOperations(operations []*operation, err error) {
	for _, op := range operations {
		op.err = err
	}
}

// runExclusively runs action between two commits.
func (l *segmentLog) runExclusively(action func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.hasLeader {
		l.leaderLeft.Wait()
	}
	l.runAsLeader(action)
}

// runAsLeader is called with the mutex, and releases it during action.
func (l *segmentLog) runAsLeader(action func()) {
	l.hasLeader = true
	l.mutex.Unlock()
	action()
	l.mutex.Lock()
	l.hasLeader = false
	l.leaderLeft.Broadcast()
}

// sealSegment ensures that the segment receives no more records.
func (l *segmentLog) sealSegment(number uint32) {
	l.runExclusively(func() {
		if l.end.Segment == number {
			l.closeSegment()
		}
	})
}

func (l *segmentLog) closeSegment() {
	if l.file != nil {
		closeQuietly(l.file)
		l.file = nil
	}
}

// commitBatch needs one fdatasync, plus one for each segment boundary that the batch crosses.
func (l *segmentLog) commitBatch(batch []*operation) {
	l.commitCount.Add(1)
	for len(batch) > 0 {
		committedCount, err := l.appendDurably(batch)
		if errors.Is(err, errFileDamaged) {
			committedCount, err = l.appendDurably(batch)
		}
		if err != nil {
			failOperations(batch, l.volume.handleError(fmt.Errorf("append records: recordCount=%d: %w", len(batch), err)))
			return
		}
		l.volume.index.applyOperations(batch[:committedCount])
		batch = batch[committedCount:]
	}
}

// appendDurably writes and fsyncs the operations that start within the active segment.
func (l *segmentLog) appendDurably(batch []*operation) (committedCount int, err error) {
	if err := l.volume.checkWritable(); err != nil {
		return 0, err
	}
	if err := l.syncTruncation(); err != nil {
		return 0, err
	}
	if err := l.prepareSegment(); err != nil {
		return 0, err
	}
	end := int64(l.end.Offset)
	for ; committedCount < len(batch) && end < l.volume.space.getSegmentBytes(); committedCount++ {
		op := batch[committedCount]
		op.at, op.isBatchStart = position{Segment: l.end.Segment, Offset: uint32(end)}, committedCount == 0
		end += op.getRecordBytes()
	}
	if err := l.writeRecords(batch[:committedCount]); err != nil {
		return 0, l.undoWrite(err)
	}
	syncStart := time.Now()
	// After a failed fsync the kernel may have dropped the dirty pages: no retry can be trusted.
	if err := l.file.SyncData(); err != nil {
		return 0, l.undoWrite(fmt.Errorf("fdatasync: path=%q: %w", l.path, err))
	}
	l.volume.metrics.syncSeconds.Observe(time.Since(syncStart).Seconds())
	// Writes to an unlinked file succeed, but are not durable.
	if _, err := l.volume.fileSystem.Stat(l.path); errors.Is(err, fs.ErrNotExist) {
		l.closeSegment()
		l.volume.markSegmentDamaged(l.end.Segment)
		return 0, fmt.Errorf("path=%q: %w", l.path, errFileDamaged)
	} else if err != nil {
		return 0, l.volume.markFailed(err)
	}
	l.end.Offset = uint32(end)
	return committedCount, nil
}

func (l *segmentLog) prepareSegment() error {
	v := l.volume
	if err := v.checkHealthy(); err != nil || (l.file != nil && int64(l.end.Offset) < v.space.getSegmentBytes()) {
		return err
	}
	l.closeSegment()
	if err := v.checkExists(identityFileName); err != nil {
		return err
	}
	name := fileName{number: v.index.allocateFile()}
	file, err := v.createFile(name.String())
	if err != nil {
		return err
	}
	if err := v.syncEntries(); err != nil {
		return errors.Join(err, file.Close(), v.removeFile(name.String()))
	}
	l.file, l.path, l.end = file, v.getPath(name.String()), position{Segment: name.number}
	return nil
}

func (l *segmentLog) writeRecords(operations []*operation) (err error) {
	pooled := acquireBuffer(0)
	buffer, fileOffset := *pooled, int64(l.end.Offset)
	flushFrom := func(minimumBytes int) {
		if len(buffer) < minimumBytes {
			return
		}
		if err == nil {
			_, err = l.file.WriteAt(buffer, fileOffset)
		}
		buffer, fileOffset = buffer[:0], fileOffset+int64(len(buffer))
	}
	for _, op := range operations {
		buffer = l.volume.codec.appendHeader(buffer, &op.header, op.at)
		seed := l.volume.codec.computeInlineSeed(op.at, &op.Key, op.argument)
		for offset := 0; offset < len(op.payload); offset += transferBytes {
			buffer = appendBlocks(buffer, seed, int64(offset), op.payload[offset:min(offset+transferBytes, len(op.payload))])
			flushFrom(transferBytes)
		}
		flushFrom(transferBytes)
	}
	flushFrom(1)
	*pooled = buffer
	releaseBuffer(pooled)
	return err
}

// undoWrite removes a write for which the write or its fdatasync lacked space.
// Left there, a refused drop would take effect
// at the next replay, after a later Put had been acknowledged on the strength of the dropped record.
func (l *segmentLog) undoWrite(writeErr error) error {
	if !isOutOfSpace(writeErr) {
		return l.volume.markFailed(writeErr)
	}
	info, err := l.file.Stat()
	if err == nil && info.Size() > int64(l.end.Offset) {
		l.unsyncedSegment.Store(l.end.Segment)
		err = syscall.Ftruncate(int(l.file.Fd()), int64(l.end.Offset))
	}
	if err != nil {
		return l.volume.markFailed(errors.Join(writeErr, err))
	}
	return cmp.Or(l.syncTruncation(), writeErr)
}

// syncTruncation makes the last undoWrite durable. No commit proceeds before it has succeeded.
func (l *segmentLog) syncTruncation() error {
	number := l.unsyncedSegment.Load()
	if number == 0 {
		return nil
	}
	file, err := l.volume.openForUpdate(fileName{number: number}.String())
	if err == nil {
		err = errors.Join(file.SyncData(), file.Close())
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // Compaction may have unlinked the segment.
		return err
	}
	l.unsyncedSegment.Store(0)
	return nil
}

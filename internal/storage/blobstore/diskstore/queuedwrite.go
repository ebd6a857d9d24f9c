package diskstore

import (
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/platform/diskqueue"
	"github.com/coralreel/coralreel/internal/platform/fsutil"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
)

const (
	// A commit costs a hard disk about five seeks, whatever its size. While views start on that disk, background commits
	// are commitInterval apart, unless maxDeferredBytes are queued. With the deadline of their class, that stays below
	// the second after which a peer counts a holder as stalled.
	commitInterval   = 400 * time.Millisecond
	maxDeferredBytes = 4 << 20
	// maxWritebackBytes is the most that a commit sends to a hard disk in one request.
	maxWritebackBytes = 4 << 20
)

// getCommitClass returns ClassBackground if operations are only those of demotion, repair and compaction.
func getCommitClass(operations []*operation) diskqueue.Class {
	isUrgent := func(op *operation) bool {
		return op.Action != logformat.ActionPut || op.Kind != blobstore.KindFragment && op.Kind != blobstore.KindCommitMarker
	}
	if slices.ContainsFunc(operations, isUrgent) {
		return diskqueue.ClassView
	}
	return diskqueue.ClassBackground
}

// getCommitDelay returns for how long the log's queue should wait for further operations. The caller has the mutex.
func (log *segmentLog) getCommitDelay() time.Duration {
	diskQueue := log.volume.diskQueue
	if !diskQueue.HasSeekLatency() || !diskQueue.IsServingViews() || getCommitClass(log.queue) != diskqueue.ClassBackground {
		return 0
	}
	var queuedBytes int64
	for _, op := range log.queue {
		queuedBytes += op.GetRecordBytes()
	}
	if queuedBytes >= maxDeferredBytes {
		return 0
	}
	return commitInterval - time.Since(log.batchStartedAt)
}

// deferCommit waits for getCommitDelay, or until another submitter has committed ownBatch. The caller has the mutex.
func (log *segmentLog) deferCommit(ownBatch uint64) {
	delay := log.getCommitDelay()
	if delay <= 0 {
		return
	}
	isDue := false
	timer := time.AfterFunc(delay, func() {
		log.mutex.Lock()
		defer log.mutex.Unlock()
		isDue = true
		log.leaderLeft.Broadcast()
	})
	defer timer.Stop()
	for !isDue && log.startedBatches < ownBatch {
		log.leaderLeft.Wait()
	}
}

// queuedCommit is the disk request of one commit. It is nil on flash, where a commit delays no read for long.
type queuedCommit struct {
	volume      *volume
	request     diskqueue.Request
	dirtyOffset int64 // The start of the bytes that are only in the page cache.
}

// beginQueuedCommit returns when the leader may write operations. endCommit must follow.
func (log *segmentLog) beginQueuedCommit(operations []*operation) *queuedCommit {
	if !log.volume.diskQueue.HasSeekLatency() {
		return nil
	}
	offset := int64(log.end.Offset)
	commit := &queuedCommit{volume: log.volume, dirtyOffset: offset, request: diskqueue.Request{
		Class: getCommitClass(operations), Position: getDiskPosition(log.end.Segment, offset), IsWrite: true,
	}}
	log.volume.diskQueue.BeginRequest(&commit.request)
	return commit
}

func (commit *queuedCommit) endCommit() {
	if commit != nil {
		commit.volume.diskQueue.EndRequest(&commit.request)
	}
}

// yieldDisk follows the writes up to endOffset. After maxWritebackBytes it sends them to the disk and queues again, so
// that the fdatasync of a large commit does not fill the device. That fdatasync would not repeat an error from here.
func (commit *queuedCommit) yieldDisk(file vfs.File, endOffset int64) error {
	if commit == nil || endOffset-commit.dirtyOffset+maxWriteBytes <= maxWritebackBytes || file.Fd() == vfs.InvalidFd {
		return nil
	}
	volume := commit.volume
	offset := commit.dirtyOffset
	commit.dirtyOffset = endOffset
	if err := volume.runInterruptibly(func() error { return volume.writeBackRange(file, byteRange{offset, endOffset}) }); err != nil {
		return err
	}
	volume.diskQueue.EndRequest(&commit.request)
	volume.diskQueue.BeginRequest(&commit.request)
	return nil
}

// writeBackRange sends the dirty pages of a range to the disk, without a flush.
func (volume *volume) writeBackRange(file vfs.File, dirty byteRange) error {
	writeBack := func() error {
		return unix.SyncFileRange(int(file.Fd()), dirty.start, dirty.end-dirty.start, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	}
	if err := volume.monitor.RunWrite(func() error { return fsutil.RetryOnEINTR(writeBack) }); err != nil {
		return fmt.Errorf("sync_file_range: offset=%d endOffset=%d: %w", dirty.start, dirty.end, err)
	}
	return nil
}

// eraseRange is zeroRange in the segment with that number. A hole needs the page at each of its ends to be read and written.
// In a paced round, a hard disk reads both with one seek. While it serves views, it also writes them in a request of its
// queue, so that no fdatasync fills the device with such pages.
func (volume *volume) eraseRange(file vfs.File, number uint32, dead byteRange) error {
	isPaced := dead.end-dead.start >= minPunchBytes && time.Now().Before(volume.pacingDeadline) && file.Fd() != vfs.InvalidFd &&
		volume.diskQueue.HasSeekLatency()
	if isPaced && dead.end-dead.start <= maxLoadGapBytes {
		volume.loadRange(segmentRange{number, dead}, diskqueue.ClassBackground)
	}
	isQueued := isPaced && volume.diskQueue.ExpectsViews()
	if isQueued {
		request := diskqueue.Request{Class: diskqueue.ClassBackground, Position: getDiskPosition(number, dead.start), IsWrite: true}
		volume.diskQueue.BeginRequest(&request)
		defer volume.diskQueue.EndRequest(&request)
	}
	if err := volume.monitor.RunWrite(func() error { return zeroRange(file, dead) }); err != nil || !isQueued {
		return err
	}
	return volume.writeBackRange(file, dead)
}

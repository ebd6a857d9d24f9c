package diskstore

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

// The payload of every dead record is erased in place, whichever operation made it dead. So a delete need not
// find the copies that earlier releases, handoffs, replacements and compactions left behind.

// maxErasureDelay gives compaction time to unlink a segment of small dead records before they are erased one by one.
const maxErasureDelay = time.Minute

// maxUnsyncedSegmentCount bounds the segments whose erasures share one commit of the file system's journal.
const maxUnsyncedSegmentCount = 32

// getErasureDelay leaves half of EraseWithin for the tombstone to arrive and for the erasure to run. It is random,
// because the holders of a group get their garbage together.
func (options *Options) drawErasureDelay() time.Duration {
	maxDelay := min(cmp.Or(options.EraseWithin, 2*maxErasureDelay)/2, maxErasureDelay)
	return maxDelay - rand.N(maxDelay/2+1)
}

func (volume *volume) markErasureDue() {
	if volume.erasureDueSince.Load() == nil {
		volume.erasureDueSince.CompareAndSwap(nil, new(time.Now()))
	}
}

// countOverdueVolumes returns the number of volumes that have been unable to erase for longer than EraseWithin.
func (store *DiskStore) countOverdueVolumes() (overdueCount int64) {
	for _, volume := range store.volumes.Load().volumes {
		if since := volume.erasureDueSince.Load(); since != nil && time.Since(*since) > cmp.Or(store.options.EraseWithin, 2*maxErasureDelay) {
			overdueCount++
		}
	}
	return overdueCount
}

// byteRange is the interval [start, end) of a file.
type byteRange struct{ start, end int64 }

func getPayloadRange(at logformat.Position, recordBytes int64) byteRange {
	return byteRange{int64(at.Offset) + logformat.HeaderBytes, int64(at.Offset) + recordBytes}
}

// isCheaperToCompact bounds the erasures in a segment by its live bytes. Each costs a system call, and often a write to
// the device, whereas one commit adds or drops many records. Without the bound, each round could be longer than the last.
func (segment *segmentState) isCheaperToCompact() bool {
	const (
		erasuresPerCheckpoint = 64
		copiedBytesPerErasure = volumedir.PageBytes
	)
	return int64(len(segment.deadRecords)) > erasuresPerCheckpoint+segment.LiveBytes/copiedBytesPerErasure
}

// eraseDeadRecords unlinks dead blobs, and erases the segments that have had a dead payload since diedBefore.
func (store *DiskStore) eraseDeadRecords(volume *volume, diedBefore time.Time) (err error) {
	blobs := volume.index.listDeadBlobs()
	if len(blobs) > 0 && volume.index.hasUnloggedDrops() {
		_ = volume.markFiles(volumedir.IdentityFileName) // Only findLostBlobs needs this mark, so its failure must not keep the space.
	}
	for _, dead := range blobs {
		err = errors.Join(err, volume.files.removeFile(volumedir.FileName{Number: dead.Blob, IsBlob: true}))
	}
	if err == nil {
		volume.index.forgetDeadBlobs(len(blobs))
	}
	// The first fdatasync commits the file system's journal for all segments, which saves a hard disk two flushes for each other.
	// A full disk needs the space of each erasure at once.
	sharesJournalCommit := volume.diskQueue.HasSeekLatency() && !volume.space.ballast.isReleased.Load()
	var unsynced []*segmentErasure
	finishErasures := func() {
		for _, erasure := range unsynced {
			if eraseErr := store.finishErasure(volume, erasure); eraseErr != nil && err == nil {
				err = fmt.Errorf("erase segment=%d: %w", erasure.number, eraseErr)
			}
		}
		unsynced = nil
	}
	scanCount := 0
	for _, number := range volume.index.selectUnerasedSegments(diedBefore) {
		segment, _ := volume.index.getSegment(number)
		if segment.needsScan() {
			if scanCount++; scanCount > maxRoundSegmentCount || store.isClosed.Load() {
				continue
			}
		}
		erasure := &segmentErasure{number: number, snapshot: segment}
		// Erasures that take space would use up the ballast, whereas a compaction returns it.
		if segment.isCheaperToCompact() || volume.erasureTakesSpace && volume.space.ballast.isReleased.Load() {
			if erasure.hasTriedCompaction = true; store.tryCompaction(volume, number) {
				continue
			}
		}
		erasure.err = volume.handleError(volume.eraseSegment(erasure))
		if unsynced = append(unsynced, erasure); !sharesJournalCommit || erasure.err != nil || len(unsynced) == maxUnsyncedSegmentCount {
			finishErasures()
		}
	}
	finishErasures()
	return volume.handleError(err)
}

// segmentErasure is the erasure of the bytes that were dead in snapshot.
type segmentErasure struct {
	number             uint32
	snapshot           segmentState
	hasTriedCompaction bool
	// isComplete and err are the results of eraseSegment.
	isComplete bool
	err        error
}

// tryCompaction replaces an erasure. reclaimSpace repeats a failed compaction, and reports its error.
func (store *DiskStore) tryCompaction(volume *volume, number uint32) bool {
	volume.log.sealSegment(number)
	return volume.handleError(store.compactSegment(volume, number)) == nil || store.isClosed.Load()
}

// finishErasure makes the writes of eraseSegment durable, or compacts the segment if they lack space.
func (store *DiskStore) finishErasure(volume *volume, erasure *segmentErasure) error {
	err := erasure.err
	if err == nil {
		err = volume.handleError(volume.updateSegmentFile(erasure.number, func(file vfs.File) error {
			info, err := file.Stat()
			if err = errors.Join(err, file.SyncData()); err == nil && erasure.isComplete {
				volume.index.recordErasure(erasure.number, &erasure.snapshot, getHoleBytes(info))
			}
			return err
		}))
	}
	if errors.Is(err, blobstore.ErrFull) && !erasure.hasTriedCompaction && store.tryCompaction(volume, erasure.number) {
		return nil
	}
	return err
}

// eraseSegment zeroes the dead payloads without an fdatasync. It keeps the headers, by which a scan skips the holes.
func (volume *volume) eraseSegment(erasure *segmentErasure) error {
	number, snapshot := erasure.number, &erasure.snapshot
	var ranges []byteRange
	isComplete := true
	if snapshot.needsScan() {
		err := volume.withReopenedFile(volumedir.FileName{Number: number}, func(file *sharedFile) (err error) {
			ranges, isComplete, err = volume.findDeadRanges(file, number, snapshot.segmentUsage)
			return err
		})
		if err != nil && !errors.Is(err, volumedir.ErrFileDamaged) {
			return err
		}
		if isComplete = isComplete && err == nil; !isComplete {
			volume.markSegmentDamaged(number) // Compaction finds the live records through the index, and unlinks the rest.
		}
	}
	for _, dead := range snapshot.deadRecords {
		ranges = append(ranges, getPayloadRange(dead.Position, dead.GetSegmentBytes()))
	}
	return volume.updateSegmentFile(number, func(file vfs.File) error {
		if err := volume.markBeforeErasure(number); err != nil {
			return err
		}
		for _, dead := range ranges {
			volume.pauseReclamation()
			if err := volume.eraseRange(file, number, dead); err != nil {
				return err
			}
		}
		erasure.isComplete = isComplete
		return nil
	})
}

// findDeadRanges returns the dead payloads of a segment, and the gaps without a valid header, such as a
// torn tail. It leaves out the gaps, and reports false, if they may hold a live record with a corrupt header.
func (volume *volume) findDeadRanges(file *sharedFile, number uint32, usage segmentUsage) (ranges []byteRange, isComplete bool, err error) {
	var gaps []byteRange
	var end, liveBytes int64
	err = logformat.NewScanner(volume.codec, file, logformat.Position{Segment: number}).ScanRecords(func(record *logformat.Header, at logformat.Position) error {
		if volume.pauseReclamation(); int64(at.Offset) >= usage.SizeBytes {
			return nil // The record may be written but not indexed yet.
		}
		if int64(at.Offset) > end {
			gaps = append(gaps, byteRange{end, int64(at.Offset)})
		}
		end = min(int64(at.Offset)+record.GetRecordBytes(), usage.SizeBytes)
		entry, err := volume.index.appendEntry(nil, &record.ID)
		liveRecordBytes := entry.FindLiveBytes(at)
		liveBytes += liveRecordBytes
		// The payload after a tombstone in place is dead.
		if payload := getPayloadRange(at, end-int64(at.Offset)); liveRecordBytes <= logformat.HeaderBytes && payload.start < payload.end {
			ranges = append(ranges, payload)
		}
		return err
	})
	if end < usage.SizeBytes {
		gaps = append(gaps, byteRange{end, usage.SizeBytes})
	}
	if len(gaps) > 0 && liveBytes != usage.LiveBytes {
		return ranges, false, err
	}
	return append(ranges, gaps...), true, err
}

// zeroRange punches a hole, which frees the whole blocks of dead and zeroes the partial ones.
// On a file system without holes it overwrites dead, and compaction frees the space.
func zeroRange(file vfs.File, dead byteRange) error {
	if volumedir.PunchHole(file.Fd(), dead.start, dead.end-dead.start) == nil {
		return nil
	}
	zeros := make([]byte, min(logformat.TransferBytes, dead.end-dead.start))
	for offset := dead.start; offset < dead.end; offset += logformat.TransferBytes {
		if _, err := file.WriteAt(zeros[:min(logformat.TransferBytes, dead.end-offset)], offset); err != nil {
			return err
		}
	}
	return nil
}

// HasBytes implements blobstore.Store.
func (store *DiskStore) HasBytes(id videoid.ID) (bool, error) {
	set, err := store.getVolumes()
	if err != nil {
		return false, err
	}
	for _, volume := range set.volumes {
		// entry is read before the dead records. A concurrent drop moves a record from the first to the second, so the
		// other order could miss it.
		entry, entryErr := volume.appendEntry(nil, &id)
		if err = errors.Join(err, entryErr, volume.checkHealthy()); !volume.isHealthy() {
			continue
		}
		hasDeadRecord, unscannedCount := volume.index.findDeadRecord(id.GetHash())
		if hasDeadRecord || entry.HasKind(blobstore.KindReplica) || entry.HasKind(blobstore.KindFragment) {
			return true, nil
		}
		if unscannedCount > 0 {
			err = errors.Join(err, fmt.Errorf("dead bytes await a scan: directory=%q segmentCount=%d: %w", volume.Path, unscannedCount, blobstore.ErrUnavailable))
		}
	}
	return false, err
}

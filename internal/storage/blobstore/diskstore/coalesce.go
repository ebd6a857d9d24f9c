package diskstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

// Erasure frees no block of a small record, because it keeps the header, and compaction needs space for its copies and
// its checkpoint. A volume without that space coalesces: it overwrites the first header of a run of adjacent dead
// records with a void record that spans the run, and punches a hole over the rest. That allocates nothing, and
// the segment remains a contiguous sequence of records with the same size.
//
// It then relocates the live records between such runs, as many at a time as the free space holds, and extends the void
// record over them. So a few free pages suffice to empty a segment, without a checkpoint.
//
// A run contains no drop and no last copy of a tombstone, which a replay needs, and no position at which a replay may start.

const (
	// maxRunRecordCount bounds the memory of a run.
	maxRunRecordCount = 64 << 10
	// minStepwiseRelocationBytes holds a step of two pages, and the partly dead pages at both ends of the run.
	minStepwiseRelocationBytes = 4 * volumedir.PageBytes
)

// runRecord is a record of a run. Only a live one has an ID.
type runRecord struct {
	liveID                    *videoid.ID
	start, end, liveBytes     int64
	isBatchStart, isTombstone bool
}

// recordRun is a sequence of adjacent records of a segment.
type recordRun []runRecord

// getVoid returns the longest void record that spans the first records of the run. It has the zero Key.
func (run recordRun) getVoid() logformat.Header {
	void, isBatchStart := logformat.Header{Action: logformat.ActionVoid}, false
	for _, record := range run {
		isBatchStart = isBatchStart || record.isBatchStart
		if length, exists := getVoidLength(record.end - run[0].start); exists {
			void.Length, void.IsBatchStart = length, isBatchStart
		}
	}
	return void
}

// countWholePageBytes returns the part of a range that a hole frees.
func countWholePageBytes(hole byteRange) int64 {
	return max(0, hole.end/volumedir.PageBytes-(hole.start+volumedir.PageBytes-1)/volumedir.PageBytes) * volumedir.PageBytes
}

// getVoidLength returns the length of the void record that occupies exactly recordBytes, if there is one.
func getVoidLength(recordBytes int64) (length uint32, exists bool) {
	storedBytes := recordBytes - logformat.HeaderBytes
	payloadBytes := storedBytes - (storedBytes+logformat.StoredBlockBytes-1)/logformat.StoredBlockBytes*logformat.ChecksumBytes
	return uint32(payloadBytes), payloadBytes >= 0 && logformat.GetStoredBytes(payloadBytes) == storedBytes
}

// getMaxMoveBytes returns the live bytes that one step may relocate. It leaves space for the other records of their videos.
func (volume *volume) getMaxMoveBytes() int64 {
	_, availableBytes := volume.measureDisk()
	return min(availableBytes/2, maxStepBytes)
}

// listCoalescibleSegments returns the segments with garbage that isSelected accepts, the emptiest first. It omits those that
// have lost no record since they were coalesced with about maxMoveBytes.
func (index *index) listCoalescibleSegments(maxMoveBytes int64, isSelected func(number uint32) bool) (numbers []uint32) {
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	for number, segment := range index.segments {
		hasChanged := segment.SizeBytes-segment.LiveBytes != segment.coalescedDeadBytes || maxMoveBytes > 4*segment.coalescedMoveBytes
		if hasChanged && !segment.isRemoved && segment.getGarbageBytes() > volumedir.PageBytes && isSelected(number) {
			numbers = append(numbers, number)
		}
	}
	getLiveRatio := func(number uint32) float64 {
		return float64(index.segments[number].LiveBytes) / float64(index.segments[number].getGarbageBytes())
	}
	slices.SortFunc(numbers, func(a, b uint32) int { return cmp.Or(cmp.Compare(getLiveRatio(a), getLiveRatio(b)), cmp.Compare(a, b)) })
	return numbers
}

// coalesceSegments processes up to maxRoundSegmentCount segments of due, which ascends. While tombstones lack space, it
// also takes those with less garbage. While they have plenty and keep arriving, it waits for more garbage, because each
// emptied segment keeps a page.
func (store *DiskStore) coalesceSegments(volume *volume, due []uint32) (err error) {
	const maxLiveBytesPerGarbageByte = 3
	if time.Since(volume.maintenance.lastActivityAt) < idleDelay && volume.CheckAvailableBytes(2*volume.getTombstoneHeadroomBytes()) == nil {
		due = slices.DeleteFunc(slices.Clone(due), func(number uint32) bool {
			segment, _ := volume.index.getSegment(number)
			return segment.LiveBytes > maxLiveBytesPerGarbageByte*segment.getGarbageBytes()
		})
	}
	isDue := func(number uint32) bool { _, isFound := slices.BinarySearch(due, number); return isFound }
	wasBlocking := volume.isBlockingTombstones()
	numbers := volume.index.listCoalescibleSegments(volume.getMaxMoveBytes(), func(number uint32) bool { return wasBlocking || isDue(number) })
	for _, number := range numbers[:min(len(numbers), maxRoundSegmentCount)] {
		if store.isClosed.Load() || !isDue(number) && !volume.isBlockingTombstones() {
			continue
		}
		if coalesceErr := volume.handleError(store.coalesceSegment(volume, number)); coalesceErr != nil && err == nil {
			err = fmt.Errorf("coalesce segment=%d: %w", number, coalesceErr)
		}
	}
	hasBacklog := len(numbers) > maxRoundSegmentCount && err == nil
	if hasBacklog {
		volume.maintenance.requestRun(0)
	}
	volume.space.headroom.isAvailable.Store(!hasBacklog && volume.isBlockingTombstones())
	return err
}

func (store *DiskStore) coalesceSegment(volume *volume, number uint32) error {
	volume.log.sealSegment(number)
	segment, exists := volume.index.getSegment(number)
	if !exists {
		return nil
	}
	coalescing := segmentCoalescing{
		compaction: segmentCompaction{store: store, volume: volume, number: number, isRelocation: true},
		volume:     volume, number: number, sizeBytes: segment.SizeBytes,
	}
	volume.checkpointMutex.Lock()
	coalescing.replayStarts = volume.index.listReplayStarts()
	volume.checkpointMutex.Unlock()
	return volume.updateSegmentFile(number, func(file vfs.File) error {
		coalescing.file = file
		err := coalescing.voidDeadRuns()
		maxMoveBytes := volume.getMaxMoveBytes()
		// Unless a hole frees its pages, a relocation only takes space. This range is beyond the end of the file.
		if err == nil && maxMoveBytes > 0 && !volume.erasureTakesSpace &&
			volumedir.PunchHole(file.Fd(), segment.SizeBytes+volumedir.PageBytes, volumedir.PageBytes) == nil {
			err = coalescing.scanRuns(maxMoveBytes, coalescing.relocateRun)
		}
		if err == nil {
			volume.index.updateSegment(number, func(current *segmentState) {
				current.coalescedDeadBytes, current.coalescedMoveBytes = segment.SizeBytes-segment.LiveBytes+coalescing.movedBytes, maxMoveBytes
			})
		}
		return err
	})
}

// listReplayStarts returns the ends of the log according to the stored index, the checkpoint file and the next checkpoint.
func (index *index) listReplayStarts() []logformat.Position {
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	return []logformat.Position{index.storedLogEnd, index.checkpointEnd, index.summary.LogEnd}
}

// segmentCoalescing frees the runs within the first sizeBytes of a sealed segment.
type segmentCoalescing struct {
	compaction   segmentCompaction
	volume       *volume
	number       uint32
	file         vfs.File
	sizeBytes    int64
	replayStarts []logformat.Position
	movedBytes   int64
}

// scanRuns visits the runs whose live records have at most maxLiveRecordBytes each. visit may retain its argument.
func (coalescing *segmentCoalescing) scanRuns(maxLiveRecordBytes int64, visit func(recordRun) error) error {
	volume := coalescing.volume
	var run recordRun
	finishRun := func() error {
		finished := run
		if run = nil; len(finished) == 0 {
			return nil
		}
		return visit(finished)
	}
	return volume.withReopenedFile(volumedir.FileName{Number: coalescing.number}, func(file *sharedFile) error {
		records := logformat.NewScanner(volume.codec, file, logformat.Position{Segment: coalescing.number})
		err := records.ScanRecords(func(record *logformat.Header, at logformat.Position) error {
			current := runRecord{start: int64(at.Offset), end: int64(at.Offset) + record.GetRecordBytes(), isBatchStart: record.IsBatchStart}
			if record.Action == logformat.ActionDrop || current.end > coalescing.sizeBytes {
				return nil
			}
			entry, err := volume.index.appendEntry(nil, &record.ID)
			if err != nil {
				return err
			}
			if current.liveBytes = entry.FindLiveBytes(at); current.liveBytes > 0 {
				current.liveID = new(record.ID)
			}
			current.isTombstone = record.Action == logformat.ActionPut && record.Kind == blobstore.KindTombstone
			if isNeeded, err := volume.isNeededByReplay(record, entry); isNeeded || err != nil || current.liveBytes > maxLiveRecordBytes {
				return err
			}
			if len(run) == maxRunRecordCount || len(run) > 0 && run[len(run)-1].end != current.start || slices.Contains(coalescing.replayStarts, at) {
				err = finishRun()
			}
			run = append(run, current)
			return err
		})
		if err != nil {
			return err
		}
		return finishRun()
	})
}

// isNeededByReplay reports the last copy of a dropped tombstone. A start does without one in place, because it removes the
// overwritten record together with the run, unless the stored index lists the tombstone, which would then count as lost.
func (volume *volume) isNeededByReplay(record *logformat.Header, entry indexdb.Locations) (bool, error) {
	if record.Action != logformat.ActionPut || record.Kind != blobstore.KindTombstone || entry.HasKind(blobstore.KindTombstone) {
		return false, nil
	}
	if !record.IsInPlace || len(entry) > 0 { // With an entry, its commit may be in progress.
		return true, nil
	}
	stored, err := volume.index.database.AppendLocations(nil, encodeVideoKey(prefixEntry, &record.ID))
	return stored.HasKind(blobstore.KindTombstone), err
}

// voidDeadRuns frees the runs without a live record that contain a whole page.
func (coalescing *segmentCoalescing) voidDeadRuns() error {
	var voids []voidRecord
	if err := coalescing.scanRuns(0, func(run recordRun) error {
		if void := coalescing.newVoidRecord(run); countWholePageBytes(coalescing.getFreedRange(void)) > 0 {
			voids = append(voids, void)
		}
		return nil
	}); err != nil {
		return err
	}
	return coalescing.writeVoidRecords(voids...)
}

// getFreedRange returns the payload of void, and the rest of the last page if void ends the segment.
func (coalescing *segmentCoalescing) getFreedRange(void voidRecord) byteRange {
	freed := void.getHole()
	if freed.end == coalescing.sizeBytes {
		freed.end = (freed.end + volumedir.PageBytes - 1) / volumedir.PageBytes * volumedir.PageBytes
	}
	return freed
}

// measureRun returns the space that a hole over run frees, less the holes that erasure punches anyway, and the live bytes.
func (coalescing *segmentCoalescing) measureRun(run recordRun) (freedBytes, liveBytes int64) {
	var holeBytes int64
	for _, record := range run {
		if liveBytes += record.liveBytes; record.liveBytes <= logformat.HeaderBytes {
			holeBytes += countWholePageBytes(byteRange{record.start + logformat.HeaderBytes, record.end})
		}
	}
	return countWholePageBytes(coalescing.getFreedRange(coalescing.newVoidRecord(run))) - holeBytes, liveBytes
}

// relocateRun frees a run. With less than minStepwiseRelocationBytes, a sequence of steps could end without a free page, and no
// relocation could follow. It then takes only parts of the run that need one step, and free at least the pages of their copies.
func (coalescing *segmentCoalescing) relocateRun(run recordRun) error {
	volume := coalescing.volume
	for maxMoveBytes := volume.getMaxMoveBytes(); len(run) > 0 && maxMoveBytes < minStepwiseRelocationBytes/2; {
		part := run.cutStep(maxMoveBytes)
		if len(part) > 0 {
			if freedBytes, liveBytes := coalescing.measureRun(part); freedBytes > liveBytes { // freedBytes is a number of pages.
				if err := coalescing.relocateInSteps(part); err != nil {
					return err
				}
				run, maxMoveBytes = run[len(part):], volume.getMaxMoveBytes()
				continue
			}
		}
		run = run[1:]
	}
	if len(run) == 0 {
		return nil
	}
	// The copies also take their share of a segment's last page.
	if freedBytes, liveBytes := coalescing.measureRun(run); freedBytes <= liveBytes+liveBytes*volumedir.PageBytes/volume.space.getSegmentBytes() {
		return nil
	}
	return coalescing.relocateInSteps(run)
}

// cutStep returns the first records of the run, up to maxLiveBytes of live ones.
func (run recordRun) cutStep(maxLiveBytes int64) recordRun {
	for index, record := range run {
		if maxLiveBytes -= record.liveBytes; maxLiveBytes < 0 {
			return run[:index]
		}
	}
	return run
}

func (coalescing *segmentCoalescing) relocateInSteps(run recordRun) error {
	volume, compaction := coalescing.volume, &coalescing.compaction
	for count := 0; count < len(run); {
		maxMoveBytes, firstIndex := volume.getMaxMoveBytes(), count
		for ; count < len(run); count++ {
			if record := run[count]; record.liveID != nil {
				recordBytes := record.liveBytes
				if len(compaction.stepIDs) == maxStepVideoCount || len(compaction.stepIDs) > 0 && compaction.stepBytes+recordBytes > maxMoveBytes {
					break
				}
				compaction.stepIDs, compaction.stepBytes = append(compaction.stepIDs, *record.liveID), compaction.stepBytes+recordBytes
			}
		}
		coalescing.movedBytes += compaction.stepBytes
		if err := compaction.moveStep(); err != nil {
			return err
		}
		if slices.ContainsFunc(run[firstIndex:count], func(record runRecord) bool { return record.isTombstone }) {
			compaction.store.state.renewStamp(volume) // A corrupt copy must not pass for a torn commit.
		}
		volume.index.requireErasureMarks()
		if err := coalescing.writeVoidRecords(coalescing.newVoidRecord(run[:count])); err != nil {
			return err
		}
	}
	return nil
}

// voidRecord is the header that replaces the first of a run.
type voidRecord struct {
	logformat.Header
	at logformat.Position
}

func (coalescing *segmentCoalescing) newVoidRecord(run recordRun) voidRecord {
	return voidRecord{run.getVoid(), logformat.Position{Segment: coalescing.number, Offset: uint32(run[0].start)}}
}

func (void *voidRecord) getHole() byteRange { return getPayloadRange(void.at, void.GetRecordBytes()) }

func (coalescing *segmentCoalescing) writeVoidRecords(voids ...voidRecord) error {
	volume, file := coalescing.volume, coalescing.file
	if len(voids) == 0 {
		return nil
	}
	if err := volume.markBeforeErasure(coalescing.number); err != nil {
		return err
	}
	for _, void := range voids {
		if _, err := file.WriteAt(volume.codec.AppendHeader(nil, &void.Header, void.at), int64(void.at.Offset)); err != nil {
			return err
		}
	}
	if err := file.SyncData(); err != nil { // Without its void header, a hole would count as lost records.
		return err
	}
	for _, void := range voids {
		if err := volume.monitor.RunWrite(func() error {
			if freed := coalescing.getFreedRange(void); volumedir.PunchHole(file.Fd(), freed.start, freed.end-freed.start) == nil {
				return nil
			}
			return zeroRange(file, void.getHole())
		}); err != nil {
			return err
		}
	}
	info, err := file.Stat()
	if err = errors.Join(err, file.SyncData()); err == nil {
		volume.index.updateSegment(coalescing.number, func(segment *segmentState) { segment.HoleBytes = getHoleBytes(info) })
	}
	return err
}

// dropCoalescedRecords removes the records within voidRanges, which ascend in each segment, from the index of a volume that
// is not serving yet. Their headers are gone, so it scans the index.
func (volume *volume) dropCoalescedRecords(voidRanges map[uint32][]byteRange) error {
	if len(voidRanges) == 0 {
		return nil
	}
	for _, group := range volume.index.listGroups() {
		for bucket := range blobstore.BucketCount {
			listed, err := volume.index.listEntries(group, videoid.GetBucketStart(group, bucket), getBucketEnd(group, bucket), maxListCount)
			if err != nil {
				return err
			}
			for _, video := range listed {
				for _, record := range slices.Clone(video.entry) {
					if containsOffset(voidRanges[record.Segment], int64(record.Offset)) {
						volume.index.applyOperations([]*operation{{Header: logformat.NewDropHeader(record.GetKey(video.id), record.Position), entry: &video.entry}})
					}
				}
			}
		}
		if volume.isStoreClosed.Load() {
			return errClosed
		}
	}
	return nil
}

func containsOffset(ascending []byteRange, offset int64) bool {
	index := sort.Search(len(ascending), func(index int) bool { return ascending[index].end > offset })
	return index < len(ascending) && ascending[index].start <= offset
}

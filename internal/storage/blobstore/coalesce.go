package blobstore

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// Erasure frees no block of a small record, because it keeps the header, and compaction needs space for its copies and
// its checkpoint. A volume without that space coalesces: it overwrites the first header of a run of adjacent dead
// records with a void record that spans the run, and punches a hole over the rest. That allocates nothing, and
// the segment remains a contiguous sequence of records with the same size.
//
// A run contains no drop and no tombstone, which a replay needs, and no position at which a replay may start.

// deadRun is a sequence of adjacent dead records.
type deadRun struct {
	void header // spans the run, and has the zero Key
	at   position
}

// getVoidLength returns the length of the void record that occupies exactly recordBytes, if there is one.
func getVoidLength(recordBytes int64) (length uint32, exists bool) {
	storedBytes := recordBytes - headerBytes
	payloadBytes := storedBytes - (storedBytes+storedBlockBytes-1)/storedBlockBytes*checksumBytes
	return uint32(payloadBytes), payloadBytes >= 0 && getStoredBytes(payloadBytes) == storedBytes
}

// coalesceSegments processes up to maxRoundSegmentCount of numbers, the emptiest first. It skips those that have lost no
// record since they were last coalesced.
func (volume *volume) coalesceSegments(numbers []uint32) (err error) {
	segments := map[uint32]segmentState{}
	for _, number := range numbers {
		if segment, exists := volume.index.getSegment(number); exists && segment.SizeBytes-segment.LiveBytes != segment.coalescedDeadBytes {
			segments[number] = segment
		}
	}
	numbers = slices.SortedFunc(maps.Keys(segments), func(a, b uint32) int {
		return cmp.Or(cmp.Compare(segments[a].LiveBytes, segments[b].LiveBytes), cmp.Compare(a, b))
	})
	for _, number := range numbers[:min(len(numbers), maxRoundSegmentCount)] {
		if coalesceErr := volume.handleError(volume.coalesceSegment(number, segments[number].segmentUsage)); coalesceErr != nil && err == nil {
			err = fmt.Errorf("coalesce segment=%d: %w", number, coalesceErr)
		}
	}
	return err
}

func (volume *volume) coalesceSegment(number uint32, usage segmentUsage) error {
	volume.log.sealSegment(number)
	// A checkpoint that begins later ends at or after the end of this segment.
	volume.checkpointMutex.Lock()
	replayStarts := volume.index.listReplayStarts()
	volume.checkpointMutex.Unlock()
	var runs []deadRun
	if err := volume.withReopenedFile(fileName{number: number}, func(file *sharedFile) (err error) {
		runs, err = volume.findDeadRuns(file, number, usage.SizeBytes, replayStarts)
		return err
	}); err != nil {
		return err
	}
	return volume.updateSegmentFile(number, func(file vfs.File) error {
		if err := volume.markBeforeErasure(number); err != nil {
			return err
		}
		for _, run := range runs {
			if _, err := file.WriteAt(volume.codec.appendHeader(nil, &run.void, run.at), int64(run.at.Offset)); err != nil {
				return err
			}
		}
		if err := file.SyncData(); err != nil { // Without its void header, a hole would count as lost records.
			return err
		}
		for _, run := range runs {
			if err := volume.monitor.RunWrite(func() error { return zeroRange(file, getPayloadRange(run.at, run.void.getRecordBytes())) }); err != nil {
				return err
			}
		}
		info, err := file.Stat()
		if err = errors.Join(err, file.SyncData()); err == nil {
			volume.index.updateSegment(number, func(segment *segmentState) {
				segment.HoleBytes, segment.coalescedDeadBytes = getHoleBytes(info), usage.SizeBytes-usage.LiveBytes
			})
		}
		return err
	})
}

// listReplayStarts returns the ends of the log according to the stored index and to the checkpoint file.
func (index *index) listReplayStarts() []position {
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	return []position{index.storedLogEnd, index.checkpointEnd}
}

// findDeadRuns returns the runs within the first sizeBytes of a segment that contain a whole page.
func (volume *volume) findDeadRuns(file *sharedFile, number uint32, sizeBytes int64, replayStarts []position) (runs []deadRun, err error) {
	runEnd := int64(-1)
	err = newScanner(volume.codec, file, position{Segment: number}).scanRecords(func(record *header, at position) error {
		end := int64(at.Offset) + record.getRecordBytes()
		if record.action == actionDrop || record.action == actionPut && record.Kind == KindTombstone || end > sizeBytes {
			return nil
		}
		entry, err := volume.index.appendEntry(nil, &record.ID)
		if err != nil || slices.ContainsFunc(entry, func(live location) bool { return live.position == at }) {
			return err
		}
		if int64(at.Offset) != runEnd || slices.Contains(replayStarts, at) {
			runs = append(runs, deadRun{void: header{action: actionVoid}, at: at})
		}
		run := &runs[len(runs)-1]
		if length, exists := getVoidLength(end - int64(run.at.Offset)); exists {
			run.void.length, run.void.isBatchStart = length, run.void.isBatchStart || record.isBatchStart
		}
		runEnd = end
		return nil
	})
	return slices.DeleteFunc(runs, func(run deadRun) bool {
		payload := getPayloadRange(run.at, run.void.getRecordBytes())
		return payload.end/pageBytes <= (payload.start+pageBytes-1)/pageBytes
	}), err
}

// dropCoalescedRecords removes the records within voidRanges, which ascend in each segment, from the index of a volume that
// is not serving yet. Their headers are gone, so it scans the index.
func (volume *volume) dropCoalescedRecords(voidRanges map[uint32][]byteRange) error {
	if len(voidRanges) == 0 {
		return nil
	}
	for _, group := range volume.index.listGroups() {
		for bucket := range BucketCount {
			listed, err := volume.index.listEntries(group, videoid.GetBucketStart(group, bucket), getBucketEnd(group, bucket), maxListCount)
			if err != nil {
				return err
			}
			for _, video := range listed {
				for _, record := range slices.Clone(video.entry) {
					if containsOffset(voidRanges[record.Segment], int64(record.Offset)) {
						volume.index.applyOperations([]*operation{{header: newDropHeader(record.getKey(video.id), record.position), entry: &video.entry}})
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

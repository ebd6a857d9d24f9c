package diskstore

import (
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
)

// minPunchBytes is the size from which a dead record is erased without delay, for the sake of its space.
const minPunchBytes = 64 << 10

// deadRecord is a record that has left the index, and whose payload is still on disk.
type deadRecord struct {
	indexdb.Location
	videoHash uint64
}

// needsScan reports dead bytes that are neither erased nor in deadRecords. A restart, a torn tail
// and release 0.1.0 leave such bytes.
func (segment *segmentState) needsScan() bool {
	return segment.getUnerasedBytes() != segment.deadRecordBytes
}

func (index *index) queueGarbage(id *videoid.ID, record indexdb.Location, updated indexdb.Locations) {
	dead, recordBytes := deadRecord{record, id.GetHash()}, record.GetSegmentBytes()
	index.garbageSegments[dead.Segment] = struct{}{}
	// Compaction moves a link record and keeps its blob.
	if replica, _ := updated.FindRecord(blobstore.KindReplica, 0); dead.Blob != 0 && dead.Blob != replica.Blob {
		index.deadBlobs = append(index.deadBlobs, dead)
	}
	segment := index.segments[dead.Segment]
	deadBytes := recordBytes - updated.FindLiveBytes(record.Position) // A tombstone in place keeps the header.
	if recordBytes == logformat.HeaderBytes {
		segment.ErasedBytes += deadBytes
		return
	}
	segment.deadRecords, segment.deadRecordBytes = append(segment.deadRecords, dead), segment.deadRecordBytes+deadBytes
	if recordBytes >= minPunchBytes {
		index.unerasedSince[dead.Segment] = time.Time{}
	} else if _, isQueued := index.unerasedSince[dead.Segment]; !isQueued {
		index.unerasedSince[dead.Segment] = time.Now()
	}
}

func (index *index) listDeadBlobs() []deadRecord {
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	return index.deadBlobs
}

// forgetDeadBlobs removes the first blobCount results of listDeadBlobs.
func (index *index) forgetDeadBlobs(blobCount int) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	index.deadBlobs = slices.Clone(index.deadBlobs[blobCount:])
}

// selectUnerasedSegments untracks the segments with nothing to erase, and returns those of the
// others that have been unerased since diedBefore, oldest first.
func (index *index) selectUnerasedSegments(diedBefore time.Time) (selected []uint32) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	for number, since := range index.unerasedSince {
		switch segment := index.segments[number]; {
		case segment == nil || segment.getUnerasedBytes() <= 0 && len(segment.deadRecords) == 0:
			delete(index.unerasedSince, number)
		case !since.After(diedBefore):
			selected = append(selected, number)
		}
	}
	slices.Sort(selected)
	return selected
}

// recordErasure counts the bytes that were dead in snapshot as erased.
func (index *index) recordErasure(number uint32, snapshot *segmentState, holeBytes int64) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	index.updateSegmentLocked(number, func(segment *segmentState) {
		segment.HoleBytes = holeBytes
		segment.ErasedBytes += snapshot.getUnerasedBytes()
		segment.deadRecords = slices.Clone(segment.deadRecords[len(snapshot.deadRecords):])
		segment.deadRecordBytes -= snapshot.deadRecordBytes
		if len(segment.deadRecords) == 0 {
			delete(index.unerasedSince, number)
		}
	})
	index.tailRecordCount++ // makes a checkpoint due
}

// findDeadRecord also returns the number of segments that may hold dead payloads of any video.
func (index *index) findDeadRecord(videoHash uint64) (isFound bool, unscannedCount int) {
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	isMatch := func(dead deadRecord) bool { return dead.videoHash == videoHash }
	isFound = slices.ContainsFunc(index.deadBlobs, isMatch)
	for number := range index.unerasedSince {
		if segment := index.segments[number]; segment != nil {
			isFound = isFound || slices.ContainsFunc(segment.deadRecords, isMatch)
			if segment.needsScan() {
				unscannedCount++
			}
		}
	}
	return isFound, unscannedCount
}

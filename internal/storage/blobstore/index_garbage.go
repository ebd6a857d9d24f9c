package blobstore

import (
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// minPunchBytes is the size from which a dead record is erased without delay, for the sake of its space.
const minPunchBytes = 64 << 10

// deadRecord is a record that has left the index, and whose payload is still on disk.
type deadRecord struct {
	location
	videoHash uint64
}

// needsScan reports dead bytes that are neither erased nor in deadRecords. A restart, a torn tail
// and release 0.1.0 leave such bytes.
func (segment *segmentState) needsScan() bool {
	return segment.getUnerasedBytes() != segment.deadRecordBytes
}

func (x *index) queueGarbage(id *videoid.ID, record location, updated locations) {
	dead, recordBytes := deadRecord{record, id.GetHash()}, record.getSegmentBytes()
	x.garbageSegments[dead.Segment] = struct{}{}
	// Compaction moves a link record and keeps its blob.
	if replica, _ := updated.findRecord(KindReplica, 0); dead.blob != 0 && dead.blob != replica.blob {
		x.deadBlobs = append(x.deadBlobs, dead)
	}
	segment := x.segments[dead.Segment]
	if recordBytes == headerBytes {
		segment.ErasedBytes += recordBytes
		return
	}
	segment.deadRecords, segment.deadRecordBytes = append(segment.deadRecords, dead), segment.deadRecordBytes+recordBytes
	if recordBytes >= minPunchBytes {
		x.unerasedSince[dead.Segment] = time.Time{}
	} else if _, isQueued := x.unerasedSince[dead.Segment]; !isQueued {
		x.unerasedSince[dead.Segment] = time.Now()
	}
}

func (x *index) listDeadBlobs() []deadRecord {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.deadBlobs
}

// forgetDeadBlobs removes the first blobCount results of listDeadBlobs.
func (x *index) forgetDeadBlobs(blobCount int) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.deadBlobs = slices.Clone(x.deadBlobs[blobCount:])
}

// selectUnerasedSegments untracks the segments with nothing to erase, and returns those of the
// others that have been unerased since diedBefore, oldest first.
func (x *index) selectUnerasedSegments(diedBefore time.Time) (selected []uint32) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for number, since := range x.unerasedSince {
		switch segment := x.segments[number]; {
		case segment == nil || segment.getUnerasedBytes() <= 0 && len(segment.deadRecords) == 0:
			delete(x.unerasedSince, number)
		case !since.After(diedBefore):
			selected = append(selected, number)
		}
	}
	slices.Sort(selected)
	return selected
}

// recordErasure counts the bytes that were dead in snapshot as erased.
func (x *index) recordErasure(number uint32, snapshot *segmentState, holeBytes int64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.updateSegmentLocked(number, func(segment *segmentState) {
		segment.HoleBytes = holeBytes
		segment.ErasedBytes += snapshot.getUnerasedBytes()
		segment.deadRecords = slices.Clone(segment.deadRecords[len(snapshot.deadRecords):])
		segment.deadRecordBytes -= snapshot.deadRecordBytes
		if len(segment.deadRecords) == 0 {
			delete(x.unerasedSince, number)
		}
	})
	x.tailRecordCount++ // makes a checkpoint due
}

// findDeadRecord also returns the number of segments that may hold dead payloads of any video.
func (x *index) findDeadRecord(videoHash uint64) (isFound bool, unscannedCount int) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	isMatch := func(dead deadRecord) bool { return dead.videoHash == videoHash }
	isFound = slices.ContainsFunc(x.deadBlobs, isMatch)
	for number := range x.unerasedSince {
		if segment := x.segments[number]; segment != nil {
			isFound = isFound || slices.ContainsFunc(segment.deadRecords, isMatch)
			if segment.needsScan() {
				unscannedCount++
			}
		}
	}
	return isFound, unscannedCount
}

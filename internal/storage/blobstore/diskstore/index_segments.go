package diskstore

import (
	"slices"
	"time"
)

type segmentUsage struct {
	SizeBytes, LiveBytes, HoleBytes int64
	// ErasedBytes is the part of SizeBytes-LiveBytes that holds no payload. It is absent from checkpoints of release 0.1.0.
	ErasedBytes int64
	// SkippedBytes is the part of SizeBytes in which a replay found no valid header. Releases up to 0.4.0 omit it.
	SkippedBytes int64
}

func (usage segmentUsage) getAllocatedBytes() int64 { return usage.SizeBytes - usage.HoleBytes }
func (usage segmentUsage) getGarbageBytes() int64   { return usage.getAllocatedBytes() - usage.LiveBytes }
func (usage segmentUsage) getUnerasedBytes() int64 {
	return usage.SizeBytes - usage.LiveBytes - usage.ErasedBytes
}

type segmentState struct {
	segmentUsage
	version   uint64
	isDamaged bool // truncated or deleted by someone else
	isRemoved bool // unlinked; the next checkpoint deletes its key
	// A busy volume may compact at compactAt, unless LiveBytes falls an eighth below stableBytes or doubles before then.
	stableBytes int64
	compactAt   time.Time

	deadRecords     []deadRecord // unerased, oldest first
	deadRecordBytes int64
	// coalescedDeadBytes is SizeBytes-LiveBytes after the last coalesceSegment, and coalescedMoveBytes its maxMoveBytes.
	coalescedDeadBytes, coalescedMoveBytes int64
}

func (index *index) updateSegmentLocked(number uint32, update func(*segmentState)) {
	segment := index.segments[number]
	if segment == nil {
		segment = &segmentState{}
		index.segments[number] = segment
	}
	old := segment.segmentUsage
	update(segment)
	if segment.segmentUsage != old || segment.isRemoved {
		segment.version = index.version
	}
	index.liveBytes += segment.LiveBytes - old.LiveBytes
	index.allocatedBytes += segment.getAllocatedBytes() - old.getAllocatedBytes()
}

// updateSegment changes a segment, adding it if it is unknown, and submits it to reclamation.
func (index *index) updateSegment(number uint32, update func(*segmentState)) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	index.updateSegmentLocked(number, update)
	index.garbageSegments[number] = struct{}{}
	if index.segments[number].needsScan() {
		index.unerasedSince[number] = time.Time{}
	}
}

// getSegment reports false for a segment that was unlinked.
func (index *index) getSegment(number uint32) (segmentState, bool) {
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	if segment := index.segments[number]; segment != nil && !segment.isRemoved {
		return *segment, true
	}
	return segmentState{}, false
}

// selectSegments untracks the segments that not even an idle volume would compact, and returns those
// of the others that isDue accepts, oldest first.
func (index *index) selectSegments(isDue func(*segmentState) bool) (selected []uint32) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	for number := range index.garbageSegments {
		switch segment := index.segments[number]; {
		case segment == nil || segment.isRemoved || !shouldCompactWhenIdle(segment):
			delete(index.garbageSegments, number)
		case isDue(segment):
			selected = append(selected, number)
		}
	}
	slices.Sort(selected)
	return selected
}

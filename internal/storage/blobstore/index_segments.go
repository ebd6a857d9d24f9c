package blobstore

import (
	"slices"
	"time"
)

type segmentUsage struct {
	SizeBytes, LiveBytes, HoleBytes int64
	// ErasedBytes is the part of SizeBytes-LiveBytes that holds no payload. It is absent from checkpoints of release 0.1.0.
	ErasedBytes int64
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
	// settledBytes is LiveBytes at settledAt, since when it has neither fallen by an eighth nor doubled.
	settledBytes int64
	settledAt    time.Time

	deadRecords     []deadRecord // unerased, oldest first
	deadRecordBytes int64
}

func (x *index) updateSegmentLocked(number uint32, update func(*segmentState)) {
	segment := x.segments[number]
	if segment == nil {
		segment = &segmentState{}
		x.segments[number] = segment
	}
	old := segment.segmentUsage
	update(segment)
	if segment.segmentUsage != old || segment.isRemoved {
		segment.version = x.version
	}
	x.liveBytes += segment.LiveBytes - old.LiveBytes
	x.allocatedBytes += segment.getAllocatedBytes() - old.getAllocatedBytes()
}

// updateSegment changes a segment, adding it if it is unknown, and submits it to reclamation.
func (x *index) updateSegment(number uint32, update func(*segmentState)) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.updateSegmentLocked(number, update)
	x.garbageSegments[number] = struct{}{}
	if x.segments[number].needsScan() {
		x.unerasedSince[number] = time.Time{}
	}
}

// getSegment reports false for a segment that was unlinked.
func (x *index) getSegment(number uint32) (segmentState, bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if segment := x.segments[number]; segment != nil && !segment.isRemoved {
		return *segment, true
	}
	return segmentState{}, false
}

// selectSegments untracks the segments that not even an idle volume would compact, and returns those
// of the others that isDue accepts, oldest first.
func (x *index) selectSegments(isDue func(*segmentState) bool) (selected []uint32) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for number := range x.garbageSegments {
		switch segment := x.segments[number]; {
		case segment == nil || segment.isRemoved || !shouldCompactWhenIdle(segment):
			delete(x.garbageSegments, number)
		case isDue(segment):
			selected = append(selected, number)
		}
	}
	slices.Sort(selected)
	return selected
}

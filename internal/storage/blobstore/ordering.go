package blobstore

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/diskqueue"
)

// Fragments arrive in the order of their demotions, so those of one bucket are far apart, and a repair would seek for
// each. A hard disk therefore moves the fragments of many segments to the end of its log, one bucket after another.
//
// Each move is a step of a compaction, and as safe at a crash. Reclamation erases the old copies and removes the empty
// segments, so a round needs little space. Nothing records a round: the locators show which segments are unordered.

const (
	// A segment is unordered if its mean run of adjacent neighbors is shorter than minRunBytes, which take as long as a seek.
	minRunBytes = 1536 << 10
	// A round takes orderedRunBytes for each bucket of the volume, so its result is far from unordered.
	orderedRunBytes = 8 << 20
	// Smaller fragments stay as they are: their dead copies would start compactions, which undo the order.
	minOrderedRecordBytes = 64 << 10

	surveyInterval = 10 * time.Minute
	// A round pauses for orderingPauseFactor times as long as it works, so it takes at most a tenth of the disk's time.
	maxOrderingBurst    = 500 * time.Millisecond
	orderingPauseFactor = 9
	// maxLoadedBytes bounds the fragments of one bucket that are sorted together in the page cache.
	maxLoadedBytes = 4 * orderedRunBytes
)

type bucketAddress struct {
	group uint32
	index int
}

// logOrdering is the state of the round in progress.
type logOrdering struct {
	nextRunAt time.Time
	segments  map[uint32]bool
	buckets   []bucketAddress // Those that the round has yet to finish. It is empty between rounds.
}

func (record locator) getRange() segmentRange {
	start := int64(record.Offset)
	return segmentRange{record.Segment, byteRange{start, start + headerBytes + getStoredBytes(int64(record.payloadBytes))}}
}

// listFragments returns the locators of a bucket in the order of the log.
func (index *index) listFragments(bucket bucketAddress) (locators []locator) {
	index.mutex.RLock()
	if group := index.groups[bucket.group]; group != nil && group.locators != nil {
		locators = slices.Clone(group.locators.buckets[bucket.index].locators)
	}
	index.mutex.RUnlock()
	slices.SortFunc(locators, func(a, b locator) int {
		return cmp.Or(cmp.Compare(a.Segment, b.Segment), cmp.Compare(a.Offset, b.Offset))
	})
	return locators
}

// planRound returns the oldest unordered segments that have runBytes per bucket, or no round if they have less.
func (index *index) planRound(runBytes int64) (round logOrdering) {
	type survey struct{ sizeBytes, recordCount, runCount int64 }
	surveys := map[uint32]survey{}
	var previous segmentRange
	var newestSegment uint32 // It may still grow.
	for _, group := range slices.Sorted(slices.Values(index.listGroups())) {
		for bucketIndex := range BucketCount {
			locators := index.listFragments(bucketAddress{group, bucketIndex})
			if len(locators) > 0 {
				round.buckets = append(round.buckets, bucketAddress{group, bucketIndex})
			}
			for _, record := range locators {
				current, surveyed := record.getRange(), surveys[record.Segment]
				if distance := current.start - previous.end; current.segment != previous.segment || distance < 0 || distance > maxRunGapBytes {
					surveyed.runCount++
				}
				surveys[record.Segment] = survey{surveyed.sizeBytes + current.end - current.start, surveyed.recordCount + 1, surveyed.runCount}
				previous, newestSegment = current, max(newestSegment, record.Segment)
			}
		}
	}
	round.segments = map[uint32]bool{}
	var roundBytes int64
	for _, number := range slices.Sorted(maps.Keys(surveys)) {
		surveyed := surveys[number]
		if number == newestSegment || surveyed.sizeBytes >= surveyed.runCount*minRunBytes || surveyed.sizeBytes < surveyed.recordCount*minOrderedRecordBytes {
			continue
		}
		round.segments[number] = true
		if roundBytes += surveyed.sizeBytes; roundBytes >= runBytes*int64(len(round.buckets)) {
			return round
		}
	}
	return logOrdering{}
}

// orderLogIfDue runs one burst of a round, and requests the maintenance for the next.
func (store *DiskStore) orderLogIfDue(volume *volume) (err error) {
	round := &volume.ordering
	if volume.Class != classCapacity || !volume.diskQueue.HasSeekLatency() || volume.erasureTakesSpace {
		return nil
	}
	if startedAt := time.Now(); !startedAt.Before(round.nextRunAt) {
		if len(round.buckets) == 0 {
			*round = volume.index.planRound(orderedRunBytes)
		}
		pause := surveyInterval
		if len(round.buckets) > 0 {
			if err = store.orderBuckets(volume, round, startedAt.Add(maxOrderingBurst)); err != nil {
				*round = logOrdering{}
			} else {
				pause = orderingPauseFactor * time.Since(startedAt)
			}
		}
		round.nextRunAt = time.Now().Add(pause)
	}
	if round.segments != nil { // After the last bucket too, because more segments may be unordered.
		volume.maintenance.requestRun(time.Until(round.nextRunAt))
	}
	return ignoreFull(err)
}

// orderBuckets continues round until deadline.
func (store *DiskStore) orderBuckets(volume *volume, round *logOrdering, deadline time.Time) error {
	compaction := segmentCompaction{store: store, volume: volume, otherSegments: round.segments}
	var step []videoid.ID
	var stepBytes int64
	for len(round.buckets) > 0 && time.Now().Before(deadline) && !store.isClosed.Load() {
		ids, sizes, isComplete, err := volume.loadBucket(round.buckets[0], round.segments)
		if err != nil {
			return err
		}
		for index, id := range ids {
			step, stepBytes = append(step, id), stepBytes+sizes[id]
			if stepBytes >= maxStepBytes || len(step) == maxStepVideoCount || !isComplete && index == len(ids)-1 {
				if err := compaction.moveVideos(step); err != nil {
					return err
				}
				step, stepBytes = nil, 0
			}
		}
		if isComplete {
			round.buckets = round.buckets[1:]
		}
	}
	return compaction.moveVideos(step)
}

// loadBucket loads up to maxLoadedBytes of a bucket's fragments in segments, and returns their videos in
// CompareLogOrder, with their bytes. It leaves a record with a corrupt header to the scrubber.
func (volume *volume) loadBucket(bucket bucketAddress, segments map[uint32]bool) (ids []videoid.ID, sizes map[videoid.ID]int64, isComplete bool, err error) {
	sizes, isComplete = map[videoid.ID]int64{}, true
	var loadedBytes int64
	for _, record := range volume.index.listFragments(bucket) {
		stored := record.getRange()
		if !segments[record.Segment] || stored.end-stored.start > readAheadBytes { // A long one has no seek to save.
			continue
		}
		if isComplete = loadedBytes < maxLoadedBytes; !isComplete {
			break
		}
		volume.loadRange(stored, diskqueue.ClassBackground)
		if found, err := volume.readStoredHeader(record.position); err == nil && found.action == actionPut {
			sizes[found.ID], loadedBytes = sizes[found.ID]+stored.end-stored.start, loadedBytes+stored.end-stored.start
		} else if err != nil && !errors.Is(err, ErrCorrupt) {
			return nil, nil, false, err
		}
	}
	return slices.SortedFunc(maps.Keys(sizes), CompareLogOrder), sizes, isComplete, nil
}

func (volume *volume) readStoredHeader(at position) (header, error) {
	if err := volume.checkReadable(); err != nil {
		return header{}, err
	}
	file, err := volume.files.acquireFile(fileName{number: at.Segment})
	if err != nil {
		return header{}, volume.handleOpenError(err)
	}
	defer file.release()
	found, err := volume.codec.readHeader(file, at)
	return found, volume.handleError(err)
}

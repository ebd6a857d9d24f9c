package diskstore

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/diskqueue"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/reserve"
)

// The fragments of an inventory bucket arrive hours apart, so a repair would seek for each. A hard disk therefore appends
// them to its log again, in CompareLogOrder. Each move is the replacement of a record by an equal one, and as safe at a
// crash. Nothing else is persisted: the index shows which fragments are out of order.

const (
	// orderingPassInterval separates two passes over the buckets, unless the first has left work.
	orderingPassInterval = 15 * time.Second
	// A bucket is surveyed again once its fragments have grown by a 16th, but within these bounds. So its runs are long,
	// and its index entries are seldom read.
	minSurveyGrowthCount, maxSurveyGrowthCount = minMergedRunCount, 64
	// maxVisitStepCount makes the buckets take turns. So the oldest segments empty first, and leave contiguous free space.
	maxVisitStepCount = 16
	// After each step, ordering pauses for a multiple of the time of that step and its erasures.
	idleOrderingPauseFactor, busyOrderingPauseFactor = 1, 9
)

type bucketAddress struct {
	group uint32
	index int
}

// bucketProgress has three counts of a bucket's fragments.
type bucketProgress struct {
	currentCount, previousCount uint32 // at the start of this pass, and of the one before
	orderedCount                uint32 // at the last survey that left no work, or any lower count since
}

// needsSurvey waits while a bucket is being filled, because later fragments would split its new runs.
func (progress bucketProgress) needsSurvey() bool {
	growthCount := min(max(progress.orderedCount/16, minSurveyGrowthCount), maxSurveyGrowthCount)
	return progress.currentCount == progress.previousCount && progress.currentCount >= progress.orderedCount+growthCount
}

// logOrdering is the progress of one volume. Its maintenance owns it, except for dueAt.
type logOrdering struct {
	dueAt          atomic.Pointer[time.Time] // nil before the first step
	buckets        map[bucketAddress]bucketProgress
	pendingBuckets []bucketAddress    // of this pass
	pendingSteps   [][]storedFragment // of the last survey
	busyTime       time.Duration      // sumBusyTimes after the last step
	hasBacklog     bool               // A survey of this pass has found over maxVisitStepCount steps.
}

// isOrderingDue excludes flash, which has no seeks, and copy-on-write file systems, which choose their own layout.
func (volume *volume) isOrderingDue() bool {
	if dueAt := volume.ordering.dueAt.Load(); dueAt != nil && time.Now().Before(*dueAt) ||
		volume.Class != classCapacity || volume.erasureTakesSpace || !volume.diskQueue.HasSeekLatency() {
		return false
	}
	usage := volume.index.getUsage()
	return usage.PayloadBytes[blobstore.KindFragment] >= max(usage.RecordCounts[blobstore.KindFragment], minMergedRunCount)*minMeanFragmentBytes
}

// orderLogIfDue runs one step, and requests the maintenance for the next. RunProbes requests that of a new pass.
func (store *DiskStore) orderLogIfDue(volume *volume) error {
	if !volume.isOrderingDue() {
		return nil
	}
	ordering, startedAt, pause := &volume.ordering, time.Now(), orderingPassInterval
	isBusy := volume.sumBusyTimes() > ordering.busyTime || volume.diskQueue.ExpectsViews()
	hasWork, err := store.runOrderingStep(volume)
	if hasWork {
		if pause = idleOrderingPauseFactor * time.Since(startedAt); isBusy {
			pause = busyOrderingPauseFactor * time.Since(startedAt)
		}
		defer volume.maintenance.requestRun(pause)
	}
	ordering.busyTime = volume.sumBusyTimes()
	ordering.dueAt.Store(new(time.Now().Add(pause)))
	return err
}

// sumBusyTimes grows with each request that passes the disk's queue.
func (volume *volume) sumBusyTimes() (total time.Duration) {
	for _, busyTime := range volume.diskQueue.GetBusyTimes() {
		total += busyTime
	}
	return total
}

// runOrderingStep starts a pass, surveys a bucket or moves fragments. It reports whether a further step has work.
func (store *DiskStore) runOrderingStep(volume *volume) (hasWork bool, err error) {
	ordering := &volume.ordering
	switch {
	case volume.checkWritable() != nil || !store.hasSpaceForOrdering(volume):
		return false, nil
	case len(ordering.pendingSteps) > 0:
		step := ordering.pendingSteps[0]
		ordering.pendingSteps = ordering.pendingSteps[1:]
		if err = store.moveFragments(volume, step); err == nil {
			err = store.eraseDeadRecords(volume, time.Time{})
		}
	case len(ordering.pendingBuckets) > 0:
		err = volume.handleError(ordering.surveyNextBucket(volume.index))
	default:
		ordering.startPass(volume.index)
	}
	if err != nil {
		ordering.buckets, ordering.pendingBuckets, ordering.pendingSteps = nil, nil, nil
		return false, fmt.Errorf("order the log: %w", err)
	}
	if len(ordering.pendingSteps) == 0 {
		ordering.pendingSteps = nil // It refers to a whole bucket's fragments.
	}
	return len(ordering.pendingSteps) > 0 || len(ordering.pendingBuckets) > 0 || ordering.hasBacklog, nil
}

// hasSpaceForOrdering leaves the last space of a volume to new records, deletes and compaction. A run cannot cross segments.
func (store *DiskStore) hasSpaceForOrdering(volume *volume) bool {
	if volume.space.ballast.isReleased.Load() || volume.space.getSegmentBytes() < maxOrderingStepBytes {
		return false
	}
	freeBytes := store.volumes.Load().measureFreeSpace(volume).UnreservedBytes
	return freeBytes >= reserve.GetReserveBytes(volume.space.limitBytes.Load())+maxOrderingStepBytes
}

func (ordering *logOrdering) startPass(index *index) {
	buckets := map[bucketAddress]bucketProgress{}
	for _, group := range index.listGroups() {
		var digests [blobstore.BucketCount]blobstore.Digest
		index.addDigests(&digests, group, blobstore.KindFragment)
		for bucket, digest := range digests {
			if address := (bucketAddress{group, bucket}); digest.Count >= minMergedRunCount {
				previous := ordering.buckets[address]
				buckets[address] = bucketProgress{digest.Count, previous.currentCount, min(previous.orderedCount, digest.Count)}
			}
		}
	}
	pending := slices.SortedFunc(maps.Keys(buckets), func(left, right bucketAddress) int {
		return cmp.Or(cmp.Compare(left.group, right.group), cmp.Compare(left.index, right.index))
	})
	ordering.buckets, ordering.hasBacklog = buckets, false
	ordering.pendingBuckets = slices.DeleteFunc(pending, func(address bucketAddress) bool { return !buckets[address].needsSurvey() })
}

func (ordering *logOrdering) surveyNextBucket(index *index) error {
	address := ordering.pendingBuckets[0]
	ordering.pendingBuckets = ordering.pendingBuckets[1:]
	start, end := videoid.GetBucketStart(address.group, address.index), getBucketEnd(address.group, address.index)
	entries, err := index.listEntries(address.group, start, end, maxListCount)
	if err != nil {
		return err
	}
	if ordering.pendingSteps = planOrderingSteps(listStoredFragments(entries)); len(ordering.pendingSteps) > maxVisitStepCount {
		ordering.pendingSteps, ordering.hasBacklog = ordering.pendingSteps[:maxVisitStepCount], true
		return nil
	}
	progress := ordering.buckets[address]
	progress.orderedCount = progress.currentCount
	ordering.buckets[address] = progress
	return nil
}

// moveFragments appends those of fragments that volume still has. It loads them before it takes their locks.
func (store *DiskStore) moveFragments(volume *volume, fragments []storedFragment) error {
	ids, ranges := make([]videoid.ID, len(fragments)), make([]segmentRange, len(fragments))
	for index, fragment := range fragments {
		ids[index], ranges[index] = fragment.ID, fragment.segmentRange
	}
	for _, merged := range mergeRanges(ranges) {
		volume.loadRange(merged, diskqueue.ClassRepair)
	}
	var corruptKeys []blobstore.Key
	err := store.mutateVideos(ids, func(mutation *mutation) (err error) {
		if err := volume.checkHealthy(); err != nil {
			return err
		}
		volumeIndex := slices.Index(mutation.volumes, volume)
		for index, video := range mutation.videos {
			record, isFound := video.entries[volumeIndex].FindRecord(blobstore.KindFragment, fragments[index].Fragment)
			if !isFound {
				continue
			}
			if err := mutation.queueCopy(video, volumeIndex, volumeIndex, record); errors.Is(err, blobstore.ErrCorrupt) {
				corruptKeys = append(corruptKeys, fragments[index].Key)
			} else if err != nil {
				return err
			}
		}
		// The sources are erased before the next checkpoint. Without drops, a replay that skips a copy would count its source.
		copies := mutation.queues[volumeIndex]
		mutation.commitAndSupersede()
		for _, copied := range copies {
			if err = cmp.Or(err, copied.err); copied.err == nil {
				store.metrics.orderedBytes.Add(float64(copied.GetRecordBytes()))
			}
		}
		return err
	})
	store.VerifyAll(corruptKeys) // It removes and reports them.
	return err
}

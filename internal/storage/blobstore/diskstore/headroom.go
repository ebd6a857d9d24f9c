package diskstore

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

// A delete takes space before it frees any, and a small record frees a page only after its live neighbors have moved.
// So the last free space of a disk has two tiers. Every write but a tombstone leaves the tombstone headroom, and
// tombstones leave the relocation headroom, in which coalesce.go moves those neighbors.

const (
	minTombstoneHeadroomBytes = 64 << 10
	// recordsPerHeadroomTombstone makes the tombstone headroom last until the garbage is worth a compaction.
	recordsPerHeadroomTombstone = 16
	maxRelocationHeadroomBytes  = 32 << 10

	// A Put repeats the tombstones that lack space for maxReclamationWait, in batches that fit into one page.
	maxReclamationWait       = 2 * time.Second
	reclamationWaitBackoff   = 10 * time.Second
	reclamationRetryInterval = 20 * time.Millisecond
	maxRetriedTombstoneCount = volumedir.PageBytes / logformat.HeaderBytes

	// indexEntryBytes estimates the size of an entry in a table of the index.
	indexEntryBytes = 110
	// maxIndexMergeBytes estimates the output of the largest merge of tables.
	maxIndexMergeBytes = 128 << 20
)

// errNoMergeSpace postpones a checkpoint. The volume still accepts records.
var errNoMergeSpace = fmt.Errorf("%w for a merge of the index", blobstore.ErrFull)

// relocationHeadroom admits the tombstones of a volume without a ballast.
type relocationHeadroom struct {
	pendingBytes atomic.Int64
	// isAvailable lets one commit use the headroom, because reclamation needs more garbage to free any space.
	isAvailable atomic.Bool
}

// getDeletionBytes returns the space for the tombstones of a fraction of the records.
func (volume *volume) getDeletionBytes(usage *volumeUsage) int64 {
	recordCount := usage.RecordCounts[blobstore.KindReplica] + usage.RecordCounts[blobstore.KindFragment] + usage.RecordCounts[blobstore.KindCommitMarker]
	return min(recordCount*logformat.HeaderBytes/recordsPerHeadroomTombstone, volume.space.getSegmentBytes()/2)
}

func (volume *volume) getTombstoneHeadroomBytes() int64 {
	return max(minTombstoneHeadroomBytes, volume.getDeletionBytes(new(volume.index.getUsage())))
}

func (volume *volume) getRelocationHeadroomBytes() int64 {
	return min(maxRelocationHeadroomBytes, volume.getDeletionBytes(new(volume.index.getUsage())))
}

// hasFullBallast reports whether the ballast alone covers both headrooms.
func (volume *volume) hasFullBallast() bool {
	return volume.space.ballast.sizeBytes.Load() >= volume.getBallastBytes(new(volume.index.getUsage()))
}

func (volume *volume) hasSpaceOnlyForTombstones() bool {
	return volume.CheckAvailableBytes(volume.getTombstoneHeadroomBytes()) != nil
}

// isBlockingTombstones reports a volume whose tombstones have reached the relocation headroom, or soon will.
func (volume *volume) isBlockingTombstones() bool {
	return !volume.hasFullBallast() && volume.CheckAvailableBytes(volume.getRelocationHeadroomBytes()+2*volumedir.PageBytes) != nil
}

func isTombstoneWrite(op *operation) bool {
	return op.Action == logformat.ActionPut && op.Kind == blobstore.KindTombstone
}

// freesPage reports a tombstone whose video has a record on the volume that frees a page without any relocation.
func freesPage(op *operation) bool {
	return isTombstoneWrite(op) && slices.ContainsFunc(*op.entry, func(old indexdb.Location) bool {
		return old.Blob != 0 || old.PayloadBytes >= 2*volumedir.PageBytes
	})
}

func makesGarbage(op *operation) bool { return isTombstoneWrite(op) && len(*op.entry) > 0 }

func isDelete(op *operation) bool { return isTombstoneWrite(op) && !op.ID.IsAbortMarker() }

// leavesHeadroom reports whether operations may be committed. pendingBytes includes them.
func (volume *volume) leavesHeadroom(operations []*operation, pendingBytes int64) bool {
	headroomBytes := volume.getRelocationHeadroomBytes()
	switch {
	case operations[0].isRelocation || operations[0].IsInPlace || slices.ContainsFunc(operations, freesPage):
		return true
	case !slices.ContainsFunc(operations, isTombstoneWrite):
		return !volume.hasSpaceOnlyForTombstones()
	case volume.canOverwriteRecords() && slices.ContainsFunc(operations, makesGarbage): // A refused one is written in place.
		return volume.CheckAvailableBytes(max(headroomBytes, minStepwiseRelocationBytes)+pendingBytes) == nil
	case headroomBytes < 2*volumedir.PageBytes || !volume.maintenance.isStarted(): // No relocation could use the headroom.
		return true
	case slices.ContainsFunc(operations, makesGarbage):
		return volume.CheckAvailableBytes(headroomBytes+pendingBytes) == nil ||
			len(operations) <= maxRetriedTombstoneCount && volume.space.headroom.isAvailable.Swap(false)
	case slices.ContainsFunc(operations, isDelete): // It frees nothing here, so it leaves some space to those that do.
		return volume.CheckAvailableBytes(headroomBytes*5/4+pendingBytes) == nil
	default: // The uploads that a full cluster refuses never end.
		return !volume.hasSpaceOnlyForTombstones()
	}
}

// commitAboveHeadroom is commitWithBallast, unless operations would take the headroom that they must leave.
func (volume *volume) commitAboveHeadroom(operations []*operation) {
	// Only a checkpoint frees the space of a drop. Until then it splits the runs that coalescing could free.
	if operations[0].isForced && volume.space.lacksCheckpointSpace.Load() {
		failOperations(operations, blobstore.ErrFull)
		return
	}
	if !volume.hasFullBallast() {
		recordBytes := int64(len(operations)) * logformat.HeaderBytes
		pendingBytes := volume.space.headroom.pendingBytes.Add(recordBytes)
		defer volume.space.headroom.pendingBytes.Add(-recordBytes)
		isAdmitted := volume.leavesHeadroom(operations, pendingBytes)
		if !isAdmitted && !volume.space.ballast.isReleased.Load() {
			volume.releaseBallast()
			isAdmitted = volume.leavesHeadroom(operations, pendingBytes)
		}
		if !isAdmitted {
			failOperations(operations, blobstore.ErrFull)
			return
		}
	}
	volume.commitWithBallast(operations)
}

// listRefusedDeletes returns the indexes of the deletes among records whose errs are ErrFull.
func listRefusedDeletes(records []blobstore.Record, errs []error) (refused []int) {
	for index, err := range errs {
		if record := &records[index]; record.Kind == blobstore.KindTombstone && errors.Is(err, blobstore.ErrFull) && !record.ID.IsAbortMarker() {
			refused = append(refused, index)
		}
	}
	return refused
}

// retryTombstones repeats the deletes among records whose errs are ErrFull, while maintenance may free space for them.
// After a wait in vain, deletes do not wait for a while, so that they do not queue up on a disk that stays full.
func (store *DiskStore) retryTombstones(records []blobstore.Record, errs []error) {
	refused := listRefusedDeletes(records, errs)
	if len(refused) == 0 {
		return
	}
	lastTimeout := store.reclamationTimedOutAt.Load()
	mayWait := lastTimeout == nil || time.Since(*lastTimeout) >= reclamationWaitBackoff
	for deadline := time.Now().Add(maxReclamationWait); len(refused) > 0; {
		batch := refused[:min(len(refused), maxRetriedTombstoneCount)]
		store.putRecords(records, slices.Clone(batch), errs, false)
		switch {
		case !slices.ContainsFunc(batch, func(index int) bool { return errors.Is(errs[index], blobstore.ErrFull) }):
			refused = refused[len(batch):]
		case !store.requestReclamation() || !mayWait || !store.sleepUnlessClosed(reclamationRetryInterval):
			return
		case time.Now().After(deadline):
			store.reclamationTimedOutAt.Store(new(time.Now()))
			return
		}
	}
}

// requestReclamation starts the maintenance of the full volumes that have records, and reports whether there are any.
func (store *DiskStore) requestReclamation() (isRequested bool) {
	for _, volume := range store.volumes.Load().listHealthy() {
		if volume.space.ballast.isReleased.Load() && volume.hasRecords() && volume.maintenance.isStarted() {
			volume.maintenance.requestRun(reclamationRetryInterval)
			isRequested = true
		}
	}
	return isRequested
}

// updateCheckpointSpace is checkCheckpointSpace without a compaction, and sets lacksCheckpointSpace.
func (volume *volume) updateCheckpointSpace() (canMerge bool, err error) {
	canMerge, err = volume.checkCheckpointSpace(0)
	volume.space.lacksCheckpointSpace.Store(err != nil)
	return canMerge, err
}

// checkCheckpointSpace fails unless a checkpoint fits after copiedBytes of records. Its table is garbage until Pebble
// merges it, which takes the space of the live entries again. canMerge reports that space, which is required once the
// tables exceed those entries by a quarter: they would otherwise take all that deletes free.
func (volume *volume) checkCheckpointSpace(copiedBytes int64) (canMerge bool, err error) {
	usage := volume.index.getUsage()
	counts := &usage.RecordCounts
	liveBytes := (2*counts[blobstore.KindReplica] + max(counts[blobstore.KindFragment], counts[blobstore.KindCommitMarker]) +
		counts[blobstore.KindTombstone]) * indexEntryBytes
	tableBytes := min(usage.tailRecordCount*indexEntryBytes, liveBytes)
	requiredBytes := copiedBytes + tableBytes + volume.getTombstoneHeadroomBytes()
	mergeErr := volume.CheckAvailableBytes(requiredBytes + min(liveBytes, maxIndexMergeBytes))
	if mergeErr == nil {
		return true, nil
	}
	storedBytes, err := volume.index.database.MeasureTables()
	if err != nil {
		return false, err
	}
	if storedBytes+tableBytes > liveBytes*5/4+indexdb.MinCheckpointFreeBytes {
		return false, fmt.Errorf("%w: %s", errNoMergeSpace, mergeErr.Error()) // Its ENOSPC would release the ballast.
	}
	return false, volume.CheckAvailableBytes(requiredBytes)
}

package diskstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
)

// maxStepVideoCount bounds the videos that background work locks and commits at once.
const maxStepVideoCount = 512

// The delay before the repetition of a failed scan doubles from minScanRetryDelay to maxScanRetryDelay.
const minScanRetryDelay, maxScanRetryDelay = time.Minute, time.Hour

var errVolumesChanged = errors.New("a volume failed during reconciliation")

// reconcileVolumes restores invariant 3 before a set of volumes serves. It examines the suspects, and
// every video if shouldScan is set or a volume asks for it.
func (store *DiskStore) reconcileVolumes(set *volumeSet, suspectIDs []videoid.ID, shouldScan bool) error {
	healthy := set.listHealthy()
	if len(healthy) < 2 {
		return nil
	}
	shouldScan = shouldScan || slices.ContainsFunc(healthy, (*volume).needsReconciliation)
	requestCounts := make([]uint64, len(healthy))
	for position, volume := range healthy {
		requestCounts[position] = volume.index.getUsage().reconciliationRequestCount
	}
	var err error
	if shouldScan {
		err = store.reconcileAllVideos(set)
	} else {
		endSweep := set.beginSweep()
		err = store.reconcileVideos(set, sortUniqueIDs(suspectIDs))
		endSweep()
	}
	if err != nil {
		set.requestReconciliation()
		return err
	}
	// A scan does not see the records of unlogged drops, which a restart brings back.
	if slices.ContainsFunc(healthy, func(volume *volume) bool { return volume.index.hasUnloggedDrops() }) {
		return nil
	}
	for position, volume := range healthy {
		volume.index.finishReconciliation(requestCounts[position])
	}
	return nil
}

// reconcileInBackground covers a corrupt drop that passes for a torn tail. Any power loss can tear a tail, so the store
// serves meanwhile. It repeats that scan, or a failed one of the start, until it succeeds.
func (store *DiskStore) reconcileInBackground() {
	healthy, delay := store.volumes.Load().listHealthy(), minScanRetryDelay
	if slices.ContainsFunc(healthy, func(volume *volume) bool { return volume.hasLogGap }) {
		delay = 0
	} else if len(healthy) < 2 || !slices.ContainsFunc(healthy, (*volume).needsReconciliation) {
		return
	}
	for ; ; delay = min(max(2*delay, minScanRetryDelay), maxScanRetryDelay) {
		select {
		case <-store.closed:
			return
		case <-time.After(delay):
		}
		if err := store.reconcileAllVideos(store.volumes.Load()); err == nil {
			break
		} else if !store.isClosed.Load() {
			store.logger.Warn("duplicate records remain across volumes", "error", err)
		}
	}
	for _, volume := range healthy {
		volume.index.hasUnscannedGap.Store(false)
	}
}

func (volume *volume) needsReconciliation() bool { return volume.index.getUsage().NeedsReconciliation }

// requestReconciliation makes the next reconcileVolumes examine every video, also after a restart.
func (set *volumeSet) requestReconciliation() {
	for _, volume := range set.listHealthy() {
		volume.index.requestReconciliation()
	}
}

// requestReconciliationOfDrops follows unlogged drops. It makes a restart examine every video until they are durable.
func (set *volumeSet) requestReconciliationOfDrops() {
	for _, volume := range set.listHealthy() {
		volume.index.addDropRequest()
	}
}

// endDropRequests ends the requests of requestReconciliationOfDrops if no volume has an unlogged drop.
func (set *volumeSet) endDropRequests() {
	healthy := set.listHealthy()
	requestCounts := make([]uint64, len(healthy))
	for position, volume := range healthy {
		requestCounts[position] = volume.index.getUsage().dropRequestCount
	}
	if slices.ContainsFunc(set.volumes, func(volume *volume) bool { return volume.index != nil && volume.index.hasUnloggedDrops() }) {
		return
	}
	for position, volume := range healthy {
		if volume.index.endDropRequests(requestCounts[position]) {
			volume.scheduleMaintenance()
		}
	}
}

// reconcileAllVideos continues after a group that fails, because on a full disk every drop takes effect but is an error.
func (store *DiskStore) reconcileAllVideos(set *volumeSet) (firstErr error) {
	defer set.beginSweep()()
	for _, group := range set.listGroups() {
		if store.isClosed.Load() {
			return errClosed
		}
		var sharedIDs []videoid.ID
		for bucket := range blobstore.BucketCount {
			listed, err := set.listEntries(group, videoid.GetBucketStart(group, bucket), getBucketEnd(group, bucket), maxListCount)
			if err != nil {
				return err
			}
			for index := 1; index < len(listed); index++ {
				if listed[index].id == listed[index-1].id {
					sharedIDs = append(sharedIDs, listed[index].id)
				}
			}
		}
		firstErr = cmp.Or(firstErr, store.reconcileVideos(set, slices.Compact(sharedIDs)))
	}
	return cmp.Or(firstErr, set.persistUnloggedDrops())
}

func (store *DiskStore) reconcileVideos(set *volumeSet, ids []videoid.ID) (err error) {
	for step := range slices.Chunk(ids, maxStepVideoCount) {
		stepErr := errVolumesChanged
		for errors.Is(stepErr, errVolumesChanged) { // Each repetition has one healthy volume fewer.
			healthyCount := set.countHealthy()
			stepErr = store.withMutation(set, step, func(mutation *mutation) error { return mutation.dropConflictingRecords(healthyCount) })
		}
		if err = errors.Join(err, stepErr); set.unloggedVolume != nil {
			set.unloggedVolume.limitTail()
		}
	}
	return err
}

// dropConflictingRecords drops nothing unless the number of healthy volumes still equals healthyCount, because
// a volume that has failed meanwhile may hold the copy that was selected to stay.
func (mutation *mutation) dropConflictingRecords(healthyCount int) (err error) {
	verified := mutation.verifyMemberCopies()
	for _, video := range mutation.videos {
		err = errors.Join(err, mutation.queueConflictingDrops(video, verified))
	}
	if mutation.countHealthy() != healthyCount {
		return errVolumesChanged
	}
	if mutation.applyUnloggedDrops(); !mutation.commitForcedDrops() {
		return errors.Join(err, fmt.Errorf("drops of duplicate records are not durable: videoCount=%d", len(mutation.videos)))
	}
	return err
}

// queueConflictingDrops leaves each kind of the video's records on one volume, and only the tombstone if there is one.
func (mutation *mutation) queueConflictingDrops(video *videoState, verified map[recordCopy]bool) (err error) {
	isDeleted := video.findKind(blobstore.KindTombstone) >= 0
	for kind := range blobstore.Kind(blobstore.KindCount) {
		copies := mutation.listCopies(video, kind)
		switch {
		case isDeleted && kind != blobstore.KindTombstone:
			for _, stored := range copies {
				mutation.queueDrop(video, stored.volumeIndex, stored.Location)
			}
		case spansVolumes(copies):
			err = errors.Join(err, mutation.mergeCopies(video, copies, verified))
		}
	}
	return err
}

// recordCopy is a record on the volume at volumeIndex.
type recordCopy struct {
	indexdb.Location
	volumeIndex int
}

// listCopies returns the video's records of a kind in the order in which a read tries their volumes. Those of a
// returning volume come last, so that it takes nothing away if it fails again.
func (mutation *mutation) listCopies(video *videoState, kind blobstore.Kind) (copies []recordCopy) {
	var returning []recordCopy
	for rank := range mutation.volumes {
		volumeIndex := mutation.getVolumeIndex(&video.id, kind, rank)
		for _, record := range video.entries[volumeIndex] {
			if record.Kind == kind && mutation.isOnMember(recordCopy{record, volumeIndex}) {
				copies = append(copies, recordCopy{record, volumeIndex})
			} else if record.Kind == kind {
				returning = append(returning, recordCopy{record, volumeIndex})
			}
		}
	}
	return append(copies, returning...)
}

func spansVolumes(copies []recordCopy) bool {
	return len(copies) > 0 && copies[0].volumeIndex != copies[len(copies)-1].volumeIndex
}

func (mutation *mutation) isOnMember(stored recordCopy) bool {
	return mutation.store.state.isMember(mutation.volumes[stored.volumeIndex])
}

// verifyMemberCopies returns the intact ones among the short records of members that a returning volume has too. Repair has
// written them in about the order of their IDs, so few reads cover them. mergeCopies verifies the others, and reports errors.
func (mutation *mutation) verifyMemberCopies() (verified map[recordCopy]bool) {
	var keys []blobstore.Key
	var candidates []recordCopy
	var located []locatedRecord
	for _, video := range mutation.videos {
		for kind := range blobstore.Kind(blobstore.KindCount) {
			copies := mutation.listCopies(video, kind)
			if len(copies) == 0 || mutation.isOnMember(copies[len(copies)-1]) {
				continue
			}
			for _, stored := range copies {
				if volume := mutation.volumes[stored.volumeIndex]; mutation.isOnMember(stored) && volume.isShortRecord(stored.Location) {
					located = append(located, locatedRecord{stored.Location, volume, len(keys)})
					keys, candidates = append(keys, stored.GetKey(video.id)), append(candidates, stored)
				}
			}
		}
	}
	files := reopenedFiles{}
	defer files.releaseAll()
	isIntact, _ := verifyShortRecords(files, located, keys)
	verified = map[recordCopy]bool{}
	for index, stored := range candidates {
		verified[stored] = isIntact[index]
	}
	return verified
}

// mergeCopies verifies copies, which have one kind, and leaves one intact copy of each key on the first volume
// that has an intact copy. It queues drops for the others. If none is intact it keeps copies[0], which the
// scrubber later reports as lost.
func (mutation *mutation) mergeCopies(video *videoState, copies []recordCopy, verified map[recordCopy]bool) (err error) {
	var intact []recordCopy
	for _, stored := range copies {
		isReplaced := !mutation.isOnMember(stored) && slices.ContainsFunc(intact, func(kept recordCopy) bool {
			return kept.Fragment == stored.Fragment && mutation.isOnMember(kept)
		})
		if isReplaced { // It is dropped whether or not it is intact.
			continue
		}
		if verified[stored] {
			intact = append(intact, stored)
		} else if err := mutation.volumes[stored.volumeIndex].verifyRecord(nil, &video.id, stored.Location); err == nil {
			intact = append(intact, stored)
		} else if !errors.Is(err, blobstore.ErrCorrupt) {
			return err
		}
	}
	if len(intact) == 0 {
		intact = copies[:1]
	}
	if copies[0].Kind == blobstore.KindTombstone && intact[0] != copies[0] { // The intact one may fail before it is a member.
		if err := mutation.store.state.resetValues(); err != nil {
			return err
		}
	}
	keptVolumeIndex := intact[0].volumeIndex
	var isKept [blobstore.MaxFragmentCount]bool
	for _, stored := range copies {
		switch {
		case !slices.Contains(intact, stored), isKept[stored.Fragment]:
		case stored.volumeIndex == keptVolumeIndex:
			isKept[stored.Fragment] = true
			continue
		default:
			if copyErr := mutation.copyFragment(video, stored.volumeIndex, keptVolumeIndex, stored.Location); copyErr != nil {
				err = errors.Join(err, copyErr)
				continue
			}
			isKept[stored.Fragment] = true
		}
		mutation.queueDrop(video, stored.volumeIndex, stored.Location)
	}
	return err
}

// copyFragment durably copies a fragment to the volume that has the video's other fragments.
func (mutation *mutation) copyFragment(video *videoState, sourceVolumeIndex, targetVolumeIndex int, record indexdb.Location) error {
	copier := newMutation(mutation.store, mutation.volumeSet)
	if err := copier.queueCopy(video, sourceVolumeIndex, targetVolumeIndex, record); err != nil {
		return err
	}
	_, err := copier.commitQueues()
	return err
}

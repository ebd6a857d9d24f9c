package blobstore

import (
	"errors"
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// maxStepVideoCount bounds the videos that background work locks and commits at once.
const maxStepVideoCount = 512

var errVolumesChanged = errors.New("a volume failed during reconciliation")

// reconcileVolumes restores invariant 3 before a set of volumes serves. It examines the suspects, and
// every video if shouldScan is set or a volume asks for it. No other mutation may be running.
func (s *DiskStore) reconcileVolumes(set *volumeSet, suspectIDs []videoid.ID, shouldScan bool) error {
	healthy := set.listHealthy()
	if len(healthy) < 2 {
		return nil
	}
	shouldScan = shouldScan || slices.ContainsFunc(healthy, func(v *volume) bool { return v.index.getUsage().NeedsReconciliation })
	var err error
	if shouldScan {
		err = s.reconcileAllVideos(set)
	} else {
		err = s.reconcileVideos(set, suspectIDs)
	}
	for _, v := range healthy {
		v.index.setNeedsReconciliation(err != nil)
	}
	return err
}

func (s *DiskStore) reconcileAllVideos(set *volumeSet) error {
	for _, group := range set.listGroups() {
		var sharedIDs []videoid.ID
		for bucket := range BucketCount {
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
		if err := s.reconcileVideos(set, slices.Compact(sharedIDs)); err != nil {
			return err
		}
	}
	return nil
}

func (s *DiskStore) reconcileVideos(set *volumeSet, ids []videoid.ID) (err error) {
	for step := range slices.Chunk(ids, maxStepVideoCount) {
		stepErr := errVolumesChanged
		for errors.Is(stepErr, errVolumesChanged) { // Each repetition has one healthy volume fewer.
			healthyCount := set.countHealthy()
			stepErr = s.withMutation(set, step, func(m *mutation) error { return m.dropConflictingRecords(healthyCount) })
		}
		err = errors.Join(err, stepErr)
	}
	return err
}

// dropConflictingRecords drops nothing if a volume has failed since there were healthyCount, because
// that volume may hold the copies that were to be kept.
func (m *mutation) dropConflictingRecords(healthyCount int) (err error) {
	for _, video := range m.videos {
		err = errors.Join(err, m.queueConflictingDrops(video))
	}
	if m.countHealthy() != healthyCount {
		return errVolumesChanged
	}
	if !m.commitForcedDrops() {
		return errors.Join(err, errors.New("drops of duplicate records are not durable"))
	}
	return err
}

// queueConflictingDrops leaves each kind of the video's records on one volume, and only the tombstone if there is one.
func (m *mutation) queueConflictingDrops(video *videoState) (err error) {
	isDeleted := video.findKind(KindTombstone) >= 0
	for kind := range Kind(KindCount) {
		copies := m.listCopies(video, kind)
		switch {
		case isDeleted && kind != KindTombstone:
			for _, stored := range copies {
				m.queueDrop(video, stored.slot, stored.location)
			}
		case len(copies) > 0 && copies[0].slot != copies[len(copies)-1].slot:
			err = errors.Join(err, m.mergeCopies(video, copies))
		}
	}
	return err
}

// recordCopy is a record on the volume with the index slot.
type recordCopy struct {
	location
	slot int
}

// listCopies returns the video's records of a kind in the order in which a read tries their volumes.
func (m *mutation) listCopies(video *videoState, kind Kind) (copies []recordCopy) {
	for rank := range m.volumes {
		slot := m.getSlot(&video.id, kind, rank)
		for _, record := range video.entries[slot] {
			if record.kind == kind {
				copies = append(copies, recordCopy{record, slot})
			}
		}
	}
	return copies
}

// mergeCopies verifies copies, which have one kind, and keeps an intact one of each key on the first
// volume that has any. If none is intact it keeps the first, whose loss the scrubber reports.
func (m *mutation) mergeCopies(video *videoState, copies []recordCopy) (err error) {
	var intact []recordCopy
	for _, stored := range copies {
		if err := m.volumes[stored.slot].verifyOnDisk(&video.id, stored.location); err == nil {
			intact = append(intact, stored)
		} else if !errors.Is(err, ErrCorrupt) {
			return err
		}
	}
	if len(intact) == 0 {
		intact = copies[:1]
	}
	keptSlot := intact[0].slot
	var isKept [MaxFragmentCount]bool
	for _, stored := range copies {
		switch {
		case !slices.Contains(intact, stored), isKept[stored.fragment]:
		case stored.slot == keptSlot:
			isKept[stored.fragment] = true
			continue
		default:
			if copyErr := m.copyFragment(video, stored.slot, keptSlot, stored.location); copyErr != nil {
				err = errors.Join(err, copyErr)
				continue
			}
			isKept[stored.fragment] = true
		}
		m.queueDrop(video, stored.slot, stored.location)
	}
	return err
}

// copyFragment durably copies a fragment to the volume that has the video's other fragments.
func (m *mutation) copyFragment(video *videoState, sourceSlot, targetSlot int, record location) error {
	copier := &mutation{store: m.store, volumeSet: m.volumeSet, queues: make([][]*queuedRecord, len(m.volumes))}
	if err := copier.queueCopy(video, sourceSlot, targetSlot, record); err != nil {
		return err
	}
	_, err := copier.commitQueues()
	return err
}

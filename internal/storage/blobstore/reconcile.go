package blobstore

import (
	"errors"
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// maxStepVideoCount bounds the videos that background work locks and commits at once.
const maxStepVideoCount = 512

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
		err = errors.Join(err, s.withMutation(set, step, func(m *mutation) (err error) {
			for _, video := range m.videos {
				err = errors.Join(err, m.queueConflictingDrops(video))
			}
			if !m.commitForcedDrops() {
				return errors.Join(err, errors.New("drops of duplicate records are not durable"))
			}
			return err
		}))
	}
	return err
}

// findKeeper returns the slot that keeps the video's records of a kind: the first that a read finds.
func (m *mutation) findKeeper(video *videoState, kind Kind) int {
	for rank := range m.volumes {
		if slot := m.getSlot(&video.id, kind, rank); video.entries[slot].hasKind(kind) {
			return slot
		}
	}
	return -1
}

func (m *mutation) queueConflictingDrops(video *videoState) (err error) {
	tombstoneSlot := m.findKeeper(video, KindTombstone)
	for slot, entry := range video.entries {
		for _, record := range entry {
			keeperSlot := tombstoneSlot
			if keeperSlot < 0 {
				keeperSlot = m.findKeeper(video, record.kind)
			}
			if slot == keeperSlot {
				continue
			}
			if _, isKept := video.entries[keeperSlot].findRecord(record.kind, record.fragment); !isKept && tombstoneSlot < 0 {
				if copyErr := m.copyFragment(video, slot, keeperSlot, record); copyErr != nil {
					err = errors.Join(err, copyErr)
					continue
				}
			}
			m.queueDrop(video, slot, record)
		}
	}
	return err
}

// copyFragment durably copies a fragment to the volume that has the video's other fragments.
// A corrupt one is not worth keeping, so it is no error.
func (m *mutation) copyFragment(video *videoState, sourceSlot, targetSlot int, record location) error {
	copier := &mutation{store: m.store, volumeSet: m.volumeSet, queues: make([][]*queuedRecord, len(m.volumes))}
	if err := copier.queueCopy(video, sourceSlot, targetSlot, record); errors.Is(err, ErrCorrupt) {
		return nil
	} else if err != nil {
		return err
	}
	_, err := copier.commitQueues()
	return err
}

package blobstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

var errNoVolume = fmt.Errorf("no healthy volume of the required class: %w", ErrUnavailable)

// Put implements Store.
func (s *DiskStore) Put(records []Record) []error {
	errs := make([]error, len(records))
	remaining := make([]int, 0, len(records))
	for index := range records {
		if errs[index] = records[index].Validate(); errs[index] == nil {
			remaining = append(remaining, index)
		}
	}
	// Each further attempt follows a failed commit, and avoids the volumes that refused one.
	refusals := make([]error, len(s.specs))
	for attempt := 0; attempt < len(s.specs) && len(remaining) > 0; attempt++ {
		ids := make([]videoid.ID, len(remaining))
		for position, index := range remaining {
			ids[position] = records[index].ID
		}
		if err := s.mutateAvailableVideos(ids, func(m *mutation) error {
			batch := putBatch{mutation: m, refusals: refusals, errs: errs, files: reopenedFiles{}}
			defer batch.files.releaseAll()
			remaining = batch.putRecords(records, remaining)
			return nil
		}); err != nil {
			for _, index := range remaining {
				errs[index] = err
			}
			break
		}
	}
	return errs
}

// putBatch is one attempt to store the records of a Put.
type putBatch struct {
	*mutation
	refusals []error // per slot
	errs     []error // per record

	freeSpaces []*freeSpace // per slot, measured on first use
	planned    []plannedPut
	files      reopenedFiles // for the records that are stored already
	failed     []int
}

type plannedPut struct {
	*queuedRecord
	recordIndex  int
	previousPlan int // of the same video: position in planned, plus one
}

// putRecords stores records[index] for each of indexes, and returns those whose commit failed.
func (b *putBatch) putRecords(records []Record, indexes []int) (failed []int) {
	b.freeSpaces, b.planned = make([]*freeSpace, len(b.volumes)), make([]plannedPut, 0, len(indexes))
	for position, index := range indexes {
		b.errs[index] = b.planRecord(b.videos[position], &records[index], index)
	}
	b.commitPlanned()
	return b.failed
}

func (b *putBatch) commitPlanned() {
	b.commitAndSupersede()
	for _, put := range b.planned {
		put.video.lastPlan = 0
		b.volumes[put.slot].space.pendingBytes.Add(-put.getRecordBytes())
		if put.err != nil {
			b.errs[put.recordIndex], b.refusals[put.slot] = put.err, put.err
			b.failed = append(b.failed, put.recordIndex)
		}
	}
	b.planned = b.planned[:0]
	clear(b.freeSpaces)
}

// findPlannedSlot returns the slot planned for the video's records of the key's kind, or -1. It first
// commits the planned records if the outcome for key depends on one of them.
func (b *putBatch) findPlannedSlot(video *videoState, key *Key) int {
	slot := -1
	for plan := video.lastPlan; plan > 0; plan = b.planned[plan-1].previousPlan {
		switch earlier := b.planned[plan-1]; {
		case earlier.Kind == KindTombstone || earlier.Key == *key:
			b.commitPlanned()
			return -1
		case earlier.Kind == key.Kind:
			slot = earlier.slot
		}
	}
	return slot
}

func (b *putBatch) planRecord(video *videoState, record *Record, recordIndex int) error {
	if video.err != nil {
		return video.err
	}
	requiredSlot := b.findPlannedSlot(video, &record.Key)
	requiredSlot = max(requiredSlot, video.findKind(record.Kind))
	if record.Kind != KindTombstone && video.findKind(KindTombstone) >= 0 {
		return ErrDeleted
	}
	if requiredSlot >= 0 && b.isStored(video, requiredSlot, record) {
		return nil
	}
	if record.Kind == KindReplica {
		requiredSlot = -1 // The old replica is dropped from wherever it is.
	}
	newHeader := newPutHeader(record)
	slot, err := b.admitRecord(&newHeader, requiredSlot, false)
	if record.Kind == KindFragment && errors.Is(err, ErrFull) {
		b.requestOverflowReturn()
		if b.store.reserve.requestGrant(record.ID, time.Now()) {
			slot, err = b.admitRecord(&newHeader, requiredSlot, true)
		}
	}
	if err != nil {
		return fmt.Errorf("put record: %s payloadBytes=%d: %w", record.GetLabel(), len(record.Payload), err)
	}
	b.planned = append(b.planned, plannedPut{b.queueRecord(video, slot, newHeader, record.Payload), recordIndex, video.lastPlan})
	video.lastPlan = len(b.planned)
	return nil
}

// isStored compares the bytes on disk, so that a repeated Put needs no space and yet replaces a corrupt copy.
func (b *putBatch) isStored(video *videoState, slot int, record *Record) bool {
	v := b.volumes[slot]
	stored, isFound := video.entries[slot].findRecord(record.Kind, record.Fragment)
	// A refused drop of the stored record may take effect after a crash until its removal from the log is durable.
	if !isFound || v.log.unsyncedSegment.Load() != 0 || stored.profile != record.Profile || int(stored.payloadBytes) != len(record.Payload) ||
		v.verifyRecord(b.files, &video.id, stored) != nil {
		return false
	}
	for offset := 0; offset < len(record.Payload); offset += transferBytes {
		expected := record.Payload[offset:min(offset+transferBytes, len(record.Payload))]
		if actual, err := v.readRange(&video.id, stored, int64(offset), int64(len(expected))); err != nil || !bytes.Equal(actual, expected) {
			return false
		}
	}
	return v.isHealthy()
}

// admitRecord chooses a volume and adds the record to its pending bytes. requiredSlot may be -1.
func (b *putBatch) admitRecord(record *header, requiredSlot int, hasGrant bool) (slot int, err error) {
	err = errNoVolume
	for rank := range b.volumes {
		slot = b.getSlot(&record.ID, record.Kind, rank)
		switch v := b.volumes[slot]; {
		case requiredSlot >= 0 && slot != requiredSlot, record.Kind == KindFragment && v.Class == classFast:
		case b.refusals[slot] != nil:
			if !errors.Is(err, ErrFull) {
				err = b.refusals[slot]
			}
		case !v.isHealthy():
		case v.checkWritable() != nil:
			err = cmp.Or(v.checkWritable(), err)
		case v.space.admitBytes(record.getRecordBytes(), b.getFreeSpace(slot).getFreeBytes(record.Kind, hasGrant)):
			return slot, nil
		default:
			err = ErrFull
		}
	}
	return -1, err
}

func (b *putBatch) getFreeSpace(slot int) *freeSpace {
	if b.freeSpaces[slot] == nil {
		b.freeSpaces[slot] = new(b.measureFreeSpace(b.volumes[slot]))
	}
	return b.freeSpaces[slot]
}

// Drop implements Store.
func (s *DiskStore) Drop(keys []Key) error {
	ids := make([]videoid.ID, len(keys))
	for index, key := range keys {
		if err := key.Validate(); err != nil {
			return err
		}
		ids[index] = key.ID
	}
	return s.mutateVideos(ids, func(m *mutation) error {
		for index, key := range keys {
			for slot, entry := range m.videos[index].entries {
				if record, isFound := entry.findRecord(key.Kind, key.Fragment); isFound {
					m.queueDrop(m.videos[index], slot, record)
				}
			}
		}
		_, err := m.commitQueues()
		return err
	})
}

// Discard implements Store.
func (s *DiskStore) Discard(key Key) error {
	if err := key.Validate(); err != nil {
		return err
	}
	_, err := s.removeCorruptRecord(key, errors.New("discarded by the caller"), func(*volume, location) bool { return true })
	return err
}

// removeCorruptRecord removes the record of key if isCorruptCopy accepts its current location.
func (s *DiskStore) removeCorruptRecord(key Key, cause error, isCorruptCopy func(*volume, location) bool) (isRemoved bool, err error) {
	err = s.mutateVideos([]videoid.ID{key.ID}, func(m *mutation) error {
		for slot, entry := range m.videos[0].entries {
			record, isFound := entry.findRecord(key.Kind, key.Fragment)
			if !isFound || !isCorruptCopy(m.volumes[slot], record) {
				continue
			}
			if key.Kind == KindTombstone {
				if err := s.state.resetValues(m.volumeSet); err != nil {
					return err
				}
			}
			if errors.Is(cause, errFileDamaged) && record.blob == 0 {
				m.volumes[slot].markSegmentDamaged(record.Segment)
			}
			m.queueDrop(m.videos[0], slot, record)
			isRemoved = true
		}
		m.commitForcedDrops()
		return nil
	})
	if isRemoved {
		s.reportLoss([]Key{key}, cause)
	}
	return isRemoved, err
}

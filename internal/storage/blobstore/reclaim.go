package blobstore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

const (
	pageBytes = 4096
	// maxStepBytes bounds the payloads that compaction moves in one commit.
	maxStepBytes = 4 << 20
	// maxRoundSegmentCount bounds a round, so that checkpoints and hole punching are not starved.
	maxRoundSegmentCount = 16

	// settleDelay outlasts the gaps between the releases of one wave of demotions.
	settleDelay = 10 * time.Second

	minBusyGarbageBytes = 1 << 20
	minIdleGarbageBytes = 2 * pageBytes
)

// shouldCompactWhenIdle accepts copying 16 live bytes per freed byte. It also applies to a nearly full volume.
func shouldCompactWhenIdle(segment *segmentState) bool {
	return segment.isDamaged || segment.LiveBytes == 0 || segment.getGarbageBytes() >= max(minIdleGarbageBytes, segment.LiveBytes/16)
}

// shouldCompactWhenBusy accepts copying 2 live bytes per freed byte, for garbage that is worth a checkpoint.
// It waits while the live bytes fall quickly: a wave of demotions would drop most of the copies.
func (budget *spaceBudget) shouldCompactWhenBusy(segment *segmentState, now time.Time) bool {
	if segment.settledAt.IsZero() || segment.LiveBytes > 2*segment.settledBytes || segment.LiveBytes < segment.settledBytes-segment.settledBytes/8 {
		segment.settledBytes, segment.settledAt = segment.LiveBytes, now
	}
	isSettled := segment.LiveBytes == 0 || now.Sub(segment.settledAt) >= settleDelay
	minGarbageBytes := min(minBusyGarbageBytes, budget.getSegmentBytes()/2)
	return segment.isDamaged || isSettled && segment.getGarbageBytes() >= max(minGarbageBytes, segment.LiveBytes/2)
}

// reclaimSpace returns dead bytes to the file system, cheapest method first. Calls must not overlap.
func (s *DiskStore) reclaimSpace(v *volume, isIdle bool) error {
	if err := v.checkHealthy(); err != nil {
		return err
	}
	now := time.Now()
	err := s.eraseDeadRecords(v, now.Add(-s.options.getErasureDelay()))
	if err == nil {
		v.erasureDueSince.Store(nil)
	}
	if !v.isHealthy() {
		v.markErasureDue()
		return err
	}
	selected := v.index.selectSegments(func(segment *segmentState) bool { return isIdle || v.space.shouldCompactWhenBusy(segment, now) })
	selected = selected[:min(len(selected), maxRoundSegmentCount)]
	for _, number := range selected {
		v.log.sealSegment(number)
	}
	for _, number := range selected {
		// On a full disk a later segment may be empty, and free the space that this one needs.
		if compactErr := v.handleError(s.compactSegment(v, number)); compactErr != nil && err == nil {
			err = fmt.Errorf("compact segment=%d: %w", number, compactErr)
		}
	}
	return err
}

// updateSegmentFile skips a segment that no longer exists.
func (v *volume) updateSegmentFile(number uint32, update func(vfs.File) error) error {
	if _, exists := v.index.getSegment(number); !exists {
		return nil
	}
	file, err := v.openForUpdate(fileName{number: number}.String())
	if errors.Is(err, fs.ErrNotExist) {
		v.markSegmentDamaged(number)
		return nil
	} else if err != nil {
		return err
	}
	if err = update(v.wrapFile(file, fileName{number: number})); errors.Is(err, errBadSector) {
		v.markSegmentDamaged(number) // Its compaction makes the update unnecessary.
		err = nil
	}
	return errors.Join(err, file.Close())
}

// compactSegment moves the live records of a sealed segment to the end of the log, writes a checkpoint,
// and only then unlinks the segment. Interrupted anywhere, it leaves at worst a second, dead copy.
func (s *DiskStore) compactSegment(v *volume, number uint32) error {
	compaction := segmentCompaction{store: s, volume: v, number: number, dropTargets: map[uint32][]position{}}
	if err := v.withReopenedFile(nil, fileName{number: number}, compaction.moveScannedRecords); err != nil && !errors.Is(err, errFileDamaged) {
		return err
	}
	if compaction.hasLiveRecords() {
		if err := compaction.moveIndexedRecords(); err != nil {
			return err
		}
	}
	if compaction.hasLiveRecords() {
		return fmt.Errorf("%w: no entry accounts for the live bytes of segment=%d", errIndexCorrupt, number)
	}
	for target, positions := range compaction.dropTargets {
		if err := v.updateSegmentFile(target, func(file vfs.File) error { return v.voidRecords(file, positions) }); err != nil {
			return err
		}
	}
	if err := v.writeCheckpoint(); err != nil {
		return err
	}
	if err := errors.Join(v.files.removeFile(fileName{number: number}), v.syncEntries()); err != nil {
		return err
	}
	v.index.updateSegment(number, func(segment *segmentState) { *segment = segmentState{isRemoved: true} })
	return nil
}

// voidRecords overwrites the headers of dropped records, so that a rebuild does not need their drops.
func (v *volume) voidRecords(file vfs.File, positions []position) error {
	for _, at := range positions {
		record, err := v.codec.readHeader(file, at)
		if errors.Is(err, errBadSector) { // The header may become readable again, so it must go with its segment.
			v.markSegmentDamaged(at.Segment)
		}
		if errors.Is(err, ErrCorrupt) {
			continue
		} else if err != nil {
			return err
		}
		record.length = record.getInlineBytes()
		record.action = actionVoid
		if _, err := file.WriteAt(v.codec.appendHeader(nil, &record, at), int64(at.Offset)); err != nil {
			return err
		}
	}
	return file.SyncData()
}

// segmentCompaction empties one segment in steps.
type segmentCompaction struct {
	store  *DiskStore
	volume *volume
	number uint32

	stepIDs     []videoid.ID
	stepBytes   int64
	dropTargets map[uint32][]position // per older segment: the records that this segment drops
}

func (c *segmentCompaction) hasLiveRecords() bool {
	segment, _ := c.volume.index.getSegment(c.number)
	return segment.LiveBytes != 0
}

func (c *segmentCompaction) moveScannedRecords(file *sharedFile) error {
	err := newScanner(c.volume.codec, file, position{Segment: c.number}).scanRecords(func(record *header, _ position) error {
		if target := record.getDropTarget(); record.action == actionDrop && target.Segment != c.number {
			c.dropTargets[target.Segment] = append(c.dropTargets[target.Segment], target)
		}
		if record.action == actionDrop || record.action == actionVoid || !c.hasLiveRecords() {
			return nil
		}
		return c.addToStep(record.ID, record.getRecordBytes())
	})
	if err != nil {
		return err
	}
	return c.moveStep()
}

// moveIndexedRecords finds the records whose headers are destroyed, by a scan of the whole index.
func (c *segmentCompaction) moveIndexedRecords() error {
	for _, group := range c.volume.index.listGroups() {
		for bucket := 0; bucket < BucketCount && c.hasLiveRecords(); bucket++ {
			if err := c.addBucketToStep(group, bucket); err != nil {
				return err
			}
		}
		if _, err := c.store.getVolumes(); err != nil {
			return err
		}
	}
	return c.moveStep()
}

func (c *segmentCompaction) addBucketToStep(group uint32, bucket int) error {
	listed, err := c.volume.index.listEntries(group, videoid.GetBucketStart(group, bucket), getBucketEnd(group, bucket), maxListCount)
	for _, video := range listed {
		for _, record := range video.entry {
			if record.Segment == c.number && err == nil {
				err = c.addToStep(video.id, record.getSegmentBytes())
			}
		}
	}
	return err
}

func (c *segmentCompaction) addToStep(id videoid.ID, recordBytes int64) error {
	c.stepIDs, c.stepBytes = append(c.stepIDs, id), c.stepBytes+recordBytes
	if len(c.stepIDs) < maxStepVideoCount && c.stepBytes < maxStepBytes {
		return nil
	}
	return c.moveStep()
}

// moveStep moves whatever the step's videos still have in the segment, and drops what is corrupt.
func (c *segmentCompaction) moveStep() error {
	slices.SortFunc(c.stepIDs, func(a, b videoid.ID) int { return compareIDs(&a, &b) })
	ids := slices.Compact(c.stepIDs)
	c.stepIDs, c.stepBytes = nil, 0
	var lostKeys []Key
	err := c.store.mutateVideos(ids, func(m *mutation) error {
		if err := c.volume.checkHealthy(); err != nil {
			return err
		}
		if err := c.queueMoves(m, slices.Index(m.volumes, c.volume)); err != nil {
			return err
		}
		records, err := m.commitQueues()
		for _, record := range records {
			switch {
			case record.err != nil:
			case record.action == actionDrop:
				lostKeys = append(lostKeys, record.Key)
			default:
				c.store.metrics.compactedBytes.Add(float64(record.getRecordBytes()))
			}
		}
		return err
	})
	if len(lostKeys) > 0 {
		c.store.reportLoss(lostKeys, fmt.Errorf("compact segment=%d directory=%q: %w", c.number, c.volume.path, ErrCorrupt))
	}
	return err
}

func (c *segmentCompaction) queueMoves(m *mutation, slot int) error {
	for _, video := range m.videos {
		for _, record := range video.entries[slot] {
			if record.Segment != c.number {
				continue
			}
			if err := m.queueCopy(video, slot, slot, record); errors.Is(err, ErrCorrupt) {
				m.queueDrop(video, slot, record)
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

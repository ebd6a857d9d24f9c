package diskstore

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/badsector"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

const (
	// maxStepBytes bounds the payloads that compaction moves in one commit.
	maxStepBytes = 4 << 20
	// maxRoundSegmentCount bounds a round, so that checkpoints and hole punching are not starved.
	maxRoundSegmentCount = 16

	// minCompactionDelay exceeds the gaps between the releases of one bulk demotion. The delay is random, because
	// the holders of a group get their garbage together, and would slow its reads by compacting together.
	minCompactionDelay = 10 * time.Second
	maxCompactionDelay = time.Minute

	minBusyGarbageBytes = 1 << 20
	minIdleGarbageBytes = 2 * volumedir.PageBytes
)

// shouldCompactWhenIdle accepts copying 16 live bytes per freed byte. It also applies to a nearly full volume.
func shouldCompactWhenIdle(segment *segmentState) bool {
	return segment.isDamaged || segment.LiveBytes == 0 || segment.getGarbageBytes() >= max(minIdleGarbageBytes, segment.LiveBytes/16)
}

// shouldCompactWhenBusy accepts copying 2 live bytes per freed byte, for garbage that is worth a checkpoint.
func (budget *spaceBudget) shouldCompactWhenBusy(segment *segmentState) bool {
	minGarbageBytes := min(minBusyGarbageBytes, budget.getSegmentBytes()/2)
	return segment.isDamaged || segment.getGarbageBytes() >= max(minGarbageBytes, segment.LiveBytes/2)
}

// updateCompactionDelay restarts the delay while the live bytes fall quickly: a bulk demotion would soon drop most of
// the records that compaction copied.
func (segment *segmentState) updateCompactionDelay(now time.Time) (hasElapsed bool) {
	hasChanged := segment.LiveBytes > 2*segment.stableBytes || segment.LiveBytes < segment.stableBytes-segment.stableBytes/8
	if hasChanged || segment.compactAt.IsZero() {
		segment.deferCompaction(now)
	}
	return segment.isDamaged || segment.LiveBytes == 0 || !now.Before(segment.compactAt)
}

func (segment *segmentState) deferCompaction(now time.Time) {
	segment.stableBytes = segment.LiveBytes
	segment.compactAt = now.Add(minCompactionDelay + rand.N(maxCompactionDelay-minCompactionDelay))
}

// reclaimSpace returns dead bytes to the file system, cheapest method first. Calls must not overlap.
// isIdle selects shouldCompactWhenIdle, and skipsDelay ignores the delay of each segment.
func (store *DiskStore) reclaimSpace(volume *volume, isIdle, skipsDelay bool) error {
	if err := volume.checkHealthy(); err != nil {
		return err
	}
	if err := volume.auditSegmentFiles(); err != nil {
		return err
	}
	volume.clearErasureMarks()
	now := time.Now()
	err := store.eraseDeadRecords(volume, now.Add(-volume.erasureDelay))
	if err == nil {
		volume.erasureDueSince.Store(nil)
	}
	if !volume.isHealthy() {
		volume.markErasureDue()
		return err
	}
	due := volume.index.selectSegments(func(segment *segmentState) bool {
		hasDelayElapsed := segment.updateCompactionDelay(now)
		return (skipsDelay || hasDelayElapsed) && (isIdle || volume.space.shouldCompactWhenBusy(segment))
	})
	selected := slices.Clone(due[:min(len(due), maxRoundSegmentCount)])
	selected = slices.DeleteFunc(selected, func(number uint32) (isDeferred bool) {
		// The live bytes of the active segment are also stable if new records replace dying ones. Sealed, it soon empties.
		if isDeferred = volume.log.sealSegment(number) && !isIdle; isDeferred {
			volume.index.updateSegment(number, func(segment *segmentState) { segment.deferCompaction(now) })
		}
		return isDeferred
	})
	for _, number := range selected {
		// On a full disk a later segment may be empty, and free the space that this one needs.
		if compactErr := volume.handleError(store.compactSegment(volume, number)); compactErr != nil && err == nil {
			err = fmt.Errorf("compact segment=%d: %w", number, compactErr)
		}
	}
	if errors.Is(err, blobstore.ErrFull) || volume.isBlockingTombstones() {
		err = errors.Join(err, store.coalesceSegments(volume, due))
	}
	return err
}

// updateSegmentFile skips a segment that no longer exists.
func (volume *volume) updateSegmentFile(number uint32, update func(vfs.File) error) error {
	if _, exists := volume.index.getSegment(number); !exists {
		return nil
	}
	file, err := volume.OpenForUpdate(volumedir.FileName{Number: number}.String())
	if errors.Is(err, fs.ErrNotExist) {
		volume.markSegmentDamaged(number)
		return nil
	} else if err != nil {
		return err
	}
	if err = update(volume.wrapFile(file, volumedir.FileName{Number: number})); errors.Is(err, badsector.ErrBadSector) {
		volume.markSegmentDamaged(number) // Its compaction makes the update unnecessary.
		err = nil
	}
	return errors.Join(err, file.Close())
}

// compactSegment moves the live records of a sealed segment to the end of the log, writes a checkpoint,
// and only then unlinks the segment. Interrupted anywhere, it leaves at worst a second, dead copy.
func (store *DiskStore) compactSegment(volume *volume, number uint32) error {
	// A compaction that cannot finish frees nothing, and its copies take the space that deletes need.
	if segment, _ := volume.index.getSegment(number); segment.LiveBytes > 0 && !segment.isDamaged {
		if _, err := volume.checkCheckpointSpace(segment.LiveBytes); err != nil {
			return err
		}
	}
	compaction := segmentCompaction{store: store, volume: volume, number: number, dropTargets: map[uint32][]logformat.Position{}}
	if err := volume.withReopenedFile(volumedir.FileName{Number: number}, compaction.moveScannedRecords); err != nil && !errors.Is(err, volumedir.ErrFileDamaged) {
		return err
	}
	if compaction.hasLiveRecords() {
		if err := compaction.moveIndexedRecords(); err != nil {
			return err
		}
	}
	if compaction.hasLiveRecords() {
		return fmt.Errorf("%w: no entry accounts for the live bytes of segment=%d", indexdb.ErrIndexCorrupt, number)
	}
	for target, positions := range compaction.dropTargets {
		if err := volume.updateSegmentFile(target, func(file vfs.File) error { return volume.voidRecords(file, positions) }); err != nil {
			return err
		}
	}
	if err := volume.writeCheckpoint(); err != nil {
		return err
	}
	if err := errors.Join(volume.files.removeFile(volumedir.FileName{Number: number}), volume.SyncEntries()); err != nil {
		return err
	}
	volume.index.updateSegment(number, func(segment *segmentState) { *segment = segmentState{isRemoved: true} })
	return nil
}

// voidRecords overwrites the headers of dropped records, so that a rebuild does not need their drops.
func (volume *volume) voidRecords(file vfs.File, positions []logformat.Position) error {
	for _, at := range positions {
		record, err := volume.codec.ReadHeader(file, at)
		if errors.Is(err, badsector.ErrBadSector) { // The header may become readable again, so it must go with its segment.
			volume.markSegmentDamaged(at.Segment)
		}
		if errors.Is(err, blobstore.ErrCorrupt) {
			continue
		} else if err != nil {
			return err
		}
		record.Length = record.GetInlineBytes()
		record.Action, record.IsInPlace = logformat.ActionVoid, false
		if _, err := file.WriteAt(volume.codec.AppendHeader(nil, &record, at), int64(at.Offset)); err != nil {
			return err
		}
	}
	return file.SyncData()
}

// segmentCompaction empties one segment in steps.
type segmentCompaction struct {
	store        *DiskStore
	volume       *volume
	number       uint32
	isRelocation bool // see operation

	stepIDs     []videoid.ID
	stepBytes   int64
	dropTargets map[uint32][]logformat.Position // per older segment: the records that this segment drops
}

func (compaction *segmentCompaction) hasLiveRecords() bool {
	segment, _ := compaction.volume.index.getSegment(compaction.number)
	return segment.LiveBytes != 0
}

func (compaction *segmentCompaction) moveScannedRecords(file *sharedFile) error {
	records := logformat.NewScanner(compaction.volume.codec, file, logformat.Position{Segment: compaction.number})
	err := records.ScanRecords(func(record *logformat.Header, at logformat.Position) error {
		compaction.volume.pauseReclamation()
		if target := record.GetDropTarget(); record.Action == logformat.ActionDrop && target.Segment != compaction.number {
			compaction.dropTargets[target.Segment] = append(compaction.dropTargets[target.Segment], target)
		}
		if record.Action == logformat.ActionDrop || record.Action == logformat.ActionVoid || !compaction.hasLiveRecords() {
			return nil
		}
		if record.Kind == blobstore.KindFragment && record.GetRecordBytes() >= minPunchBytes { // A dead source must not take its copy out of its run.
			if entry, err := compaction.volume.index.appendEntry(nil, &record.ID); err != nil || entry.FindLiveBytes(at) == 0 {
				return err
			}
		}
		return compaction.addToStep(record.ID, record.GetRecordBytes())
	})
	if err != nil {
		return err
	}
	return compaction.moveStep()
}

// moveIndexedRecords finds the records whose headers are destroyed, by a scan of the whole index.
func (compaction *segmentCompaction) moveIndexedRecords() error {
	for _, group := range compaction.volume.index.listGroups() {
		for bucket := 0; bucket < blobstore.BucketCount && compaction.hasLiveRecords(); bucket++ {
			if err := compaction.addBucketToStep(group, bucket); err != nil {
				return err
			}
		}
		if _, err := compaction.store.getVolumes(); err != nil {
			return err
		}
	}
	return compaction.moveStep()
}

func (compaction *segmentCompaction) addBucketToStep(group uint32, bucket int) error {
	listed, err := compaction.volume.index.listEntries(group, videoid.GetBucketStart(group, bucket), getBucketEnd(group, bucket), maxListCount)
	for _, video := range listed {
		for _, record := range video.entry {
			if record.Segment == compaction.number && err == nil {
				err = compaction.addToStep(video.id, record.GetSegmentBytes())
			}
		}
	}
	return err
}

func (compaction *segmentCompaction) addToStep(id videoid.ID, recordBytes int64) error {
	compaction.stepIDs, compaction.stepBytes = append(compaction.stepIDs, id), compaction.stepBytes+recordBytes
	if len(compaction.stepIDs) < maxStepVideoCount && compaction.stepBytes < maxStepBytes {
		return nil
	}
	return compaction.moveStep()
}

// moveStep moves whatever the step's videos still have in the segment, and drops what is corrupt. It keeps their order.
func (compaction *segmentCompaction) moveStep() error {
	isListed := map[videoid.ID]bool{}
	ids := slices.DeleteFunc(compaction.stepIDs, func(id videoid.ID) (isDuplicate bool) {
		isDuplicate, isListed[id] = isListed[id], true
		return isDuplicate
	})
	compaction.stepIDs, compaction.stepBytes = nil, 0
	var lostKeys []blobstore.Key
	err := compaction.store.mutateVideos(ids, func(mutation *mutation) error {
		if err := compaction.volume.checkHealthy(); err != nil {
			return err
		}
		mutation.isRelocation = compaction.isRelocation
		if err := compaction.queueMoves(mutation, slices.Index(mutation.volumes, compaction.volume)); err != nil {
			return err
		}
		records, err := mutation.commitQueues()
		for _, record := range records {
			switch {
			case record.err != nil:
			case record.Action == logformat.ActionDrop:
				lostKeys = append(lostKeys, record.Key)
			default:
				compaction.store.metrics.compactedBytes.Add(float64(record.GetRecordBytes()))
			}
		}
		return err
	})
	if len(lostKeys) > 0 {
		compaction.store.reportLoss(lostKeys, fmt.Errorf("compact segment=%d directory=%q: %w", compaction.number, compaction.volume.Path, blobstore.ErrCorrupt))
	}
	return err
}

func (compaction *segmentCompaction) queueMoves(mutation *mutation, volumeIndex int) error {
	for _, video := range mutation.videos {
		for _, record := range video.entries[volumeIndex] {
			if record.Segment != compaction.number {
				continue
			}
			if err := mutation.queueCopy(video, volumeIndex, volumeIndex, record); errors.Is(err, blobstore.ErrCorrupt) {
				mutation.queueDrop(video, volumeIndex, record)
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

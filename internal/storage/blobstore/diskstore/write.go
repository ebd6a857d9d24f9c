package diskstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/reserve"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

var errNoVolume = fmt.Errorf("no healthy volume of the required class: %w", blobstore.ErrUnavailable)

// Put implements blobstore.Store.
func (store *DiskStore) Put(records []blobstore.Record) []error {
	errs := make([]error, len(records))
	remaining := make([]int, 0, len(records))
	for index := range records {
		if errs[index] = records[index].Validate(); errs[index] == nil {
			remaining = append(remaining, index)
		}
	}
	store.putRecords(records, remaining, errs, false)
	store.putRecords(records, listRefusedDeletes(records, errs), errs, true)
	store.retryTombstones(records, errs)
	return errs
}

// putRecords stores records[index], and sets errs[index], for each index of remaining. isInPlace requires tombstones.
func (store *DiskStore) putRecords(records []blobstore.Record, remaining []int, errs []error, isInPlace bool) {
	// Each further attempt follows a failed commit, and avoids the volumes that refused one.
	refusals := make([]error, len(store.specs))
	for attempt := 0; attempt < len(store.specs) && len(remaining) > 0; attempt++ {
		ids := make([]videoid.ID, len(remaining))
		for position, index := range remaining {
			ids[position] = records[index].ID
		}
		if err := store.mutateAvailableVideos(ids, func(mutation *mutation) error {
			batch := putBatch{mutation: mutation, refusals: refusals, errs: errs, isInPlace: isInPlace}
			remaining = batch.putRecords(records, remaining)
			return nil
		}); err != nil {
			for _, index := range remaining {
				errs[index] = err
			}
			break
		}
	}
}

// putBatch is one attempt to store the records of a Put.
type putBatch struct {
	*mutation
	refusals  []error // per volume
	errs      []error // per record
	isInPlace bool    // see inplace.go

	freeSpaces    []*reserve.FreeSpace // per volume, measured on first use
	verifiedFiles map[*volume]verifiedFiles
	planned       []plannedPut
	failed        []int
}

// verifiedFiles holds the files of one volume that isStored has opened.
type verifiedFiles reopenedFiles

// Close implements io.Closer.
func (files verifiedFiles) Close() error {
	reopenedFiles(files).releaseAll()
	return nil
}

type plannedPut struct {
	*queuedRecord
	recordIndex  int
	previousPlan int // of the same video: position in planned, plus one
}

// putRecords stores records[index] for each of indexes, and returns those whose commit failed.
func (batch *putBatch) putRecords(records []blobstore.Record, indexes []int) (failed []int) {
	batch.freeSpaces, batch.planned = make([]*reserve.FreeSpace, len(batch.volumes)), make([]plannedPut, 0, len(indexes))
	for position, index := range indexes {
		batch.errs[index] = batch.planRecord(batch.videos[position], &records[index], index)
	}
	batch.commitPlanned()
	return batch.failed
}

func (batch *putBatch) commitPlanned() {
	for volume, files := range batch.verifiedFiles {
		volume.closeFile(files)
	}
	batch.verifiedFiles = nil
	batch.commitAndSupersede()
	for _, put := range batch.planned {
		put.video.lastPlan = 0
		if !put.IsInPlace {
			batch.volumes[put.volumeIndex].space.pendingBytes.Add(-put.GetRecordBytes())
		}
		if put.err != nil {
			batch.errs[put.recordIndex], batch.refusals[put.volumeIndex] = put.err, put.err
			batch.failed = append(batch.failed, put.recordIndex)
		}
	}
	for volumeIndex, volume := range batch.volumes {
		if slices.ContainsFunc(batch.planned, func(put plannedPut) bool {
			return put.Kind == blobstore.KindTombstone && put.volumeIndex == volumeIndex && put.err == nil
		}) {
			batch.store.state.renewStamp(volume)
		}
	}
	batch.planned = batch.planned[:0]
	clear(batch.freeSpaces)
}

// findPlannedVolume returns the index of the volume planned for the video's records of the key's kind, or -1. It
// first commits the planned records if the outcome for key depends on one of them.
func (batch *putBatch) findPlannedVolume(video *videoState, key *blobstore.Key) int {
	volumeIndex := -1
	for plan := video.lastPlan; plan > 0; plan = batch.planned[plan-1].previousPlan {
		switch earlier := batch.planned[plan-1]; {
		case earlier.Kind == blobstore.KindTombstone || earlier.Key == *key:
			batch.commitPlanned()
			return -1
		case earlier.Kind == key.Kind:
			volumeIndex = earlier.volumeIndex
		}
	}
	return volumeIndex
}

func (batch *putBatch) planRecord(video *videoState, record *blobstore.Record, recordIndex int) error {
	if video.err != nil {
		return video.err
	}
	requiredVolumeIndex := batch.findPlannedVolume(video, &record.Key)
	requiredVolumeIndex = max(requiredVolumeIndex, video.findKind(record.Kind))
	if record.Kind != blobstore.KindTombstone && video.findKind(blobstore.KindTombstone) >= 0 {
		return blobstore.ErrDeleted
	}
	if requiredVolumeIndex >= 0 && batch.isStored(video, requiredVolumeIndex, record) {
		return nil
	}
	if batch.isInPlace {
		return batch.planOverwrite(video, record, recordIndex)
	}
	if record.Kind == blobstore.KindReplica {
		requiredVolumeIndex = -1 // The old replica is dropped from wherever it is.
	}
	newHeader := logformat.NewPutHeader(record)
	volumeIndex, err := batch.admitRecord(&newHeader, requiredVolumeIndex, false)
	if record.Kind == blobstore.KindFragment && errors.Is(err, blobstore.ErrFull) {
		batch.requestOverflowReturn()
		if batch.store.reserve.RequestGrant(record.ID, time.Now()) {
			volumeIndex, err = batch.admitRecord(&newHeader, requiredVolumeIndex, true)
		}
	}
	if record.Kind == blobstore.KindReplica && errors.Is(err, blobstore.ErrFull) && record.ID.GetMediaType() == videoid.MediaTypeS3Journal {
		if volumeIndex, err = batch.admitRecord(&newHeader, requiredVolumeIndex, true); err == nil {
			batch.volumes[volumeIndex].index.journalGrant.AddBytes(newHeader.GetRecordBytes())
		}
	}
	if err != nil {
		return fmt.Errorf("put record: %s payloadBytes=%d: %w", record.GetLabel(), newHeader.Length, err)
	}
	queued := batch.queueRecord(video, volumeIndex, newHeader)
	queued.payload = logformat.PayloadParts{Head: record.Payload, Trailer: record.Trailer}
	batch.addPlan(queued, recordIndex)
	return nil
}

func (batch *putBatch) addPlan(queued *queuedRecord, recordIndex int) {
	batch.planned = append(batch.planned, plannedPut{queued, recordIndex, queued.video.lastPlan})
	queued.video.lastPlan = len(batch.planned)
}

// isStored compares the bytes on disk, so that a repeated Put needs no space and yet replaces a corrupt copy.
func (batch *putBatch) isStored(video *videoState, volumeIndex int, record *blobstore.Record) bool {
	volume := batch.volumes[volumeIndex]
	stored, isFound := video.entries[volumeIndex].FindRecord(record.Kind, record.Fragment)
	// A refused drop of the stored record may take effect after a crash until its removal from the log is durable.
	if !isFound || volume.log.unsyncedSegment.Load() != 0 || stored.Profile != record.Profile ||
		int(stored.PayloadBytes) != record.GetPayloadBytes() || batch.verifyStored(volume, video, stored) != nil {
		return false
	}
	var expected []byte
	for offset, payload := 0, (logformat.PayloadParts{Head: record.Payload, Trailer: record.Trailer}); offset < int(stored.PayloadBytes); offset += logformat.TransferBytes {
		expected = payload.AppendRange(expected[:0], offset, min(offset+logformat.TransferBytes, int(stored.PayloadBytes)))
		actual, owner, err := volume.readInterruptibly(video.id, stored, int64(offset), int64(len(expected)))
		if err != nil || !bytes.Equal(actual, expected) {
			return false
		}
		owner.Release()
	}
	return volume.isHealthy()
}

// verifyStored opens a segment once for all commit markers of a repeated demotion.
func (batch *putBatch) verifyStored(holder *volume, video *videoState, stored indexdb.Location) error {
	if batch.verifiedFiles == nil {
		batch.verifiedFiles = map[*volume]verifiedFiles{}
	}
	if batch.verifiedFiles[holder] == nil {
		batch.verifiedFiles[holder] = verifiedFiles{}
	}
	files := reopenedFiles(batch.verifiedFiles[holder])
	return holder.runInterruptibly(func() error { return holder.verifyRecord(files, &video.id, stored) })
}

// admitRecord chooses a volume and adds the record to its pending bytes. requiredVolumeIndex may be -1.
func (batch *putBatch) admitRecord(record *logformat.Header, requiredVolumeIndex int, hasGrant bool) (volumeIndex int, err error) {
	err = errNoVolume
	for rank := range batch.volumes {
		volumeIndex = batch.getVolumeIndex(&record.ID, record.Kind, rank)
		switch volume := batch.volumes[volumeIndex]; {
		case requiredVolumeIndex >= 0 && volumeIndex != requiredVolumeIndex, record.Kind == blobstore.KindFragment && volume.Class == classFast:
		case batch.refusals[volumeIndex] != nil:
			if !errors.Is(err, blobstore.ErrFull) {
				err = batch.refusals[volumeIndex]
			}
		case !volume.isHealthy():
		case volume.checkWritable() != nil:
			err = cmp.Or(volume.checkWritable(), err)
		case volume.space.admitBytes(record.GetRecordBytes(), batch.getFreeSpace(volumeIndex).GetFreeBytes(record.Kind, hasGrant)):
			return volumeIndex, nil
		default:
			err = blobstore.ErrFull
		}
	}
	return -1, err
}

func (batch *putBatch) getFreeSpace(volumeIndex int) *reserve.FreeSpace {
	if batch.freeSpaces[volumeIndex] == nil {
		batch.freeSpaces[volumeIndex] = new(batch.measureFreeSpace(batch.volumes[volumeIndex]))
	}
	return batch.freeSpaces[volumeIndex]
}

// Drop implements blobstore.Store.
func (store *DiskStore) Drop(keys []blobstore.Key) error {
	ids := make([]videoid.ID, len(keys))
	for index, key := range keys {
		if err := key.Validate(); err != nil {
			return err
		}
		ids[index] = key.ID
	}
	return store.mutateVideos(ids, func(mutation *mutation) (failedErr error) {
		for index, key := range keys {
			isQueued := false
			for volumeIndex, entry := range mutation.videos[index].entries {
				if record, isFound := entry.FindRecord(key.Kind, key.Fragment); isFound {
					mutation.queueDrop(mutation.videos[index], volumeIndex, record)
					isQueued = true
				}
			}
			if !isQueued {
				failedErr = cmp.Or(failedErr, mutation.checkAbsentFromFailedVolumes(&key))
			}
		}
		_, err := mutation.commitQueues()
		return cmp.Or(err, failedErr)
	})
}

// checkAbsentFromFailedVolumes returns the failure of a volume whose index in memory may have the record of key.
func (set *volumeSet) checkAbsentFromFailedVolumes(key *blobstore.Key) error {
	for _, volume := range set.volumes {
		if volume.isHealthy() || volume.index == nil {
			continue
		}
		entry, isKnown := volume.index.appendEntryFromMemory(nil, &key.ID, 1<<key.Kind)
		if _, isFound := entry.FindRecord(key.Kind, key.Fragment); isFound || !isKnown {
			return volume.newAbandonedError()
		}
	}
	return nil
}

// Discard implements blobstore.Store.
func (store *DiskStore) Discard(key blobstore.Key) error {
	if err := key.Validate(); err != nil {
		return err
	}
	_, err := store.removeCorruptRecord(key, errors.New("discarded by the caller"), func(*volume, indexdb.Location) bool { return true })
	return err
}

// removeCorruptRecord removes the record of key if isCorruptCopy accepts its current location.
func (store *DiskStore) removeCorruptRecord(key blobstore.Key, cause error, isCorruptCopy func(*volume, indexdb.Location) bool) (isRemoved bool, err error) {
	err = store.mutateVideos([]videoid.ID{key.ID}, func(mutation *mutation) error {
		for volumeIndex, entry := range mutation.videos[0].entries {
			record, isFound := entry.FindRecord(key.Kind, key.Fragment)
			if !isFound || !isCorruptCopy(mutation.volumes[volumeIndex], record) {
				continue
			}
			if key.Kind == blobstore.KindTombstone {
				if err := store.state.resetValues(); err != nil {
					return err
				}
			}
			if errors.Is(cause, volumedir.ErrFileDamaged) && record.Blob == 0 {
				mutation.volumes[volumeIndex].markSegmentDamaged(record.Segment)
			}
			mutation.queueDrop(mutation.videos[0], volumeIndex, record)
			isRemoved = true
		}
		if !mutation.commitForcedDrops() {
			mutation.requestReconciliationOfDrops()
		}
		return nil
	})
	if isRemoved {
		store.reportLoss([]blobstore.Key{key}, cause)
	}
	return isRemoved, err
}

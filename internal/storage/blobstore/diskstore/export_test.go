package diskstore

import (
	"errors"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

const (
	HeaderBytes          = logformat.HeaderBytes
	MaxOpenFileCount     = maxOpenFileCount
	MaxReplayRecordCount = maxReplayRecordCount
)

// LocateRecord returns the segment file and the offset of an existing record's header.
func (store *DiskStore) LocateRecord(key blobstore.Key) (path string, offset int64) {
	volume, record, err := store.findRecord(&key)
	if err != nil {
		panic(err)
	}
	return volume.GetPath(volumedir.FileName{Number: record.Segment}.String()), int64(record.Offset)
}

// WriteCheckpoints writes the checkpoint of every healthy volume.
func (store *DiskStore) WriteCheckpoints() (err error) {
	for _, volume := range store.volumes.Load().listHealthy() {
		err = errors.Join(err, volume.writeCheckpoint())
	}
	return err
}

// LoadLocators loads, without waiting, the tables that maintenance loads.
func (store *DiskStore) LoadLocators() (err error) {
	for _, volume := range store.volumes.Load().listHealthy() {
		volume.maintenance.runMutex.Lock()
		err = errors.Join(err, store.loadLocators(volume))
		volume.maintenance.runMutex.Unlock()
	}
	return err
}

// ReclaimSpace runs, without waiting, the reclamation that idle volumes run.
func (store *DiskStore) ReclaimSpace() (err error) {
	for _, volume := range store.volumes.Load().listHealthy() {
		volume.maintenance.runMutex.Lock()
		for round, isDone := 0, false; round < 20 && !isDone; round++ {
			roundErr := store.reclaimSpace(volume, true, true)
			err, isDone = errors.Join(err, roundErr), roundErr != nil || len(volume.index.selectSegments(func(*segmentState) bool { return true })) == 0
		}
		volume.maintenance.runMutex.Unlock()
	}
	return err
}

// CountQueuedRecords returns the number of records that wait for a group commit.
func (store *DiskStore) CountQueuedRecords() (recordCount int) {
	for _, volume := range store.volumes.Load().listHealthy() {
		volume.log.mutex.Lock()
		recordCount += len(volume.log.queue)
		volume.log.mutex.Unlock()
	}
	return recordCount
}

// WithResidentLimit lowers the number of entries up to which an index is kept in memory.
func WithResidentLimit(entryCount int) func(*Options) {
	return func(options *Options) { options.residentLimit = entryCount }
}

// EvictIndexBlocks empties the block cache.
func (store *DiskStore) EvictIndexBlocks() { store.blockCache.Reserve(indexdb.BlockCacheBytes)() }

// AreReadsStalled reports whether a volume refuses reads.
func (store *DiskStore) AreReadsStalled() bool {
	return slices.ContainsFunc(store.volumes.Load().volumes, func(volume *volume) bool { return volume.checkReadable() != nil })
}

// CountOverdueVolumes returns the value of coralreel_storage_erasure_overdue_volumes.
func (store *DiskStore) CountOverdueVolumes() int64 { return store.countOverdueVolumes() }

// StopMaintenance ends the background work of every volume.
func (store *DiskStore) StopMaintenance() {
	for _, volume := range store.volumes.Load().volumes {
		volume.maintenance.stop()
	}
}

// PersistCheckpoint writes the checkpoint of the volume at volumeIndex, even if that is stalled.
func (store *DiskStore) PersistCheckpoint(volumeIndex int) error {
	volume := store.volumes.Load().volumes[volumeIndex]
	volume.checkpointMutex.Lock()
	defer volume.checkpointMutex.Unlock()
	return volume.index.persistCheckpoint(volume.index.captureCheckpoint())
}

// HasLogGap reports whether the replay of a volume has skipped bytes.
func (store *DiskStore) HasLogGap() bool {
	return slices.ContainsFunc(store.volumes.Load().volumes, func(volume *volume) bool { return volume.hasLogGap })
}

// CoalesceSegments frees the garbage of every volume as a full one does.
func (store *DiskStore) CoalesceSegments() (err error) {
	for _, volume := range store.volumes.Load().listHealthy() {
		err = errors.Join(err, store.coalesceSegments(volume, volume.index.selectSegments(func(*segmentState) bool { return true })))
	}
	return err
}

// AssumeCopyOnWrite treats the capacity volumes like those on ZFS, and allocates their ballasts. Maintenance must be stopped.
func (store *DiskStore) AssumeCopyOnWrite() (err error) {
	set := store.volumes.Load()
	for _, volume := range set.volumes[set.fastCount:] {
		volume.erasureTakesSpace = true
		err = errors.Join(err, volume.restoreBallast())
	}
	return err
}

// EraseDeadRecords runs the first step of reclamation, which writes no checkpoint. Maintenance must be stopped.
func (store *DiskStore) EraseDeadRecords() (err error) {
	for _, volume := range store.volumes.Load().listHealthy() {
		err = errors.Join(err, store.eraseDeadRecords(volume, time.Now()))
	}
	return err
}

// ClearErasureMarks clears the marks that a round of reclamation would clear. Maintenance must be stopped.
func (store *DiskStore) ClearErasureMarks() {
	for _, volume := range store.volumes.Load().listHealthy() {
		volume.clearErasureMarks()
	}
}

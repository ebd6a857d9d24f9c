package blobstore

import (
	"errors"
	"slices"
)

const (
	HeaderBytes          = headerBytes
	MaxOpenFileCount     = maxOpenFileCount
	MaxReplayRecordCount = maxReplayRecordCount
)

// LocateRecord returns the segment file and the offset of an existing record's header.
func (s *DiskStore) LocateRecord(key Key) (path string, offset int64) {
	v, record, err := s.findRecord(&key)
	if err != nil {
		panic(err)
	}
	return v.getPath(fileName{number: record.Segment}.String()), int64(record.Offset)
}

// WriteCheckpoints writes the checkpoint of every healthy volume.
func (s *DiskStore) WriteCheckpoints() (err error) {
	for _, v := range s.volumes.Load().listHealthy() {
		err = errors.Join(err, v.writeCheckpoint())
	}
	return err
}

// LoadLocators loads, without waiting, the tables that maintenance loads.
func (s *DiskStore) LoadLocators() (err error) {
	for _, v := range s.volumes.Load().listHealthy() {
		v.maintenance.runMutex.Lock()
		err = errors.Join(err, s.loadLocators(v))
		v.maintenance.runMutex.Unlock()
	}
	return err
}

// ReclaimSpace runs, without waiting, the reclamation that idle volumes run.
func (s *DiskStore) ReclaimSpace() (err error) {
	for _, v := range s.volumes.Load().listHealthy() {
		v.maintenance.runMutex.Lock()
		for round, isDone := 0, false; round < 20 && !isDone; round++ {
			roundErr := s.reclaimSpace(v, true)
			err, isDone = errors.Join(err, roundErr), roundErr != nil || len(v.index.selectSegments(func(*segmentState) bool { return true })) == 0
		}
		v.maintenance.runMutex.Unlock()
	}
	return err
}

// CountQueuedRecords returns the number of records that wait for a group commit.
func (s *DiskStore) CountQueuedRecords() (recordCount int) {
	for _, v := range s.volumes.Load().listHealthy() {
		v.log.mutex.Lock()
		recordCount += len(v.log.queue)
		v.log.mutex.Unlock()
	}
	return recordCount
}

// WithResidentLimit lowers the number of entries up to which an index is kept in memory.
func WithResidentLimit(entryCount int) func(*Options) {
	return func(options *Options) { options.residentLimit = entryCount }
}

// EvictIndexBlocks empties the block cache.
func (s *DiskStore) EvictIndexBlocks() { s.blockCache.Reserve(blockCacheBytes)() }

// AreReadsStalled reports whether a volume refuses reads.
func (s *DiskStore) AreReadsStalled() bool {
	return slices.ContainsFunc(s.volumes.Load().volumes, func(v *volume) bool { return v.checkReadable() != nil })
}

// CountOverdueVolumes returns the value of coralreel_storage_erasure_overdue_volumes.
func (s *DiskStore) CountOverdueVolumes() int64 { return s.countOverdueVolumes() }

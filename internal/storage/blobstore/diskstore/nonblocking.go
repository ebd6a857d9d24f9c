package diskstore

import (
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

// These reads run on event loops. They wait for no lock and no disk, open no file, and change nothing, so they leave
// every error and every corrupt record to the blocking methods.

const (
	maxSmallBlockCount = videoid.SmallBytes / logformat.BlockBytes
	// maxRawReadBytes keeps a Go processor for about 0.1 ms.
	maxRawReadBytes = 512 << 10
)

// TryGetReplicaEntry implements blobstore.Store.
func (store *DiskStore) TryGetReplicaEntry(id videoid.ID) (result blobstore.Entry, isKnown bool) {
	result.ID = id
	var buffer inlineRecords
	for _, volume := range store.volumes.Load().volumes {
		if !volume.isHealthy() {
			continue
		}
		if !volume.index.mutex.TryRLock() {
			return blobstore.Entry{}, false
		}
		entry, isKnown := volume.index.appendEntryLocked(buffer[:0], &id, 0)
		volume.index.mutex.RUnlock()
		if !isKnown {
			return blobstore.Entry{}, false
		}
		entry.AddFlags(&result)
	}
	return result, !store.isClosed.Load()
}

// TryReadPayload implements blobstore.Store.
func (store *DiskStore) TryReadPayload(key blobstore.Key, profile uint32, destination []byte) (isRead bool) {
	set, err := store.getVolumes()
	if err != nil || len(destination) == 0 || len(destination) > videoid.SmallBytes {
		return false
	}
	for rank := range set.volumes {
		if volume := set.volumes[set.getVolumeIndex(&key.ID, key.Kind, rank)]; volume.isHealthy() {
			if record, isFound := volume.index.tryFindRecord(&key, profile); isFound {
				return record.Profile == profile && volume.tryReadPayload(&key, record, destination)
			}
		}
	}
	return false
}

func (volume *volume) tryReadPayload(key *blobstore.Key, record indexdb.Location, destination []byte) (isRead bool) {
	if volume.checkReadable() != nil || int(record.PayloadBytes) != len(destination) {
		return false
	}
	name, payload := volume.locatePayload(&key.ID, record)
	// The kernel separates the blocks from their checksums.
	var checksums [maxSmallBlockCount][logformat.ChecksumBytes]byte
	var parts [diskmonitor.MaxPartCount][]byte
	blockCount := (len(destination) + logformat.BlockBytes - 1) / logformat.BlockBytes
	for index := range blockCount {
		parts[2*index] = getBlock(destination, index)
		parts[2*index+1] = checksums[index][:]
	}
	if !volume.files.tryReadParts(name, parts[:2*blockCount], payload.FileOffset) {
		return false
	}
	for index := range blockCount {
		if payload.CheckBlock(uint32(index), getBlock(destination, index), checksums[index][:]) != nil {
			return false
		}
	}
	return true
}

func getBlock(payload []byte, index int) []byte {
	return payload[index*logformat.BlockBytes : min((index+1)*logformat.BlockBytes, len(payload))]
}

// tryFindRecord returns the probable location of key, which a checksum must confirm.
func (index *index) tryFindRecord(key *blobstore.Key, profile uint32) (record indexdb.Location, isFound bool) {
	if !index.mutex.TryRLock() {
		return indexdb.Location{}, false
	}
	defer index.mutex.RUnlock()
	if record, isFound := index.findLocatorLocked(key, profile); isFound {
		return record, true
	}
	var buffer inlineRecords
	entry, _ := index.entries.appendEntry(buffer[:0], &key.ID)
	return entry.FindRecord(key.Kind, key.Fragment)
}

// tryReadParts holds the mutex instead of a reference, because the release of the last one closes the file.
func (cache *fileCache) tryReadParts(name volumedir.FileName, parts [][]byte, offset int64) (isRead bool) {
	if !cache.mutex.TryRLock() {
		return false
	}
	defer cache.mutex.RUnlock()
	file := cache.files[name]
	return file != nil && file.tryReadParts(parts, offset)
}

func (file *sharedFile) tryReadParts(parts [][]byte, offset int64) (isRead bool) {
	return file.hasRandomAccess && diskmonitor.TryReadParts(file.Fd(), file.isOnTmpfs, parts, offset)
}

// tryReadAt spares a job the ordinary system call, which wakes the runtime's monitor thread in a mostly idle process.
func (file *sharedFile) tryReadAt(destination []byte, offset int64) (isRead bool) {
	return len(destination) > 0 && len(destination) <= maxRawReadBytes && file.tryReadParts([][]byte{destination}, offset)
}

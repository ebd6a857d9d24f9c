package diskstore

import (
	"errors"
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
)

var errReplicaChanged = errors.New("the replica was dropped or replaced during its move")

// requestOverflowReturn has the fast volumes run returnOverflow.
func (set *volumeSet) requestOverflowReturn() {
	for _, volume := range set.volumes[:set.fastCount] {
		volume.maintenance.requestRun(reclaimDelay)
	}
}

// returnOverflow moves overflowed replicas to a fast volume while they occupy space that demotion needs.
// Admission prevents that state, but release 0.1.0, other files and a lowered limit can cause it.
func (store *DiskStore) returnOverflow(target *volume) error {
	if target.Class != classFast {
		return nil
	}
	set, movedBytes := store.volumes.Load(), int64(0)
	for _, source := range set.listHealthy() {
		deficitBytes := -set.measureFreeSpace(source).ReplicaBytes
		if source.Class == classFast || deficitBytes <= 0 || set.measureFreeSpace(target).ReplicaBytes <= 0 {
			continue
		}
		ids := source.index.appendReplicaIDs(nil) // in random order
		for _, id := range ids[:min(len(ids), maxStepVideoCount)] {
			if deficitBytes <= 0 || movedBytes >= maxSegmentBytes || store.isClosed.Load() {
				break
			}
			payloadBytes, err := store.moveReplica(id, source, target)
			if err != nil && !errors.Is(err, blobstore.ErrFull) && !errors.Is(err, errReplicaChanged) && !errors.Is(err, blobstore.ErrCorrupt) {
				return err
			}
			deficitBytes, movedBytes = deficitBytes-payloadBytes, movedBytes+payloadBytes
		}
	}
	if movedBytes > 0 {
		target.maintenance.requestRun(reclaimDelay)
	}
	return nil
}

// moveReplica copies a replica into a blob file. The source is dropped once the link record is fsynced.
func (store *DiskStore) moveReplica(id videoid.ID, source, target *volume) (movedBytes int64, err error) {
	entry, err := source.appendEntry(nil, &id)
	record, isFound := entry.FindRecord(blobstore.KindReplica, 0)
	payloadBytes := int64(record.PayloadBytes)
	freeBytes := store.volumes.Load().measureFreeSpace(target).ReplicaBytes - target.space.pendingBytes.Load()
	if err != nil || !isFound || record.Profile != 0 || logformat.GetStoredBytes(payloadBytes) > freeBytes { // A link record has no profile.
		return 0, err
	}
	blob, err := store.createBlobOn(target)
	if err != nil {
		return 0, err
	}
	defer func() { blob.close(err != nil) }()
	for offset := int64(0); offset < payloadBytes; offset += logformat.TransferBytes {
		data, owner, err := source.readInterruptibly(id, record, offset, min(logformat.TransferBytes, payloadBytes-offset))
		if err == nil {
			err = blob.writeBlocks(data, offset)
			owner.Release()
		}
		if err != nil {
			return 0, err
		}
	}
	if err := blob.publish(id, payloadBytes, func(mutation *mutation) error {
		if volumeIndex := slices.Index(mutation.volumes, source); volumeIndex < 0 || !slices.Contains(mutation.videos[0].entries[volumeIndex], record) {
			return errReplicaChanged
		}
		return nil
	}); err != nil {
		return 0, err
	}
	return payloadBytes, nil
}

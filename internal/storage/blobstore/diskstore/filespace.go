package diskstore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/reserve"
)

// HasOpeningVolume reports whether a volume that was late at the start is still absent from ListHealthyDirectories.
func (store *DiskStore) HasOpeningVolume() bool {
	return slices.ContainsFunc(store.volumes.Load().volumes, func(volume *volume) bool { return errors.Is(volume.checkHealthy(), blobstore.ErrOpening) })
}

// ReserveFileBytes keeps records out of byteCount bytes of the volume at directory, for the caller's own files. It fails with
// ErrFull unless half of the volume's space for replicas holds them and the other pending bytes. It does not refuse files that
// exist. Until release is called, the bytes that are already written count twice.
func (store *DiskStore) ReserveFileBytes(directory string, byteCount int64, exists bool) (release func(), err error) {
	volume, free, err := store.measureDirectory(directory)
	if err != nil {
		return nil, err
	}
	freeBytes := free.ReplicaBytes / 2
	if exists {
		freeBytes = reserve.UnlimitedBytes
	}
	if !volume.space.admitBytes(byteCount, freeBytes) {
		return nil, fmt.Errorf("%w: sizeBytes=%d", blobstore.ErrFull, byteCount)
	}
	return func() { volume.space.pendingBytes.Add(-byteCount) }, nil
}

// CheckFileBytes fails with ErrFull if a write of byteCount bytes to the volume at directory would take its reserve, which
// deletes need. That happens to reserved bytes if another program fills the file system.
func (store *DiskStore) CheckFileBytes(directory string, byteCount int64) error {
	_, free, err := store.measureDirectory(directory)
	if err == nil && byteCount > free.UnreservedBytes {
		err = fmt.Errorf("%w: sizeBytes=%d", blobstore.ErrFull, byteCount)
	}
	return err
}

// measureDirectory fails unless the volume at directory accepts writes.
func (store *DiskStore) measureDirectory(directory string) (*volume, reserve.FreeSpace, error) {
	set := store.volumes.Load()
	for _, volume := range set.listHealthy() {
		if volume.Path != directory {
			continue
		}
		if err := volume.monitor.CheckWrites(); err != nil {
			return nil, reserve.FreeSpace{}, err
		}
		return volume, set.measureFreeSpace(volume), nil
	}
	return nil, reserve.FreeSpace{}, fmt.Errorf("%w: the volume is not serving", blobstore.ErrUnavailable)
}

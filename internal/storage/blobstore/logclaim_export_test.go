package blobstore

import "slices"

// HasLogGap reports whether the replay of a volume has skipped invalid bytes.
func (store *DiskStore) HasLogGap() bool {
	return slices.ContainsFunc(store.volumes.Load().volumes, func(volume *volume) bool { return volume.hasLogGap })
}

package diskstore

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/reserve"
)

// GetUsage implements blobstore.Store. Failed volumes contribute no bytes, and AllocatedBytes excludes the index.
func (store *DiskStore) GetUsage() (usage blobstore.Usage) {
	set := store.volumes.Load()
	usage.Fast, usage.Capacity = set.measureClass(set.volumes[:set.fastCount]), set.measureClass(set.volumes[set.fastCount:])
	for _, volume := range set.listHealthy() {
		own := volume.index.getUsage()
		usage.ReplicaCount += own.RecordCounts[blobstore.KindReplica]
		usage.FragmentCount += own.RecordCounts[blobstore.KindFragment]
		usage.TombstoneCount += own.RecordCounts[blobstore.KindTombstone]
		usage.ReplicaBytes += own.PayloadBytes[blobstore.KindReplica]
		usage.FragmentBytes += own.PayloadBytes[blobstore.KindFragment]
	}
	return usage
}

// measureClass counts the size and the free space of a file system once, however many volumes share it.
func (set *volumeSet) measureClass(volumes []*volume) (class blobstore.ClassUsage) {
	// A volume that has met a quota reports its whole file system as full, so the largest diskBytes applies.
	type deviceSpace struct{ limitBytes, volumeBytes, diskBytes int64 }
	countedByDevice := map[vfs.DeviceID]deviceSpace{}
	for _, volume := range volumes {
		class.VolumeCount++
		if !volume.isHealthy() {
			class.FailedVolumeCount++
			continue
		}
		own, pendingBytes := volume.index.getUsage(), volume.space.pendingBytes.Load()
		class.LiveBytes += own.liveBytes
		class.AllocatedBytes += own.allocatedBytes + pendingBytes

		totalBytes, _ := volume.measureDisk()
		free := set.measureFreeSpace(volume)
		class.MaxReplicaBytes = max(class.MaxReplicaBytes, free.ReplicaBytes-pendingBytes)
		counted := countedByDevice[volume.space.device]
		counted.limitBytes = min(counted.limitBytes+volume.space.limitBytes.Load(), totalBytes)
		counted.volumeBytes += max(0, volume.getAvailableBytes(free)-pendingBytes)
		counted.diskBytes = max(counted.diskBytes, volume.getAvailableBytes(set.measureFileSystem(volume)))
		countedByDevice[volume.space.device] = counted
	}
	for _, counted := range countedByDevice {
		class.LimitBytes += counted.limitBytes
		class.AvailableBytes += min(counted.volumeBytes, counted.diskBytes)
	}
	return class
}

// getAvailableBytes returns the space for the payloads of the volume's own class.
func (volume *volume) getAvailableBytes(free reserve.FreeSpace) int64 {
	if volume.Class == classFast {
		return max(0, free.ReplicaBytes)
	}
	return max(0, free.UnreservedBytes)
}

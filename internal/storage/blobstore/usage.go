package blobstore

import "github.com/cockroachdb/pebble/v2/vfs"

// GetUsage implements Store. Failed volumes contribute no bytes, and AllocatedBytes excludes the index.
func (store *DiskStore) GetUsage() (usage Usage) {
	set := store.volumes.Load()
	usage.Fast, usage.Capacity = set.measureClass(set.volumes[:set.fastCount]), set.measureClass(set.volumes[set.fastCount:])
	for _, volume := range set.listHealthy() {
		own := volume.index.getUsage()
		usage.ReplicaCount += own.RecordCounts[KindReplica]
		usage.FragmentCount += own.RecordCounts[KindFragment]
		usage.TombstoneCount += own.RecordCounts[KindTombstone]
		usage.ReplicaBytes += own.PayloadBytes[KindReplica]
		usage.FragmentBytes += own.PayloadBytes[KindFragment]
	}
	return usage
}

// measureClass counts the size and the free space of a file system once, however many volumes share it.
func (set *volumeSet) measureClass(volumes []*volume) (class ClassUsage) {
	countedByDevice := map[vfs.DeviceID]ClassUsage{}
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
		class.MaxReplicaBytes = max(class.MaxReplicaBytes, free.replicaBytes-pendingBytes)
		volumeBytes, diskBytes := volume.getAvailableBytes(free), volume.getAvailableBytes(set.measureFileSystem(volume))
		counted := countedByDevice[volume.space.device]
		counted.LimitBytes = min(counted.LimitBytes+volume.space.limitBytes, totalBytes)
		counted.AvailableBytes = min(counted.AvailableBytes+max(0, volumeBytes-pendingBytes), diskBytes)
		countedByDevice[volume.space.device] = counted
	}
	for _, counted := range countedByDevice {
		class.LimitBytes += counted.LimitBytes
		class.AvailableBytes += counted.AvailableBytes
	}
	return class
}

// getAvailableBytes returns the space for the payloads of the volume's own class.
func (volume *volume) getAvailableBytes(free freeSpace) int64 {
	if volume.Class == classFast {
		return max(0, free.replicaBytes)
	}
	return max(0, free.unreservedBytes)
}

// ListDisks implements Store.
func (store *DiskStore) ListDisks() (disks []Disk) {
	for _, volume := range store.volumes.Load().listHealthy() {
		disk := Disk{Directory: volume.path, Class: volume.Class, IsStalled: volume.checkWritable() != nil}
		disk.ReadLatency, disk.SyncLatency = volume.monitor.GetLatencies()
		disks = append(disks, disk)
	}
	return disks
}

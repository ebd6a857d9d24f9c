package blobstore

import "github.com/cockroachdb/pebble/v2/vfs"

// GetUsage implements Store. Failed volumes contribute no bytes, and AllocatedBytes excludes the index.
func (s *DiskStore) GetUsage() (usage Usage) {
	set := s.volumes.Load()
	usage.Fast, usage.Capacity = set.measureClass(set.volumes[:set.fastCount]), set.measureClass(set.volumes[set.fastCount:])
	for _, v := range set.listHealthy() {
		own := v.index.getUsage()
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
	for _, v := range volumes {
		class.VolumeCount++
		if !v.isHealthy() {
			class.FailedVolumeCount++
			continue
		}
		own, pendingBytes := v.index.getUsage(), v.space.pendingBytes.Load()
		class.LiveBytes += own.liveBytes
		class.AllocatedBytes += own.allocatedBytes + pendingBytes

		totalBytes, _ := v.measureDisk()
		free := set.measureFreeSpace(v)
		class.MaxReplicaBytes = max(class.MaxReplicaBytes, free.replicaBytes-pendingBytes)
		volumeBytes, diskBytes := v.getAvailableBytes(free), v.getAvailableBytes(set.measureFileSystem(v))
		counted := countedByDevice[v.space.device]
		counted.LimitBytes = min(counted.LimitBytes+v.space.limitBytes, totalBytes)
		counted.AvailableBytes = min(counted.AvailableBytes+max(0, volumeBytes-pendingBytes), diskBytes)
		countedByDevice[v.space.device] = counted
	}
	for _, counted := range countedByDevice {
		class.LimitBytes += counted.LimitBytes
		class.AvailableBytes += counted.AvailableBytes
	}
	return class
}

// getAvailableBytes returns the space for the payloads of the volume's own class.
func (v *volume) getAvailableBytes(free freeSpace) int64 {
	if v.Class == classFast {
		return max(0, free.replicaBytes)
	}
	return max(0, free.unreservedBytes)
}

// ListDisks implements Store.
func (s *DiskStore) ListDisks() (disks []Disk) {
	for _, v := range s.volumes.Load().listHealthy() {
		disk := Disk{Directory: v.path, Class: v.Class, IsStalled: v.checkWritable() != nil}
		disk.ReadLatency, disk.SyncLatency = v.monitor.GetLatencies()
		disks = append(disks, disk)
	}
	return disks
}

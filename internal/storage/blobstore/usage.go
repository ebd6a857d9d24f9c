package blobstore

import "github.com/cockroachdb/pebble/v2/vfs"

// GetUsage implements Store. Failed volumes contribute no bytes, and AllocatedBytes excludes the index.
func (s *DiskStore) GetUsage() (usage Usage) {
	set := s.volumes.Load()
	usage.Fast, usage.Capacity = measureClass(set.volumes[:set.fastCount]), measureClass(set.volumes[set.fastCount:])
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
func measureClass(volumes []*volume) (class ClassUsage) {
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

		totalBytes, diskBytes := v.measureDisk()
		counted := countedByDevice[v.space.device]
		counted.LimitBytes = min(counted.LimitBytes+v.space.limitBytes, totalBytes)
		counted.AvailableBytes += max(0, v.measureFreeSpace().payloadBytes-pendingBytes)
		counted.AvailableBytes = min(counted.AvailableBytes, max(0, diskBytes-getReserveBytes(totalBytes)))
		countedByDevice[v.space.device] = counted
	}
	for _, counted := range countedByDevice {
		class.LimitBytes += counted.LimitBytes
		class.AvailableBytes += counted.AvailableBytes
	}
	return class
}

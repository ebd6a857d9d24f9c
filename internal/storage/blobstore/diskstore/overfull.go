package diskstore

import "github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/reserve"

// overfullState records that a capacity volume of set has failed, and that the others lacked the space to replace it.
// Dropped records do not end it, because the slots that leave would otherwise free the space for their own return.
type overfullState struct {
	set *volumeSet
	// isPermanent reports volumes that their own records have filled.
	isPermanent bool
	// minExternalBytes ends any other state once other files take less than it.
	minExternalBytes int64
}

// CanStoreFragments reports whether the node can hold its slots: a capacity volume is neither failed nor stalled, and
// if one has failed, the others are not full. They count as full until a volume joins, or other files release the space.
func (store *DiskStore) CanStoreFragments() bool {
	set := store.volumes.Load()
	var remaining []*volume
	isResponsive := false
	for _, volume := range set.volumes[set.fastCount:] {
		if volume.isHealthy() {
			remaining = append(remaining, volume)
			isResponsive = isResponsive || volume.checkWritable() == nil
		}
	}
	if !isResponsive || len(remaining) == len(set.volumes)-set.fastCount {
		return isResponsive
	}
	state := store.overfull.Load()
	if state != nil && state.set != set {
		state = nil
	}
	if state != nil && state.isPermanent {
		return false
	}
	isFull, hasMostlyRecords := true, true
	var externalBytes, reserveBytes int64
	for _, volume := range remaining {
		limitBytes := volume.space.limitBytes.Load()
		isFull = isFull && set.isVolumeFull(volume)
		hasMostlyRecords = hasMostlyRecords && volume.index.getUsage().liveBytes > limitBytes*3/4
		externalBytes += set.measureExternalBytes(volume)
		reserveBytes += reserve.GetReserveBytes(limitBytes)
	}
	if isFull {
		state = &overfullState{set: set, isPermanent: hasMostlyRecords, minExternalBytes: externalBytes - reserveBytes}
	} else if state != nil && externalBytes < state.minExternalBytes {
		state = nil
	}
	store.overfull.Store(state)
	return state == nil
}

// isVolumeFull reports false if reclamation and demotion can free a quarter of the volume.
func (set *volumeSet) isVolumeFull(volume *volume) bool {
	usage, limitBytes := volume.index.getUsage(), volume.space.limitBytes.Load()
	if set.measureFreeSpace(volume).UnreservedBytes >= reserve.GetReserveBytes(limitBytes) {
		return false
	}
	diskBytes := volume.measureAvailableBytes()
	for _, fast := range set.volumes[:set.fastCount] {
		if fast.isHealthy() && fast.space.device == volume.space.device {
			diskBytes += fast.index.getUsage().allocatedBytes
		}
	}
	availableBytes := min(limitBytes-usage.allocatedBytes, diskBytes)
	return availableBytes+usage.allocatedBytes-usage.liveBytes < limitBytes/4
}

// measureAvailableBytes returns 0 after a write has lacked space, because statfs does not know every quota.
func (volume *volume) measureAvailableBytes() int64 {
	if volume.space.ballast.isReleased.Load() {
		return 0
	}
	_, availableBytes := volume.measureDisk()
	return availableBytes
}

// measureExternalBytes returns the bytes of the file system of target that are neither available nor in a healthy volume.
func (set *volumeSet) measureExternalBytes(target *volume) int64 {
	externalBytes, _ := target.measureDisk()
	for _, volume := range set.listHealthy() {
		if volume.space.device == target.space.device {
			externalBytes -= volume.index.getUsage().allocatedBytes
		}
	}
	return externalBytes - target.measureAvailableBytes()
}

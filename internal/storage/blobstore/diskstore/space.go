package diskstore

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/reserve"
)

const (
	minSegmentBytes = 64 << 10
	maxSegmentBytes = 256 << 20
	// replicaBytesPerFragmentByte is the least ratio over all stripe widths: six replicas against a stripe of 3.0.
	replicaBytesPerFragmentByte = 2
	// A file system with minCachedFreeBytes available is not measured again for usageCacheDuration. If another
	// program fills it meanwhile, writes fail with ErrFull all the same.
	minCachedFreeBytes = 8 << 30
	usageCacheDuration = time.Second
)

// spaceBudget is the space accounting of one volume.
type spaceBudget struct {
	device               vfs.DeviceID              // of the file system
	limitBytes           atomic.Int64              // the configured limit or the last measured size, whichever is smaller
	pendingBytes         atomic.Int64              // admitted writes and staged replicas that the index does not count yet
	cachedUsage          atomic.Pointer[diskUsage] // the last measurement, if it had minCachedFreeBytes available
	ballast              ballast
	headroom             relocationHeadroom
	lacksCheckpointSpace atomic.Bool // see updateCheckpointSpace
}

type diskUsage struct {
	totalBytes, availableBytes int64
	measuredAt                 time.Time
}

// getSegmentBytes returns the size at which a segment is sealed: a quarter of the reserve.
func (budget *spaceBudget) getSegmentBytes() int64 {
	return min(max(reserve.GetReserveBytes(budget.limitBytes.Load())/4, minSegmentBytes), maxSegmentBytes)
}

// measureDisk ignores errors: a write reports them, and MemFS has no size.
func (volume *volume) measureDisk() (totalBytes, availableBytes int64) {
	if last := volume.space.cachedUsage.Load(); last != nil && time.Since(last.measuredAt) < usageCacheDuration {
		return last.totalBytes, last.availableBytes
	}
	usage, err := volume.FileSystem.GetDiskUsage(volume.Path)
	if err != nil {
		return reserve.UnlimitedBytes, reserve.UnlimitedBytes
	}
	volume.updateLimit(int64(usage.TotalBytes))
	var cached *diskUsage
	if usage.AvailBytes >= minCachedFreeBytes {
		cached = &diskUsage{int64(usage.TotalBytes), int64(usage.AvailBytes), time.Now()}
	}
	volume.space.cachedUsage.Store(cached)
	return int64(usage.TotalBytes), int64(usage.AvailBytes)
}

func (volume *volume) initializeSpace() {
	if info, err := volume.FileSystem.Stat(volume.Path); err == nil {
		volume.space.device = info.DeviceID()
	}
	totalBytes, _ := volume.measureDisk()
	volume.updateLimit(totalBytes)
}

// updateLimit takes the size of the file system, which an operator can change while the volume serves.
func (volume *volume) updateLimit(totalBytes int64) {
	volume.space.limitBytes.Store(min(totalBytes, cmp.Or(volume.limitBytes, totalBytes)))
}

// estimateDemotionBytes returns the fragment bytes that the selected volumes would receive if every
// replica in the cluster were demoted. The node's own replicas stand for its share of those.
func (set *volumeSet) estimateDemotionBytes(isSelected func(*volume) bool) int64 {
	var fragmentBytes, capacityCount, selectedCount int64
	for _, volume := range set.volumes {
		if !volume.isHealthy() {
			continue
		}
		usage := volume.index.getUsage()
		fragmentBytes += logformat.GetStoredBytes(usage.PayloadBytes[blobstore.KindReplica]/replicaBytesPerFragmentByte) +
			usage.RecordCounts[blobstore.KindReplica]*logformat.HeaderBytes
		if volume.Class == classCapacity {
			capacityCount++
			if isSelected(volume) {
				selectedCount++
			}
		}
	}
	return fragmentBytes / max(1, capacityCount) * selectedCount
}

// measureFileSystem returns the free space of the file system of target, which other programs and volumes may
// share.
func (set *volumeSet) measureFileSystem(target *volume) reserve.FreeSpace {
	totalBytes, availableBytes := target.measureDisk()
	if target.space.ballast.isReleased.Load() { // statfs does not know every quota.
		availableBytes = 0
	}
	return reserve.DivideSpace(totalBytes, availableBytes, set.estimateDemotionBytes(func(other *volume) bool { return other.space.device == target.space.device }))
}

// measureFreeSpace applies both the limit of target and the free space of its file system.
func (set *volumeSet) measureFreeSpace(target *volume) reserve.FreeSpace {
	demotionBytes := set.estimateDemotionBytes(func(other *volume) bool { return other == target })
	fileSystemSpace := set.measureFileSystem(target)
	limitBytes := target.space.limitBytes.Load()
	free := reserve.DivideSpace(limitBytes, limitBytes-target.index.getUsage().allocatedBytes, demotionBytes).Intersect(fileSystemSpace)
	free.JournalBytes = min(free.JournalBytes, target.index.journalGrant.LimitBytes(free.ReplicaBytes, reserve.GetReserveBytes(limitBytes)))
	return free
}

// admitBytes adds to pendingBytes if the sum fits into freeBytes. The caller subtracts it again.
func (budget *spaceBudget) admitBytes(byteCount, freeBytes int64) bool {
	if budget.pendingBytes.Add(byteCount) > freeBytes {
		budget.pendingBytes.Add(-byteCount)
		return false
	}
	return true
}

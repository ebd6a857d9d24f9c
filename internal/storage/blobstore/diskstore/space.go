package diskstore

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
)

const (
	minSegmentBytes = 64 << 10
	maxSegmentBytes = 256 << 20
	maxReserveBytes = 1 << 30
	// replicaBytesPerFragmentByte is the least ratio over all stripe widths: six replicas against a stripe of 3.0.
	replicaBytesPerFragmentByte = 2
	// unlimitedBytes stands for a file system that does not report its size.
	unlimitedBytes = math.MaxInt64 >> 16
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

func getReserveBytes(totalBytes int64) int64 { return min(totalBytes/16, maxReserveBytes) }

// GetSegmentBytes returns the size at which a segment is sealed: a quarter of the reserve.
func (budget *spaceBudget) getSegmentBytes() int64 {
	return min(max(getReserveBytes(budget.limitBytes.Load())/4, minSegmentBytes), maxSegmentBytes)
}

// freeSpace is what a volume can accept before pending writes. A negative value is a deficit.
// Commit markers, tombstones, drops, compaction and checkpoints may use the reserve, down to the limits of headroom.go.
type freeSpace struct {
	unreservedBytes int64
	replicaBytes    int64 // unreservedBytes less the space that demotion needs
	fragmentBytes   int64 // unreservedBytes plus a quarter of the reserve
	grantedBytes    int64 // unreservedBytes plus three quarters, for a fragment that reserveArbiter has selected
	// journalBytes is unreservedBytes plus half of the reserve, for a replica of the S3 journal. An S3 delete frees
	// nothing until its segment is stored. journalGrant lowers it.
	journalBytes int64
}

// divideSpace applies to a limit or to a file system, in which the demotion of the node's replicas would
// write demotionBytes of fragments. That many may come from the reserve, because only a demotion frees a
// replica, and other files, other nodes or the replicas of release 0.1.0 may have taken their space.
func divideSpace(totalBytes, availableBytes, demotionBytes int64) freeSpace {
	reserveBytes := getReserveBytes(totalBytes)
	unreservedBytes := availableBytes - reserveBytes
	return freeSpace{
		unreservedBytes: unreservedBytes,
		replicaBytes:    unreservedBytes - demotionBytes,
		fragmentBytes:   unreservedBytes + min(demotionBytes, reserveBytes/4),
		grantedBytes:    unreservedBytes + min(demotionBytes, reserveBytes*3/4),
		journalBytes:    unreservedBytes + reserveBytes/2,
	}
}

func (free freeSpace) intersect(other freeSpace) freeSpace {
	return freeSpace{
		min(free.unreservedBytes, other.unreservedBytes), min(free.replicaBytes, other.replicaBytes),
		min(free.fragmentBytes, other.fragmentBytes), min(free.grantedBytes, other.grantedBytes),
		min(free.journalBytes, other.journalBytes),
	}
}

// measureDisk ignores errors: a write reports them, and MemFS has no size.
func (volume *volume) measureDisk() (totalBytes, availableBytes int64) {
	if last := volume.space.cachedUsage.Load(); last != nil && time.Since(last.measuredAt) < usageCacheDuration {
		return last.totalBytes, last.availableBytes
	}
	usage, err := volume.FileSystem.GetDiskUsage(volume.Path)
	if err != nil {
		return unlimitedBytes, unlimitedBytes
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
		fragmentBytes += logformat.GetStoredBytes(usage.PayloadBytes[blobstore.KindReplica]/replicaBytesPerFragmentByte) + usage.RecordCounts[blobstore.KindReplica]*logformat.HeaderBytes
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
func (set *volumeSet) measureFileSystem(target *volume) freeSpace {
	totalBytes, availableBytes := target.measureDisk()
	if target.space.ballast.isReleased.Load() { // statfs does not know every quota.
		availableBytes = 0
	}
	return divideSpace(totalBytes, availableBytes, set.estimateDemotionBytes(func(other *volume) bool { return other.space.device == target.space.device }))
}

// measureFreeSpace applies both the limit of target and the free space of its file system.
func (set *volumeSet) measureFreeSpace(target *volume) freeSpace {
	demotionBytes := set.estimateDemotionBytes(func(other *volume) bool { return other == target })
	fileSystemSpace := set.measureFileSystem(target)
	limitBytes := target.space.limitBytes.Load()
	free := divideSpace(limitBytes, limitBytes-target.index.getUsage().allocatedBytes, demotionBytes).intersect(fileSystemSpace)
	free.journalBytes = min(free.journalBytes, target.index.journalGrant.limitBytes(free.replicaBytes, getReserveBytes(limitBytes)))
	return free
}

// getFreeBytes returns the bytes up to which records of a kind are admitted. hasGrant admits more from the reserve.
func (free freeSpace) getFreeBytes(kind blobstore.Kind, hasGrant bool) int64 {
	switch {
	case kind == blobstore.KindReplica && hasGrant:
		return free.journalBytes
	case kind == blobstore.KindReplica:
		return free.replicaBytes
	case kind == blobstore.KindFragment && hasGrant:
		return free.grantedBytes
	case kind == blobstore.KindFragment:
		return free.fragmentBytes
	default:
		return unlimitedBytes
	}
}

// admitBytes adds to pendingBytes if the sum fits into freeBytes. The caller subtracts it again.
func (budget *spaceBudget) admitBytes(byteCount, freeBytes int64) bool {
	if budget.pendingBytes.Add(byteCount) > freeBytes {
		budget.pendingBytes.Add(-byteCount)
		return false
	}
	return true
}

package blobstore

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	minSegmentBytes = 64 << 10
	maxSegmentBytes = 256 << 20
	maxReserveBytes = 1 << 30
	// unlimitedBytes stands for a file system that does not report its size.
	unlimitedBytes = math.MaxInt64 >> 16
	// A file system with ampleBytes available is not measured again for ampleDuration. If another
	// program fills it meanwhile, writes fail with ErrFull all the same.
	ampleBytes    = 8 << 30
	ampleDuration = time.Second
)

// spaceBudget divides a volume into space for payloads and a reserve. Marks and tombstones may use
// half of the reserve; the rest is for drops, checkpoints and the compaction of one segment.
type spaceBudget struct {
	device       vfs.DeviceID // of the file system
	limitBytes   int64
	pendingBytes atomic.Int64              // admitted writes and staged replicas that the index does not count yet
	ampleUsage   atomic.Pointer[diskUsage] // the last measurement, if it had ampleBytes available
}

type diskUsage struct {
	totalBytes, availableBytes int64
	measuredAt                 time.Time
}

func (budget *spaceBudget) isDiskAmple() bool { return budget.ampleUsage.Load() != nil }

func getReserveBytes(totalBytes int64) int64 { return min(totalBytes/16, maxReserveBytes) }

// getSegmentBytes returns the size at which a segment is sealed: a quarter of the reserve.
func (budget *spaceBudget) getSegmentBytes() int64 {
	return min(max(getReserveBytes(budget.limitBytes)/4, minSegmentBytes), maxSegmentBytes)
}

// freeSpace is the unused bytes of a volume, before pending writes.
type freeSpace struct{ payloadBytes, metadataBytes int64 }

// measureDisk ignores errors: a write reports them, and MemFS has no size.
func (v *volume) measureDisk() (totalBytes, availableBytes int64) {
	if last := v.space.ampleUsage.Load(); last != nil && time.Since(last.measuredAt) < ampleDuration {
		return last.totalBytes, last.availableBytes
	}
	usage, err := v.fileSystem.GetDiskUsage(v.path)
	if err != nil {
		return unlimitedBytes, unlimitedBytes
	}
	var ample *diskUsage
	if usage.AvailBytes >= ampleBytes {
		ample = &diskUsage{int64(usage.TotalBytes), int64(usage.AvailBytes), time.Now()}
	}
	v.space.ampleUsage.Store(ample)
	return int64(usage.TotalBytes), int64(usage.AvailBytes)
}

func (v *volume) initializeSpace() {
	if info, err := v.fileSystem.Stat(v.path); err == nil {
		v.space.device = info.DeviceID()
	}
	v.space.limitBytes, _ = v.measureDisk()
	if v.limitBytes > 0 {
		v.space.limitBytes = min(v.space.limitBytes, v.limitBytes)
	}
}

// measureFreeSpace applies both the configured limit and the free space of the file system, which
// other programs and volumes may share.
func (v *volume) measureFreeSpace() freeSpace {
	totalBytes, diskBytes := v.measureDisk()
	limitBytes := v.space.limitBytes - v.index.getUsage().allocatedBytes
	diskReserveBytes, limitReserveBytes := getReserveBytes(totalBytes), getReserveBytes(v.space.limitBytes)
	return freeSpace{
		payloadBytes:  min(diskBytes-diskReserveBytes, limitBytes-limitReserveBytes),
		metadataBytes: min(diskBytes-diskReserveBytes/2, limitBytes-limitReserveBytes/2),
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

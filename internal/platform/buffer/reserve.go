package buffer

import (
	"slices"
	"sync"
)

// Reserve keeps buffers of up to MaxBytes in total, and reuses each for any smaller size. It serves uses of megabytes that
// are seconds apart. A Pool would miss after a garbage collection, and until then keep a buffer of every size class.
type Reserve struct {
	MaxBytes int

	mutex sync.Mutex
	kept  []*Buffer // In ascending order of capacity. Each is free while this is its only reference.
}

// Get is Pool.Get.
func (reserve *Reserve) Get(sizeBytes int) *Buffer {
	_, capacityBytes := computeSizeClass(sizeBytes)
	if capacityBytes > reserve.MaxBytes {
		return newUnpooledBuffer(sizeBytes)
	}
	reserve.mutex.Lock()
	defer reserve.mutex.Unlock()
	index := slices.IndexFunc(reserve.kept, func(kept *Buffer) bool { return isFree(kept) && cap(kept.data) >= sizeBytes })
	if index < 0 {
		totalBytes := capacityBytes
		for _, kept := range reserve.kept {
			totalBytes += cap(kept.data)
		}
		// The smallest free buffers make room.
		reserve.kept = slices.DeleteFunc(reserve.kept, func(kept *Buffer) bool {
			isDropped := totalBytes > reserve.MaxBytes && isFree(kept)
			if isDropped {
				totalBytes -= cap(kept.data)
			}
			return isDropped
		})
		if totalBytes > reserve.MaxBytes {
			return newUnpooledBuffer(sizeBytes)
		}
		index, _ = slices.BinarySearchFunc(reserve.kept, capacityBytes, func(kept *Buffer, capacityBytes int) int { return cap(kept.data) - capacityBytes })
		reserve.kept = slices.Insert(reserve.kept, index, newUnpooledBuffer(capacityBytes))
	}
	reserve.kept[index].data = reserve.kept[index].data[:sizeBytes]
	return reserve.kept[index].Retain()
}

func isFree(kept *Buffer) bool { return kept.referenceCount.Load() == 1 }

func newUnpooledBuffer(sizeBytes int) *Buffer {
	buffer := &Buffer{data: make([]byte, sizeBytes)}
	buffer.referenceCount.Store(1)
	return buffer
}

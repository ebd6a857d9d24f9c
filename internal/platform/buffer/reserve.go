package buffer

import "sync"

// Reserve keeps one buffer of up to MaxBytes, and reuses it for any smaller size. It serves uses of megabytes that are
// seconds apart. A Pool would miss after a garbage collection, and until then keep a buffer of every size class.
type Reserve struct {
	MaxBytes int

	mutex sync.Mutex
	kept  *Buffer // It is free while this is its only reference.
}

// Get is Pool.Get.
func (reserve *Reserve) Get(sizeBytes int) *Buffer {
	reserve.mutex.Lock()
	defer reserve.mutex.Unlock()
	if sizeBytes <= reserve.MaxBytes && (reserve.kept == nil || cap(reserve.kept.data) < sizeBytes) {
		_, capacityBytes := computeSizeClass(sizeBytes)
		reserve.kept = newUnpooledBuffer(capacityBytes)
	}
	if sizeBytes > reserve.MaxBytes || reserve.kept.referenceCount.Load() > 1 {
		return newUnpooledBuffer(sizeBytes)
	}
	reserve.kept.data = reserve.kept.data[:sizeBytes]
	return reserve.kept.Retain()
}

func newUnpooledBuffer(sizeBytes int) *Buffer {
	buffer := &Buffer{data: make([]byte, sizeBytes)}
	buffer.referenceCount.Store(1)
	return buffer
}

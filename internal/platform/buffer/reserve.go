package buffer

import "sync"

// Reserve is a Pool that keeps its largest buffer, up to MaxBytes, across garbage collections, and reuses it for any
// smaller size. It serves large uses that are seconds apart, which would miss a Pool and fault in new pages.
type Reserve struct {
	MaxBytes int

	pool  Pool
	mutex sync.Mutex
	kept  *Buffer // It is free while this is its only reference.
}

// Get is Pool.Get.
func (reserve *Reserve) Get(sizeBytes int) *Buffer {
	reserve.mutex.Lock()
	defer reserve.mutex.Unlock()
	if sizeBytes <= reserve.MaxBytes && (reserve.kept == nil || cap(reserve.kept.data) < sizeBytes) {
		reserve.kept.Release()
		reserve.kept = reserve.pool.Get(sizeBytes)
	}
	if sizeBytes > reserve.MaxBytes || reserve.kept.referenceCount.Load() > 1 {
		return reserve.pool.Get(sizeBytes)
	}
	reserve.kept.data = reserve.kept.data[:sizeBytes]
	return reserve.kept.Retain()
}

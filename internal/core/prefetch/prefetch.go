// Package prefetch loads memory into the processor's cache.
//
// A request's cache misses depend on each other, so it waits for main memory once per miss. The loads of a short loop
// over many requests are independent, and the processor overlaps them. See journal/cost-of-a-hit.md.
package prefetch

import (
	"runtime"
	"unsafe"
)

const cacheLineBytes = 64

// LoadBytes reads each cache line of data. It discards the values, so it may race with a writer.
//
//go:norace
func LoadBytes(data []byte) {
	if len(data) == 0 {
		return
	}
	sum := data[len(data)-1]
	for offset := 0; offset < len(data); offset += cacheLineBytes {
		sum += data[offset]
	}
	runtime.KeepAlive(sum)
}

// LoadValue is LoadBytes for the memory of *value.
func LoadValue[Value any](value *Value) {
	LoadBytes(unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value)))
}

// Package buffer has pooled, reference-counted byte buffers, which carry a payload from a disk or a
// socket to its last reader without an allocation, a copy or zeroing.
//
// Invariants:
//   - A function that receives a reference either releases it or passes it on.
//   - No slice of a buffer is used after the reference that covers it is released.
//   - A buffer with more than one reference is read-only.
//
// A reference that is never released costs only a garbage collection, so a rare path that cannot tell
// whether a reader remains keeps its reference.
package buffer

import (
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"
	"testing"
)

const (
	// Each power of two from 1<<minSizeBits to 1<<maxSizeBits bytes has 1<<stepBits size classes.
	minSizeBits = 9
	maxSizeBits = 26
	stepBits    = 2
	classCount  = (maxSizeBits-minSizeBits)<<stepBits + 1

	// poisonStrideBytes is the distance between the bytes that a test overwrites in a freed buffer.
	// Overwriting all of them would dominate benchmarks.
	poisonStrideBytes = 251
)

// Pool recycles buffers by size class. The zero value is ready, and safe for concurrent use.
type Pool struct {
	classes [classCount]sync.Pool
}

// Buffer is a byte slice with a reference count. A nil Buffer is empty, and ignores Retain and Release.
type Buffer struct {
	data           []byte
	class          *sync.Pool // nil above the largest size class
	referenceCount atomic.Int32
}

// Get returns a buffer of sizeBytes with one reference. It has the bytes of its previous use, so the
// caller overwrites every byte that it passes on.
func (pool *Pool) Get(sizeBytes int) *Buffer {
	var buffer *Buffer
	if classIndex, capacityBytes := computeSizeClass(sizeBytes); classIndex >= classCount {
		buffer = &Buffer{data: make([]byte, sizeBytes)}
	} else if buffer, _ = pool.classes[classIndex].Get().(*Buffer); buffer == nil {
		buffer = &Buffer{data: make([]byte, capacityBytes), class: &pool.classes[classIndex]}
	}
	buffer.data = buffer.data[:sizeBytes]
	buffer.referenceCount.Store(1)
	return buffer
}

// computeSizeClass returns the smallest size class that holds sizeBytes.
func computeSizeClass(sizeBytes int) (classIndex, capacityBytes int) {
	lastOffset := max(sizeBytes, 1<<minSizeBits) - 1
	sizeBits := bits.Len(uint(lastOffset))
	shift := sizeBits - stepBits - 1
	stepCount := lastOffset>>shift + 1
	return (sizeBits-minSizeBits-2)<<stepBits + stepCount, stepCount << shift
}

// Bytes returns the contents, which are valid while the caller has a reference.
func (buffer *Buffer) Bytes() []byte {
	if buffer == nil {
		return nil
	}
	return buffer.data[:len(buffer.data):len(buffer.data)]
}

// Retain adds a reference to a buffer of which the caller has one, and returns the buffer.
func (buffer *Buffer) Retain() *Buffer {
	if buffer != nil && buffer.referenceCount.Add(1) <= 1 {
		panic(fmt.Sprintf("retain a freed buffer: sizeBytes=%d", len(buffer.data)))
	}
	return buffer
}

// Release drops a reference. The last one returns the buffer to its pool, and in a test corrupts its contents.
func (buffer *Buffer) Release() {
	if buffer == nil {
		return
	}
	referenceCount := buffer.referenceCount.Add(-1)
	if referenceCount < 0 {
		panic(fmt.Sprintf("release a freed buffer: sizeBytes=%d referenceCount=%d", len(buffer.data), referenceCount))
	}
	if referenceCount > 0 || buffer.class == nil {
		return
	}
	if testing.Testing() {
		for offset := 0; offset < len(buffer.data); offset += poisonStrideBytes {
			buffer.data[offset]++
		}
	}
	buffer.class.Put(buffer)
}

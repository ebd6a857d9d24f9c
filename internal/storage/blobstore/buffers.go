package blobstore

import (
	"slices"
	"sync"
)

// bufferPool is shared by all volumes, so that an idle one holds no buffer.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// acquireBuffer returns length bytes of arbitrary content. The caller may append to them.
func acquireBuffer(length int) *[]byte {
	buffer := bufferPool.Get().(*[]byte)
	*buffer = slices.Grow((*buffer)[:0], length)[:length]
	return buffer
}

func releaseBuffer(buffer *[]byte) { bufferPool.Put(buffer) }

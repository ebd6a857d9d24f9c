package rpc

import (
	"sync"

	"github.com/coralreel/coralreel/internal/platform/buffer"
)

const (
	smallBufferBytes = 32 << 10
	// largeBufferBytes holds a full batch with its TLS overhead.
	largeBufferBytes = 384 << 10
)

// bufferPool supplies buffers to connections while they move bytes, so that idle ones hold none.
type bufferPool struct {
	small, large, vectors sync.Pool
	bodies                buffer.Pool
}

func (pool *bufferPool) getVector() *buffer.Vector {
	if vector, ok := pool.vectors.Get().(*buffer.Vector); ok {
		return vector
	}
	return &buffer.Vector{}
}

func (pool *bufferPool) putVector(vector *buffer.Vector) {
	if vector.Reset(); cap(vector.Fields) <= smallBufferBytes {
		pool.vectors.Put(vector)
	}
}

func (pool *bufferPool) getSmall() []byte {
	if storage, ok := pool.small.Get().(*[smallBufferBytes]byte); ok {
		return storage[:0]
	}
	return make([]byte, 0, smallBufferBytes)
}

func (pool *bufferPool) getLarge() []byte {
	if storage, ok := pool.large.Get().(*[largeBufferBytes]byte); ok {
		return storage[:0]
	}
	return make([]byte, 0, largeBufferBytes)
}

// put takes back a buffer, unless append has replaced it with one of another size.
func (pool *bufferPool) put(storage []byte) {
	switch cap(storage) {
	case smallBufferBytes:
		pool.small.Put((*[smallBufferBytes]byte)(storage[:smallBufferBytes]))
	case largeBufferBytes:
		pool.large.Put((*[largeBufferBytes]byte)(storage[:largeBufferBytes]))
	}
}
